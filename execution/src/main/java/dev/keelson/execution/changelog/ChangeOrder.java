package dev.keelson.execution.changelog;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.spi.ChangePosition;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides which changes of one key apply. Those of a partition come in the order of their offsets.
 * Batch and stream jobs share it; journal/changelog-sources.md gives the case behind each rule.
 */
public final class ChangeOrder {
  private static final String OVERRIDE_ADVICE =
      "set the format's option 'debezium-json.ambiguous-changes' = 'apply'";

  /**
   * What to do with a change. A rejection fails the job, since a dead letter leaves a wrong row.
   */
  public enum Verdict {
    APPLY(""),
    /** The change has been applied, or a later one has. */
    SKIP(""),
    COMPACTED(
        "compaction has removed the deletion before this tombstone, so its time is unknown, and it may repeat an earlier deletion. Start a new job, on a topic with all versions if it has a temporal join. To keep the row, set the format's option 'debezium-json.tombstones' = 'ignore'"),
    AMBIGUOUS_TOMBSTONE(
        "this tombstone follows an outdated deletion of its primary key, but an offset between them has no record, so compaction may have removed a later deletion. Start a new job once the topic has been compacted, or resume with the format's option 'debezium-json.tombstones' = 'ignore' if the topic is not compacted"),
    UNORDERED(
        "its primary key also has a record in another partition, and records of different partitions have no order; expected all changes of a key in one partition. Start a new job on a new topic"),
    UNORDERED_TOMBSTONE(
        "its primary key has a tombstone without its deletion in one partition and a record in another partition, so it is unknown whether the row exists. Start a new job on a new topic with a new snapshot, or with the format's option 'debezium-json.tombstones' = 'ignore' if the topic is not compacted"),
    REWOUND(
        "its position precedes that of the key's last change, but its time is later, so the database's log has been reset. Start a new job on a new topic with a new snapshot"),
    OUTDATED_COMPLETION(
        "a later change of its primary key in another partition has omitted an unchanged value, and has taken it from an older row than this one. Start a new job on a new topic with a new snapshot, and set REPLICA IDENTITY FULL before you add partitions"),
    UNLOGGED_VALUE(
        "a column that the job reads had a value in the key's previous row, but is absent from this change, or is a NULL array in an update without 'before'. PostgreSQL logs no generated column, and an unchanged large array only with REPLICA IDENTITY FULL. Compute a generated column in the table's declaration, or set that identity and take a new snapshot into a new topic. If the value is NULL in the database, "
            + OVERRIDE_ADVICE),
    UNLOGGED_KEY(
        "this deletion has a default value such as 0 as its primary key, and other values that the key's row lacks, as with REPLICA IDENTITY USING INDEX, which does not log the primary key. Set REPLICA IDENTITY DEFAULT or FULL, and take a new snapshot into a new topic. If the replica identity includes the primary key, "
            + OVERRIDE_ADVICE),
    DUPLICATE_KEY(
        "its transaction has inserted this primary key while the key had a row, as a DEFERRABLE key allows, so it is unknown which row it deletes. Make the key NOT DEFERRABLE, and take a new snapshot into a new topic. To delete the key, "
            + OVERRIDE_ADVICE);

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

  // The flags of the stored state.
  private static final int EXPECTS_TOMBSTONE = 1;
  private static final int LACKS_POSITION = 1 << 1;
  private static final int IS_DELETED = 1 << 2;
  private static final int FOLLOWS_ORPHAN_TOMBSTONE = 1 << 3;
  private static final int FOLLOWS_SNAPSHOT_ROW = 1 << 4;
  private static final int HAS_DUPLICATE_KEY = 1 << 5;
  private static final int IS_COMPLETED_ACROSS_PARTITIONS = 1 << 6;
  private static final int HAS_HAD_DELETION = 1 << 7;

  /** Ends a stored snapshot position that is followed by its time, which e39a200f did not store. */
  private static final byte SNAPSHOT_TIME_MARKER = -2;

  private static final int SNAPSHOT_TIME_BYTES = Long.BYTES + 1;
  private static final byte[] NO_BYTES = {};
  private static final long UNKNOWN_COUNT = -1;
  private static final long UNKNOWN_TIME = Long.MIN_VALUE;

  /**
   * A blocking snapshot has the start time of its transaction, and reads the rows of a slightly
   * later moment. This margin suspends the comparison of a change with the snapshot's row.
   */
  private static final long COMPARISON_MARGIN_MICROS = 1_000_000;

  /** The same for {@link #precedesSnapshot}. It is shorter, because it delays new changes. */
  private static final long PUBLICATION_MARGIN_MICROS = 100_000;

  private final boolean needsAllVersions;

  // A snapshot's position does not tell how new its rows are, so it never outdates a logged change.
  private final ChangePosition logPosition = new ChangePosition();
  private final ChangePosition snapshotPosition = new ChangePosition();

  /** The position of the change that is being judged. */
  private final ChangePosition position = new ChangePosition();

  private boolean hasChange;

  /** Whether the last applied change was a deletion. */
  private boolean isDeleted;

  /** Whether no change has been applied since a tombstone without its deletion. */
  private boolean followsOrphanTombstone;

  /** Whether the last applied change has no position, so that only its offset orders it. */
  private boolean lacksPosition;

  /** Whether the key has had a deletion other than a tombstone. */
  private boolean hasHadDeletion;

  /** Whether the last applied change was a snapshot row. */
  private boolean followsSnapshotRow;

  /** Whether the transaction of {@link #logPosition} has inserted the key while it had a row. */
  private boolean hasDuplicateKey;

  /** Whether the last applied change was in another partition than the one before it. */
  private boolean hasChangedPartition;

  /** Whether the row has a value that was taken from a change in another partition. */
  private boolean isCompletedAcrossPartitions;

  /**
   * The offset of the key's last record in a partition, if that is a deletion, even a skipped one.
   */
  private final Map<Integer, Long> deletionOffsetsByPartitionHash = new TreeMap<>();

  private int partitionHash;
  private long logTimeMicros;
  private long snapshotTimeMicros;

  /** With {@code needsAllVersions}, an outdated change that may be no repetition is rejected. */
  public ChangeOrder(boolean needsAllVersions) {
    this.needsAllVersions = needsAllVersions;
  }

  /** Starts a key without earlier changes. */
  public void clearState() {
    hasChange = false;
    followsOrphanTombstone = false;
    lacksPosition = false;
    followsSnapshotRow = false;
    hasDuplicateKey = false;
    hasHadDeletion = false;
    isCompletedAcrossPartitions = false;
    deletionOffsetsByPartitionHash.clear();
    clearPositions();
  }

  private void clearPositions() {
    position.setBytes(NO_BYTES, 0, 0);
    logPosition.copyView(position);
    snapshotPosition.copyView(position);
    logTimeMicros = UNKNOWN_TIME;
    snapshotTimeMicros = UNKNOWN_TIME;
  }

  /** Continues a key from the result of {@link #writeState}. */
  public void readState(ByteReader input) {
    hasChange = true;
    partitionHash = input.readInt();
    int flags = input.readUnsignedByte();
    isDeleted = (flags & IS_DELETED) != 0;
    followsOrphanTombstone = (flags & FOLLOWS_ORPHAN_TOMBSTONE) != 0;
    lacksPosition = (flags & LACKS_POSITION) != 0;
    followsSnapshotRow = (flags & FOLLOWS_SNAPSHOT_ROW) != 0;
    hasDuplicateKey = (flags & HAS_DUPLICATE_KEY) != 0;
    hasHadDeletion = (flags & HAS_HAD_DELETION) != 0;
    isCompletedAcrossPartitions = (flags & IS_COMPLETED_ACROSS_PARTITIONS) != 0;
    deletionOffsetsByPartitionHash.clear();
    if ((flags & EXPECTS_TOMBSTONE) != 0) {
      for (long count = input.readVarint(); count > 0; count--) {
        deletionOffsetsByPartitionHash.put(input.readInt(), input.readVarint());
      }
    }
    byte[] data = input.getArray();
    int logStart = input.skipBytes(input.readVarint());
    logPosition.setBytes(data, logStart, input.getPosition());
    int start = input.skipBytes(input.readVarint());
    int end = input.getPosition();
    snapshotTimeMicros = UNKNOWN_TIME;
    if (end - start > SNAPSHOT_TIME_BYTES && data[end - 1] == SNAPSHOT_TIME_MARKER) {
      end -= SNAPSHOT_TIME_BYTES;
      snapshotTimeMicros = LittleEndian.getLong(data, end);
    }
    snapshotPosition.setBytes(data, start, end);
    logTimeMicros = logPosition.isEmpty() ? UNKNOWN_TIME : input.readLong();
  }

  public void writeState(ByteWriter output) {
    output.writeInt(partitionHash);
    boolean expectsTombstone = !deletionOffsetsByPartitionHash.isEmpty();
    output.writeByte(
        (expectsTombstone ? EXPECTS_TOMBSTONE : 0)
            | (lacksPosition ? LACKS_POSITION : 0)
            | (isDeleted ? IS_DELETED : 0)
            | (followsOrphanTombstone ? FOLLOWS_ORPHAN_TOMBSTONE : 0)
            | (followsSnapshotRow ? FOLLOWS_SNAPSHOT_ROW : 0)
            | (hasDuplicateKey ? HAS_DUPLICATE_KEY : 0)
            | (hasHadDeletion ? HAS_HAD_DELETION : 0)
            | (isCompletedAcrossPartitions ? IS_COMPLETED_ACROSS_PARTITIONS : 0));
    if (expectsTombstone) {
      output.writeVarint(deletionOffsetsByPartitionHash.size());
      deletionOffsetsByPartitionHash.forEach(
          (hash, offset) -> {
            output.writeInt(hash);
            output.writeVarint(offset);
          });
    }
    output.writeVarint(logPosition.getLength());
    logPosition.writeBytes(output);
    boolean hasSnapshotTime = snapshotTimeMicros != UNKNOWN_TIME;
    output.writeVarint(snapshotPosition.getLength() + (hasSnapshotTime ? SNAPSHOT_TIME_BYTES : 0L));
    snapshotPosition.writeBytes(output);
    if (hasSnapshotTime) {
      output.writeLong(snapshotTimeMicros);
      output.writeByte(SNAPSHOT_TIME_MARKER);
    }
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
      long precedingCount =
          changes.times().isNull(rowIndex) ? UNKNOWN_COUNT : changes.times().getLong(rowIndex);
      // After a gap, the tombstone may belong to a deletion that compaction has removed.
      if (deletionOffset != null && offset - deletionOffset <= Math.max(1, precedingCount)) {
        return Verdict.SKIP;
      }
      return changesPartition
          ? Verdict.UNORDERED_TOMBSTONE
          : addOrphanTombstone(hash, deletionOffset != null, precedingCount);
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
    if (verdict == Verdict.SKIP && changesPartition && isCompletedAcrossPartitions) {
      return Verdict.OUTDATED_COMPLETION;
    }
    if (changes.isDeletion(rowIndex)) {
      deletionOffsetsByPartitionHash.put(hash, offset);
      hasHadDeletion = true;
    }
    if (verdict == Verdict.APPLY) {
      hasChange = true;
      isDeleted = changes.isDeletion(rowIndex);
      lacksPosition = !hasPosition;
      followsOrphanTombstone = false;
      followsSnapshotRow = changes.isSnapshotRow(rowIndex);
      hasChangedPartition = changesPartition;
      partitionHash = hash;
    }
    return verdict;
  }

  /** Returns whether the last applied change is a row of a blocking snapshot. */
  public boolean followsBlockingSnapshot() {
    return followsSnapshotRow
        && !lacksPosition
        && snapshotPosition.hasFlag(ChangePosition.FOLLOWS_COMMIT);
  }

  /** Returns whether the key's snapshot row probably includes the last applied change. */
  public boolean precedesSnapshot() {
    return !followsSnapshotRow
        && !lacksPosition
        && logPosition.hasSuffix()
        && mayBeInSnapshot(logTimeMicros, PUBLICATION_MARGIN_MICROS);
  }

  /** Records whether the last applied change takes an omitted value from the key's previous row. */
  public void recordCompletion(boolean omitsValue) {
    isCompletedAcrossPartitions =
        omitsValue && (hasChangedPartition || isCompletedAcrossPartitions);
  }

  /** As {@link #recordCompletion(boolean)}, for a caller that does not see the row's values. */
  public void recordCompletion() {
    recordCompletion(!lacksPosition && position.hasFlag(ChangePosition.OMITS_VALUE));
  }

  /**
   * Judges a tombstone whose deletion the job may not have read, so that its position is unknown.
   */
  private Verdict addOrphanTombstone(
      int tombstonePartitionHash, boolean followsDeletion, long precedingCount) {
    boolean hasRow = hasChange && !isDeleted;
    if (hasRow && followsDeletion) {
      return Verdict.AMBIGUOUS_TOMBSTONE;
    }
    if (hasRow && hasHadDeletion && precedingCount > 0) {
      // Debezium writes a tombstone right after its deletion, and no record is missing there. So a
      // producer has repeated a batch that starts with the tombstone.
      return Verdict.SKIP;
    }
    // A new and a repeated deletion leave the same tombstone.
    if (hasRow && (needsAllVersions || hasHadDeletion || precedingCount == 0)) {
      return Verdict.COMPACTED;
    }
    hasChange = true;
    isDeleted = true;
    followsOrphanTombstone = true;
    partitionHash = tombstonePartitionHash;
    if (!hasRow) {
      return Verdict.SKIP;
    }
    // The topic deletes by tombstones alone. If this is a repetition, those after it must apply.
    clearPositions();
    return Verdict.APPLY;
  }

  private Verdict advancePosition(ChangeRows changes, int rowIndex, boolean changesPartition) {
    BytesColumn positions = changes.positions();
    position.setBytes(
        positions.getData(), positions.getStart(rowIndex), positions.getEnd(rowIndex));
    long timeMicros =
        changes.times().isNull(rowIndex) ? UNKNOWN_TIME : changes.times().getLong(rowIndex);
    Verdict outdatedVerdict =
        changesPartition && needsAllVersions ? Verdict.UNORDERED : Verdict.SKIP;
    if (changes.isSnapshotRow(rowIndex)) {
      return addSnapshotRow(timeMicros, outdatedVerdict);
    }

    int logOrder = compareWithLogPosition(timeMicros);
    if (logOrder < 0) {
      return timeMicros > logTimeMicros ? Verdict.REWOUND : outdatedVerdict;
    }
    // The offsets order the changes that share a position. A repetition ends with the same row.
    if (logOrder == 0 && (changesPartition || !position.mayBeShared() || followsSnapshotRow)) {
      return Verdict.SKIP;
    }
    if (changesPartition
        && (position.compareOrderKey(snapshotPosition) < 0 || timeMicros < snapshotTimeMicros)) {
      return Verdict.UNORDERED;
    }
    Verdict verdict = compareWithRow(changes.isDeletion(rowIndex), timeMicros, changesPartition);
    logPosition.copyView(position);
    logTimeMicros = timeMicros == UNKNOWN_TIME ? Long.MAX_VALUE : timeMicros;
    return verdict;
  }

  /**
   * Is positive if the logged change at {@link #position} is later than the key's last one.
   * PostgreSQL logs a new row before it waits for the deletion of its key, so LSNs order only the
   * changes of one transaction.
   */
  private int compareWithLogPosition(long timeMicros) {
    int keyOrder = position.compareOrderKey(logPosition);
    if (keyOrder == 0
        || logPosition.isEmpty()
        || !position.hasSuffix()
        || position.hasSameTransaction(logPosition)) {
      return keyOrder;
    }
    int boundOrder = Long.compare(position.getCommitBound(), logPosition.getCommitBound());
    if (logPosition.hasSuffix()) {
      return boundOrder == 0 ? keyOrder : boundOrder;
    }
    // A position of e39a200f has no transaction id. An earlier change of the same transaction can
    // have a greater commit bound too, but it has the same time.
    return boundOrder > 0 && (isDeleted || timeMicros > logTimeMicros) ? 1 : keyOrder;
  }

  /**
   * A blocking snapshot has whichever position the connector had reached, and the rows of its own
   * time. So the later time applies, even with an earlier or equal position.
   */
  private Verdict addSnapshotRow(long timeMicros, Verdict outdatedVerdict) {
    boolean precedesLog = position.compareOrderKey(logPosition) < 0;
    int snapshotOrder = position.compareOrderKey(snapshotPosition);
    if (precedesLog && timeMicros <= logTimeMicros) {
      return outdatedVerdict;
    }
    if (snapshotOrder <= 0 && timeMicros <= Math.max(snapshotTimeMicros, logTimeMicros)) {
      return Verdict.SKIP;
    }
    // An initial snapshot has the end of the log as its position. After a restore, it would not
    // delete the rows that the database has lost.
    if (!position.hasFlag(ChangePosition.FOLLOWS_COMMIT)
        && (snapshotOrder < 0 || (precedesLog && snapshotOrder != 0))) {
      return Verdict.REWOUND;
    }
    snapshotPosition.copyView(position);
    snapshotTimeMicros = timeMicros;
    return Verdict.APPLY;
  }

  /** Rejects the logged change at {@link #position} if it contradicts the key's previous row. */
  private Verdict compareWithRow(boolean isDeletion, long timeMicros, boolean changesPartition) {
    hasDuplicateKey &= position.hasSameTransaction(logPosition);
    if (!position.hasSuffix() || position.hasFlag(ChangePosition.IS_UNCHECKED)) {
      return Verdict.APPLY;
    }
    if (!hasChange || isDeleted) {
      return isDeletion && position.getDigestCount() > 0 ? Verdict.UNLOGGED_KEY : Verdict.APPLY;
    }
    ChangePosition previous = followsSnapshotRow ? snapshotPosition : logPosition;
    // The stored row may be another than the one that this change has replaced.
    if (lacksPosition
        || changesPartition
        || !previous.hasSuffix()
        || (followsSnapshotRow && mayBeInSnapshot(timeMicros, COMPARISON_MARGIN_MICROS))) {
      return Verdict.APPLY;
    }
    if (!isDeletion) {
      hasDuplicateKey |= position.hasFlag(ChangePosition.IS_INSERTION);
      return MemberDigests.losesValue(position, previous) ? Verdict.UNLOGGED_VALUE : Verdict.APPLY;
    }
    if (hasDuplicateKey) {
      return Verdict.DUPLICATE_KEY;
    }
    return MemberDigests.contradictsRow(position, previous) ? Verdict.UNLOGGED_KEY : Verdict.APPLY;
  }

  private boolean mayBeInSnapshot(long timeMicros, long marginMicros) {
    boolean isBlocking = snapshotPosition.hasFlag(ChangePosition.FOLLOWS_COMMIT);
    return timeMicros <= snapshotTimeMicros + (isBlocking ? marginMicros : 0);
  }
}
