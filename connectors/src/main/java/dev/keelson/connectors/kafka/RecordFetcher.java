package dev.keelson.connectors.kafka;

import dev.keelson.api.connector.MalformedRecordHandler;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.json.JsonDecoder;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Fetches and decodes the committed records of some partitions, and tracks their next offsets. */
final class RecordFetcher implements AutoCloseable {
  private final KafkaTable table;
  private final KafkaConsumer<ByteBuffer, ByteBuffer> consumer;
  private final JsonDecoder decoder;
  private final MalformedRecordHandler handler;
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();

  RecordFetcher(KafkaTable table, List<Field> columns, MalformedRecordHandler handler) {
    this.table = table;
    this.decoder = new JsonDecoder(columns);
    this.handler = handler;
    this.consumer = table.createConsumer();
  }

  Map<TopicPartition, Long> getNextOffsets() {
    return Collections.unmodifiableMap(nextOffsets);
  }

  void addPartition(TopicPartition partition, long offset) {
    nextOffsets.put(partition, offset);
    consumer.assign(nextOffsets.keySet());
    consumer.seek(partition, offset);
  }

  OptionalLong getBacklog() {
    long backlog = 0;
    for (TopicPartition partition : nextOffsets.keySet()) {
      OptionalLong lag = consumer.currentLag(partition);
      if (lag.isEmpty()) {
        return lag;
      }
      backlog += Math.max(0, lag.getAsLong());
    }
    return OptionalLong.of(backlog);
  }

  /**
   * Emits the fetched records whose offsets are below {@code endOffset}, and returns their count.
   */
  int pollRecords(Duration timeout, long endOffset, BatchConsumer output) {
    ConsumerRecords<ByteBuffer, ByteBuffer> records = pollConsumer(timeout);
    int recordCount = 0;
    for (TopicPartition partition : records.partitions()) {
      String name = partition.toString();
      for (ConsumerRecord<ByteBuffer, ByteBuffer> record : records.records(partition)) {
        if (record.offset() < endOffset) {
          decodeRecord(name, record, output);
          recordCount++;
        }
      }
    }
    decoder.getBatch().flushRows(output);
    // These also pass transaction markers and aborted records.
    records.nextOffsets().forEach((partition, next) -> nextOffsets.put(partition, next.offset()));
    return recordCount;
  }

  @Override
  public void close() {
    // Closing with the interrupt flag set would throw before it has released the connections.
    boolean isInterrupted = Thread.interrupted();
    consumer.close(CloseOptions.timeout(Duration.ZERO));
    if (isInterrupted) {
      Thread.currentThread().interrupt();
    }
  }

  private ConsumerRecords<ByteBuffer, ByteBuffer> pollConsumer(Duration timeout) {
    try {
      return consumer.poll(timeout);
    } catch (OffsetOutOfRangeException e) {
      throw createRangeError(e.offsetOutOfRangePartitions().entrySet().iterator().next());
    } catch (KafkaException e) {
      throw table.translateFailure(e);
    }
  }

  private void decodeRecord(
      String partition, ConsumerRecord<ByteBuffer, ByteBuffer> record, BatchConsumer output) {
    ByteBuffer value = record.value();
    if (value == null) {
      handler.handleRecord(partition, record.offset(), new byte[0], "the record has no value");
    } else {
      int start = value.arrayOffset() + value.position();
      decoder.decodeEvent(
          value.array(),
          start,
          start + value.remaining(),
          partition,
          record.offset(),
          handler,
          output);
    }
  }

  private KeelsonException createRangeError(Map.Entry<TopicPartition, Long> position) {
    List<TopicPartition> partition = List.of(position.getKey());
    return table.runRequest(
        () ->
            new KeelsonException(
                ErrorCode.OFFSET_OUT_OF_RANGE,
                "%s: partition %d no longer has offset %d; it has offsets %d to %d. Retention deleted unread records, or the topic was recreated"
                    .formatted(
                        table,
                        position.getKey().partition(),
                        position.getValue(),
                        consumer
                            .beginningOffsets(partition, KafkaTable.REQUEST_TIMEOUT)
                            .get(position.getKey()),
                        consumer
                            .endOffsets(partition, KafkaTable.REQUEST_TIMEOUT)
                            .get(position.getKey()))));
  }
}
