package dev.keelson.connectors.kafka.read;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.RowBatch;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.spi.read.MalformedRecordHandler;
import dev.keelson.spi.read.RecordLocation;
import java.time.Duration;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** Decodes the committed records of some partitions, and tracks their next offsets. */
public final class TopicReader implements AutoCloseable {
  /** Bounds the time of one poll to a few milliseconds. */
  private static final int MAX_POLL_RECORD_COUNT = 4 * RowBatch.TARGET_ROW_COUNT;

  private final KafkaTable table;
  private final PartitionFetcher fetcher;
  private final BatchDecompressor decompressor = new BatchDecompressor();
  private final JsonDecoder decoder;
  private final MalformedRecordHandler handler;
  private final Map<TopicPartition, Long> nextOffsets = new HashMap<>();
  private int polledRecordCount;

  public TopicReader(
      KafkaTable table,
      List<Field> columns,
      MalformedRecordHandler handler,
      Duration discoveryInterval) {
    this.table = table;
    this.decoder = new JsonDecoder(columns);
    this.handler = handler;
    this.fetcher = new PartitionFetcher(table, discoveryInterval);
  }

  public Map<TopicPartition, Long> getNextOffsets() {
    return Collections.unmodifiableMap(nextOffsets);
  }

  public int getTopicPartitionCount() {
    return fetcher.getTopicPartitionCount();
  }

  /** Makes this reader fail on another topic than that of {@code range}, if that names one. */
  public void requireTopic(KafkaRange range) {
    fetcher.requireTopic(range);
  }

  public Uuid getTopicId() {
    return fetcher.getTopicId();
  }

  public void addPartition(TopicPartition partition, long offset) {
    nextOffsets.put(partition, offset);
    fetcher.addPartition(partition, offset);
  }

  public RecordLocation locateRow(int rowIndex) {
    return decoder.locateEvent(rowIndex);
  }

  public OptionalLong getBacklog() {
    long backlog = 0;
    for (Map.Entry<TopicPartition, Long> entry : nextOffsets.entrySet()) {
      long stableOffset = fetcher.getStableOffset(entry.getKey());
      if (stableOffset < 0) {
        return OptionalLong.empty();
      }
      backlog += Math.max(0, stableOffset - entry.getValue());
    }
    return backlog == 0 && fetcher.hasSilentPartition()
        ? OptionalLong.empty()
        : OptionalLong.of(backlog);
  }

  /** Emits fetched records whose offsets are below {@code endOffset}, and returns their count. */
  public int pollRecords(Duration timeout, long endOffset, BatchConsumer output) {
    Deque<FetchedBatches> fetched = fetcher.pollBatches(timeout);
    polledRecordCount = 0;
    while (!fetched.isEmpty() && polledRecordCount < MAX_POLL_RECORD_COUNT) {
      FetchedBatches batches = fetched.element();
      readBatches(batches, endOffset, output);
      nextOffsets.put(batches.getPartition(), batches.getNextOffset());
      if (batches.getLastBatch() == null) {
        fetched.remove();
      }
    }
    decoder.getBatch().flushRows(output);
    return polledRecordCount;
  }

  @Override
  public void close() {
    decompressor.close();
    fetcher.close();
  }

  private void readBatches(FetchedBatches batches, long endOffset, BatchConsumer output) {
    String partition = batches.getPartition().toString();
    FetchedBatches.ValueConsumer consumer =
        (offset, bytes, start, length) -> {
          if (offset >= endOffset) {
            return;
          }
          polledRecordCount++;
          if (length < 0) {
            handler.handleRecord(partition, offset, new byte[0], "the record has no value");
          } else {
            decoder.decodeEvent(bytes, start, start + length, partition, offset, handler, output);
          }
        };
    try {
      while (batches.getLastBatch() != null && polledRecordCount < MAX_POLL_RECORD_COUNT) {
        batches.readBatch(decompressor, consumer);
      }
    } catch (KafkaException e) {
      throw table.translateFailure(e);
    }
  }
}
