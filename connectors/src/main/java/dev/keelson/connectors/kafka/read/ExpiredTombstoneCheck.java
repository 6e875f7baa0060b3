package dev.keelson.connectors.kafka.read;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.protocol.connector.KafkaCopy;
import java.util.Iterator;
import java.util.List;
import java.util.Map;

/**
 * Fails a copy that may have a key's record without the tombstone that follows it. Compaction
 * removes a record before its tombstone, so a record that a second scan still finds has lost none.
 * Neither has a record that no offset gap follows.
 */
final class ExpiredTombstoneCheck {
  private final KafkaTable table;
  private final Map<Integer, Long> gapEndOffsets;

  /** The position of a copied record is twice its offset, and that of a remaining one is odd. */
  private final KeyChangeSorter sorter;

  /** {@code gapEndOffsets} has, by partition index, an offset after the copy's last gap. */
  ExpiredTombstoneCheck(
      KafkaTable table, Map<Integer, Long> gapEndOffsets, KeyChangeSorter sorter) {
    this.table = table;
    this.gapEndOffsets = gapEndOffsets;
    this.sorter = sorter;
  }

  static KeelsonException createError(KafkaTable table, String evidence) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "%s was compacted while it was copied, so a tombstone may have expired unread: %s. Raise the topic's delete.retention.ms and min.compaction.lag.ms"
            .formatted(table, evidence));
  }

  void addCopiedRecord(RawRecord record) {
    addRecord(record, 2 * record.offset);
  }

  /** Adds a record of the second scan. */
  void addRemainingRecord(RawRecord record) {
    addRecord(record, 2 * record.offset + 1);
  }

  private void addRecord(RawRecord record, long position) {
    if (record.hasKey() && gapEndOffsets.containsKey(record.partition)) {
      // Compaction compares the bytes of the keys in one partition.
      ByteString key =
          ByteString.copyFrom(Ints.toByteArray(record.partition)).concat(record.copyKey());
      sorter.addChange(
          new KeyChange(
              key,
              position,
              record.partition,
              record.offset,
              record.isTombstone(),
              ByteString.EMPTY));
    }
  }

  /**
   * Throws unless the last record of each key in each view is known to have lost no tombstone. A
   * view omits the records before {@code earliestOffsets} where its start is movable. If it ends at
   * the latest offsets, that must not omit a key which the topic has had all the time.
   */
  void checkViews(List<KafkaCopy.View> views, Map<Integer, Long> earliestOffsets) {
    sorter.drainChanges(changes -> checkChanges(changes, views, earliestOffsets));
  }

  private void checkChanges(
      Iterator<KeyChange> changes, List<KafkaCopy.View> views, Map<Integer, Long> earliestOffsets) {
    ByteString key = ByteString.EMPTY;
    long remainingOffset = -1;
    long lastRemainingOffset = -1;
    long successorOffset = Long.MAX_VALUE;
    while (changes.hasNext()) {
      KeyChange change = changes.next();
      if (!change.key().equals(key)) {
        key = change.key();
        remainingOffset = -1;
        lastRemainingOffset = -1;
        successorOffset = Long.MAX_VALUE;
      }
      if (change.position() % 2 != 0) {
        remainingOffset = change.offset();
        lastRemainingOffset = Math.max(lastRemainingOffset, remainingOffset);
        continue;
      }
      if (!change.isDeletion() && change.offset() != remainingOffset) {
        boolean isDeleted = change.offset() < earliestOffsets.getOrDefault(change.partition(), 0L);
        for (KafkaCopy.View view : views) {
          long endOffset = view.getEndOffsetsOrDefault(change.partition(), 0);
          if (change.offset() < view.getStartOffsetsOrDefault(change.partition(), 0)
              || change.offset() >= endOffset
              || successorOffset < endOffset) {
            continue;
          }
          if (!isDeleted || !view.getMovableStartPartitionsList().contains(change.partition())) {
            checkUnverifiedRecord(change, endOffset);
          } else if (view.getEndsAtLatestOffset() && lastRemainingOffset >= endOffset) {
            throw createOmittedKeyError(change);
          }
        }
      }
      successorOffset = change.offset();
    }
  }

  private void checkUnverifiedRecord(KeyChange change, long endOffset) {
    if (change.offset() < gapEndOffsets.getOrDefault(change.partition(), 0L)) {
      throw createError(
          table,
          "the record at offset %d of partition %d has been removed, and the copy has no later record of its key before offset %d"
              .formatted(change.offset(), change.partition(), endOffset));
    }
  }

  private KeelsonException createOmittedKeyError(KeyChange change) {
    return new KeelsonException(
        ErrorCode.INPUT_CHANGED,
        "%s: retention has deleted the record at offset %d of partition %d during the copy, and its key's later record belongs to a commit that the job's other tables lack. Raise the topic's retention.ms and retention.bytes, or read the topic in a job of its own"
            .formatted(table, change.offset(), change.partition()));
  }
}
