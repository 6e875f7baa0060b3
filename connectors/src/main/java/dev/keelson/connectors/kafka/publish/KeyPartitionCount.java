package dev.keelson.connectors.kafka.publish;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.internals.BuiltInPartitioner;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;

/**
 * Chooses the number of partitions among which keys are hashed. With the current count of a topic
 * that has grown, a key's update or deletion would go to another partition than its earlier record.
 *
 * @param group has the count as its offset, for the clusters with other storage, until that expires
 */
record KeyPartitionCount(KafkaTable table, Admin admin, TopicFiles files, String group) {
  private static final int SAMPLE_RECORD_COUNT = 500;

  int pinCount(List<TopicPartition> partitions) {
    return files.pinKeyPartitionCount(
        () -> {
          long sharedCount = new GroupOffsets(table, admin).readOffset(group, false).offset();
          return sharedCount > 0 && sharedCount <= partitions.size()
              ? (int) sharedCount
              : inferCount(partitions);
        });
  }

  /** Writes the pinned count to the group, if there is one. */
  void shareCount() {
    files
        .findKeyPartitionCount()
        .ifPresent(
            count ->
                new GroupOffsets(table, admin).alterOffset(group, new OffsetAndMetadata(count)));
  }

  /**
   * Returns the highest count that explains the partitions of the first keys, or else the current
   * one. A few keys of librdkafka, whose default hash is CRC32, can match a lower count by chance.
   */
  private int inferCount(List<TopicPartition> partitions) {
    TreeSet<Integer> counts =
        IntStream.rangeClosed(1, partitions.size())
            .boxed()
            .collect(Collectors.toCollection(TreeSet::new));
    AtomicBoolean matchesCrc32 = new AtomicBoolean(true);
    readFirstRecords(
        partitions,
        record -> {
          if (record.key() != null) {
            // This sink's keys are JSON objects, and must stay even if they match CRC32 by chance.
            if (Bytes.indexOf(record.key(), (byte) '{') == 0
                || Hashing.crc32().hashBytes(record.key()).padToLong() % partitions.size()
                    != record.partition()) {
              matchesCrc32.set(false);
            }
            counts.removeIf(
                count ->
                    BuiltInPartitioner.partitionForKey(record.key(), count) != record.partition());
          }
        });
    return counts.isEmpty() || matchesCrc32.get() ? partitions.size() : counts.last();
  }

  private void readFirstRecords(
      List<TopicPartition> partitions, Consumer<ConsumerRecord<byte[], byte[]>> output) {
    Map<TopicPartition, Long> startOffsets =
        OffsetSelector.selectEarliest().resolveOffsets(table, admin, partitions);
    Map<TopicPartition, Long> endOffsets =
        new HashMap<>(
            OffsetSelector.selectHighWatermark().resolveOffsets(table, admin, partitions));
    endOffsets.entrySet().removeAll(startOffsets.entrySet());
    if (endOffsets.isEmpty() || partitions.size() == 1) {
      return;
    }
    try (KafkaConsumer<byte[], byte[]> consumer =
        table.createConsumer(SAMPLE_RECORD_COUNT, IsolationLevel.READ_UNCOMMITTED)) {
      consumer.assign(List.copyOf(endOffsets.keySet()));
      long progressNanos = System.nanoTime();
      while (!endOffsets.isEmpty()) {
        ConsumerRecords<byte[], byte[]> records = consumer.poll(Duration.ofMillis(100));
        records.forEach(output);
        List<TopicPartition> sampledPartitions =
            endOffsets.entrySet().stream()
                .filter(
                    end ->
                        records.partitions().contains(end.getKey())
                            || consumer.position(end.getKey(), KafkaTable.REQUEST_TIMEOUT)
                                >= end.getValue())
                .map(Map.Entry::getKey)
                .toList();
        consumer.pause(sampledPartitions);
        sampledPartitions.forEach(endOffsets::remove);
        if (!sampledPartitions.isEmpty()) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > KafkaTable.REQUEST_TIMEOUT.toNanos()) {
          throw new KeelsonException(
              ErrorCode.SERVICE_UNAVAILABLE,
              "%s: cannot read the first records of %s".formatted(table, endOffsets.keySet()));
        }
      }
    }
  }
}
