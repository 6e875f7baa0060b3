package dev.keelson.formats.avro;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.primitives.Bytes;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.TestRecords;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.avro.Schema;
import org.apache.avro.SchemaBuilder;
import org.apache.avro.generic.GenericData;
import org.apache.avro.generic.GenericDatumWriter;
import org.apache.avro.io.EncoderFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads what the Avro library writes. */
class AvroFormatsTest {
  private static final String SCHEMA =
"""
{"type": "record", "name": "Scan", "fields": [
 {"name": "id", "type": "long"},
 {"name": "count", "type": ["int", "null"]},
 {"name": "depot", "type": ["null", "string"]},
 {"name": "weight", "type": ["null", "float", "double"]},
 {"name": "is_late", "type": "boolean"},
 {"name": "kind", "type": {"type": "enum", "name": "Kind", "symbols": ["IN", "OUT"]}},
 {"name": "price", "type": {"type": "bytes", "logicalType": "decimal", "precision": 30, "scale": 2}},
 {"name": "day", "type": {"type": "int", "logicalType": "date"}},
 {"name": "time", "type": ["null", {"type": "long", "logicalType": "timestamp-millis"}]},
 {"name": "tags", "type": {"type": "map", "values": ["null", "long"]}},
 {"name": "stops", "type": ["null", {"type": "array", "items": {"type": "record", "name": "Stop", "fields": [
  {"name": "next", "type": ["null", "Stop"]}, {"name": "name", "type": "string"}]}}]}]}
""";
  private static final List<Field> COLUMNS =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("count", DataType.INTEGER),
          new Field("depot", DataType.VARCHAR),
          new Field("weight", DataType.DOUBLE),
          new Field("is_late", DataType.BOOLEAN),
          new Field("kind", DataType.VARCHAR),
          new Field("price", DataType.ofDecimal(30, 2)),
          new Field("day", DataType.DATE),
          new Field("time", DataType.TIMESTAMP_TZ),
          new Field("tags", TestRecords.createMapType(DataType.BIGINT)),
          new Field(
              "stops",
              DataType.ofArray(TestRecords.createRowType(new Field("name", DataType.VARCHAR)))));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void readsRandomRecords(long seed) throws IOException {
    Random random = new Random(seed);
    Schema schema = new Schema.Parser().parse(SCHEMA);
    Schema stop = schema.getField("stops").schema().getTypes().getLast().getElementType();
    List<byte[]> records = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (int index = 0; index < 400; index++) {
      long id = random.nextLong() >> random.nextInt(64);
      Integer count = random.nextBoolean() ? null : random.nextInt() >> random.nextInt(32);
      String depot = random.nextBoolean() ? null : "Köln".repeat(random.nextInt(40));
      Number weight =
          Arrays.<Number>asList(null, random.nextFloat(), random.nextDouble())
              .get(random.nextInt(3));
      boolean isLate = random.nextBoolean();
      String kind = random.nextBoolean() ? "IN" : "OUT";
      BigInteger cents = BigInteger.valueOf(id).shiftLeft(random.nextInt(20));
      int day = random.nextInt(-50_000, 50_000);
      Long millis = random.nextBoolean() ? null : random.nextLong(-1L << 42, 1L << 42);
      Map<String, Long> tags = new HashMap<>();
      random
          .ints(random.nextInt(4))
          .forEach(tag -> tags.put("t" + tag, tag % 3 == 0 ? null : (long) tag));
      List<String> names = random.nextBoolean() ? null : List.copyOf(tags.keySet());
      records.add(
          encodeRecord(
              schema,
              id,
              count,
              depot,
              weight,
              isLate,
              new GenericData.EnumSymbol(schema.getField("kind").schema(), kind),
              ByteBuffer.wrap(cents.toByteArray()),
              day,
              millis,
              tags,
              names == null
                  ? null
                  : Lists.transform(
                      names, name -> createRecord(stop, createRecord(stop, null, "inner"), name))));
      rows.add(
          Arrays.asList(
              id,
              count,
              depot,
              weight == null ? null : weight.doubleValue(),
              isLate,
              kind,
              new BigDecimal(cents, 2),
              LocalDate.ofEpochDay(day),
              millis == null ? null : Instant.ofEpochMilli(millis),
              tags,
              names == null ? null : Lists.transform(names, List::of)));
    }
    TestRecords.assertRowsAmongCorruptRecords(
        parseFormat(COLUMNS, "schema", SCHEMA), COLUMNS, records, rows, random);
  }

  @Test
  void derivesSchemaFromColumns() throws IOException {
    List<Field> columns = COLUMNS.subList(0, 3);
    Schema schema =
        SchemaBuilder.record("r")
            .fields()
            .requiredLong("id")
            .optionalLong("count")
            .optionalString("depot")
            .endRecord();
    assertThat(
            TestRecords.decodeRecords(
                parseFormat(columns),
                columns,
                List.of(
                    encodeRecord(schema, 1L, null, "a"),
                    encodeRecord(schema, 1L, 1L << 31, "a"),
                    Bytes.concat(encodeRecord(schema, 1L, 2L, null), new byte[2]))))
        .satisfiesExactly(
            row -> assertThat(row).isEqualTo(Arrays.asList(1L, null, "a")),
            error -> assertThat(error).asString().contains("column count", "2147483648"),
            error -> assertThat(error).asString().contains("2 bytes follow"));
  }

  @Test
  void readsUuidAsTextAndRefusesIntegerThatItsColumnWouldRound() throws IOException {
    String text =
        """
        {"type": "record", "name": "r", "fields": [{"name": "id", "type": "long"},
         {"name": "code", "type": {"type": "fixed", "name": "f", "size": 16, "logicalType": "uuid"}}]}""";
    Schema schema = new Schema.Parser().parse(text);
    List<Field> columns =
        List.of(new Field("id", DataType.REAL), new Field("code", DataType.VARCHAR));
    GenericData.Fixed code =
        new GenericData.Fixed(
            schema.getField("code").schema(),
            HexFormat.of().parseHex("30313233343536373839616263646566"));

    assertThat(
            TestRecords.decodeRecords(
                parseFormat(columns, "schema", text),
                columns,
                List.of(
                    encodeRecord(schema, 1L << 24, code),
                    encodeRecord(schema, (1L << 24) + 1, code))))
        .satisfiesExactly(
            row ->
                assertThat(row)
                    .isEqualTo(List.of(16777216f, "30313233-3435-3637-3839-616263646566")),
            error -> assertThat(error).asString().contains("16777217"));
  }

  @Test
  void refusesSchemaWithoutColumn() {
    assertThatThrownBy(
            () -> parseFormat(List.of(new Field("dpot", DataType.VARCHAR)), "schema", SCHEMA))
        .hasMessageContaining("a record with the field dpot");
    assertThatThrownBy(() -> parseFormat(COLUMNS)).hasMessageContaining("column tags");
  }

  private static RecordFormat parseFormat(List<Field> columns, String... options) {
    return AvroFormats.parsePlainFormat(
        TestRecords.createOptions(options), "", columns, Set.of("id"));
  }

  private static GenericData.Record createRecord(Schema schema, Object... values) {
    GenericData.Record record = new GenericData.Record(schema);
    IntStream.range(0, values.length).forEach(index -> record.put(index, values[index]));
    return record;
  }

  private static byte[] encodeRecord(Schema schema, Object... values) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    new GenericDatumWriter<>(schema)
        .write(createRecord(schema, values), EncoderFactory.get().directBinaryEncoder(bytes, null));
    return bytes.toByteArray();
  }
}
