package dev.keelson.connectors.delta;

import com.google.common.base.Splitter;
import com.google.common.primitives.Ints;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.delta.command.CommandSource;
import dev.keelson.connectors.delta.history.HistorySource;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.connectors.delta.schema.ZonelessPartitionTimes;
import dev.keelson.connectors.delta.stream.DeltaStream;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.TableLayout;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.StoredTable;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import dev.keelson.storage.ObjectUris;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;

/** Delta Lake tables in object storage. */
public final class DeltaConnector implements Connector {
  private static final String MONITOR_INTERVAL_OPTION = "source.monitor-interval";

  private record Options(
      String tableUri,
      ParquetFormat format,
      DeltaRetention retention,
      Map<String, String> properties,
      boolean skipsLostFiles,
      List<String> ignoredProperties,
      Optional<Duration> monitorInterval,
      ZonelessPartitionTimes zonelessTimes) {}

  @Override
  public String getName() {
    return "delta";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return Set.of(
        TableCapability.INFERS_COLUMNS,
        TableCapability.STORES_SCHEMA,
        TableCapability.HAS_FILE_SPLITS,
        TableCapability.REJECTS_ROWS,
        TableCapability.REMOVES_ROWS,
        TableCapability.HAS_HISTORY);
  }

  @Override
  public boolean isMetadataUri(String uri) {
    return (uri + "/").contains("/_delta_log/");
  }

  @Override
  public List<String> getRecoveryKeys() {
    return List.of(
        "sink.on-data-loss",
        TablePropertyCheck.IGNORED_PROPERTIES_OPTION,
        ZonelessPartitionTimes.OPTION);
  }

  @Override
  public boolean affectsStreamRows(String key, String value) {
    return !key.matches("(sink|parquet|delta|vacuum|log|lookup)\\..*|source\\.monitor-interval");
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return false;
  }

  @Override
  public TableDefinition defineStream(TableDefinition table) {
    // The reader looks for commits at most once per barrier.
    return table.toBuilder().putOptions(MONITOR_INTERVAL_OPTION, "1 ms").build();
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    Options options = parseOptions(table, context);
    context.pins().pinTableDuringPlanning(ObjectUris.resolveCanonicalUri(options.tableUri));
    if (!table.getIsHistory() && table.getPlannedCommandsCount() == 0) {
      DeltaSource rows =
          new DeltaSource(context, options.tableUri, options.format, options.zonelessTimes, table);
      return options.monitorInterval.isEmpty() || table.hasVersion() || table.getHasRowIds()
          ? rows
          : new DeltaStream(
              context,
              options.format,
              options.tableUri,
              options.monitorInterval.get(),
              options.zonelessTimes,
              rows,
              rows::getSnapshot);
    }
    DeltaSource rows = createStoredColumnSource(table, options, context);
    return table.getIsHistory()
        ? new HistorySource(context, options.tableUri, rows::getSnapshot)
        : new CommandSource(
            context,
            options.tableUri,
            rows::getSnapshot,
            Messages.parseMessages(TableCommand.parser(), table.getPlannedCommandsList()));
  }

  /** Returns a source with the columns that the table stores, instead of the declared ones. */
  private static DeltaSource createStoredColumnSource(
      TableDefinition table, Options options, ConnectorContext context) {
    return new DeltaSource(
        context,
        options.tableUri,
        options.format,
        options.zonelessTimes,
        table.toBuilder().clearColumns().build());
  }

  @Override
  public boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context) {
    Options options = parseOptions(table, context);
    if (findStoredTable(table, context).orElseThrow().readSchema().isEmpty()) {
      return false;
    }
    DeltaSource source = createStoredColumnSource(table, options, context);
    List<String> names = source.getColumns().stream().map(Field::name).toList();
    int[] columns = TableColumns.findName(names, column.getName()).stream().toArray();
    if (columns.length == 0) {
      return false;
    }
    AtomicBoolean hasValue = new AtomicBoolean();
    BatchConsumer checker =
        batch -> {
          if (!IntStream.range(0, batch.getRowCount()).allMatch(batch.getColumn(0)::isNull)) {
            hasValue.set(true);
          }
        };
    for (Split split : source.listSplits(columns, List.of())) {
      source.readSplit(split.descriptor(), columns, checker);
      if (hasValue.get()) {
        return true;
      }
    }
    return false;
  }

  @Override
  public Optional<StoredTable> findStoredTable(TableDefinition table, ConnectorContext context) {
    Options options = parseOptions(table, context);
    SinkDefinition creation =
        SinkDefinition.newBuilder().setTable(table).setMode(SinkDefinition.Mode.CREATE).build();
    return Optional.of(
        new StoredDeltaTable(
            () -> new DeltaLog(context, options.format, options.tableUri),
            () -> createDeltaSink(creation, context),
            options.retention,
            options.properties));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    return createDeltaSink(sink, context);
  }

  private static DeltaSink createDeltaSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    Options options = parseOptions(table, context);
    TableLayout layout = TableLayout.createLayout(table);
    DeltaSchema.encodeColumns(layout.columns());
    List<Integer> keyIndexes =
        Ints.asList(TableColumns.findIndexes(table, table.getPrimaryKeyList()));
    return new DeltaSink(
        new DeltaTarget(
            context,
            options.tableUri,
            options.format,
            layout,
            sink,
            keyIndexes,
            options.retention,
            options.skipsLostFiles),
        options.ignoredProperties,
        options.zonelessTimes);
  }

  private static Options parseOptions(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    Options parsed =
        new Options(
            options.getPathUri(),
            ParquetFormat.createFormat(context.objectStore(), options),
            DeltaRetention.parseOptions(options),
            DeltaTarget.parseProperties(options),
            options.getChoice("sink.on-data-loss", "fail", "skip").equals("skip"),
            Splitter.on(',')
                .trimResults()
                .splitToList(
                    options.findString(TablePropertyCheck.IGNORED_PROPERTIES_OPTION).orElse("")),
            options.findPositiveDuration(MONITOR_INTERVAL_OPTION),
            ZonelessPartitionTimes.parseOptions(options));

    var _ = TableRefresh.parseInterval(options);
    options.rejectUnknownOptions();
    return parsed;
  }
}
