package dev.keelson.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import com.google.protobuf.DescriptorProtos.FileDescriptorProto;
import com.google.protobuf.DescriptorProtos.FileDescriptorSet;
import com.google.protobuf.TextFormat;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.kafka.metadata.RecordMetadata;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.connector.KafkaRange;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Changelog;
import dev.keelson.spi.Connector;
import dev.keelson.spi.Connectors;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Schema registries, record metadata, several topics and group offsets, with a real broker. */
@Timeout(180)
class KafkaFormatsTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.BIGINT), new Field("depot", DataType.VARCHAR));
  private static final String FIRST_SCHEMA =
"""
{"type": "record", "name": "Scan", "fields": [{"name": "number", "type": "int"}]}""";
  private static final String READER_SCHEMA =
"""
{"type": "record", "name": "Scan", "fields": [{"name": "id", "type": "long", "aliases": ["number"]},
 {"name": "depot", "type": "string", "default": "none"}]}""";
  private static final String PLACEHOLDER = "__debezium_unavailable_value";
  private static KafkaServer server;
  private static KafkaProducer<byte[], byte[]> producer;

  @TempDir Path directory;
  private final String topic = "t" + UUID.randomUUID();
  private final List<List<Object>> rows = new ArrayList<>();
  private final List<String> errors = new ArrayList<>();
  private TestTables tables;

  @BeforeAll
  static void startBroker() throws IOException {
    server = KafkaServer.start();
    // Only a flush ends a batch.
    producer =
        new KafkaProducer<>(
            Map.of(
                "bootstrap.servers",
                server.getBootstrapServers(),
                "linger.ms",
                60_000,
                "compression.type",
                "gzip"),
            new ByteArraySerializer(),
            new ByteArraySerializer());
  }

  @AfterAll
  static void stopBroker() {
    producer.close();
    server.close();
  }

  @BeforeEach
  void createTopic() {
    tables = new TestTables(directory);
    server.createTopic(topic, 1);
  }

  @Test
  void waitsInsideBatchForSchemaAndResolvesEachVersion() throws IOException {
    try (SchemaRegistryMock registry = new SchemaRegistryMock()) {
      registry.addResponse("/schemas/ids/1", Map.of("schema", FIRST_SCHEMA));
      registry.addResponse(
          "/subjects/depot/versions/3",
          Map.of(
              "schema",
"""
{"type": "enum", "name": "Depot", "symbols": ["Oslo", "Rome"]}"""));
      registry.addResponse(
          "/schemas/ids/2",
          Map.of(
              "references",
              List.of(Map.of("subject", "depot", "version", 3)),
              "schema",
"""
{"type": "record", "name": "Scan", "fields": [{"name": "depot", "type": "Depot"},
 {"name": "added", "type": "int"}, {"name": "id", "type": "long"}]}"""));
      TableDefinition table =
          defineTable(
              "format",
              "avro-confluent",
              "avro-confluent.url",
              registry.getUrl(),
              "avro-confluent.schema",
              READER_SCHEMA,
              "avro-confluent.basic-auth.user-info",
              SchemaRegistryMock.USER_INFO);
      Map<String, ByteString> positions;
      try (StreamReader reader = openReader(table, getStartPositions(table))) {
        sendValues(topic, "\0\0\0\0\1\2");
        pollUntil(reader, () -> rows.size() == 1);
        registry.setAvailable(false);
        sendValues(
            topic, "\0\0\0\0\1\4", "\0\0\0\0\2\2\0\6", "{}", "\0\0\0\0\7\0", "\0\0\0\0\1\10");
        pollUntil(
            reader,
            () ->
                reader.pollStatus().waitCause().orElse("").matches("waiting for schema 2 .*404.*"));
        assertThat(rows).hasSize(2);
        assertThat(errors).isEmpty();
        assertThat(reader.pollStatus().partitions())
            .doesNotContainValue(ReaderStatus.PartitionState.CAUGHT_UP);
        positions = reader.getPositions();
        registry.setAvailable(true);
        pollUntil(reader, () -> rows.size() == 4);
      }
      List<List<Object>> expectedRows =
          List.of(
              List.of(1L, "none"), List.of(2L, "none"), List.of(3L, "Rome"), List.of(4L, "none"));
      assertThat(rows).isEqualTo(expectedRows);
      assertThat(errors)
          .satisfiesExactly(
              error -> assertThat(error).startsWith("3: the record does not start with"),
              error -> assertThat(error).matches("4: .* no schema with the id 7"));
      rows.clear();
      try (StreamReader reader = openReader(table, positions)) {
        pollUntil(reader, () -> rows.size() >= 2);
      }
      assertThat(rows).isEqualTo(expectedRows.subList(2, 4));

      TableDefinition bounded =
          table.toBuilder()
              .putOptions("scan.bounded.mode", "specific-offsets")
              .putOptions("scan.bounded.specific-offsets", "partition:0,offset:3")
              .build();
      assertThat(tables.readRows(bounded)).isEqualTo(expectedRows.subList(0, 3));
      TestTables.assertFailure(
          ErrorCode.ACCESS_DENIED,
          () ->
              tables.readRows(
                  bounded.toBuilder().removeOptions("avro-confluent.basic-auth.user-info").build()),
          "401");
    }
  }

  @Test
  void readsJsonRowsInEnvelopes() {
    String envelope = "{\"schema\":{\"type\":\"struct\"},\"payload\":%s}";
    for (int id = 1; id <= 2; id++) {
      sendRecord(
          null, envelope.formatted("{\"data\":{\"id\":%d,\"depot\":\"Oslo\"}}".formatted(id)));
    }
    producer.flush();
    TableDefinition table = defineTable("value.format", "json", "value.json.row-path", "data");
    List<List<Object>> expectedRows = List.of(List.of(1L, "Oslo"), List.of(2L, "Oslo"));

    try (StreamReader reader = openReader(table, getStartPositions(table))) {
      pollUntil(reader, () -> rows.size() + errors.size() == 2);
    }

    assertThat(rows).isEqualTo(expectedRows);
    assertThat(readBoundedRows(table)).isEqualTo(expectedRows);
    TestTables.assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> readBoundedRows(defineTable()),
        "'json.row-path' = 'data'");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "{'name': '_id', 'type': 'long'} | one named '_id'",
        "{'name': 'after', 'type': {'type': 'record', 'name': 'Row', 'fields': [{'name': 'id', 'type': 'long'}]}} | its field 'after' has one"
      })
  void refusesAvroRecordThatHasColumnElsewhere(String field, String expectedFragment)
      throws IOException {
    try (SchemaRegistryMock registry = new SchemaRegistryMock()) {
      String schema = "{'type': 'record', 'name': 'Scan', 'fields': [%s]}".formatted(field);
      registry.addResponse("/schemas/ids/1", Map.of("schema", schema.replace('\'', '"')));
      sendValues(topic, "\0\0\0\0\1\2");
      TableDefinition table =
          defineTable(
              "format",
              "avro-confluent",
              "avro-confluent.url",
              registry.getUrl(),
              "avro-confluent.basic-auth.user-info",
              SchemaRegistryMock.USER_INFO);

      TestTables.assertFailure(
          ErrorCode.MALFORMED_INPUT, () -> readBoundedRows(table), expectedFragment);
    }
  }

  @Test
  void refusesChangeEventThatHasColumnUnderSimilarName() {
    sendValues(
        topic, "{\"op\":\"c\",\"source\":{\"lsn\":1},\"after\":{\"id\":1,\"_depot\":\"Oslo\"}}");
    TableDefinition table = defineDebeziumTable();

    readRecords(table, getStartPositions(table), 1);

    assertThat(errors).singleElement().asString().contains("one named '_depot'");
  }

  @Test
  void resolvesRecordsOfAUnionByNameAndReferencesToTwoVersions() throws IOException {
    String payment = "{'type': 'record', 'name': '%s', 'fields': [%s]}";
    String scan =
        "{'type': 'record', 'name': 'Scan', 'fields': [{'name': 'payment', 'type': [%s, %s]}]}";
    String fee = "{'name': 'fee', 'type': 'long', 'default': %d}";
    UnaryOperator<String> toJson = text -> text.replace('\'', '"');
    try (SchemaRegistryMock registry = new SchemaRegistryMock()) {
      for (int version = 1; version <= 2; version++) {
        registry.addResponse(
            "/subjects/cash/versions/" + version,
            Map.of("schema", toJson.apply(payment.formatted("Cash", ""))));
      }
      registry.addResponse(
          "/subjects/card/versions/1",
          Map.of(
              "references", List.of(Map.of("name", "Cash", "subject", "cash", "version", 1)),
              "schema",
                  toJson.apply(payment.formatted("Card", "{'name': 'change', 'type': 'Cash'}"))));
      registry.addResponse(
          "/schemas/ids/1",
          Map.of(
              "references",
              List.of(
                  Map.of("name", "Cash", "subject", "cash", "version", 2),
                  Map.of("name", "Card", "subject", "card", "version", 1)),
              "schema",
              toJson.apply(scan.formatted("'Card'", "'Cash'"))));
      String readerSchema =
          scan.formatted(
              payment.formatted("Card", fee.formatted(30)),
              payment.formatted("Cash", fee.formatted(0)));
      DataType paymentType =
          new DataType(TypeKind.ROW, 0, 0, List.of(new Field("fee", DataType.BIGINT)));
      TableDefinition table =
          defineTable(
                  "format",
                  "avro-confluent",
                  "avro-confluent.url",
                  registry.getUrl(),
                  "avro-confluent.schema",
                  toJson.apply(readerSchema),
                  "avro-confluent.basic-auth.user-info",
                  SchemaRegistryMock.USER_INFO,
                  "scan.bounded.mode",
                  "latest-offset")
              .toBuilder()
              .clearColumns()
              .addAllColumns(TypeCodec.encodeFields(List.of(new Field("payment", paymentType))))
              .build();
      sendValues(topic, "\0\0\0\0\1\0", "\0\0\0\0\1\2");

      assertThat(tables.readRows(table))
          .containsExactly(List.of(List.of(30L)), List.of(List.of(0L)));
    }
  }

  @Test
  void readsKeysAndMetadataBesideMalformedRecords() {
    long millis = System.currentTimeMillis();
    List<String> keys = Arrays.asList("{\"id\":1}", "{", "{\"id\":3}", null, "{\"id\":5}");
    for (int index = 0; index < keys.size(); index++) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  topic,
                  0,
                  millis + index,
                  keys.get(index) == null ? null : keys.get(index).getBytes(UTF_8),
                  new byte[] {(byte) (index == 2 ? -1 : 'a' + index)},
                  List.of(new RecordHeader("h" + index, null))));
    }
    producer.flush();
    TableDefinition table =
        defineTable(
                "key.format",
                "json",
                "key.fields",
                "id",
                "value.format",
                "raw",
                "value.fields-include",
                "EXCEPT_KEY")
            .toBuilder()
            .addAllColumns(
                TypeCodec.encodeFields(
                    List.of(
                        new Field("o", DataType.BIGINT),
                        new Field("t", DataType.TIMESTAMP_TZ),
                        new Field("h", RecordMetadata.HEADERS_TYPE))))
            .putAllMetadataKeys(Map.of("o", "offset", "t", "timestamp", "h", "headers"))
            .build();
    try (StreamReader reader = openReader(table, getStartPositions(table))) {
      pollUntil(reader, () -> rows.size() + errors.size() == keys.size());
    }

    assertThat(rows)
        .containsExactly(
            Arrays.asList(
                1L, "a", 0L, Instant.ofEpochMilli(millis), Collections.singletonMap("h0", null)),
            Arrays.asList(
                null,
                "d",
                3L,
                Instant.ofEpochMilli(millis + 3),
                Collections.singletonMap("h3", null)),
            Arrays.asList(
                5L,
                "e",
                4L,
                Instant.ofEpochMilli(millis + 4),
                Collections.singletonMap("h4", null)));
    assertThat(errors)
        .satisfiesExactly(
            error -> assertThat(error).startsWith("1: in the key"),
            error -> assertThat(error).matches("2: .*UTF-8"));
    assertThat(
            tables.readRows(
                table.toBuilder()
                    .putAllOptions(
                        Map.of(
                            "scan.bounded.mode",
                            "latest-offset",
                            "scan.startup.mode",
                            "specific-offsets",
                            "scan.startup.specific-offsets",
                            "partition:0,offset:3"))
                    .build()))
        .isEqualTo(rows.subList(1, 3));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"id":4}                         |      |
          {"schema":{},"payload":{"id":4}} |      |
          {"schema":{},"payload":{"id":4}} | json | ALL
          {"id":4}                         | json | EXCEPT_KEY
          0x0000000000000004               | raw  | ALL
          0x0000000000000004               | raw  | EXCEPT_KEY
          0x08                             | avro | ALL
          0x08                             | avro | EXCEPT_KEY
          """)
  void emitsDebeziumTombstone(String key, String keyFormat, String includedFields) {
    sendTombstone(key);
    TableDefinition table =
        keyFormat == null
            ? defineDebeziumTable()
            : defineDebeziumTable(
                "key.format",
                keyFormat,
                "key.fields",
                "id",
                "value.fields-include",
                includedFields);

    assertThat(readBoundedRows(table))
        .allSatisfy(
            row -> assertThat((byte[]) row.get(COLUMNS.size() + Changelog.POSITION)).isEmpty())
        .map(List::getFirst)
        .containsExactly(4L);
  }

  @Test
  void countsRecordsBeforeDebeziumTombstone() {
    IntStream.range(0, 3).forEach(_ -> sendTombstone("{\"id\":4}"));

    assertThat(readBoundedRows(defineDebeziumTable()))
        .map(row -> row.get(COLUMNS.size() + Changelog.TIME))
        .containsExactly(null, Instant.EPOCH.plusNanos(1000), Instant.EPOCH.plusNanos(2000));
  }

  @Test
  void decodesDebeziumTombstoneWithSchemaOfItsKey() {
    sendTombstone(
        """
        {"schema": {"fields": [{"field": "id", "name": "org.apache.kafka.connect.data.Decimal",
         "parameters": {"scale": "0"}}]}, "payload": {"id": "BA=="}}""");

    assertThat(readBoundedRows(defineDebeziumTable())).map(List::getFirst).containsExactly(4L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"Struct{id=4}", "4", "0x08", "", "{\"other\":4}", "{\"id\":\"x\"}"})
  void failsAtUndecodableDebeziumTombstoneUnlessIgnored(String key) {
    sendTombstone(key);
    TableDefinition table = defineDebeziumTable();

    assertThatThrownBy(() -> readBoundedRows(table))
        .hasMessageContainingAll(
            "offset 0", "'key.format'", "'debezium-json.tombstones' = 'ignore'");
    try (StreamReader reader = openReader(table, getStartPositions(table))) {
      assertThatThrownBy(() -> pollUntil(reader, () -> !errors.isEmpty()))
          .hasMessageContaining("the key of this tombstone cannot be decoded");
    }
    assertThat(readBoundedRows(defineDebeziumTable("debezium-json.tombstones", "ignore")))
        .isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"%s", "{\"schema\":{},\"payload\":%s}"})
  void failsAtTruncateUnlessLostInputIsSkipped(String envelope) {
    TableDefinition table = defineDebeziumTable();
    sendRecord(null, envelope.formatted("{\"op\":\"m\",\"source\":{\"lsn\":1}}"));
    sendUpdate(4, "4", "text");
    Map<String, ByteString> positions = readRecords(table, getStartPositions(table), 2);
    sendRecord(null, envelope.formatted("{\"op\":\"t\",\"source\":{\"lsn\":2}}"));

    TestTables.assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> readRecords(table, positions, 1),
        "offset 2 of partition %s-0 is a TRUNCATE".formatted(topic));
    var _ = readRecords(defineDebeziumTable("scan.on-data-loss", "skip"), positions, 1);
    assertThat(errors).singleElement().asString().startsWith("2: ").contains("TRUNCATE");
  }

  /** A position lists 256 keys with their unchanged columns, and the earlier ones without. */
  @ParameterizedTest
  @CsvSource({
    "new, 0, true",
    "__debezium_unavailable_value, 0, false",
    "new, 256, true",
    "new, 2000, true"
  })
  void rejectsOmittedValueThatRejectedChangeMayHaveSet(
      String rejectedText, int otherKeyCount, boolean isRejected) {
    TableDefinition table = defineDebeziumTable();
    sendUpdate(4, "x", rejectedText);
    IntStream.range(0, otherKeyCount).forEach(index -> sendUpdate(100 + index, "x", ""));
    Map<String, ByteString> positions =
        readRecords(table, getStartPositions(table), 1 + otherKeyCount);
    sendUpdate(4, "4", PLACEHOLDER);
    sendUpdate(5, "5", PLACEHOLDER);
    sendUpdate(4, "4", "newer");
    sendUpdate(4, "4", PLACEHOLDER);

    var _ = readRecords(table, positions, 4);

    assertThat(errors)
        .hasSize(isRejected ? 1 : 0)
        .allMatch(
            error ->
                error.startsWith((1 + otherKeyCount) + ": the change omits the unchanged values"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"customer":7}             | id | %s
          {"payload":{"customer":7}} | ID | {"payload":%s}
          Struct{customer=7}         | id | %s
          """)
  void rejectsOmittedValueOnlyOfRejectedRowIfRecordKeyIsShared(
      String key, String idName, String envelope) {
    String event = envelope.formatted("{\"op\":\"%s\",\"source\":{\"lsn\":%s},%s}");
    String after = "\"after\":{\"" + idName + "\":%d,\"depot\":\"%s\"}";
    TableDefinition table = defineDebeziumTable("debezium-json.tombstones", "ignore");
    sendRecord(key, event.formatted("u", "null", after.formatted(4, "new")));
    sendRecord(key, event.formatted("u", "null", after.formatted(6, "new")));
    Map<String, ByteString> positions = readRecords(table, getStartPositions(table), 2);
    sendRecord(key, event.formatted("u", 1, after.formatted(5, PLACEHOLDER)));
    sendRecord(key, event.formatted("u", 2, after.formatted(5, "new")));
    sendRecord(key, event.formatted("u", 3, after.formatted(4, PLACEHOLDER)));
    sendRecord(key, event.formatted("u", 4, after.formatted(4, "newer")));
    sendRecord(key, event.formatted("u", 5, after.formatted(4, PLACEHOLDER)));
    sendRecord(key, event.formatted("u", 6, after.formatted(6, PLACEHOLDER)));
    sendRecord(key, event.formatted("d", 7, "\"after\":null,\"before\":{\"id\":6}"));

    assertThat(readRecords(table, positions, 7).values())
        .allSatisfy(
            position ->
                assertThat(KafkaRange.parseFrom(position).getRejectedChangesList()).isEmpty());
    assertThat(errors).map(error -> error.split(":", 2)[0]).containsExactly("4", "7");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"customer":7} | {
                         | {
          {"customer":7} | {"op":"u","source":{"lsn":1},"after":{"depot":"new"}}
          """)
  void rejectsOmittedValuesOfRecordKeyIfRejectedChangeHasNoPrimaryKey(
      @Nullable String key, String rejectedEvent) {
    TableDefinition table = defineDebeziumTable("debezium-json.tombstones", "ignore");
    sendRecord(key, rejectedEvent);
    sendRecord(key, formatUpdate("4", PLACEHOLDER));
    sendRecord(key, formatUpdate("5", "new"));
    sendUpdate(6, "6", PLACEHOLDER);
    Map<String, ByteString> positions = readRecords(table, getStartPositions(table), 4);
    assertThat(errors).map(error -> error.split(":", 2)[0]).containsExactly("0", "1");
    sendRecord(key, formatUpdate("4", PLACEHOLDER));
    sendRecord(key, formatUpdate("5", PLACEHOLDER));
    sendRecord(key, rejectedEvent);
    sendRecord(key, formatUpdate("5", PLACEHOLDER));

    var _ = readRecords(table, positions, 4);

    assertThat(errors).map(error -> error.split(":", 2)[0]).containsExactly("4", "6", "7");
  }

  @Test
  void acceptsOmittedValuesOfManyRejectedRowsAfterTheirCompleteChanges() {
    TableDefinition table = defineDebeziumTable();
    IntStream.range(0, 1000).forEach(key -> sendUpdate(key, "x", "new"));
    Map<String, ByteString> positions = readRecords(table, getStartPositions(table), 1000);
    IntStream.range(1, 1000).forEach(key -> sendUpdate(key, Integer.toString(key), "newer"));
    positions = readRecords(table, positions, 999);
    IntStream.range(0, 1000).forEach(key -> sendUpdate(key, Integer.toString(key), PLACEHOLDER));

    assertThat(readRecords(table, positions, 1000).values())
        .allSatisfy(position -> assertThat(position.size()).isLessThan(200));
    assertThat(errors).map(error -> error.split(":", 2)[0]).containsExactly("1999");
  }

  @Test
  void rejectsOmittedValueOfEvictedKeyUntilItsCompleteChange() {
    TableDefinition table = defineDebeziumTable();
    IntStream.range(0, 600).forEach(key -> sendUpdate(key, "x", "new"));
    IntStream.range(0, 257).forEach(key -> sendUpdate(key, Integer.toString(key), "newer"));
    Map<String, ByteString> positions = readRecords(table, getStartPositions(table), 857);
    sendUpdate(0, "0", PLACEHOLDER);
    sendUpdate(1, "1", PLACEHOLDER);
    sendUpdate(1, "x", "newest");
    sendUpdate(1, "1", PLACEHOLDER);
    IntStream.range(600, 900).forEach(key -> sendUpdate(key, Integer.toString(key), PLACEHOLDER));
    sendUpdate(257, "257", PLACEHOLDER);

    assertThat(readRecords(table, positions, 305).values())
        .allSatisfy(position -> assertThat(position.size()).isLessThan(16 << 10));
    assertThat(errors).map(error -> error.split(":", 2)[0]).containsExactly("859", "860", "1161");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"customer":7} | {"customer":8}       | 0
          {"customer":7} | {"customer":8}       | 256
          {"customer":7} | {"id":"4"}           | 0
          {"id":"4"}     | {"payload":{"id":"4"}} | 256
          {"id":"4"}     |                      | 0
          """)
  void rejectsOmittedValueOfRejectedRowUnderAnotherRecordKey(
      String firstKey, @Nullable String secondKey, int otherKeyCount) {
    TableDefinition table = defineDebeziumTable("debezium-json.tombstones", "ignore");
    String rejectedEvent = formatUpdate("4", "new").replace("\"lsn\":1", "\"lsn\":null");
    sendRecord(firstKey, rejectedEvent);
    IntStream.range(0, otherKeyCount).forEach(index -> sendUpdate(1000 + index, "x", ""));
    Map<String, ByteString> positions =
        readRecords(table, getStartPositions(table), 1 + otherKeyCount);
    sendRecord(secondKey, formatUpdate("4", PLACEHOLDER));
    sendRecord("{\"customer\":7}", formatUpdate("5", PLACEHOLDER));
    sendRecord("{\"customer\":9}", formatUpdate("4", "newer"));
    sendRecord("{\"customer\":9}", formatUpdate("4", PLACEHOLDER));
    sendRecord(firstKey, rejectedEvent);
    sendRecord("{\"customer\":9}", formatUpdate("4", PLACEHOLDER));

    var _ = readRecords(table, positions, 6);

    assertThat(errors)
        .map(error -> Integer.parseInt(error.split(":", 2)[0]) - otherKeyCount)
        .containsExactly(1, 5, 6);
  }

  /** The known issue inputs-4. */
  @Test
  void acceptsOmittedValueUnderAnotherRecordKeyIfRejectedChangeHasNoPrimaryKey() {
    TableDefinition table = defineDebeziumTable("debezium-json.tombstones", "ignore");
    sendRecord("{\"customer\":7}", "{");
    sendRecord("{\"customer\":8}", formatUpdate("4", PLACEHOLDER));

    var _ = readRecords(table, getStartPositions(table), 2);

    assertThat(errors).singleElement().asString().startsWith("0: ");
  }

  /** The known issue inputs-4. */
  @Test
  void acceptsOmittedValueInAnotherPartitionThanRejectedChange() {
    server.createTopic(topic + "-moved", 2);
    TableDefinition table =
        defineDebeziumTable().toBuilder().putOptions("topic", topic + "-moved").build();
    List<String> events = List.of(formatUpdate("x", "new"), formatUpdate("4", PLACEHOLDER));
    Map<String, ByteString> positions = getStartPositions(table);
    for (int partition = 0; partition < events.size(); partition++) {
      var _ =
          producer.send(
              new ProducerRecord<>(
                  topic + "-moved",
                  partition,
                  "{\"id\":4}".getBytes(UTF_8),
                  events.get(partition).getBytes(UTF_8)));
      positions = readRecords(table, positions, 1);
    }

    assertThat(errors).isEmpty();
  }

  /** Returns the positions after {@code recordCount} records, and leaves only their errors. */
  private Map<String, ByteString> readRecords(
      TableDefinition table, Map<String, ByteString> positions, int recordCount) {
    producer.flush();
    errors.clear();
    AtomicInteger rowCount = new AtomicInteger();
    try (StreamReader reader = openReader(table, positions)) {
      while (rowCount.get() + errors.size() < recordCount) {
        reader.pollRecords(Duration.ofMillis(20), batch -> rowCount.addAndGet(batch.getRowCount()));
      }
      return reader.getPositions();
    }
  }

  private void sendUpdate(int key, String id, String text) {
    sendRecord("{\"id\":%d}".formatted(key), formatUpdate(id, text));
  }

  private static String formatUpdate(String id, String text) {
    return "{\"op\":\"u\",\"source\":{\"lsn\":1},\"after\":{\"id\":\"%s\",\"%s\":\"%s\"}}"
        .formatted(id, COLUMNS.get(1).name(), text);
  }

  private void sendRecord(@Nullable String key, String value) {
    byte[] keyBytes = key == null ? null : key.getBytes(UTF_8);
    var _ = producer.send(new ProducerRecord<>(topic, keyBytes, value.getBytes(UTF_8)));
  }

  /** {@code key} is text, or hexadecimal digits after "0x". */
  private void sendTombstone(String key) {
    byte[] bytes =
        key.startsWith("0x") ? HexFormat.of().parseHex(key.substring(2)) : key.getBytes(UTF_8);
    var _ = producer.send(new ProducerRecord<>(topic, bytes, null));
    producer.flush();
  }

  private TableDefinition defineDebeziumTable(String... options) {
    return Changelog.addColumns(
        defineTable(options).toBuilder()
            .putOptions("format", "debezium-json")
            .addPrimaryKey("id")
            .build());
  }

  private List<List<Object>> readBoundedRows(TableDefinition table) {
    return tables.readRows(
        table.toBuilder().putOptions("scan.bounded.mode", "latest-offset").build());
  }

  @Test
  void resolvesStartOnlyOfTopicsThatWiderPatternAdds() {
    TableDefinition former =
        defineTable("topic-pattern", topic + "(-a)?", "scan.startup.mode", "latest-offset")
            .toBuilder()
            .removeOptions("topic")
            .build();
    TableDefinition wider =
        former.toBuilder().putOptions("topic-pattern", topic + "(-[ab])?").build();
    Map<String, ByteString> positions = getStartPositions(former);
    for (String suffix : List.of("-a", "-b")) {
      server.createTopic(topic + suffix, 1);
      sendValues(topic + suffix, "{\"id\":1}");
    }
    Connector connector = Connectors.getConnector(wider);

    Map<String, ByteString> added =
        connector.resolveAddedPositions(wider, Optional.of(former), positions, tables.getContext());

    assertThat(added).containsOnlyKeys(topic + "-b-0");
    assertThat(connector.findOffset(added.get(topic + "-b-0"))).hasValue(1);
    assertThatThrownBy(
            () ->
                connector.resolveAddedPositions(
                    wider, Optional.empty(), positions, tables.getContext()))
        .hasMessageContaining("scan.startup.mode");
  }

  @Test
  void discoversTopicsAndContinuesFromGroupOffsets() {
    TableDefinition table =
        defineTable("topic-pattern", topic + "(-[ab])?", "properties.group.id", topic).toBuilder()
            .removeOptions("topic")
            .build();
    sendValues(topic, "{\"id\":1}");
    Map<String, ByteString> positions;
    try (StreamReader reader = openReader(table, getStartPositions(table))) {
      pollUntil(reader, () -> rows.size() == 1);
      for (String suffix : List.of("-other", "-a")) {
        server.createTopic(topic + suffix, 2);
        sendValues(topic + suffix, "{\"id\":2}");
      }
      pollUntil(
          reader,
          () -> {
            reader.requestPartitionDiscovery();
            return rows.size() >= 2;
          });
      positions = reader.getPositions();
    }
    assertThat(positions).containsOnlyKeys(topic + "-0", topic + "-a-0", topic + "-a-1");
    ((TableSource.Unbounded) tables.createSource(table)).reportVisiblePositions(positions);
    sendValues(topic + "-a", "{\"id\":3}");
    TableDefinition unread =
        table.toBuilder()
            .putOptions("scan.startup.mode", "group-offsets")
            .putOptions("scan.bounded.mode", "latest-offset")
            .build();
    assertThat(tables.readRows(unread)).map(List::getFirst).containsExactly(3L);

    server.createTopic(topic + "-b", 1);
    sendValues(topic + "-b", "{\"id\":4}");
    TestTables.assertFailure(
        ErrorCode.INVALID_OPTION,
        () -> tables.readRows(unread),
        "an offset for partition " + topic + "-b-0");
    try (StreamReader reader = openReader(table, positions)) {
      pollUntil(reader, () -> rows.size() >= 4);
    }
    assertThat(rows).map(List::getFirst).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
  }

  @Test
  void readsOnlyProtobufRecordsWhoseSchemaNamesTheDeclaredMessage() throws IOException {
    Path descriptors =
        Files.write(
            directory.resolve("charge.desc"),
            FileDescriptorSet.newBuilder()
                .addFile(
                    TextFormat.parse(
                        """
                        name: "charge.proto" package: "billing" syntax: "proto3"
                        message_type { name: "Charge" field { name: "id" number: 1 type: TYPE_INT64 } }""",
                        FileDescriptorProto.class))
                .build()
                .toByteArray());
    List<String> schemas =
        List.of(
            "syntax = \"proto3\";\npackage billing;\nmessage Charge { int64 id = 1; }",
            "package billing; // message Charge {\nmessage Refund { message Charge {} }",
            "package other; message Charge { int64 id = 1; }",
            "package billing; option o = \"message A {\"; enum E { message = 0; } /* } */ message Note { string package = 1; } message Charge {}");
    try (SchemaRegistryMock registry = new SchemaRegistryMock()) {
      for (int id = 0; id < schemas.size(); id++) {
        registry.addResponse(
            "/schemas/ids/" + id, Map.of("schemaType", "PROTOBUF", "schema", schemas.get(id)));
        var _ =
            producer.send(
                new ProducerRecord<>(topic, new byte[] {0, 0, 0, 0, (byte) id, 0, 8, (byte) id}));
      }
      // The second message of the last schema, and a record without a header.
      var _ = producer.send(new ProducerRecord<>(topic, new byte[] {0, 0, 0, 0, 3, 2, 2, 8, 4}));
      var _ = producer.send(new ProducerRecord<>(topic, new byte[] {8, 5}));
      producer.flush();
      TableDefinition table =
          defineTable(
                  "format",
                  "protobuf",
                  "protobuf.descriptor-file",
                  descriptors.toString(),
                  "protobuf.message-class-name",
                  "billing.Charge",
                  "protobuf.url",
                  registry.getUrl(),
                  "protobuf.basic-auth.user-info",
                  SchemaRegistryMock.USER_INFO)
              .toBuilder()
              .removeColumns(1)
              .build();

      try (StreamReader reader = openReader(table, getStartPositions(table))) {
        pollUntil(reader, () -> rows.size() + errors.size() == 6);
      }
    }

    assertThat(rows).map(List::getFirst).containsExactly(0L, 4L, 5L);
    assertThat(errors)
        .satisfiesExactly(
            error -> assertThat(error).contains("billing.Refund"),
            error -> assertThat(error).contains("other.Charge"),
            error -> assertThat(error).contains("billing.Note"));
  }

  @Test
  void treatsDeletedTopicOfPatternAsLostInput() throws Exception {
    String deletedTopic = topic + "-a";
    server.createTopic(deletedTopic, 1);
    sendValues(deletedTopic, "{\"id\":1}");
    TableDefinition table =
        defineTable("topic-pattern", topic + "(-a)?").toBuilder().removeOptions("topic").build();
    Map<String, ByteString> positions;
    try (StreamReader reader = openReader(table, getStartPositions(table));
        Admin admin = server.createAdmin()) {
      pollUntil(reader, () -> rows.size() == 1);
      positions = reader.getPositions();
      admin.deleteTopics(List.of(deletedTopic)).all().get();
      TestTables.assertFailure(
          ErrorCode.INPUT_CHANGED,
          () -> pollUntil(reader, () -> isUnreachableFor(reader, "10 s")),
          "scan.on-data-loss");
    }

    try (StreamReader reader =
        openReader(table.toBuilder().putOptions("scan.on-data-loss", "skip").build(), positions)) {
      pollUntil(
          reader, () -> !errors.isEmpty() && reader.pollStatus().backlogRecordCount().isPresent());
      assertThat(errors).singleElement().asString().startsWith("1: ").contains("was deleted");
      assertThat(reader.getPositions()).containsEntry(deletedTopic + "-0", ByteString.EMPTY);
      ReaderStatus status = reader.pollStatus();
      assertThat(status.tablePartitionCount()).isOne();
      assertThat(status.partitions().get(deletedTopic + "-0")).hasToString("DELETED");

      server.createTopic(deletedTopic, 1);
      sendValues(deletedTopic, "{\"id\":2}");
      pollUntil(reader, () -> rows.size() == 2);
      assertThat(reader.getPositions().get(deletedTopic + "-0")).isNotEmpty();
    }
    assertThat(rows).map(List::getFirst).containsExactly(1L, 2L);
    assertThat(errors).hasSize(1);
  }

  private static boolean isUnreachableFor(StreamReader reader, String duration) {
    return reader.pollStatus().waitCause().orElse("").contains("unreachable for " + duration);
  }

  private TableDefinition defineTable(String... options) {
    return TestTables.defineTable(COLUMNS, options).toBuilder()
        .putAllOptions(
            Map.of(
                "connector",
                "kafka",
                "topic",
                topic,
                "properties.bootstrap.servers",
                server.getBootstrapServers()))
        .build();
  }

  private static void sendValues(String topicName, String... values) {
    for (String value : values) {
      var _ = producer.send(new ProducerRecord<>(topicName, value.getBytes(UTF_8)));
    }
    producer.flush();
  }

  private Map<String, ByteString> getStartPositions(TableDefinition table) {
    return ((TableSource.Unbounded) tables.createSource(table)).resolveStartPositions();
  }

  private StreamReader openReader(TableDefinition table, Map<String, ByteString> positions) {
    return ((TableSource.Unbounded) tables.createSource(table))
        .openReader(
            IntStream.range(0, table.getColumnsCount()).toArray(),
            0,
            1,
            positions,
            (_, offset, _, reason) -> errors.add(offset + ": " + reason));
  }

  private void pollUntil(StreamReader reader, BooleanSupplier condition) {
    List<DataType> types =
        List.of(
            DataType.BIGINT,
            DataType.VARCHAR,
            DataType.BIGINT,
            DataType.TIMESTAMP_TZ,
            RecordMetadata.HEADERS_TYPE);
    while (!condition.getAsBoolean()) {
      assertThat(Thread.interrupted()).as("timed out with %s and %s", rows, errors).isFalse();
      reader.pollRecords(
          Duration.ofMillis(20),
          batch ->
              rows.addAll(ColumnValues.getRows(types.subList(0, batch.getColumnCount()), batch)));
    }
  }
}
