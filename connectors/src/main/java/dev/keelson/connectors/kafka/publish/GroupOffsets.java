package dev.keelson.connectors.kafka.publish;

import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsOptions;
import org.apache.kafka.clients.admin.ListConsumerGroupOffsetsSpec;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;

/** Reads and writes the offsets of consumer groups for the topic's first partition. */
record GroupOffsets(KafkaTable table, Admin admin) {
  static final OffsetAndMetadata NO_OFFSET = new OffsetAndMetadata(0, "");

  private static final Backoff RETRY_BACKOFF = new Backoff(1, 100);

  /** The only other source of group metadata is a consumer that has joined the group. */
  @SuppressWarnings("removal")
  void writeOffset(Producer<byte[], byte[]> producer, String group, OffsetAndMetadata offset) {
    producer.sendOffsetsToTransaction(
        Map.of(getPartition(), offset), new ConsumerGroupMetadata(group));
  }

  /** Writes {@code offset} outside any transaction. */
  void alterOffset(String group, OffsetAndMetadata offset) {
    var _ =
        table.runRequest(
            () ->
                admin.alterConsumerGroupOffsets(group, Map.of(getPartition(), offset)).all().get());
  }

  /** Returns whether an open or hanging transaction has written an offset of {@code group}. */
  boolean isPending(String group) {
    return findOffset(group, true).isEmpty();
  }

  private TopicPartition getPartition() {
    return new TopicPartition(table.getTopic(), 0);
  }

  /** With {@code requiresStable}, waits until no transaction that changes the offset is open. */
  OffsetAndMetadata readOffset(String group, boolean requiresStable) {
    long deadlineNanos = System.nanoTime() + KafkaTable.REQUEST_TIMEOUT.toNanos();
    return table.runRequest(
        () -> {
          for (int retryIndex = 0; deadlineNanos - System.nanoTime() > 0; retryIndex++) {
            Optional<OffsetAndMetadata> offset = findOffset(group, requiresStable);
            if (offset.isPresent()) {
              return offset.get();
            }
            Thread.sleep(RETRY_BACKOFF.getDelayMillis(retryIndex));
          }
          throw new KeelsonException(
              ErrorCode.SERVICE_UNAVAILABLE,
              "%s: the offset of group %s is unreadable or part of an open transaction"
                  .formatted(table, group));
        });
  }

  /**
   * Makes one request, and returns nothing if the offset is unreadable or not stable as required.
   */
  Optional<OffsetAndMetadata> findOffset(String group, boolean requiresStable) {
    TopicPartition partition = getPartition();
    ListConsumerGroupOffsetsOptions options =
        new ListConsumerGroupOffsetsOptions().requireStable(requiresStable);
    Map<String, ListConsumerGroupOffsetsSpec> request =
        Map.of(group, new ListConsumerGroupOffsetsSpec().topicPartitions(List.of(partition)));
    Map<TopicPartition, OffsetAndMetadata> offsets =
        table.runRequest(
            () ->
                admin
                    .listConsumerGroupOffsets(request, options)
                    .partitionsToOffsetAndMetadata(group)
                    .get());
    // Null means that there is no offset. The client does not retry a partition's error,
    // such as UNSTABLE_OFFSET_COMMIT, but leaves the partition out.
    return offsets.containsKey(partition)
        ? Optional.of(Objects.requireNonNullElse(offsets.get(partition), NO_OFFSET))
        : Optional.empty();
  }
}
