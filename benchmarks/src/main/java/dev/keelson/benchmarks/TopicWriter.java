package dev.keelson.benchmarks;

import dev.keelson.testservices.KafkaServer;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** Creates topics and fills them with a backlog in LZ4-compressed batches. */
final class TopicWriter implements AutoCloseable {
  static final int PARTITION_COUNT = 8;

  private final KafkaProducer<byte[], byte[]> producer;

  TopicWriter(KafkaServer kafka, List<String> topics) {
    topics.forEach(topic -> kafka.createTopic(topic, PARTITION_COUNT));
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                kafka.getBootstrapServers(),
                "compression.type",
                "lz4",
                "batch.size",
                128 << 10,
                "linger.ms",
                100,
                "max.in.flight.requests.per.connection",
                1),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  /** Returns the options of a table that reads {@code topic} from its start. */
  static String formatScanOptions(KafkaServer kafka, String topic, boolean isBounded) {
    return "'topic' = '%s', 'properties.bootstrap.servers' = '%s'%s"
        .formatted(
            topic,
            kafka.getBootstrapServers(),
            isBounded ? ", 'scan.bounded.mode' = 'latest-offset'" : "");
  }

  void sendRecord(String topic, long partitionKey, byte @Nullable [] key, byte @Nullable [] value) {
    var _ =
        producer.send(
            new ProducerRecord<>(topic, Math.floorMod(partitionKey, PARTITION_COUNT), key, value));
  }

  @Override
  public void close() {
    producer.close();
  }
}
