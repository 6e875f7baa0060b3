package dev.keelson.formats.json;

import static dev.keelson.formats.TestRecords.createMapType;
import static dev.keelson.formats.TestRecords.createRowType;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.formats.RecordFormat;
import dev.keelson.formats.TestRecords;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.read.ReaderWarnings;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.apache.kafka.connect.data.Date;
import org.apache.kafka.connect.data.Decimal;
import org.apache.kafka.connect.data.Schema;
import org.apache.kafka.connect.data.SchemaBuilder;
import org.apache.kafka.connect.data.Struct;
import org.apache.kafka.connect.data.Time;
import org.apache.kafka.connect.data.Timestamp;
import org.apache.kafka.connect.json.JsonConverter;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** JSON records whose rows are in an envelope or have other names than the declared ones. */
class JsonEnvelopeTest {
  private static final DataType PRICE = DataType.ofDecimal(20, 3);
  private static final Field ID = new Field("id", DataType.BIGINT);
  private static final Field FEE = new Field("fee_cents", DataType.BIGINT);
  private static final Field PAYLOAD = new Field("payload", DataType.VARCHAR);
  private static final List<Field> COLUMNS =
      List.of(ID, FEE, new Field("stop", createRowType(new Field("depot_id", DataType.BIGINT))));

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void readsRecordsOfKafkaConnect(long seed) {
    Random random = new Random(seed);
    List<Field> columns =
        List.of(
            ID,
            new Field("name", DataType.VARCHAR),
            new Field("price", PRICE),
            new Field("day", DataType.DATE),
            new Field("time", DataType.TIME),
            new Field("created", DataType.TIMESTAMP_TZ),
            new Field("millis", DataType.BIGINT),
            new Field("items", DataType.ofArray(createRowType(new Field("price", PRICE)))),
            new Field("rates", createMapType(PRICE)));
    List<byte[]> records = new ArrayList<>();
    List<List<Object>> rows = new ArrayList<>();
    for (long id = 0; id < 400; id++) {
      // The schema changes between records.
      int scale = random.nextInt(4);
      Schema price = Decimal.builder(scale).optional().build();
      Schema item = SchemaBuilder.struct().field("price", price).build();
      Schema schema =
          SchemaBuilder.struct()
              .field("rates", SchemaBuilder.map(Schema.STRING_SCHEMA, price).build())
              .field("id", Schema.INT64_SCHEMA)
              .field("name", Schema.OPTIONAL_STRING_SCHEMA)
              .field("created", Timestamp.builder().optional().build())
              .field("PRICE", price)
              .field("day", Date.SCHEMA)
              .field("time", Time.SCHEMA)
              .field("millis", Timestamp.SCHEMA)
              .field("items", SchemaBuilder.array(item).build())
              .build();
      BigDecimal amount = BigDecimal.valueOf(random.nextInt() >> random.nextInt(32), scale);
      BigDecimal declaredAmount = amount.setScale(PRICE.scale());
      String name = Arrays.asList(null, "", "Köln \"}\n").get(random.nextInt(3));
      int day = random.nextInt(-50_000, 50_000);
      int millisOfDay = random.nextInt(86_400_000);
      long millis = random.nextLong(-1L << 41, 1L << 42);
      boolean isNull = random.nextInt(4) == 0;
      int itemCount = random.nextInt(3);
      Struct value =
          new Struct(schema)
              .put("rates", isNull ? Map.of() : Map.of("a", amount, "b", amount))
              .put("id", id)
              .put("name", name)
              .put("created", isNull ? null : Timestamp.toLogical(Timestamp.SCHEMA, millis))
              .put("PRICE", isNull ? null : amount)
              .put("day", Date.toLogical(Date.SCHEMA, day))
              .put("time", Time.toLogical(Time.SCHEMA, millisOfDay))
              .put("millis", Timestamp.toLogical(Timestamp.SCHEMA, millis))
              .put("items", Collections.nCopies(itemCount, new Struct(item).put("price", amount)));
      records.add(convertValue(schema, value, random.nextBoolean() ? "BASE64" : "NUMERIC"));
      rows.add(
          Arrays.asList(
              id,
              name,
              isNull ? null : declaredAmount,
              LocalDate.ofEpochDay(day),
              LocalTime.ofNanoOfDay(millisOfDay * 1_000_000L),
              isNull ? null : Instant.ofEpochMilli(millis),
              millis,
              Collections.nCopies(itemCount, List.of(declaredAmount)),
              isNull ? Map.of() : Map.of("a", declaredAmount, "b", declaredAmount)));
    }

    TestRecords.assertRowsAmongCorruptRecords(parseFormat(columns), columns, records, rows, random);
  }

  @Test
  void readsConnectRecordsWithoutStructSchema() {
    List<byte[]> records =
        List.of(
            convertValue(Schema.STRING_SCHEMA, "{\"id\": 1}", "BASE64"),
            convertValue(
                SchemaBuilder.map(Schema.STRING_SCHEMA, Schema.INT32_SCHEMA).build(),
                Map.of("id", 2),
                "BASE64"));

    assertThat(TestRecords.decodeRecords(parseFormat(COLUMNS), List.of(ID), records))
        .containsExactly(List.of(1L), List.of(2L));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
{'schema':null,'payload':{'id':1}}                            |        | [1, null, null]
{ 'payload': {'id':1}, 'schema': {'type':'struct'} }          |        | [1, null, null]
@@@@@{'id':1}                                                 |        | [1, null, null]
{'specversion':'1.0','id':'a','data':{'id':1,'fee_cents':5}}  | data   | [1, 5, null]
{'Type':'Notification','Message':'{^'id^':1}'}                | Message | [1, null, null]
{'a':{'x':NaN,'b':{'id':1}}}                                  | a.b    | [1, null, null]
{'schema':null,'payload':{'after':{'id':1}}}                  | after  | [1, null, null]
{'schema':null,'payload':{'after':{'id':1}}}                  | payload.after | [1, null, null]
{}                                                            |        | [null, null, null]
{'type':'heartbeat','tags':[1]}                               |        | [null, null, null]
{'type':'login','user':{'id':7}}                              |        | [null, null, null]
{'id':1,'previous':{'fee_cents':5}}                           |        | [1, null, null]
{'id':1,'data':{'other':5},'body':'{x'}                       |        | [1, null, null]
{'schema':'v1','payload':'text'}                              |        | [null, null, null]
{'_id':9,'id':1,'feeCents':null}                              |        | [1, null, null]
{'feeCents':9,'FEE_CENTS':5,'stop':{'depotId':9,'depot_id':2}} |       | [null, 5, [2]]
""")
  void readsRow(String record, String rowPath, String expectedRow) {
    RecordFormat format =
        rowPath == null ? parseFormat(COLUMNS) : parseFormat(COLUMNS, JsonFormat.ROW_PATH, rowPath);

    assertThat(decodeCopies(format, COLUMNS, record.replace("@@@@@", "\0\0\0\0\7")))
        .allSatisfy(row -> assertThat(row).hasToString(expectedRow));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      textBlock =
"""
{'id':1,'feeCents':5}                                  |      | no field fee_cents, but one named 'feeCents'
{'id':1,'Fee Cents':5}                                 |      | 'Fee Cents'
{'stop':{'depot-id':5}}                                |      | column stop: there is no field depot_id
{'schema':null,'payload':{'feeCents':5}}               |      | 'feeCents'
{'schema':null,'payload':null}                         |      | expected an object with the row
{'id':7,'source':'a','data':{'fee_cents':5}}           |      | 'json.row-path' = 'data'
{'id':7,'detail':{'feeCents':5}}                       |      | 'json.row-path' = 'detail'
{'Type':'Notification','Message':'{^'id^':1}'}         |      | 'json.row-path' = 'Message'
{'schema':null,'payload':{'op':'c','after':{'id':1}}}  |      | debezium-json
{'table':'t','data':[{'id':1},{'id':2}]}               |      | UNNEST
{'scan':{'id':1}}                                      |      | 'json.row-path' = 'scan'
{'sent':1,'a':{'scan':{'id':1,'fee_cents':5}}}         |      | 'json.row-path' = 'a.scan'
{'data':{'scan':{'id':1}}}                             | data | 'json.row-path' = 'data.scan'
{'id':1}                                               | data | 'data' of 'json.row-path' is null or missing
{'data':[{'id':1}]}                                    | data | UNNEST
{'data':{'id':1}} x                                    | data | nothing after the object
""")
  void refusesRecord(String record, String rowPath, String expectedFragment) {
    RecordFormat format =
        rowPath == null ? parseFormat(COLUMNS) : parseFormat(COLUMNS, JsonFormat.ROW_PATH, rowPath);

    assertThat(decodeCopies(format, COLUMNS, record))
        .allSatisfy(result -> assertThat(result.toString()).contains(expectedFragment));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "feeCents | {'feeCents':5}",
        "data | {'data':{'fee_cents':5}}",
        "payload | {'schema':null,'payload':{'fee_cents':5}}"
      })
  void readsNullIfTheOtherFieldIsDeclaredButUnread(String declaredName, String record) {
    RecordFormat format = parseFormat(List.of(FEE, new Field(declaredName, DataType.VARCHAR)));

    assertThat(decodeCopies(format, List.of(FEE), record))
        .containsOnly(Collections.singletonList(null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'schema':{'type':'struct'},'payload':{'payload':'text','id':1}}",
        "{'payload':{'id':1,'payload':'text'},'schema':null}"
      })
  void refusesRecordOfKafkaConnectWhoseRowHasTheDeclaredPayload(String record) {
    List<Field> columns = List.of(ID, PAYLOAD);

    for (List<Field> readColumns : List.of(columns, List.of(ID), List.of(PAYLOAD))) {
      assertThat(decodeCopies(parseFormat(columns), readColumns, record))
          .allSatisfy(row -> assertThat(row.toString()).contains("'json.row-path' = 'payload'"));
    }
    assertThat(decodeCopies(parseFormat(columns, JsonFormat.ROW_PATH, "payload"), columns, record))
        .containsOnly(List.of(1L, "text"));
  }

  @Test
  void readsEnvelopeOfKafkaConnectThatTheDeclarationDescribes() {
    String record = "{'schema':null,'payload':{'payload':'text'}}";
    List<Field> nestedPayload = List.of(new Field("payload", createRowType(PAYLOAD)));
    RecordFormat formatWithSchema =
        parseFormat(List.of(PAYLOAD, new Field("schema", DataType.VARCHAR)));

    assertThat(decodeCopies(formatWithSchema, List.of(PAYLOAD), record))
        .containsOnly(List.of("{\"payload\":\"text\"}"));
    assertThat(decodeCopies(parseFormat(nestedPayload), nestedPayload, record))
        .containsOnly(List.of(List.of("text")));
    assertThat(
            decodeCopies(
                parseFormat(List.of(PAYLOAD)),
                List.of(PAYLOAD),
                "{'schema':null,'payload':{'id':1}}"))
        .containsOnly(List.of("{\"id\":1}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {"{'id':1,'fee':5} | 1", "{'id':1} | 0", "{'id':1,'fee_cents':null,'fee':5} | 0"})
  void warnsOfColumnThatMayBeMisspelled(String record, int expectedCount) {
    ReaderWarnings warnings = new ReaderWarnings();

    warnings.runTask(() -> decodeCopies(parseFormat(COLUMNS), List.of(ID, FEE), record));

    assertThat(warnings.listMessages())
        .hasSize(expectedCount)
        .allSatisfy(message -> assertThat(message).contains("fee_cents"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'id':1,'feeCents':5,'stop':{'depotId':2}}",
        "{'id':1,'data':{'fee_cents':5},'stop':{}}"
      })
  void runningJobOfAnEarlierReleaseContinuesWithAWarning(String record) {
    TableDefinition table = TableDefinition.newBuilder().setAcceptsAmbiguousRecords(true).build();
    RecordFormat format =
        JsonFormat.parseTopicOptions(TestRecords.createOptions(table), "", COLUMNS);
    ReaderWarnings warnings = new ReaderWarnings();

    warnings.runTask(
        () ->
            assertThat(decodeCopies(format, COLUMNS, record))
                .allSatisfy(row -> assertThat(row).hasToString("[1, null, [null]]")));

    assertThat(warnings.listMessages()).singleElement().asString().contains("fee_cents");
  }

  /** Later copies take the paths of predicted members and cached shapes. */
  private static List<Object> decodeCopies(
      RecordFormat format, List<Field> columns, String record) {
    byte[] bytes = record.replace('\'', '"').replace('^', '\\').getBytes(UTF_8);
    return TestRecords.decodeRecords(format, columns, Collections.nCopies(1000, bytes));
  }

  private static RecordFormat parseFormat(List<Field> columns, String... options) {
    return JsonFormat.parseTopicOptions(TestRecords.createOptions(options), "", columns);
  }

  private static byte[] convertValue(Schema schema, Object value, String decimalFormat) {
    try (JsonConverter converter = new JsonConverter()) {
      converter.configure(Map.of("decimal.format", decimalFormat), false);
      return converter.fromConnectData("scans", schema, value);
    }
  }
}
