package dev.keelson.execution.changelog;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.spi.Changelog;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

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
    AMBIGUOUS_TOMBSTONE(
        "this tombstone follows an outdated deletion of its primary key, but not at the next offset, so compaction may have removed a later deletion. Start a new job once the topic has been compacted, or resume with the format's option 'debezium-json.tombstones' = 'ignore' if the topic is not compacted"),
    UNORDERED(
        "its primary key also has a record in another partition, and records of different partitions have no order; expected all changes of a key in one partition. Start a new job on a new topic"),
    UNORDERED_TOMBSTONE(
        "its primary key has a tombstone without its deletion in one partition and a record in another partition, so it is unknown whether the row exists. Start a new job on a new topic with a new snapshot, or with the format's option 'debezium-json.tombstones' = 'ignore' if the topic is not compacted"),
    REWOUND(
        "its position precedes that of the key's last change, but its time is later, so the database's log has been reset. Start a new job on a new snapshot");

    private final String rejectionReason;

    Verdict(String rejectionReason) {
      this.rejectionReason = rejectionReason;
    }

    public boolean isRejection() {
      return !rejectionReason.isEmpty();
    }

    /** Returns whether the job must fail, because a dead letter could leave a wrong row. */
    public boolean isFatal() {
      return isRejection() && this != REWOUND;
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

  // The flags of the stored state.
  private static final int EXPECTS_TOMBSTONE = 1;
  private static final int LACKS_POSITION = 1 << 1;
  private static final int IS_DELETED = 1 << 2;
  private static final int FOLLOWS_ORPHAN_TOMBSTONE = 1 << 3;

  private final boolean needsAllVersions;

  // A transaction that commits after a snapshot can have positions before it, so a snapshot never
  // outdates a logged change.
  private final Position logPosition = new Position();
  private final Position snapshotPosition = new Position();

  private boolean hasChange;

  /** Whether the last applied change was a deletion. */
  private boolean isDeleted;

  /** Whether no change has been applied since a tombstone without its deletion. */
  private boolean followsOrphanTombstone;

  /** Whether the last applied change has no position, so that only its offset orders it. */
  private boolean lacksPosition;

  /**
   * The offset of the key's last record in a partition, if that is a deletion, even a skipped one.
   */
  private final Map<Integer, Long> deletionOffsetsByPartitionHash = new TreeMap<>();

  private int partitionHash;
  private long logTimeMicros;

  /** With {@code needsAllVersions}, an outdated change that may be no repetition is rejected. */
  public ChangeOrder(boolean needsAllVersions) {
    this.needsAllVersions = needsAllVersions;
  }

  /** Starts a key without earlier changes. */
  public void clearState() {
    hasChange = false;
    followsOrphanTombstone = false;
    lacksPosition = false;
    deletionOffsetsByPartitionHash.clear();
    clearPositions();
  }

  private void clearPositions() {
    logPosition.end = logPosition.start;
    snapshotPosition.end = snapshotPosition.start;
  }

  /** Continues a key from the result of {@link #writeState}. */
  public void readState(ByteReader input) {
    hasChange = true;
    partitionHash = input.readInt();
    int flags = input.readUnsignedByte();
    isDeleted = (flags & IS_DELETED) != 0;
    followsOrphanTombstone = (flags & FOLLOWS_ORPHAN_TOMBSTONE) != 0;
    lacksPosition = (flags & LACKS_POSITION) != 0;
    deletionOffsetsByPartitionHash.clear();
    if ((flags & EXPECTS_TOMBSTONE) != 0) {
      for (long count = input.readVarint(); count > 0; count--) {
        deletionOffsetsByPartitionHash.put(input.readInt(), input.readVarint());
      }
    }
    logPosition.readValue(input);
    snapshotPosition.readValue(input);
    logTimeMicros = logPosition.isEmpty() ? 0 : input.readLong();
  }

  public void writeState(ByteWriter output) {
    output.writeInt(partitionHash);
    boolean expectsTombstone = !deletionOffsetsByPartitionHash.isEmpty();
    output.writeByte(
        (expectsTombstone ? EXPECTS_TOMBSTONE : 0)
            | (lacksPosition ? LACKS_POSITION : 0)
            | (isDeleted ? IS_DELETED : 0)
            | (followsOrphanTombstone ? FOLLOWS_ORPHAN_TOMBSTONE : 0));
    if (expectsTombstone) {
      output.writeVarint(deletionOffsetsByPartitionHash.size());
      deletionOffsetsByPartitionHash.forEach(
          (hash, offset) -> {
            output.writeInt(hash);
            output.writeVarint(offset);
          });
    }
    logPosition.writeValue(output);
    snapshotPosition.writeValue(output);
    if (!logPosition.isEmpty()) {
      output.writeLong(logTimeMicros);
    }
  }

  /** Judges the key's next change, and records it if it applies. */
  public Verdict addChange(ChangeRows changes, int rowIndex, long rowPartitionHash) {
    int hash = Long.hashCode(rowPartitionHash);
    boolean changesPartition = hasChange && partitionHash != hash;
    long offset = changes.offsets().getLong(rowIndex);
    Long deletionOffset =
        deletionOffsetsByPartitionHash.isEmpty()
            ? null
            : deletionOffsetsByPartitionHash.remove(hash);
    boolean hasPosition = !changes.positions().isNull(rowIndex);
    if (hasPosition && changes.positions().getLength(rowIndex) == 0) {
      // At any later offset, the tombstone may belong to a deletion that compaction has removed.
      if (deletionOffset != null && offset == deletionOffset + 1) {
        return Verdict.SKIP;
      }
      return changesPartition
          ? Verdict.UNORDERED_TOMBSTONE
          : addOrphanTombstone(hash, deletionOffset != null);
    }
    if (changesPartition && followsOrphanTombstone) {
      return Verdict.UNORDERED_TOMBSTONE;
    }

    Verdict verdict = changesPartition ? Verdict.UNORDERED : Verdict.APPLY;
    if (hasPosition) {
      verdict = advancePosition(changes, rowIndex, changesPartition);
    }
    if (verdict == Verdict.APPLY && changesPartition && lacksPosition) {
      return Verdict.UNORDERED;
    }
    if (changes.isDeletion(rowIndex)) {
      deletionOffsetsByPartitionHash.put(hash, offset);
    }
    if (verdict == Verdict.APPLY) {
      hasChange = true;
      isDeleted = changes.isDeletion(rowIndex);
      lacksPosition = !hasPosition;
      followsOrphanTombstone = false;
      partitionHash = hash;
    }
    return verdict;
  }

  /**
   * Judges a tombstone whose deletion the job may not have read, so that its position is unknown.
   */
  private Verdict addOrphanTombstone(int tombstonePartitionHash, boolean followsDeletion) {
    boolean hasRow = hasChange && !isDeleted;
    if (hasRow && followsDeletion) {
      return Verdict.AMBIGUOUS_TOMBSTONE;
    }
    if (hasRow && needsAllVersions) {
      return Verdict.COMPACTED;
    }
    hasChange = true;
    isDeleted = true;
    followsOrphanTombstone = true;
    partitionHash = tombstonePartitionHash;
    if (!hasRow) {
      return Verdict.SKIP;
    }
    // The removed deletion may have been a repetition, so the repetitions after it must apply
    // again.
    clearPositions();
    return Verdict.APPLY;
  }

  private Verdict advancePosition(ChangeRows changes, int rowIndex, boolean changesPartition) {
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
