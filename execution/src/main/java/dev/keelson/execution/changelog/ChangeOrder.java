package dev.keelson.execution.changelog;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.spi.Changelog;
import java.util.Arrays;

/**
 * Decides which changes of one key apply. Those of a partition come in the order of their offsets.
 * Batch and stream jobs share it; journal/changelog-sources.md gives the case behind each rule.
 */
public final class ChangeOrder {
  /** What to do with a change. */
  public enum Verdict {
    APPLY(""),
    /** The change has been applied, or a later one has. */
    SKIP(""),
    COMPACTED(
        "compaction has removed the deletion before this tombstone, so its time is unknown; expected a topic with all versions. To keep the row, set the format's option 'debezium-json.tombstones' = 'ignore'"),
    UNORDERED(
        "its primary key also has a record in another partition, and records of different partitions have no order; expected all changes of a key in one partition"),
    REWOUND(
        "its position precedes that of the key's last change, but its time is later, so the database's log has been reset. Start a new job on a new snapshot");

    private final String rejectionReason;

    Verdict(String rejectionReason) {
      this.rejectionReason = rejectionReason;
    }

    public boolean isRejection() {
      return !rejectionReason.isEmpty();
    }

    public String getRejectionReason() {
      return rejectionReason;
    }
  }

  /** A range of an array that outlives the key's changes. An empty one precedes all positions. */
  private static final class Position {
    byte[] data = {};
    int start;
    int end;

    void setValue(BytesColumn positions, int rowIndex) {
      data = positions.getData();
      start = positions.getStart(rowIndex);
      end = positions.getEnd(rowIndex);
    }

    /** Is positive if the row's position is the later one. */
    int compareRow(BytesColumn positions, int rowIndex) {
      return Arrays.compareUnsigned(
          positions.getData(),
          positions.getStart(rowIndex),
          positions.getEnd(rowIndex),
          data,
          start,
          end);
    }

    void readValue(ByteReader input) {
      data = input.getArray();
      start = input.skipBytes(input.readVarint());
      end = input.getPosition();
    }

    void writeValue(ByteWriter output) {
      output.writeVarint((long) end - start);
      output.writeBytes(data, start, end - start);
    }

    boolean isEmpty() {
      return start == end;
    }
  }

  private final boolean needsAllVersions;

  // A transaction that commits after a snapshot can have positions before it, so a snapshot never
  // outdates a logged change.
  private final Position logPosition = new Position();
  private final Position snapshotPosition = new Position();

  private boolean hasChange;

  /** Whether the key's last record in its partition was a deletion, even a skipped one. */
  private boolean followsDeletion;

  /** Whether another partition has had a deletion of the key, whose tombstone may follow. */
  private boolean hasDeletionInOtherPartition;

  private int partitionHash;
  private long logTimeMicros;

  /** With {@code needsAllVersions}, an outdated change that may be no repetition is rejected. */
  public ChangeOrder(boolean needsAllVersions) {
    this.needsAllVersions = needsAllVersions;
  }

  /** Starts a key without earlier changes. */
  public void clearState() {
    hasChange = false;
    hasDeletionInOtherPartition = false;
    logPosition.end = logPosition.start;
    snapshotPosition.end = snapshotPosition.start;
  }

  /** Continues a key from the result of {@link #writeState}. */
  public void readState(ByteReader input) {
    hasChange = true;
    partitionHash = input.readInt();
    int flags = input.readUnsignedByte();
    followsDeletion = (flags & 1) != 0;
    hasDeletionInOtherPartition = (flags & 2) != 0;
    logPosition.readValue(input);
    snapshotPosition.readValue(input);
    logTimeMicros = logPosition.isEmpty() ? 0 : input.readLong();
  }

  public void writeState(ByteWriter output) {
    output.writeInt(partitionHash);
    output.writeByte((followsDeletion ? 1 : 0) | (hasDeletionInOtherPartition ? 2 : 0));
    logPosition.writeValue(output);
    snapshotPosition.writeValue(output);
    if (!logPosition.isEmpty()) {
      output.writeLong(logTimeMicros);
    }
  }

  public boolean hasPosition() {
    return !logPosition.isEmpty() || !snapshotPosition.isEmpty();
  }

  /** Judges the key's next change, and records it if it applies. */
  public Verdict addChange(ChangeRows changes, int rowIndex, long rowPartitionHash) {
    boolean changesPartition = hasChange && partitionHash != Long.hashCode(rowPartitionHash);
    Verdict verdict = changesPartition ? Verdict.UNORDERED : Verdict.APPLY;
    if (!changes.positions().isNull(rowIndex)) {
      verdict =
          changes.positions().getLength(rowIndex) == 0
              ? addTombstone(changesPartition)
              : advancePosition(changes, rowIndex, changesPartition);
    }
    if (changesPartition && !verdict.isRejection()) {
      hasDeletionInOtherPartition |=
          verdict == Verdict.APPLY ? followsDeletion : changes.isDeletion(rowIndex);
    }
    if (verdict == Verdict.APPLY || !changesPartition) {
      followsDeletion = changes.isDeletion(rowIndex);
    }
    if (verdict == Verdict.APPLY) {
      hasChange = true;
      partitionHash = Long.hashCode(rowPartitionHash);
    }
    return verdict;
  }

  private Verdict addTombstone(boolean changesPartition) {
    if (changesPartition) {
      return hasDeletionInOtherPartition || followsDeletion ? Verdict.SKIP : Verdict.UNORDERED;
    }
    if (!hasChange) {
      // The applied tombstone stays in the state, which detects a row in another partition.
      return needsAllVersions ? Verdict.SKIP : Verdict.APPLY;
    }
    if (followsDeletion) {
      return Verdict.SKIP;
    }
    if (needsAllVersions) {
      return Verdict.COMPACTED;
    }
    // The removed deletion may have been a repetition, so the repetitions after it must apply
    // again.
    clearState();
    return Verdict.APPLY;
  }

  private Verdict advancePosition(ChangeRows changes, int rowIndex, boolean changesPartition) {
    if (changesPartition && followsDeletion && !hasPosition()) {
      return Verdict.UNORDERED;
    }
    BytesColumn positions = changes.positions();
    int logOrder = logPosition.compareRow(positions, rowIndex);
    if (logOrder < 0) {
      if (changes.times().getLong(rowIndex) > logTimeMicros) {
        return Verdict.REWOUND;
      }
      return changesPartition && needsAllVersions ? Verdict.UNORDERED : Verdict.SKIP;
    }
    if (changes.kinds().getLong(rowIndex) == Changelog.SNAPSHOT_ROW) {
      if (snapshotPosition.compareRow(positions, rowIndex) <= 0) {
        return Verdict.SKIP;
      }
      snapshotPosition.setValue(positions, rowIndex);
      return Verdict.APPLY;
    }
    if (logOrder == 0) {
      return Verdict.SKIP;
    }
    if (changesPartition && snapshotPosition.compareRow(positions, rowIndex) < 0) {
      return Verdict.UNORDERED;
    }
    logPosition.setValue(positions, rowIndex);
    logTimeMicros =
        changes.times().isNull(rowIndex) ? Long.MAX_VALUE : changes.times().getLong(rowIndex);
    return Verdict.APPLY;
  }
}
