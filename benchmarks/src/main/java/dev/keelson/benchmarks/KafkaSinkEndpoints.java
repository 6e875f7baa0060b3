package dev.keelson.benchmarks;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.BillingEndpoints;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.systemtests.harness.KafkaEventTopic;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * A stream that writes one row per event to a new Kafka topic. A {@code read_committed} consumer
 * adds up the totals.
 */
final class KafkaSinkEndpoints implements BillingEndpoints, AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(25);

  private record GroupKey(int epochDay, int depotId) {}

  private static final class Sums {
    long scanCount;
    long billedCents;
  }

  private final KafkaEventTopic input;
  private final KafkaEventTopic output;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final JsonDecoder decoder =
      new JsonDecoder(
          List.of(
              new Field("billing_date", DataType.DATE),
              new Field("depot_id", DataType.INTEGER),
              new Field("fee_cents", DataType.BIGINT)));
  private final Map<GroupKey, Sums> totals = new HashMap<>();
  private long visibleEventCount;

  /** Takes ownership of {@code input}. */
  KafkaSinkEndpoints(KafkaEventTopic input) {
    this.input = input;
    output = new KafkaEventTopic(input.getBootstrapServers(), input.getPartitionCount(), 0);
    consumer =
        new KafkaConsumer<>(
            Map.ofEntries(
                Map.entry("bootstrap.servers", input.getBootstrapServers()),
                Map.entry("isolation.level", "read_committed"),
                Map.entry("receive.buffer.bytes", -1),
                Map.entry("fetch.max.wait.ms", 20),
                Map.entry("max.poll.records", 20_000)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    List<TopicPartition> partitions =
        IntStream.range(0, output.getPartitionCount())
            .mapToObj(index -> new TopicPartition(output.getName(), index))
            .toList();
    consumer.assign(partitions);
    partitions.forEach(partition -> consumer.seek(partition, 0));
  }

  @Override
  public SubmitJobRequest createRequest(Duration checkpointInterval) {
    return GalvorJobs.createRequest(
        "fees-kafka.sql",
        Map.ofEntries(
            Map.entry("kafka", input.getBootstrapServers()),
            Map.entry("topic", input.getName()),
            Map.entry("output_topic", output.getName()),
            Map.entry("execution.checkpointing.interval", checkpointInterval.toMillis() + " ms")));
  }

  @Override
  public Duration getAppendInterval() {
    return Duration.ofMillis(20);
  }

  /** The consumer's poll waits instead. */
  @Override
  public Duration getReadInterval() {
    return Duration.ZERO;
  }

  @Override
  public int getProducerCount() {
    return input.getProducerCount();
  }

  @Override
  public void appendEvents(int producerIndex, List<byte[]> events) throws Exception {
    input.appendEvents(producerIndex, events);
  }

  @Override
  public long readVisibleEventCount() {
    for (ConsumerRecord<byte[], byte[]> record : consumer.poll(POLL_TIMEOUT)) {
      decoder.decodeRecord(record.value(), 0, record.value().length);
      decoder.getBatch().flushIfFull(this::addRows);
    }
    decoder.getBatch().flushRows(this::addRows);
    return visibleEventCount;
  }

  private void addRows(RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      GroupKey key =
          new GroupKey(
              (int) rows.getLongColumn(0).getLong(row), (int) rows.getLongColumn(1).getLong(row));
      Sums sums = totals.computeIfAbsent(key, _ -> new Sums());
      sums.scanCount++;
      sums.billedCents += rows.getLongColumn(2).getLong(row);
    }
    visibleEventCount += rows.getRowCount();
  }

  @Override
  public Set<DepotTotal> readTotals() {
    return DepotTotal.combineTotals(
        totals.entrySet().stream()
            .map(
                total ->
                    new DepotTotal(
                        total.getKey().depotId(),
                        LocalDate.ofEpochDay(total.getKey().epochDay()),
                        total.getValue().scanCount,
                        total.getValue().billedCents)));
  }

  @Override
  public void close() {
    try (input;
        output) {
      consumer.close();
    }
  }
}
