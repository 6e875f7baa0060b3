package dev.keelson.benchmarks;

import com.google.common.collect.Lists;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.BillingEndpoints;
import dev.keelson.systemtests.harness.KafkaEventTopic;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * A stream that writes one row per event to a new Kafka topic. {@code read_committed} consumers add
 * up the totals.
 */
final class KafkaSinkEndpoints implements BillingEndpoints, AutoCloseable {
  private final KafkaEventTopic input;
  private final KafkaEventTopic output;
  private final List<FeeConsumer> consumers;

  /** Takes ownership of {@code input}. */
  KafkaSinkEndpoints(KafkaEventTopic input) {
    this.input = input;
    output = new KafkaEventTopic(input.getBootstrapServers(), input.getPartitionCount(), 0);
    List<TopicPartition> partitions =
        IntStream.range(0, output.getPartitionCount())
            .mapToObj(index -> new TopicPartition(output.getName(), index))
            .toList();
    // One consumer could not keep up with several producers.
    consumers =
        Lists.partition(partitions, Math.ceilDiv(partitions.size(), input.getProducerCount()))
            .stream()
            .map(share -> new FeeConsumer(input.getBootstrapServers(), share))
            .toList();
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

  @Override
  public Duration getReadInterval() {
    return Duration.ofMillis(10);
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
    return consumers.stream().mapToLong(FeeConsumer::getRowCount).sum();
  }

  @Override
  public Set<DepotTotal> readTotals() {
    return DepotTotal.combineTotals(
        consumers.stream().flatMap(consumer -> consumer.listTotals().stream()));
  }

  @Override
  public void close() {
    try (input;
        output) {
      consumers.forEach(FeeConsumer::close);
    }
  }
}
