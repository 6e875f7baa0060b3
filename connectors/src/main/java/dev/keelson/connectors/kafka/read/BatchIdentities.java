package dev.keelson.connectors.kafka.read;

import dev.keelson.protocol.connector.KafkaBatchIdentity;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.common.record.internal.RecordBatch;

/**
 * Recognizes a record batch that is fetched again. A lone broker under ZooKeeper keeps its leader
 * epoch after a crash that loses unflushed records, so only the records show that truncation.
 */
final class BatchIdentities {
  private BatchIdentities() {}

  /** Returns nothing for the old message formats, whose batches compaction may regroup. */
  static Optional<KafkaBatchIdentity> identifyBatch(RecordBatch batch) {
    return batch.magic() < RecordBatch.MAGIC_VALUE_V2
        ? Optional.empty()
        : Optional.of(
            KafkaBatchIdentity.newBuilder()
                .setBaseOffset(batch.baseOffset())
                .setLastOffset(batch.lastOffset())
                .setRecordCount(Objects.requireNonNull(batch.countOrNull()))
                .setMaxTimestampMillis(batch.maxTimestamp())
                .build());
  }

  /**
   * Compaction may remove a batch or some of its records, but keeps the offsets of what remains.
   */
  static boolean isReplaced(KafkaBatchIdentity original, KafkaBatchIdentity fetched) {
    boolean isCompacted =
        fetched.getBaseOffset() > original.getLastOffset()
            || (fetched.getBaseOffset() == original.getBaseOffset()
                && fetched.getLastOffset() == original.getLastOffset()
                && fetched.getRecordCount() < original.getRecordCount());
    return !isCompacted && !fetched.equals(original);
  }
}
