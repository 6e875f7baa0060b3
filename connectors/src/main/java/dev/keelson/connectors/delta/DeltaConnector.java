package dev.keelson.connectors.delta;

import com.google.common.base.Splitter;
import dev.keelson.connectors.delta.format.DeltaFormat;
import dev.keelson.connectors.delta.metadata.DeltaLog;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.schema.TablePropertyCheck;
import dev.keelson.connectors.delta.schema.ZonelessPartitionTimes;
import dev.keelson.connectors.table.TableSources;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.StoredTable;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableRefresh;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** Delta Lake tables in object storage. */
public final class DeltaConnector implements Connector {
  private static final String MONITOR_INTERVAL_OPTION = "source.monitor-interval";

  private record Options(
      DeltaFormat format,
      Map<String, String> properties,
      boolean skipsLostFiles,
      List<String> ignoredProperties,
      Optional<Duration> monitorInterval) {}

  @Override
  public String getName() {
    return "delta";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return TableSources.CAPABILITIES;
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
    return TableSources.createSource(table, context, options.format, options.monitorInterval);
  }

  @Override
  public boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context) {
    return findStoredTable(table, context).orElseThrow().readSchema().isPresent()
        && TableSources.hasValues(table, column, context, parseOptions(table, context).format);
  }

  @Override
  public Optional<StoredTable> findStoredTable(TableDefinition table, ConnectorContext context) {
    Options options = parseOptions(table, context);
    SinkDefinition creation =
        SinkDefinition.newBuilder().setTable(table).setMode(SinkDefinition.Mode.CREATE).build();
    return Optional.of(
        new StoredDeltaTable(
            () ->
                new DeltaLog(context, options.format.getFileFormat(), options.format.getTableUri()),
            () -> createDeltaSink(creation, context),
            options.format.getRetention(),
            options.properties));
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    return createDeltaSink(sink, context);
  }

  private static DeltaSink createDeltaSink(SinkDefinition sink, ConnectorContext context) {
    Options options = parseOptions(sink.getTable(), context);
    TableTarget target =
        TableTarget.createTarget(context, options.format, sink, options.skipsLostFiles);
    DeltaSchema.encodeColumns(target.layout().columns());
    return new DeltaSink(target, options.format, options.ignoredProperties);
  }

  private static Options parseOptions(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    Options parsed =
        new Options(
            DeltaFormat.parseOptions(context, options),
            TablePropertyCheck.parseProperties(options),
            options.getChoice("sink.on-data-loss", "fail", "skip").equals("skip"),
            Splitter.on(',')
                .trimResults()
                .splitToList(
                    options.findString(TablePropertyCheck.IGNORED_PROPERTIES_OPTION).orElse("")),
            options.findPositiveDuration(MONITOR_INTERVAL_OPTION));

    var _ = TableRefresh.parseInterval(options);
    options.rejectUnknownOptions();
    return parsed;
  }
}
