package dev.keelson.connectors.kafka;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.kafka.metadata.BoundedScanOptions;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.SinkOptions;
import dev.keelson.connectors.kafka.metadata.StreamScanOptions;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.formats.json.JsonLinesFormat;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableColumns;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Kafka topics whose record values are JSON objects. */
public final class KafkaConnector implements Connector {

  private static final String OFFSET_RESET = "properties.auto.offset.reset";
  private static final Duration DEFAULT_DISCOVERY_INTERVAL = Duration.ofMillis(500);

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    return Set.of(TableCapability.HAS_TEXT_VALUES, TableCapability.REJECTS_ROWS);
  }

  @Override
  public List<String> getLocationKeys() {
    return List.of("topic", "properties.bootstrap.servers");
  }

  @Override
  public List<String> getRecoveryKeys() {
    return List.of(
        "scan.on-data-loss",
        BoundedScanOptions.ON_TOMBSTONE,
        SinkOptions.LAST_APPLIED_COMMIT,
        SinkOptions.KEY_PARTITION_COUNT);
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return key.startsWith("properties.");
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    KafkaTable topic = new KafkaTable(options);

    return parseSource(topic, table, options, context);
  }

  @Override
  public List<String> resolveWrittenIdentities(TableDefinition table, ConnectorContext context) {
    return List.of(new KafkaTable(new TableOptions(table, context)).readCanonicalIdentity());
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    TableOptions options = new TableOptions(table, context);
    KafkaTable topic = new KafkaTable(options);
    List<Field> columns = TableColumns.getDeclaredColumns(table);
    // One definition may serve as a source and as a sink, so the scan options are valid here too.
    parseSource(topic, table, options, context);
    if (sink.getMode() == SinkDefinition.Mode.REPLACE
        || sink.getMode() == SinkDefinition.Mode.OVERWRITE) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, topic + " cannot be replaced or overwritten; use INSERT INTO");
    }
    int[] keyIndexes = TableColumns.findIndexes(table, table.getPrimaryKeyList());
    return new KafkaSink(
        context,
        topic,
        columns,
        new ColumnConstraints(table),
        keyIndexes,
        sink.getMode() == SinkDefinition.Mode.UPSERT,
        SinkOptions.parseOptions(options, keyIndexes.length > 0));
  }

  @Override
  public void validateSubmittedSink(SinkDefinition sink) {
    TableDefinition table = sink.getTable();
    JsonLinesFormat.validateWrittenOptions(table);
    if (sink.getOmittedColumnsCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The upsert into table %s omits column %s, but a Kafka record replaces the whole row, so the column would lose its value. Write every column; write NULL to clear one"
              .formatted(table.getName(), table.getColumns(sink.getOmittedColumns(0)).getName()));
    }
    for (String key :
        List.of(
            "properties.partitioner.class",
            "properties.partitioner.ignore.keys",
            "properties.interceptor.classes")) {
      if (!table.getOptionsOrDefault(key, "false").equals("false")) {
        throw new KeelsonException(
            ErrorCode.INVALID_OPTION,
            "Option '%s' of table %s would have no effect, because Keelson chooses each record's partition and builds the batches; remove it"
                .formatted(key, table.getName()));
      }
    }
  }

  private static TableSource parseSource(
      KafkaTable table,
      TableDefinition definition,
      TableOptions options,
      ConnectorContext context) {
    List<Field> columns = TableColumns.getDeclaredColumns(definition);
    options.getChoice("format", "json");
    options.getChoice("value.format", "json");
    var _ = SinkOptions.parseOptions(options, definition.getPrimaryKeyCount() > 0);
    options.getChoice("sink.delivery-guarantee", "exactly-once");
    JsonLinesFormat.acceptOptions(options);
    String startupMode =
        options.getChoice(
            "scan.startup.mode",
            "earliest-offset",
            "latest-offset",
            "timestamp",
            "specific-offsets");
    String boundedMode =
        options.getChoice(
            "scan.bounded.mode", "unbounded", "latest-offset", "timestamp", "specific-offsets");
    if (options.findString("scan.startup.mode").isEmpty()
        && options
            .findString(OFFSET_RESET)
            .filter(value -> !value.matches("earliest|none"))
            .isPresent()) {
      throw options.createValueError(
          OFFSET_RESET, "'earliest', because only 'scan.startup.mode' selects the first offset");
    }
    OffsetSelector start = OffsetSelector.createSelector(startupMode, "scan.startup.", options);

    Duration discoveryInterval =
        options
            .findPositiveDuration("scan.topic-partition-discovery.interval")
            .orElse(DEFAULT_DISCOVERY_INTERVAL);
    TableSource source =
        boundedMode.equals("unbounded")
            ? new KafkaStreamSource(
                table,
                columns,
                new StreamScanOptions(
                    start,
                    discoveryInterval,
                    DataLossPolicy.parseOption(options),
                    BoundedScanOptions.parseTombstoneOption(
                        options, definition.getPrimaryKeyCount() > 0)))
            : new KafkaBoundedSource(
                table,
                definition,
                context,
                BoundedScanOptions.parseOptions(
                    options, start, boundedMode, definition.getPrimaryKeyCount() > 0));
    options.rejectUnknownOptions();
    return source;
  }
}
