package dev.keelson.connectors.kafka;

import com.google.common.base.Suppliers;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.BoundedScanOptions;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.kafka.metadata.StableOffsets;
import dev.keelson.connectors.kafka.migration.StoredSplits;
import dev.keelson.connectors.kafka.publish.CommitBoundary;
import dev.keelson.connectors.kafka.read.RangeReader;
import dev.keelson.connectors.kafka.read.RecordScanner;
import dev.keelson.connectors.kafka.read.TopicCopier;
import dev.keelson.connectors.kafka.read.TopicCopy;
import dev.keelson.protocol.connector.KafkaCopy;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TableCopy;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.TableCopier;
import dev.keelson.spi.read.VersionedSource;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;

/**
 * A fixed range of offsets in each partition of a topic. Tasks read a copy if compaction can change
 * those records or a primary key selects among them, and otherwise the topic itself.
 */
final class KafkaBoundedSource implements TableSource.Copied, VersionedSource {
  private static final long SPLIT_OFFSET_COUNT = 1 << 20;
  private static final long COPY_SPLIT_OFFSET_COUNT = 1 << 17;
  private static final int MAX_COPY_SPLIT_COUNT = 1000;

  /** How long the search for a transaction boundary lasts before the job gets a warning. */
  private static final Duration BOUNDARY_SEARCH_TIMEOUT = Duration.ofSeconds(1);

  private final KafkaTable table;
  private final TableDefinition definition;
  private final ConnectorContext context;
  private final BoundedScanOptions options;
  private final RecordLayout layout;
  private final List<Field> columns;
  private final Supplier<SharedTopic> topic = Suppliers.memoize(this::resolveTopic);
  private final Supplier<StableOffsets> end = Suppliers.memoize(this::resolveEndOffsets);
  private final Supplier<StableOffsets> start = Suppliers.memoize(this::resolveStartOffsets);
  private final Supplier<KafkaCopy.View> view = Suppliers.memoize(this::resolveView);

  /** What all declarations of a topic in one job have in common. */
  private record SharedTopic(
      String identity,
      Uuid id,
      boolean mayBeCompacted,
      String copyName,
      List<KafkaBoundedSource> copiedSources) {}

  KafkaBoundedSource(
      KafkaTable table,
      TableDefinition definition,
      ConnectorContext context,
      RecordLayout layout,
      BoundedScanOptions options) {
    this.layout = layout;
    this.table = table;
    this.definition = definition;
    this.context = context;
    this.options = options;
    columns = TableColumns.getDeclaredColumns(definition);
  }

  private SharedTopic resolveTopic() {
    context.pins().beginRead(table.toString());
    String identity = table.readCanonicalIdentity();
    context.pins().beginRead(identity);
    return context
        .inputVersions()
        .resolveOnce(
            SharedTopic.class,
            identity,
            () ->
                new SharedTopic(
                    identity,
                    table.readLayout().topicId(),
                    table.mayBeCompacted(),
                    UUID.randomUUID().toString(),
                    new ArrayList<>()));
  }

  /** Nothing precedes the earliest offsets, so a read from there splits no transaction. */
  private StableOffsets resolveStartOffsets() {
    // The topic is pinned before any of its offsets is read.
    var _ = topic.get();
    Map<TopicPartition, Long> offsets = options.start().resolveOffsets(table);
    if (options.startsAtEarliestOffset()) {
      return new StableOffsets(offsets, true);
    }
    return new StableOffsets(
        offsets,
        OffsetSelector.selectEarliest().resolveOffsets(table).entrySet().stream()
            .allMatch(
                earliest -> offsets.getOrDefault(earliest.getKey(), 0L) <= earliest.getValue()));
  }

  private StableOffsets resolveEndOffsets() {
    String identity = topic.get().identity();
    if (!options.endsAtLatestOffset()) {
      return context
          .inputVersions()
          .resolveOnce(
              StableOffsets.class,
              List.of(identity, options.end()),
              () -> StableOffsets.classifyOffsets(table, options.end().resolveOffsets(table)));
    }
    CommitBoundary boundary = new CommitBoundary(context, table, topic.get().id());
    return context
        .inputVersions()
        .resolveOnce(StableOffsets.class, identity, () -> resolveLatestOffsets(boundary));
  }

  private StableOffsets resolveLatestOffsets(CommitBoundary boundary) {
    return boundary.resolveEndOffsets(
        options.transactionTimeout(),
        options.allowsPartialTransaction()
            ? BOUNDARY_SEARCH_TIMEOUT
            : options.transactionTimeout());
  }

  private KafkaCopy.View resolveView() {
    Map<Integer, Long> startOffsets = OffsetSelector.indexOffsets(start.get().offsets());
    boolean refusesEnd = maySplitTransaction() && !acceptsOffsets("scan.bounded.mode");
    boolean refusesTransactions =
        refusesEnd
            || (!start.get().isTransactionBoundary() && !acceptsOffsets("scan.startup.mode"));
    if (refusesEnd && options.endsAtLatestOffset()) {
      throw new KeelsonException(
          ErrorCode.SERVICE_UNAVAILABLE,
          "%s. Pause its producers, raise '%s', or accept that with '%s' = 'warn'"
              .formatted(
                  describePartialTransaction(),
                  BoundedScanOptions.TRANSACTION_TIMEOUT,
                  BoundedScanOptions.ON_PARTIAL_TRANSACTION));
    }
    return KafkaCopy.View.newBuilder()
        .setTable(RecordLayout.retainValueRowPath(definition))
        .putAllStartOffsets(startOffsets)
        .putAllEndOffsets(OffsetSelector.indexOffsets(end.get().offsets()))
        .addAllMovableStartPartitions(listMovableStartPartitions(startOffsets.keySet()))
        .setEndsAtLatestOffset(options.endsAtLatestOffset())
        .setSkipsTombstones(options.skipsTombstones())
        .setRefusesTransactions(refusesTransactions)
        .build();
  }

  /** Returns the partitions in which a later plan would start after the deleted records. */
  private Set<Integer> listMovableStartPartitions(Set<Integer> partitions) {
    if (options.startsAtEarliestOffset()
        || options.start() instanceof OffsetSelector.TimestampSelector) {
      return partitions;
    }
    return needsCopy()
            && options.start() instanceof OffsetSelector.GroupSelector group
            && group.resetsToEarliestOffset()
        ? Sets.difference(partitions, group.listCommittedPartitions(table))
        : Set.of();
  }

  /** The resumed job has already read the records that a constant start or end selects. */
  private boolean acceptsOffsets(String modeKey) {
    return options.allowsPartialTransaction()
        || (context.resumesUnchangedScript()
            && definition
                .getOptionsOrDefault(modeKey, "")
                .matches("(?i)timestamp|specific-offsets"));
  }

  private boolean maySplitTransaction() {
    return !end.get().isTransactionBoundary();
  }

  private String describePartialTransaction() {
    return options.endsAtLatestOffset()
        ? "Table %s may have only a part of another producer's transaction, because %s had no moment without an open transaction or a new record"
            .formatted(definition.getName(), table)
        : "Table %s may have only a part of a transaction, because it ends at fixed offsets of %s"
            .formatted(definition.getName(), table);
  }

  @Override
  public List<String> listWarnings() {
    if (view.get().getRefusesTransactions()) {
      return List.of();
    }
    if (maySplitTransaction()) {
      return List.of(describePartialTransaction());
    }
    return start.get().isTransactionBoundary()
        ? List.of()
        : List.of(
            "Table %s may have only a part of a transaction, because it starts at fixed offsets of %s"
                .formatted(definition.getName(), table));
  }

  @Override
  public List<Field> getColumns() {
    return columns;
  }

  @Override
  public String readVersion() {
    return "%s %s %s"
        .formatted(
            topic.get().id(),
            new TreeMap<>(view.get().getStartOffsetsMap()),
            new TreeMap<>(view.get().getEndOffsetsMap()));
  }

  @Override
  public boolean isAlwaysCopied() {
    return false;
  }

  @Override
  public boolean needsCopy() {
    return selectsLatestRecords() || topic.get().mayBeCompacted();
  }

  /** The plan itself applies the changes of a changelog. */
  private boolean selectsLatestRecords() {
    return definition.getPrimaryKeyCount() > 0 && layout.getMode() == RecordLayout.Mode.ROWS;
  }

  @Override
  public List<Split> listSplits(int[] columnIndexes, List<Expression> conditions) {
    layout.validateColumns();
    if (selectsLatestRecords() && !layout.hasInJsonValue(layout.getPrimaryKeyColumns())) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The PRIMARY KEY of table %s is not in a JSON value; use 'connector' = '%s'"
              .formatted(definition.getName(), RecordLayout.UPSERT_CONNECTOR));
    }
    List<KafkaRange> ranges =
        RecordScanner.listRanges(
            topic.get().id().toString(),
            view.get().getStartOffsetsMap(),
            view.get().getEndOffsetsMap());
    return needsCopy()
        ? listCopySplits(ranges, columnIndexes)
        : listTopicSplits(ranges, columnIndexes);
  }

  private List<Split> listTopicSplits(List<KafkaRange> ranges, int[] columnIndexes) {
    List<Split> splits = new ArrayList<>();
    for (KafkaRange range : ranges) {
      KafkaRange.Builder split =
          range.toBuilder().setRefusesTransactions(view.get().getRefusesTransactions());
      for (long offset = range.getStartOffset();
          offset < range.getEndOffset();
          offset += SPLIT_OFFSET_COUNT) {
        split
            .setStartOffset(offset)
            .setEndOffset(Math.min(range.getEndOffset(), offset + SPLIT_OFFSET_COUNT));
        splits.add(createSplit(split, split.getEndOffset() - offset, columnIndexes));
        split.setTableStartOffset(range.getStartOffset());
      }
    }
    return splits;
  }

  private List<Split> listCopySplits(List<KafkaRange> ranges, int[] columnIndexes) {
    List<KafkaBoundedSource> sources = topic.get().copiedSources();
    if (!sources.contains(this)) {
      sources.add(this);
    }
    long offsetCount =
        ranges.stream().mapToLong(range -> range.getEndOffset() - range.getStartOffset()).sum();
    int splitCount =
        Math.clamp(Math.ceilDiv(offsetCount, COPY_SPLIT_OFFSET_COUNT), 1, MAX_COPY_SPLIT_COUNT);
    KafkaRange.Builder split = KafkaRange.newBuilder().setViewIndex(sources.indexOf(this));
    List<Split> splits = new ArrayList<>();
    for (int index = 0; index < splitCount; index++) {
      split
          .getCopyBuilder()
          .setDirectoryUri(getCopyUri())
          .setSplitCount(splitCount)
          .setSplitIndex(index);
      splits.add(createSplit(split, Math.ceilDiv(offsetCount, splitCount), columnIndexes));
    }
    return splits;
  }

  private static Split createSplit(KafkaRange.Builder split, long rowCount, int[] columnIndexes) {
    return new Split(
        split.build().toByteString(),
        rowCount,
        rowCount * Long.BYTES * Math.max(1, columnIndexes.length));
  }

  private String getCopyUri() {
    return context.getJobDirectory(context.plannedJobId().orElseThrow())
        + "/snapshots/"
        + topic.get().copyName();
  }

  @Override
  public TableCopy describeCopy() {
    SharedTopic shared = topic.get();
    KafkaCopy details =
        KafkaCopy.newBuilder()
            .setTopicId(shared.id().toString())
            .addAllViews(Lists.transform(shared.copiedSources(), source -> source.view.get()))
            .setSharesWriter(context.pins().sharesWriterWithOtherInput(shared.identity()))
            .setAllowsPartialTransaction(
                shared.copiedSources().stream()
                    .anyMatch(
                        source ->
                            source.options.endsAtLatestOffset() && source.maySplitTransaction()))
            .build();
    return TableCopy.newBuilder()
        .setUri(getCopyUri())
        .setSnapshotGroup(getCopyUri())
        .setDetails(details.toByteString())
        .build();
  }

  @Override
  public TableCopier createCopier(TableCopy copy) {
    KafkaCopy details = Messages.parseMessage(KafkaCopy.parser(), copy.getDetails());
    CommitBoundary boundary =
        new CommitBoundary(context, table, Uuid.fromString(details.getTopicId()));
    return new TopicCopier(
        new TopicCopy(table, context.objectStore(), copy.getUri()),
        details,
        () -> resolveLatestOffsets(boundary));
  }

  @Override
  public void readSplit(ByteString descriptor, int[] columnIndexes, BatchConsumer output) {
    List<Field> fields = Arrays.stream(columnIndexes).mapToObj(columns::get).toList();
    KafkaRange split = Messages.parseMessage(KafkaRange.parser(), descriptor);
    if (split.hasCopy()) {
      new TopicCopy(table, context.objectStore(), split.getCopy().getDirectoryUri())
          .readSplit(split.getCopy(), split.getViewIndex(), layout, fields, output);
    } else {
      RangeReader reader = new RangeReader(table, options, layout, fields);
      StoredSplits.listPartitionRanges(split).forEach(range -> reader.readRange(range, output));
    }
  }
}
