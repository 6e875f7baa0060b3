package dev.keelson.formats.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.TestRecords;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.Changelog;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.json.JsonConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The records that a real Debezium does not send on request. */
class DebeziumFormatTest {
  private static final List<Field> COLUMNS =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("name", DataType.VARCHAR),
          new Field("price", DataType.ofDecimal(10, 2)),
          new Field("valid_from", DataType.TIMESTAMP_TZ),
          Changelog.COLUMNS.get(Changelog.KIND));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void readsMembersInAnyOrderAndSpacing(long seed) throws IOException {
    Random random = new Random(seed);
    ObjectMapper json = new ObjectMapper();
    List<byte[]> records = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 400; id++) {
      String name =
          Arrays.asList(null, "", "Köln", "a\"}\\\n", "x".repeat(100)).get(random.nextInt(5));
      BigDecimal price = BigDecimal.valueOf(random.nextInt(), 2);
      long millis = random.nextLong(1L << 42);
      int kind =
          List.of(Changelog.UPSERT, Changelog.DELETION, Changelog.SNAPSHOT_ROW)
              .get(random.nextInt(3));
      boolean isDeletion = kind == Changelog.DELETION;
      Object row =
          createObject(
              random,
              "id",
              id,
              "name",
              name,
              "price",
              price.unscaledValue().toByteArray(),
              "valid_from",
              millis,
              "other",
              List.of(Map.of("id", -1.5e30)));
      Object change =
          createObject(
              random,
              "before",
              isDeletion ? row : random.nextBoolean() ? null : Map.of("id", id, "name", "old"),
              "after",
              isDeletion ? null : row,
              "source",
              createObject(random, "lsn", id, "ts_ms", millis, "snapshot", false),
              "op",
              isDeletion ? "d" : kind == Changelog.UPSERT ? "u" : "r");
      records.add(
          (random.nextInt(8) == 0 ? json.writerWithDefaultPrettyPrinter() : json.writer())
              .writeValueAsBytes(
                  random.nextInt(8) == 0
                      ? createObject(random, "schema", null, "payload", change)
                      : change));
      Object kindValue = ColumnValues.decodeLong(COLUMNS.getLast().type(), kind);
      rows.add(
          isDeletion
              ? Arrays.asList(id, null, null, null, kindValue)
              : Arrays.asList(id, name, price, Instant.ofEpochMilli(millis), kindValue));
    }
    TestRecords.assertRowsAmongCorruptRecords(
        createFormat("decimal-handling-mode", "precise", "timestamp-unit", "us;valid_from:ms"),
        COLUMNS,
        records,
        rows,
        random);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
{"op":"c","source":{"lsn":1},"after":{"id":1,"price":"1234"}}      | may be a number in Base64
{"op":"c","source":{"lsn":1},"after":{"id":1,"valid_from":17}}     | does not state the unit of 17
{"op":"c","source":{"file":"a"},"after":{"id":1}}                  | has no source.lsn
{"op":"t","source":{"lsn":1}}                                      | TRUNCATE
{"op":"d","source":{"lsn":1},"before":null}                        | 'before' is no object
{"op":"u","source":{"lsn":1},"before":{"id":1},"after":{"id":2}}   | changes the declared PRIMARY KEY
{"op":"c","source":{"lsn":1},"after":{"id":1}} {}                  | nothing after the object
{"id":1}                                                           | no member 'op'
""")
  void rejectsAmbiguousOrInapplicableChange(String record, String expectedReason) {
    assertThat(
            TestRecords.decodeRecords(
                createFormat(),
                Stream.concat(
                        COLUMNS.stream(), Stream.of(Changelog.COLUMNS.get(Changelog.POSITION)))
                    .toList(),
                List.of(record.getBytes(UTF_8))))
        .singleElement()
        .asString()
        .contains(expectedReason);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
"name":"org.apache.kafka.connect.data.Decimal","type":"bytes","parameters":{"scale":"2"} | "BNI=" | 12.34
"name":"io.debezium.data.VariableScaleDecimal","type":"struct" | {"scale":1,"value":"BNI="} | 123.4
"name":"io.debezium.time.Date","type":"int32"           | 20849   | 2027-01-31
"name":"io.debezium.time.MicroTime","type":"int64"      | 1500000 | 00:00:01.5
"name":"io.debezium.time.Timestamp","type":"int64"      | -1000   | 1969-12-31 23:59:59
"type":"int32"                                          | 20849   | 20849
"type":"array","items":{"name":"io.debezium.time.Date","type":"int32"} | [1] | declare the column as an ARRAY
""")
  void readsTextOfEncodedValue(String schema, String json, String expectedText) {
    assertThat(decodeValue(DataType.VARCHAR, schema, json)).asString().endsWith(expectedText);
  }

  @Test
  void decodesArrayElementsBySchema() {
    assertThat(
            decodeValue(
                createArrayType(DataType.ofDecimal(10, 2)),
"""
"type":"array","items":{"name":"org.apache.kafka.connect.data.Decimal","type":"bytes","parameters":{"scale":"2"}}""",
                "[\"1234\" , null]"))
        .isEqualTo(Arrays.asList(new BigDecimal("-26588.24"), null));
    assertThat(
            decodeValue(
                createArrayType(DataType.DATE),
"""
"type":"array","items":{"name":"io.debezium.time.Date","type":"int32"}""",
                "[20849]"))
        .isEqualTo(List.of(LocalDate.of(2027, 1, 31)));
  }

  @Test
  void decodesHexadecimalBytesOnlyIfDeclared() {
    String schema = "\"type\":\"string\"";

    assertThat(decodeValue(DataType.VARBINARY, schema, "\"deadbeef\""))
        .asString()
        .contains("binary-handling-mode");
    assertThat(
            decodeValue(DataType.VARBINARY, schema, "\"deadbeef\"", "binary-handling-mode", "hex"))
        .isEqualTo(HexFormat.of().parseHex("deadbeef"));
  }

  @Test
  void decodesEncodedValuesOfVarcharColumns() {
    List<Field> columns =
        List.of(new Field("day", DataType.VARCHAR), new Field("fee", DataType.VARCHAR));
    String record =
        """
        {"schema":{"fields":[{"field":"after","fields":[{"field":"day","type":"int32","name":"io.debezium.time.Date"},
        {"field":"fee","type":"bytes","name":"org.apache.kafka.connect.data.Decimal","parameters":{"scale":"2"}}]}]},
        "payload":{"op":"c","after":{"day":20822,"fee":"AQI="}}}""";
    RecordFormat format =
        new DebeziumFormat(TestRecords.createOptions(), "", TableDefinition.getDefaultInstance());

    assertThat(TestRecords.decodeRecords(format, columns, List.of(record.getBytes(UTF_8))))
        .containsExactly(List.of("2027-01-04", "2.58"));
  }

  private static DataType createArrayType(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", elementType)));
  }

  /** Returns the value, or why its record is malformed. */
  private static Object decodeValue(DataType type, String schema, String json, String... options) {
    String record =
"""
{"schema":{"fields":[{"field":"after","fields":[{"field":"v",%s}]}]},"payload":{"op":"c","after":{"v":%s}}}"""
            .formatted(schema, json);
    Object result =
        TestRecords.decodeRecords(
                createFormat(options),
                List.of(new Field("v", type)),
                List.of(record.getBytes(UTF_8)))
            .getFirst();
    return result instanceof List<?> row ? row.getFirst() : result;
  }

  @Test
  void encodesPositionsInLogOrder() {
    List<byte[]> records =
        Stream.of("c b.999999 9", "d b.999999 10", "c b.999999 11", "u b.1000000 4")
            .map(
                change ->
"""
{"op":"%s","source":{"file":"%s","pos":%s},"before":{},"after":{}}"""
                        .formatted(Splitter.on(' ').splitToList(change).toArray())
                        .getBytes(UTF_8))
            .toList();
    assertThat(
            TestRecords.decodeRecords(
                createFormat("position-fields", "file;pos"),
                List.of(Changelog.COLUMNS.get(Changelog.POSITION)),
                records))
        .map(row -> HexFormat.of().formatHex((byte[]) ((List<?>) row).getFirst()))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void refusesOptionalColumnWithDefaultUntilTheConverterSettingIsKnown(boolean replacesNulls) {
    Schema row =
        SchemaBuilder.struct()
            .field("id", SchemaBuilder.int64().defaultValue(0L).build())
            .field("name", SchemaBuilder.string().optional().defaultValue("none").build())
            .build();
    Schema event =
        SchemaBuilder.struct().field("after", row).field("op", Schema.STRING_SCHEMA).build();
    List<byte[]> records;
    try (JsonConverter converter = new JsonConverter()) {
      converter.configure(
          replacesNulls ? Map.of() : Map.of("replace.null.with.default", false), false);
      Struct value = new Struct(event).put("op", "c").put("after", new Struct(row).put("id", 1L));
      records = List.of(converter.fromConnectData("rates", event, value));
    }
    List<Field> columns = COLUMNS.subList(0, 2);
    List<Object> expectedRow = Arrays.asList(1L, replacesNulls ? "none" : null);
    TableDefinition runningJobTable =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(COLUMNS))
            .setAcceptsAmbiguousRecords(true)
            .build();

    assertThatThrownBy(() -> TestRecords.decodeRecords(createFormat(), columns, records))
        .hasMessageContainingAll("Column name", "'replace-null-with-default'");
    assertThat(TestRecords.decodeRecords(createFormat(), columns.subList(0, 1), records))
        .containsExactly(List.of(1L));
    for (RecordFormat format :
        List.of(
            createFormat("replace-null-with-default", Boolean.toString(replacesNulls)),
            new DebeziumFormat(TestRecords.createOptions(runningJobTable), "", runningJobTable))) {
      assertThat(TestRecords.decodeRecords(format, columns, records)).containsExactly(expectedRow);
    }
  }

  private static RecordFormat createFormat(String... options) {
    return new DebeziumFormat(
        TestRecords.createOptions(options),
        "",
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(COLUMNS))
            .addPrimaryKey("id")
            .build());
  }

  /** {@code members} alternate names and values. Some objects have them in a random order. */
  private static Map<Object, Object> createObject(Random random, Object... members) {
    List<List<Object>> pairs = new ArrayList<>(Lists.partition(Arrays.asList(members), 2));
    if (random.nextInt(4) == 0) {
      Collections.shuffle(pairs, random);
    }
    Map<Object, Object> object = new LinkedHashMap<>();
    pairs.forEach(pair -> object.put(pair.getFirst(), pair.getLast()));
    return object;
  }
}
