package dev.keelson.connectors.kafka;

import com.google.protobuf.ByteString;
import dev.keelson.api.connector.StreamReader;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.Messages;
import dev.keelson.connectors.proto.KafkaRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.Future;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntPredicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads its share of a topic's partitions, and looks for new ones without blocking. */
final class KafkaStreamReader implements StreamReader {
  private static final Logger LOGGER = LoggerFactory.getLogger(KafkaStreamReader.class);

  private final KafkaStreamSource source;
  private final RecordFetcher fetcher;
  private final IntPredicate isAssigned;
  private final Admin admin;
  private @Nullable Future<List<TopicPartition>> discovery;
  private long nextDiscoveryNanos = System.nanoTime();

  KafkaStreamReader(
      KafkaStreamSource source,
      RecordFetcher fetcher,
      IntPredicate isAssigned,
      Map<String, ByteString> positions) {
    this.source = source;
    this.fetcher = fetcher;
    this.isAssigned = isAssigned;
    positions.forEach(this::restorePosition);
    admin = source.table().createAdmin();
  }

  static Map<String, ByteString> encodePositions(Map<TopicPartition, Long> offsets) {
    Map<String, ByteString> positions = new HashMap<>();
    offsets.forEach(
        (partition, offset) ->
            positions.put(
                partition.toString(),
                KafkaRange.newBuilder()
                    .setPartition(partition.partition())
                    .setStartOffset(offset)
                    .build()
                    .toByteString()));
    return positions;
  }

  @Override
  public int pollRecords(Duration timeout, BatchConsumer output) {
    discoverPartitions();
    if (fetcher.getNextOffsets().isEmpty()) {
      LockSupport.parkNanos(timeout.toNanos());
      return 0;
    }
    return fetcher.pollRecords(timeout, Long.MAX_VALUE, output);
  }

  @Override
  public Map<String, ByteString> getPositions() {
    return encodePositions(fetcher.getNextOffsets());
  }

  @Override
  public OptionalLong getBacklog() {
    return fetcher.getBacklog();
  }

  @Override
  public void close() {
    try (fetcher) {
      admin.close(Duration.ZERO);
    }
  }

  private void restorePosition(String name, ByteString bytes) {
    KafkaRange position = Messages.parseMessage(KafkaRange.parser(), bytes);
    TopicPartition partition =
        new TopicPartition(source.table().getTopic(), position.getPartition());
    if (!name.equals(partition.toString())) {
      throw new KeelsonException(
          ErrorCode.INVALID_OPTION,
          "The checkpoint has a position in %s, which is not a partition of %s"
              .formatted(name, source.table()));
    }
    if (isAssigned.test(partition.partition())) {
      fetcher.addPartition(partition, position.getStartOffset());
    }
  }

  private void discoverPartitions() {
    if (discovery == null && System.nanoTime() - nextDiscoveryNanos >= 0) {
      discovery = source.table().requestPartitions(admin);
    }
    if (discovery == null || !discovery.isDone()) {
      return;
    }
    try {
      for (TopicPartition partition : source.table().runRequest(discovery::get)) {
        if (isAssigned.test(partition.partition())
            && !fetcher.getNextOffsets().containsKey(partition)) {
          // Offset 0, not the earliest one: records that retention has deleted must be an error.
          fetcher.addPartition(partition, 0);
        }
      }
    } catch (KeelsonException e) {
      // A restarting broker can report a topic as unknown, so no failure here ends the job.
      LOGGER.warn("Cannot discover partitions: {}", e.getMessage());
    }
    discovery = null;
    nextDiscoveryNanos = System.nanoTime() + source.discoveryInterval().toNanos();
  }
}
