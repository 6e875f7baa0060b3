package dev.keelson.systemtests.history;

import java.time.Duration;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;

/** Appends events in transactions that it aborts. No sink may reflect them. */
final class AbortedWriter {
  private AbortedWriter() {}

  static void appendAbortedEvents(Workload workload, Random random) {
    // The dead letters' expected offsets are those of partition 0 without aborted records.
    int partition = random.nextInt(1, StreamModel.PARTITION_COUNT);
    String topic = workload.getInputTopic();
    KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                workload.getServices().bootstrapServers(),
                "transactional.id",
                topic,
                "transaction.timeout.ms",
                10_000),
            new StringSerializer(),
            new StringSerializer());
    try {
      producer.initTransactions();
      producer.beginTransaction();
      for (String record : StreamModel.createRecords(partition, 1)) {
        var _ = producer.send(new ProducerRecord<>(topic, partition, null, record));
      }
      producer.flush();
      producer.abortTransaction();
    } catch (KafkaException _) {
      // The broker is unavailable. The next producer or the timeout aborts the transaction.
    } finally {
      producer.close(Duration.ZERO);
    }
  }
}
