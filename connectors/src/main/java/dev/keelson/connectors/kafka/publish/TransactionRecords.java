package dev.keelson.connectors.kafka.publish;

import static java.util.Objects.requireNonNull;

import dev.keelson.connectors.kafka.write.EncodedBatch;
import dev.keelson.protocol.connector.KafkaIntent;
import dev.keelson.protocol.connector.KafkaRecordIdentity;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Sends the batches of one transaction, and remembers the first record of each partition. */
final class TransactionRecords {
  private final BatchSender sender;
  private final int partitionCount;
  private final Set<Integer> skippedPartitions;
  private final Map<Integer, KafkaRecordIdentity.Builder> firstRecords = new TreeMap<>();

  TransactionRecords(BatchSender sender, int partitionCount, Set<Integer> skippedPartitions) {
    this.sender = sender;
    this.partitionCount = partitionCount;
    this.skippedPartitions = skippedPartitions;
  }

  void sendBatch(EncodedBatch batch, int partitionIndex) {
    if (skippedPartitions.contains(partitionIndex)) {
      return;
    }
    firstRecords.computeIfAbsent(
        partitionIndex,
        _ ->
            KafkaRecordIdentity.newBuilder()
                .setPartition(partitionIndex)
                .setChecksum(batch.firstChecksum()));
    sender.sendBatch(partitionIndex, batch, this::recordOffsets);
  }

  private void recordOffsets(int partitionIndex, long startOffset, long endOffset) {
    KafkaRecordIdentity.Builder record = requireNonNull(firstRecords.get(partitionIndex));
    if (record.getEndOffset() == 0) {
      record.setOffset(startOffset);
    }
    record.setEndOffset(endOffset);
  }

  /** Waits until the brokers have acknowledged the records, and describes them. */
  KafkaIntent flushRecords() {
    sender.flushBatches();
    KafkaIntent.Builder intent = KafkaIntent.newBuilder().setPartitionCount(partitionCount);
    firstRecords.values().forEach(intent::addFirstRecords);
    return intent.build();
  }
}
