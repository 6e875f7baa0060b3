package dev.keelson.connectors.kafka;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.Messages;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.read.TopicReader;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/** A fixed range of offsets in each partition of a topic. */
final class KafkaBoundedSource implements TableSource.Bounded {
  private static final long SPLIT_OFFSET_COUNT = 1 << 20;
  private static final Duration POLL_TIMEOUT = Duration.ofMillis(500);
  private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(30);

  private final KafkaTable table;
  private final List<Field> columns;
  private final Supplier<List<KafkaRange>> ranges;

  KafkaBoundedSource(
      KafkaTable table, List<Field> columns, OffsetSelector start, OffsetSelector end) {
    this.table = table;
    this.columns = columns;
    this.ranges =
        Suppliers.memoize(
            () ->
                divideOffsets(
                    table.readTopicId(), start.resolveOffsets(table), end.resolveOffsets(table)));
  }

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public List<Split> listSplits(int[] columnIndexes, List<Expression> conditions) {
    List<Split> splits = new ArrayList<>();
    for (KafkaRange range : ranges.get()) {
      long rowCount = range.getEndOffset() - range.getStartOffset();
      splits.add(
          new Split(
              range.toByteString(),
              rowCount,
              rowCount * Long.BYTES * Math.max(1, columnIndexes.length)));
    }
    return splits;
  }

  @Override
  public void readSplit(ByteString split, int[] columnIndexes, BatchConsumer output) {
    KafkaRange range = Messages.parseMessage(KafkaRange.parser(), split);
    TopicPartition partition = new TopicPartition(table.getTopic(), range.getPartition());
    try (TopicReader reader =
        new TopicReader(
            table,
            Arrays.stream(columnIndexes).mapToObj(columns::get).toList(),
            this::rejectRecord,
            PROGRESS_TIMEOUT)) {
      reader.requireTopic(range);
      reader.addPartition(partition, range.getStartOffset());
      long progressNanos = System.nanoTime();
      for (long offset = range.getStartOffset(); offset < range.getEndOffset(); ) {
        reader.pollRecords(POLL_TIMEOUT, range.getEndOffset(), output);
        long nextOffset = requireNonNull(reader.getNextOffsets().get(partition));
        if (nextOffset > offset) {
          progressNanos = System.nanoTime();
        } else if (System.nanoTime() - progressNanos > PROGRESS_TIMEOUT.toNanos()) {
          throw new KeelsonException(
              ErrorCode.SERVICE_UNAVAILABLE,
              "%s: partition %d gave nothing at offset %d for %d s"
                  .formatted(table, range.getPartition(), offset, PROGRESS_TIMEOUT.toSeconds()));
        }
        offset = nextOffset;
      }
    }
  }

  private void rejectRecord(String partition, long offset, byte[] record, String reason) {
    throw new KeelsonException(
        ErrorCode.MALFORMED_INPUT,
        "Cannot read partition %s, offset %d of %s: %s"
            .formatted(partition, offset, table, reason));
  }

  private static List<KafkaRange> divideOffsets(
      Uuid topicId, Map<TopicPartition, Long> startOffsets, Map<TopicPartition, Long> endOffsets) {
    List<KafkaRange> ranges = new ArrayList<>();
    endOffsets.forEach(
        (partition, end) -> {
          for (long start = startOffsets.getOrDefault(partition, 0L);
              start < end;
              start += SPLIT_OFFSET_COUNT) {
            ranges.add(
                KafkaRange.newBuilder()
                    .setPartition(partition.partition())
                    .setStartOffset(start)
                    .setTopicId(topicId.toString())
                    .setEndOffset(Math.min(end, start + SPLIT_OFFSET_COUNT))
                    .build());
          }
        });
    return ranges;
  }
}
