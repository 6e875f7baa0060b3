package dev.keelson.systemtests.harness;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * A new topic with the brokers' default replication factor, and its producers. Closing it deletes
 * the topic.
 */
public final class KafkaEventTopic implements AutoCloseable {
  private static final int MAX_BATCH_EVENT_COUNT = 4096;

  private final String name = "billing_" + Long.toHexString(new Random().nextLong());
  private final String bootstrapServers;
  private final int partitionCount;
  private final Admin admin;
  private final List<BatchProducer> producers;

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
    producers = Stream.generate(() -> new BatchProducer(admin, name)).limit(producerCount).toList();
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
    int firstPartition = producerIndex * partitionCount / producers.size();
    int ownPartitionCount =
        (producerIndex + 1) * partitionCount / producers.size() - firstPartition;
    for (List<byte[]> part : Lists.partition(events, ownPartitionCount * MAX_BATCH_EVENT_COUNT)) {
      List<List<byte[]>> batches =
          Stream.<List<byte[]>>generate(ArrayList::new)
              .limit(Math.min(ownPartitionCount, part.size()))
              .toList();
      for (int index = 0; index < part.size(); index++) {
        batches.get(index % ownPartitionCount).add(part.get(index));
      }
      producers.get(producerIndex).appendBatches(firstPartition, batches);
    }
  }

  @Override
  public void close() {
    try (admin) {
      producers.forEach(BatchProducer::close);
      admin.deleteTopics(List.of(name));
    }
  }
}
