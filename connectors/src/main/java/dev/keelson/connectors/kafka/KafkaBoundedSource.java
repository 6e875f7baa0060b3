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
import dev.keelson.spi.InputVersions;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableSource;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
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
  private final Supplier<String> identity;
  // The job's scans of the topic to its latest offset, under any declaration.
  private final Supplier<AtomicInteger> scanCount;
  private final Supplier<Offsets> startOffsets;
  private final Supplier<Offsets> endOffsets;

  private record Offsets(Uuid topicId, Map<TopicPartition, Long> byPartition) {}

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
    this.identity =
        Suppliers.memoize(
            () -> {
              context.pins().beginRead(table.toString());
              String canonicalIdentity = table.readCanonicalIdentity();
              context.pins().beginRead(canonicalIdentity);
              return canonicalIdentity;
            });
    InputVersions versions = context.inputVersions();
    this.scanCount =
        Suppliers.memoize(
            () -> versions.resolveOnce(AtomicInteger.class, identity.get(), AtomicInteger::new));
    this.startOffsets =
        Suppliers.memoize(
            () -> new Offsets(table.readLayout().topicId(), start.resolveOffsets(table)));
    this.endOffsets =
        Suppliers.memoize(
            () ->
                versions.resolveOnce(
                    Offsets.class,
                    endsAtLatestOffset ? identity.get() : List.of(identity.get(), end),
                    () -> resolveEndOffsets(end)));
  }

  private Offsets resolveEndOffsets(OffsetSelector end) {
    Uuid topicId = startOffsets.get().topicId();
    return new Offsets(
        topicId,
        endsAtLatestOffset
            ? new CommitBoundary(context, table, topicId).resolveEndOffsets()
            : end.resolveOffsets(table));
  }

  private List<KafkaRange> listRanges() {
    Uuid topicId = endOffsets.get().topicId();
    Map<TopicPartition, Long> starts = startOffsets.get().byPartition();
    Map<TopicPartition, Long> ends = endOffsets.get().byPartition();
    List<KafkaRange> partitionRanges = divideOffsets(topicId, starts, ends);
    if (!endsAtLatestOffset || !isCompacted.get()) {
      return partitionRanges;
    }
    boolean hasCommits = new CommitBoundary(context, table, topicId).hasCommits();
    if (scanCount.get().get() > 1
        || (hasCommits && context.pins().sharesWriterWithOtherInput(identity.get()))) {
      return partitionRanges.stream()
          .map(range -> range.toBuilder().setHasFixedEnd(true).build())
          .toList();
    }
    return hasCommits ? List.of(combinePartitions(topicId, starts, ends)) : partitionRanges;
  }

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public List<Split> listSplits(int[] columnIndexes, List<Expression> conditions) {
    List<Split> splits = new ArrayList<>();
    for (KafkaRange range : listRanges()) {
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
  public void registerScan() {
    if (endsAtLatestOffset) {
      scanCount.get().incrementAndGet();
    }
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
