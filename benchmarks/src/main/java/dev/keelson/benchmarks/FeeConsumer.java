package dev.keelson.benchmarks;

import com.google.common.util.concurrent.Futures;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.examples.galvor.DepotTotal;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.io.BufferPool;
import dev.keelson.formats.json.JsonDecoder;
import java.time.Duration;
import java.time.LocalDate;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Adds up the committed fees of some partitions, on a thread of its own. */
final class FeeConsumer implements AutoCloseable {
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(25);
  private static final int MAX_POLL_RECORD_COUNT = 4096;
  private static final List<Field> COLUMNS =
      List.of(
          new Field("billing_date", DataType.DATE),
          new Field("depot_id", DataType.INTEGER),
          new Field("fee_cents", DataType.BIGINT));

  private record GroupKey(int depotId, int epochDay) {}

  private static final class Sums {
    long scanCount;
    long billedCents;
  }

  private final EventDecoder decoder =
      new EventDecoder(
          new JsonDecoder(COLUMNS),
          (_, _, _, reason) -> {
            throw new IllegalStateException("The sink has a malformed record: " + reason);
          });
  private final ByteWriter values = new ByteWriter(0);
  private final int[] valueStarts = new int[MAX_POLL_RECORD_COUNT + 1];
  private final FutureTask<Boolean> task;
  private final Map<GroupKey, Sums> totals = new HashMap<>();
  private long rowCount;
  private volatile boolean isClosed;

  FeeConsumer(String bootstrapServers, List<TopicPartition> partitions) {
    task = new FutureTask<>(() -> readPartitions(bootstrapServers, partitions), true);
    Thread.ofPlatform().daemon().name("fee-consumer").start(task);
  }

  /** Throws the failure of the consumer, if it has one. */
  synchronized long getRowCount() {
    if (task.isDone()) {
      Futures.getUnchecked(task);
    }
    return rowCount;
  }

  synchronized List<DepotTotal> listTotals() {
    return totals.entrySet().stream()
        .map(
            total ->
                new DepotTotal(
                    total.getKey().depotId(),
                    LocalDate.ofEpochDay(total.getKey().epochDay()),
                    total.getValue().scanCount,
                    total.getValue().billedCents))
        .toList();
  }

  private void readPartitions(String bootstrapServers, List<TopicPartition> partitions) {
    try (KafkaConsumer<byte[], byte[]> consumer =
        new KafkaConsumer<>(
            Map.ofEntries(
                Map.entry("bootstrap.servers", bootstrapServers),
                Map.entry("isolation.level", "read_committed"),
                Map.entry("receive.buffer.bytes", -1),
                Map.entry("fetch.max.wait.ms", 20),
                Map.entry("max.poll.records", MAX_POLL_RECORD_COUNT)),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer())) {
      consumer.assign(partitions);
      partitions.forEach(partition -> consumer.seek(partition, 0));
      while (!isClosed) {
        decodeRecords(consumer.poll(POLL_TIMEOUT));
      }
    }
  }

  private void decodeRecords(ConsumerRecords<byte[], byte[]> records) {
    values.setSize(0);
    int count = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      values.writeBytes(record.value(), 0, record.value().length);
      values.writeByte('\n');
      valueStarts[++count] = values.getSize();
    }
    EventDecoder.Chunk chunk =
        decoder.startChunk(values.reserve(BufferPool.PADDING_BYTES), "", this::addRows);
    for (int index = 0; index < count; index++) {
      chunk.addRecord(valueStarts[index], valueStarts[index + 1] - 1, index);
    }
    chunk.decodeRecords();
    decoder.flushRows(this::addRows);
  }

  private synchronized void addRows(RowBatch rows) {
    for (int row = 0; row < rows.getRowCount(); row++) {
      GroupKey key =
          new GroupKey(
              (int) rows.getLongColumn(1).getLong(row), (int) rows.getLongColumn(0).getLong(row));
      Sums sums = totals.computeIfAbsent(key, _ -> new Sums());
      sums.scanCount++;
      sums.billedCents += rows.getLongColumn(2).getLong(row);
    }
    rowCount += rows.getRowCount();
  }

  @Override
  public void close() {
    isClosed = true;
    Futures.getUnchecked(task);
  }
}
