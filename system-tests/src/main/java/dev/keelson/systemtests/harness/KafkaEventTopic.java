package dev.keelson.systemtests.harness;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A new topic with the brokers' default replication factor, and its producers. Closing it deletes
 * the topic.
 */
public final class KafkaEventTopic implements AutoCloseable {
  private final String name = "billing_" + Long.toHexString(new Random().nextLong());
  private final String bootstrapServers;
  private final int partitionCount;
  private final Admin admin;
  private final List<KafkaProducer<byte[], byte[]>> producers;
  private volatile @Nullable Exception sendFailure;

  /** Each of the {@code producerCount} producers writes its own share of the partitions. */
  public KafkaEventTopic(String bootstrapServers, int partitionCount, int producerCount) {
    if (producerCount > partitionCount) {
      throw new IllegalArgumentException(
          "producerCount is %d; expected at most partitionCount (%d)"
              .formatted(producerCount, partitionCount));
    }
    this.bootstrapServers = bootstrapServers;
    this.partitionCount = partitionCount;
    admin = Admin.create(Map.of("bootstrap.servers", bootstrapServers));
    admin
        .createTopics(List.of(new NewTopic(name, Optional.of(partitionCount), Optional.empty())))
        .all()
        .toCompletionStage()
        .toCompletableFuture()
        .join();
    producers = Stream.generate(this::createProducer).limit(producerCount).toList();
  }

  private KafkaProducer<byte[], byte[]> createProducer() {
    // One request in flight: with more, a new partition that rejects the first batch can stall the
    // producer.
    return new KafkaProducer<>(
        Map.ofEntries(
            Map.entry("bootstrap.servers", bootstrapServers),
            Map.entry("compression.type", "lz4"),
            Map.entry("batch.size", 512 << 10),
            Map.entry("linger.ms", 5),
            Map.entry("buffer.memory", 64L << 20),
            Map.entry("max.request.size", 8 << 20),
            Map.entry("max.in.flight.requests.per.connection", 1)),
        new ByteArraySerializer(),
        new ByteArraySerializer());
  }

  public String getName() {
    return name;
  }

  public String getBootstrapServers() {
    return bootstrapServers;
  }

  public int getPartitionCount() {
    return partitionCount;
  }

  public int getProducerCount() {
    return producers.size();
  }

  /**
   * Spreads {@code events} evenly over the producer's partitions, and returns when the brokers have
   * them.
   */
  public void appendEvents(int producerIndex, List<byte[]> events) throws Exception {
    Callback callback =
        (_, exception) -> {
          if (exception != null) {
            sendFailure = exception;
          }
        };
    KafkaProducer<byte[], byte[]> producer = producers.get(producerIndex);
    int firstPartition = producerIndex * partitionCount / producers.size();
    int ownPartitionCount =
        (producerIndex + 1) * partitionCount / producers.size() - firstPartition;
    for (int index = 0; index < events.size(); index++) {
      int partition = firstPartition + index % ownPartitionCount;
      var _ =
          producer.send(new ProducerRecord<>(name, partition, null, events.get(index)), callback);
    }
    producer.flush();
    Exception failure = sendFailure;
    if (failure != null) {
      throw failure;
    }
  }

  @Override
  public void close() {
    try (admin) {
      producers.forEach(KafkaProducer::close);
      admin.deleteTopics(List.of(name));
    }
  }
}
