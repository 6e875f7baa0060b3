package dev.keelson.connectors.kafka;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.publish.CommitBoundary;
import dev.keelson.connectors.kafka.read.RangeReader;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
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

  private final KafkaTable table;
  private final ConnectorContext context;
  private final List<Field> columns;
  private final boolean endsAtLatestOffset;
  private final Supplier<Boolean> isCompacted;
  private final Supplier<List<KafkaRange>> ranges;
  private boolean hasSeveralScans;

  KafkaBoundedSource(
      KafkaTable table,
      ConnectorContext context,
      List<Field> columns,
      OffsetSelector start,
      OffsetSelector end,
      boolean endsAtLatestOffset) {
    this.table = table;
    this.context = context;
    this.columns = columns;
    this.endsAtLatestOffset = endsAtLatestOffset;
    this.isCompacted = Suppliers.memoize(table::mayBeCompacted);
    this.ranges =
        Suppliers.memoize(
            () -> {
              context.pins().beginRead(table.toString());
              String identity = table.readCanonicalIdentity();
              context.pins().beginRead(identity);
              Uuid topicId = table.readLayout().topicId();
              Map<TopicPartition, Long> startOffsets = start.resolveOffsets(table);
              if (!endsAtLatestOffset) {
                return divideOffsets(topicId, startOffsets, end.resolveOffsets(table));
              }
              CommitBoundary boundary = new CommitBoundary(context, table, topicId);
              Map<TopicPartition, Long> endOffsets = boundary.resolveEndOffsets();
              List<KafkaRange> partitionRanges = divideOffsets(topicId, startOffsets, endOffsets);
              if (!isCompacted.get() || !boundary.hasCommits()) {
                return partitionRanges;
              }
              return hasSeveralScans || context.pins().sharesWriterWithOtherInput(identity)
                  ? partitionRanges.stream()
                      .map(range -> range.toBuilder().setHasFixedEnd(true).build())
                      .toList()
                  : List.of(combinePartitions(topicId, startOffsets, endOffsets));
            });
  }

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public List<Split> listSplits(int[] columnIndexes, List<Expression> conditions) {
    List<Split> splits = new ArrayList<>();
    for (KafkaRange range : ranges.get()) {
      long rowCount = countOffsets(range);
      splits.add(
          new Split(
              range.toByteString(),
              rowCount,
              rowCount * Long.BYTES * Math.max(1, columnIndexes.length)));
    }
    return splits;
  }

  @Override
  public void requireRepeatableScans() {
    hasSeveralScans = true;
  }

  @Override
  public boolean isDeterministic() {
    return !isCompacted.get();
  }

  @Override
  public void readSplit(ByteString split, int[] columnIndexes, BatchConsumer output) {
    RangeReader reader =
        new RangeReader(table, Arrays.stream(columnIndexes).mapToObj(columns::get).toList());
    KafkaRange range = Messages.parseMessage(KafkaRange.parser(), split);
    if (range.getPartitionRangesCount() == 0) {
      reader.readRange(range, endsAtLatestOffset, output);
    } else {
      reader.readTopic(
          range,
          new CommitBoundary(context, table, Uuid.fromString(range.getTopicId()))
              ::resolveEndOffsets,
          output);
    }
  }

  /** Only one task can move the ends of all partitions to the same commit. */
  private static KafkaRange combinePartitions(
      Uuid topicId, Map<TopicPartition, Long> startOffsets, Map<TopicPartition, Long> endOffsets) {
    KafkaRange.Builder range = KafkaRange.newBuilder().setTopicId(topicId.toString());
    endOffsets.forEach(
        (partition, end) -> {
          long start = startOffsets.getOrDefault(partition, 0L);
          range
              .addPartitionRangesBuilder()
              .setPartition(partition.partition())
              .setStartOffset(start)
              .setEndOffset(Math.max(start, end));
        });
    return range.build();
  }

  private static long countOffsets(KafkaRange range) {
    return range.getEndOffset()
        - range.getStartOffset()
        + range.getPartitionRangesList().stream().mapToLong(KafkaBoundedSource::countOffsets).sum();
  }

  private List<KafkaRange> divideOffsets(
      Uuid topicId, Map<TopicPartition, Long> startOffsets, Map<TopicPartition, Long> endOffsets) {
    List<KafkaRange> ranges = new ArrayList<>();
    // The task that meets a compacted offset must also be the one that reads the end of the
    // partition.
    long splitOffsetCount = isCompacted.get() ? Long.MAX_VALUE / 2 : SPLIT_OFFSET_COUNT;
    endOffsets.forEach(
        (partition, end) -> {
          for (long start = startOffsets.getOrDefault(partition, 0L);
              start < end;
              start += splitOffsetCount) {
            ranges.add(
                KafkaRange.newBuilder()
                    .setPartition(partition.partition())
                    .setStartOffset(start)
                    .setTopicId(topicId.toString())
                    .setEndOffset(Math.min(end, start + splitOffsetCount))
                    .setIsCompacted(isCompacted.get())
                    .build());
          }
        });
    return ranges;
  }
}
