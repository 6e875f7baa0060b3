package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.api.client.ApiJson;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Reads the committed records of a topic with one partition, and its fencing token. */
final class KafkaReader extends SinkReader {
  private final TopicPartition partition;
  private final KafkaConsumer<byte[], byte[]> consumer;
  private final Admin admin;
  private final Deque<ConsumerRecord<byte[], byte[]>> fetchedRecords = new ArrayDeque<>();

  /** A record without a key is identified by its offset. */
  private final Map<String, double[]> rowsByKey = new HashMap<>();

  KafkaReader(History history, SinkTable table, Services services, String clusterId) {
    super(history, table, services, clusterId);
    partition = new TopicPartition(table.location(), 0);
    consumer =
        new KafkaConsumer<>(
            Map.of(
                "bootstrap.servers",
                services.bootstrapServers(),
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "earliest",
                "fetch.max.wait.ms",
                20,
                "max.poll.records",
                100_000),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    consumer.assign(List.of(partition));
    admin = services.createAdmin();
  }

  @Override
  void readTable() throws IOException, InterruptedException {
    long startMicros = history.getTimeMicros();
    try {
      long stableOffset = readStableOffset();
      while (consumer.position(partition) < stableOffset) {
        consumer.poll(Duration.ofMillis(50)).forEach(fetchedRecords::add);
      }
      while (!fetchedRecords.isEmpty() && fetchedRecords.element().offset() < stableOffset) {
        applyRecord(fetchedRecords.remove());
      }
      recordRows(startMicros, new ArrayList<>(rowsByKey.values()));
      OffsetAndMetadata token =
          admin
              .listConsumerGroupOffsets(
                  "keelson-v1-%s-epoch-%s".formatted(table.location(), clusterId))
              .partitionsToOffsetAndMetadata()
              .get()
              .get(partition);
      if (token == null) {
        recordToken(0, 0);
      } else {
        recordToken(token.offset(), Long.parseLong(token.metadata()));
      }
    } catch (RetriableException _) {
      // The broker is unavailable.
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof RetriableException)) {
        throw new IOException("Cannot read the fencing token of " + table.location(), e);
      }
    }
  }

  /**
   * A broker does not read the first unstable offset and the high watermark atomically, so a
   * response that races with a transaction's first append can be inside that transaction. The next
   * response cannot be equal to it.
   */
  private long readStableOffset() {
    long previousOffset = -1;
    while (true) {
      long offset = Objects.requireNonNull(consumer.endOffsets(List.of(partition)).get(partition));
      if (offset == previousOffset) {
        return offset;
      }
      previousOffset = offset;
    }
  }

  private void applyRecord(ConsumerRecord<byte[], byte[]> record) throws IOException {
    String key =
        record.key() == null ? Long.toString(record.offset()) : new String(record.key(), UTF_8);
    if (record.value() == null) {
      rowsByKey.remove(key);
      return;
    }
    JsonNode value = ApiJson.decode(record.value(), JsonNode.class);
    rowsByKey.put(
        key,
        table.getColumnNames().stream()
            .mapToDouble(column -> value.required(column).asDouble())
            .toArray());
  }

  @Override
  public void close() {
    consumer.close();
    admin.close(Duration.ZERO);
  }
}
