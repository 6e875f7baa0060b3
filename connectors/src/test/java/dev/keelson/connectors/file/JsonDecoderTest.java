package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.TestTables;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.spi.read.RecordLocation;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class JsonDecoderTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.INTEGER), new Field("name", DataType.VARCHAR));

  @Test
  void decodesChangingShapes() {
    JsonDecoder decoder = new JsonDecoder(COLUMNS);

    Stream.of(
            "{\"id\":1,\"name\":\"a\"}",
            "{\"id\": 2,\"name\": null}",
            " {\n\"NAME\" : \"\\u00e9\\ud834\\udd1e\\n\", \"other\": [1, {\"id\": 9}], \"id\": \"3\"\t}\r",
            "{\"name\":\"first\",\"name\":{\"a\":1.50},\"i\\u0064\":4e1}",
            "{}")
        .forEach(record -> decode(decoder, record));

    assertThat(flushRows(decoder, COLUMNS))
        .containsExactly(
            createRow(1, "a"),
            createRow(2, null),
            createRow(3, "é𝄞\n"),
            createRow(40, "{\"a\":1.50}"),
            createRow(null, null));
  }

  @Test
  void prefersExactFieldName() {
    JsonDecoder decoder = new JsonDecoder(COLUMNS);

"""
{"id":1,"ID":1700000000000}
{"ID":"text","Id":5,"id":2}
{"id":null,"ID":3}
{"ID":9,"other":-Infinity,"ID":4}
"""
        .lines()
        .forEach(record -> decode(decoder, record));

    assertThat(flushRows(decoder, COLUMNS))
        .extracting(List::getFirst)
        .containsExactly(1, 2, null, 4);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          {"name":"x","id":2147483648}  | column id: 2147483648 is out of range for INTEGER
          {"name":"x","id":1.5}         | column id
          {"name":"x","id":true}        | column id
          {"name":"x","id":01}          | leading zeros
          {"name":"x","id":1,}          | a name in double quotes
          {"name":"x","id":1}{}         | nothing after the object
          {"name":"x","other":None}     | invalid JSON at 'None}'
          {"name":NaN}                  | column name: unquoted NaN
          {"ID":1,"Id":2}               | the names [ID, Id] all match id
          {"name":"\\ud834"}            | surrogate
          {"name":"x                    | the end of the record
          [{"id":1}]                    | one object per record
          }                             | one object per record
          """)
  void rejectsRecordAndContinues(String record, String expectedReason) {
    JsonDecoder decoder = new JsonDecoder(COLUMNS);
    decode(decoder, "{\"name\":\"a\",\"id\":1}");

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> decode(decoder, record), expectedReason);

    decode(decoder, "{\"id\":2}");
    assertThat(flushRows(decoder, COLUMNS)).containsExactly(createRow(1, "a"), createRow(2, null));
  }

  @Test
  void boundsDepthAndRememberedNames() {
    JsonDecoder decoder = new JsonDecoder(COLUMNS);
    IntStream.range(0, 3000)
        .forEach(
            id -> decode(decoder, "{\"%s\":0,\"id\":%d}".formatted("k".repeat(id % 70) + id, id)));

    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> decode(decoder, "{\"a\":" + "[".repeat(100_000)),
        "levels deep");
    assertThat(flushRows(decoder, COLUMNS))
        .isEqualTo(IntStream.range(0, 3000).mapToObj(id -> createRow(id, null)).toList());
  }

  @Test
  void agreesWithJacksonOnMutatedRecords() {
    ObjectMapper mapper = new ObjectMapper().enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS);
    List<Field> columns = COLUMNS.subList(1, 2);
    JsonDecoder decoder = new JsonDecoder(columns);
    String original =
        "{\"a_long_member_name\":-10.5e+3,\"name\":\"é\\\"b\\u0041\",\"c\":[true,null,{\"d\":false}], \"e\":\"plain text\",\"f\":0}";
    String alphabet = "{}[]\",:\\ \t\n\0-+.019eEtu/éx";
    Random random = new Random(1);
    for (int iteration = 0; iteration < 50_000; iteration++) {
      StringBuilder mutated = new StringBuilder(original);
      for (int count = random.nextInt(3); count > 0; count--) {
        int index = random.nextInt(mutated.length());
        mutated.replace(
            index,
            index + random.nextInt(3),
            random.nextBoolean()
                ? ""
                : String.valueOf(alphabet.charAt(random.nextInt(alphabet.length()))));
      }
      String record = mutated.toString();
      JsonNode expected;
      try {
        expected = mapper.readTree(record);
      } catch (IOException e) {
        assertThatThrownBy(() -> decode(decoder, record), "%s", record)
            .isInstanceOf(KeelsonException.class);
        continue;
      }
      if (!expected.has("name")
          && expected
              .propertyStream()
              .anyMatch(
                  member ->
                      member
                          .getKey()
                          .matches("(?!name$|namE$)[. -]*n[. -]*a[. -]*m[. -]*[eE][. -]*"))) {
        assertThatThrownBy(() -> decode(decoder, record), "%s", record)
            .hasMessageContaining("but one named");
        continue;
      }
      decode(decoder, record);
      assertThat(flushRows(decoder, columns))
          .as(record)
          .containsExactly(
              createRow(expected.path(expected.has("namE") ? "namE" : "name").textValue()));
    }
  }

  /**
   * The reference decodes each record by itself. The shape changes, and some records are mutated.
   */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void decodesGroupsLikeSingleRecords(int seed) {
    List<Field> columns =
        List.of(
            new Field("id", DataType.INTEGER),
            new Field("name", DataType.VARCHAR),
            new Field("time", DataType.TIMESTAMP),
            new Field("price", DataType.ofDecimal(30, 2)),
            new Field("ratio", DataType.DOUBLE),
            new Field("flag", DataType.BOOLEAN),
            new Field("count", DataType.BIGINT));
    Random random = new Random(seed);
    JsonDecoder reference = new JsonDecoder(columns);
    List<String> expectedRows = new ArrayList<>();
    List<String> expectedErrors = new ArrayList<>();
    List<String> rows = new ArrayList<>();
    List<String> errors = new ArrayList<>();
    EventDecoder decoder =
        new EventDecoder(
            new JsonDecoder(columns), (_, offset, _, reason) -> errors.add(offset + reason));
    BatchConsumer output =
        batch -> {
          List<List<Object>> values = ColumnValues.getRows(TestTables.getTypes(columns), batch);
          for (int row = 0; row < values.size(); row++) {
            rows.add(decoder.locateRow(row).toString() + values.get(row));
          }
        };
    long offset = 0;
    List<List<String>> shape = List.of();
    for (int chunkIndex = 0; chunkIndex < 400; chunkIndex++) {
      if (chunkIndex % 40 == 0) {
        shape = generateShape(random);
      }
      ByteWriter text = new ByteWriter(0);
      List<int[]> ranges = new ArrayList<>();
      for (int count = random.nextInt(300); count > 0; count--) {
        byte[] record = generateRecord(shape, random).getBytes(UTF_8);
        int start = text.getSize();
        text.writeBytes(record, 0, record.length);
        // The two parts of a split record are valid only together.
        int end =
            random.nextInt(200) == 0 ? start + random.nextInt(record.length + 1) : text.getSize();
        ranges.add(new int[] {start, end});
        if (end < text.getSize()) {
          ranges.add(new int[] {end, text.getSize()});
        }
      }
      byte[] bytes = Arrays.copyOf(text.toByteArray(), text.getSize() + random.nextInt(100));
      Arrays.fill(bytes, text.getSize(), bytes.length, (byte) '1');
      String partition = "partition-" + chunkIndex;
      EventDecoder.Chunk chunk = decoder.startChunk(bytes, partition, output);
      for (int[] range : ranges) {
        chunk.addRecord(range[0], range[1], ++offset);
        try {
          reference.decodeRecord(bytes, range[0], range[1]);
          expectedRows.add(
              new RecordLocation(partition, offset).toString()
                  + flushRows(reference, columns).getFirst());
        } catch (KeelsonException e) {
          expectedErrors.add(offset + e.getMessage());
        }
      }
      chunk.decodeRecords();
    }
    decoder.flushRows(output);

    assertThat(rows).isEqualTo(expectedRows).hasSizeGreaterThan(40_000);
    assertThat(errors).isEqualTo(expectedErrors).isNotEmpty();
  }

  /** Returns members, each as its name followed by its usual values. */
  private static List<List<String>> generateShape(Random random) {
    List<List<String>> members =
        new ArrayList<>(
            List.of(
                List.of("id", "0", "-7", "12345678", "2147483647", "\"5\""),
                List.of("name", "\"\"", "\"a longer text, with }\"", "\"null\"", "12"),
                List.of("time", "\"2027-01-04 15:19:33.123\"", "\"2027-01-04T15:19:33Z\""),
                List.of("price", "1.25", "-3", "null"),
                List.of("ratio", "0.5", "-0.0", "1e300", "0.12345678901234567890"),
                List.of("flag", "true", "false"),
                List.of("count", "1234567890123456", "123456789012345678", "9"),
                List.of(
                    "an_unused_member_with_a_long_name",
                    "[1,{\"id\":2}]",
                    "\"é\\n\"",
                    "1.5e3",
                    "null")));
    members.removeIf(_ -> random.nextInt(5) == 0);
    if (random.nextInt(8) == 0) {
      members.add(List.of(random.nextBoolean() ? "id" : "ID", "3"));
    }
    Collections.shuffle(members, random);
    return members;
  }

  private static String generateRecord(List<List<String>> shape, Random random) {
    List<String> unusualValues =
        List.of(
            "null",
            "nul",
            "01",
            "-",
            "",
            " 1",
            "1 ",
            "2147483648",
            "-9223372036854775808",
            "NaN",
            "-Infinity",
            "\"é\"",
            "\"a\\\"b\"",
            "\"",
            "{}",
            "[",
            "true",
            "1.0");
    String space = " ".repeat(shape.size() % 2);
    StringJoiner members = new StringJoiner("," + space, "{", "}");
    for (List<String> member : shape) {
      List<String> values =
          random.nextInt(100) == 0 ? unusualValues : member.subList(1, member.size());
      if (random.nextInt(200) > 0) {
        members.add(
            "\"%s\":%s%s"
                .formatted(member.getFirst(), space, values.get(random.nextInt(values.size()))));
      }
    }
    StringBuilder record = new StringBuilder(members.toString());
    if (random.nextInt(30) == 0) {
      String alphabet = "{}\",:\\ \0.0e";
      record.setCharAt(
          random.nextInt(record.length()), alphabet.charAt(random.nextInt(alphabet.length())));
    }
    return record.toString();
  }

  /** Puts the record between others, as it is in a fetch buffer. */
  private static void decode(JsonDecoder decoder, String record) {
    byte[] buffer = ("9" + record + "9\"}".repeat(record.length() % 2 * 30)).getBytes(UTF_8);
    decoder.decodeRecord(buffer, 1, 1 + record.getBytes(UTF_8).length);
  }

  private static List<List<Object>> flushRows(JsonDecoder decoder, List<Field> columns) {
    List<List<Object>> rows = new ArrayList<>();
    decoder
        .getBatch()
        .flushRows(batch -> rows.addAll(ColumnValues.getRows(TestTables.getTypes(columns), batch)));
    return rows;
  }
}
