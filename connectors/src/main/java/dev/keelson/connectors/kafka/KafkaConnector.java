package dev.keelson.connectors.kafka;

import com.google.common.base.Splitter;
import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.kafka.metadata.BoundedScanOptions;
import dev.keelson.connectors.kafka.metadata.BypassedProperties;
import dev.keelson.connectors.kafka.metadata.KafkaTable;
import dev.keelson.connectors.kafka.metadata.OffsetSelector;
import dev.keelson.connectors.kafka.metadata.RecordLayout;
import dev.keelson.connectors.kafka.metadata.SinkOptions;
import dev.keelson.connectors.kafka.metadata.StreamScanOptions;
import dev.keelson.connectors.kafka.metadata.TopicSet;
import dev.keelson.connectors.write.ColumnConstraints;
import dev.keelson.formats.debezium.DebeziumFormat;
import dev.keelson.formats.json.JsonFormat;
import dev.keelson.formats.protobuf.ProtobufFormat;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Connector;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.DataLossPolicy;
import dev.keelson.spi.TableCapability;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSink;
import dev.keelson.spi.TableSource;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Kafka topics. {@link RecordLayout} defines what their records mean. */
public sealed class KafkaConnector implements Connector permits UpsertKafkaConnector {

  private static final String BOOTSTRAP_SERVERS = "properties.bootstrap.servers";
  private static final Duration DEFAULT_DISCOVERY_INTERVAL = Duration.ofMillis(500);

  @Override
  public String getName() {
    return "kafka";
  }

  @Override
  public Set<TableCapability> getCapabilities(TableDefinition table) {
    RecordLayout.Mode mode = RecordLayout.getMode(table);
    return Maps.filterValues(
            Map.of(
                TableCapability.IS_APPEND_ONLY,
                true,
                TableCapability.REJECTS_ROWS,
                true,
                TableCapability.HAS_TEXT_VALUES,
                RecordLayout.hasOnlyJson(table),
                TableCapability.ROUNDS_DECIMALS,
                true,
                TableCapability.HAS_METADATA_COLUMNS,
                true,
                TableCapability.KEYED_CHANGES,
                mode != RecordLayout.Mode.ROWS,
                TableCapability.OMITS_UNCHANGED_VALUES,
                mode == RecordLayout.Mode.CHANGE_EVENTS,
                TableCapability.REPLAYS_RECORDS,
                mode == RecordLayout.Mode.ROWS,
                TableCapability.REPORTS_POSITIONS,
                table.containsOptions(OffsetSelector.GROUP_ID)),
            Boolean::booleanValue)
        .keySet();
  }

  @Override
  public List<String> getLocationKeys() {
    return List.of(TopicSet.TOPIC, TopicSet.PATTERN, BOOTSTRAP_SERVERS);
  }

  /** Brokers that share an address are of one cluster. */
  @Override
  public boolean isSameLocation(String key, String value, String otherValue) {
    return switch (key) {
      case BOOTSTRAP_SERVERS ->
          !Collections.disjoint(splitList(value, ','), splitList(otherValue, ','));
      case TopicSet.TOPIC -> splitList(value, ';').equals(splitList(otherValue, ';'));
      default -> value.equals(otherValue);
    };
  }

  private static Set<String> splitList(String value, char separator) {
    return ImmutableSet.copyOf(Splitter.on(separator).trimResults().split(value));
  }

  /** A position has the id of its topic, so a reader notices the brokers of another cluster. */
  @Override
  public boolean affectsStreamRows(String key, String value) {
    // Without this option, a binary value is either Base64 or malformed.
    if (key.endsWith("debezium-json." + DebeziumFormat.BINARY_MODE)) {
      return !value.matches("(?i)bytes|base64");
    }
    return !key.matches(
        "(properties|sink)\\..*|.*\\.(url|single-file|replace-null-with-default)|scan\\.topic-partition-discovery\\.interval");
  }

  @Override
  public String describeColumnOrigin(TableDefinition table, String columnName) {
    return RecordLayout.describePositions(table, columnName);
  }

  @Override
  public List<String> getRecoveryKeys() {
    return List.of(
        "scan.on-data-loss",
        BoundedScanOptions.ON_TOMBSTONE,
        BoundedScanOptions.ON_PARTIAL_TRANSACTION,
        "protobuf." + ProtobufFormat.COUNTS_MAP_ENTRIES,
        "key.protobuf." + ProtobufFormat.COUNTS_MAP_ENTRIES,
        "value.protobuf." + ProtobufFormat.COUNTS_MAP_ENTRIES,
        "protobuf." + ProtobufFormat.SINGLE_FILE,
        "key.protobuf." + ProtobufFormat.SINGLE_FILE,
        "value.protobuf." + ProtobufFormat.SINGLE_FILE,
        "debezium-json." + DebeziumFormat.AMBIGUOUS_CHANGES,
        "value.debezium-json." + DebeziumFormat.AMBIGUOUS_CHANGES,
        "debezium-json." + DebeziumFormat.REPLACED_NULLS,
        "value.debezium-json." + DebeziumFormat.REPLACED_NULLS,
        "debezium-json." + DebeziumFormat.TOMBSTONES,
        "value.debezium-json." + DebeziumFormat.TOMBSTONES,
        SinkOptions.LAST_APPLIED_COMMIT,
        SinkOptions.KEY_PARTITION_COUNT);
  }

  @Override
  public boolean mayHoldSecret(String key) {
    return key.startsWith("properties.") || key.contains("-auth.");
  }

  @Override
  public OptionalLong findOffset(ByteString position) {
    return OptionalLong.of(Messages.parseMessage(KafkaRange.parser(), position).getStartOffset());
  }

  @Override
  public TableDefinition defineStream(TableDefinition table) {
    TableDefinition.Builder stream = table.toBuilder();
    if (table.getOptionsOrDefault("scan.bounded.mode", "").equals("latest-offset")) {
      table.getOptionsMap().keySet().stream()
          .filter(key -> key.startsWith("scan.bounded."))
          .forEach(stream::removeOptions);
    }
    return stream.build();
  }

  @Override
  public TableSource createSource(TableDefinition table, ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    return parseSource(
        new TopicSet(options),
        new RecordLayout(table, options, context.objectStore()),
        table,
        options,
        context);
  }

  @Override
  public boolean hasMovingStart(TableDefinition table, ConnectorContext context) {
    return Set.of("group-offsets", "latest-offset")
        .contains(
            new TableOptions(table, context)
                .findString("scan.startup.mode")
                .orElse("")
                .toLowerCase(Locale.ROOT));
  }

  @Override
  public boolean includesPartition(
      TableDefinition table, String partitionName, ConnectorContext context) {
    String topic = TopicSet.getTopicName(partitionName);
    TableOptions options = new TableOptions(table, context);
    return options
        .findString(TopicSet.PATTERN)
        .map(topic::matches)
        .orElseGet(
            () -> splitList(options.findString(TopicSet.TOPIC).orElse(""), ';').contains(topic));
  }

  @Override
  public Map<String, ByteString> repeatStartPositions(
      TableDefinition table, Map<String, ByteString> firstPositions, ConnectorContext context) {
    return createSource(table, context) instanceof KafkaStreamSource source
        ? source.repeatStartPositions(firstPositions)
        : firstPositions;
  }

  @Override
  public Map<String, ByteString> resolveAddedPositions(
      TableDefinition table,
      Optional<TableDefinition> formerTable,
      Map<String, ByteString> positions,
      ConnectorContext context) {
    TableOptions options = new TableOptions(table, context);
    if (formerTable.filter(former -> Connectors.hasSameLocation(former, table)).isPresent()
        || !(createSource(table, context) instanceof KafkaStreamSource source)) {
      return Map.of();
    }
    Set<String> readNames =
        positions.keySet().stream().map(TopicSet::getTopicName).collect(Collectors.toSet());
    if (getCapabilities(table).contains(TableCapability.KEYED_CHANGES)
        && !readNames.isEmpty()
        && readNames.stream().noneMatch(source.topics()::includesTopic)) {
      throw new KeelsonException(
          ErrorCode.INCOMPATIBLE_STATE,
          "Table %s has none of the topics %s, whose rows are in the job's state. Restore its topics, or start a new job"
              .formatted(table.getName(), new TreeSet<>(readNames)));
    }
    // A topic that the former pattern matches is a new one, which is read from its beginning.
    Optional<TopicSet> formerPattern =
        formerTable
            .filter(former -> former.containsOptions(TopicSet.PATTERN))
            .map(former -> new TopicSet(new TableOptions(former, context)));
    List<KafkaTable> added =
        source.topics().listTopics().stream()
            .filter(topic -> !readNames.contains(topic.getTopic()))
            .filter(
                topic ->
                    formerPattern.stream()
                        .noneMatch(former -> former.includesTopic(topic.getTopic())))
            .toList();
    if (formerTable.isEmpty() && table.containsOptions(TopicSet.PATTERN) && !added.isEmpty()) {
      if (options
          .findString("scan.startup.mode")
          .filter(mode -> !mode.equals("earliest-offset"))
          .isPresent()) {
        throw options.createValueError(
            "scan.startup.mode",
            "'earliest-offset', because the job has no position in %s, and its plan, which tells whether that topic is new, is not readable"
                .formatted(added.getFirst()));
      }
      return Map.of();
    }
    return source.resolveStartPositions(added);
  }

  @Override
  public boolean hasValues(
      TableDefinition table, FieldDescriptor column, ConnectorContext context) {
    KafkaTable topic = new TopicSet(new TableOptions(table, context)).getWrittenTopic();
    return !OffsetSelector.selectEarliest()
        .resolveOffsets(topic)
        .equals(OffsetSelector.selectHighWatermark().resolveOffsets(topic));
  }

  @Override
  public List<String> resolveWrittenIdentities(TableDefinition table, ConnectorContext context) {
    return new TopicSet(new TableOptions(table, context))
        .listTopics().stream().map(KafkaTable::readCanonicalIdentity).toList();
  }

  /** A topic that {@code topic} names is read on purpose, as by a job that retries records. */
  @Override
  public void rejectDiscoveredSink(
      TableDefinition table, TableDefinition writtenTable, ConnectorContext context) {
    if (!table.containsOptions(TopicSet.PATTERN)
        || !Connectors.hasConnector(writtenTable)
        || !(Connectors.getConnector(writtenTable) instanceof KafkaConnector)) {
      return;
    }
    TableOptions options = new TableOptions(table, context);
    TopicSet topics = new TopicSet(options);
    TopicSet writtenTopics = new TopicSet(new TableOptions(writtenTable, context));
    KafkaTable written = writtenTopics.getWrittenTopic();
    if (topics.includesTopic(written.getTopic())
        && topics.readClusterId().equals(writtenTopics.readClusterId())) {
      throw options.createValueError(
          TopicSet.PATTERN,
          "a pattern that excludes the topic %s, because the job writes it as table %s and would read its own output"
              .formatted(written.getTopic(), writtenTable.getName()));
    }
  }

  @Override
  public TableSink createSink(SinkDefinition sink, ConnectorContext context) {
    TableDefinition table = sink.getTable();
    TableOptions options = new TableOptions(table, context);
    TopicSet topics = new TopicSet(options);
    KafkaTable topic = topics.getWrittenTopic();
    RecordLayout layout = new RecordLayout(table, options, context.objectStore());
    // One definition may serve as a source and as a sink, so the scan options are valid here too.
    parseSource(topics, layout, table, options, context);
    if (sink.getMode() == SinkDefinition.Mode.REPLACE
        || sink.getMode() == SinkDefinition.Mode.OVERWRITE) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, topic + " cannot be replaced or overwritten; use INSERT INTO");
    }
    return new KafkaSink(
        context,
        topic,
        layout,
        new ColumnConstraints(table),
        sink.getMode() == SinkDefinition.Mode.UPSERT,
        SinkOptions.parseOptions(options, hasKeys(table)));
  }

  private static boolean hasKeys(TableDefinition table) {
    return table.getPrimaryKeyCount() > 0 || table.containsOptions("key.fields");
  }

  @Override
  public void validateSubmittedSink(SinkDefinition sink) {
    TableDefinition table = sink.getTable();
    JsonFormat.validateWrittenOptions(table);
    if (sink.getOmittedColumnsCount() > 0) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED,
          "The upsert into table %s omits column %s, but a Kafka record replaces the whole row, so the column would lose its value. Write every column; write NULL to clear one"
              .formatted(table.getName(), table.getColumns(sink.getOmittedColumns(0)).getName()));
    }
    BypassedProperties.checkProperties(table);
  }

  @Override
  public void validateSubmittedSource(TableDefinition table) {
    BypassedProperties.checkProperties(table);
  }

  private static TableSource parseSource(
      TopicSet topics,
      RecordLayout layout,
      TableDefinition definition,
      TableOptions options,
      ConnectorContext context) {
    var _ = SinkOptions.parseOptions(options, hasKeys(definition));
    options.getChoice("sink.delivery-guarantee", "exactly-once");

    String startupMode =
        options.getChoice(
            "scan.startup.mode",
            "earliest-offset",
            "latest-offset",
            "timestamp",
            "specific-offsets",
            "group-offsets");
    String boundedMode =
        options.getChoice(
            "scan.bounded.mode",
            "unbounded",
            "latest-offset",
            "timestamp",
            "specific-offsets",
            "group-offsets");
    if (options.findString("scan.startup.mode").isEmpty()
        && options
            .findString(OffsetSelector.OFFSET_RESET)
            .filter(value -> !value.matches("earliest|none"))
            .isPresent()) {
      throw options.createValueError(
          OffsetSelector.OFFSET_RESET,
          "'earliest', because only 'scan.startup.mode' selects the first offset");
    }
    OffsetSelector start = OffsetSelector.createSelector(startupMode, "scan.startup.", options);

    Duration discoveryInterval =
        options
            .findPositiveDuration("scan.topic-partition-discovery.interval")
            .orElse(DEFAULT_DISCOVERY_INTERVAL);
    boolean hasPrimaryKey = definition.getPrimaryKeyCount() > 0;
    for (String key : List.of("scan.startup.mode", "scan.bounded.mode")) {
      if (topics.findOnlyTopic().isEmpty()
          && options.findString(key).equals(Optional.of("specific-offsets"))) {
        throw options.createValueError(
            key, "another mode, because the table can have several topics");
      }
    }
    TableSource source;
    if (boundedMode.equals("unbounded")) {
      StreamScanOptions scan =
          new StreamScanOptions(
              start,
              discoveryInterval,
              DataLossPolicy.parseOption(options),
              BoundedScanOptions.parseTombstoneOption(options, hasPrimaryKey));
      source =
          new KafkaStreamSource(topics, layout, scan, options.findString(OffsetSelector.GROUP_ID));
    } else {
      BoundedScanOptions scan =
          BoundedScanOptions.parseOptions(options, start, boundedMode, hasPrimaryKey);
      Function<KafkaTable, KafkaBoundedSource> sourceFactory =
          table -> new KafkaBoundedSource(table, definition, context, layout, scan);
      source =
          topics
              .findOnlyTopic()
              .<TableSource>map(sourceFactory)
              .orElseGet(() -> new MultiTopicSource(topics, layout.getColumns(), sourceFactory));
    }
    options.rejectUnknownOptions();
    return source;
  }
}
