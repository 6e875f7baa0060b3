package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableMap;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.event.EventDecoder;
import dev.keelson.spi.read.FieldPath;
import dev.keelson.spi.read.ScanConsumer;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the decoder with {@link JacksonOracle} on random schemas and partly invalid records. */
final class NestedJsonDecoderTest {
  /** By type, texts of valid values. Those of other types serve as invalid ones. */
  private static final Map<DataType, List<String>> SCALAR_TEXTS =
      ImmutableMap.<DataType, List<String>>builder()
          .put(DataType.SMALLINT, List.of("0", "-7", "32767", "'5'", "4e1", "2.000"))
          .put(
              DataType.BIGINT, List.of("1234567890123456", "-9223372036854775808", "12345678", "9"))
          .put(
              DataType.VARCHAR,
              List.of(
                  "''", "'a, }'", "'é\\n\\u0041'", "12", "[1, {}]", "'" + "x".repeat(140) + "'"))
          .put(
              DataType.TIMESTAMP,
              List.of(
                  "'2027-01-04 15:19:33.123'",
                  "'2027-01-04 15:19:07'",
                  "'2027-01-04T15:20:33Z'",
                  "'2027-01-04 15:19:33+01:00'"))
          .put(DataType.DATE, List.of("'2027-01-04'", "'2027-1-4'"))
          .put(DataType.ofDecimal(30, 2), List.of("1.25", "-3", "123456789012345678901234.5"))
          .put(DataType.ofDecimal(9, 2), List.of("1.255", "-3", "'0.5'", "'1.000'"))
          .put(DataType.DOUBLE, List.of("0.5", "-0.0", "1e300", "NaN", "-Infinity", "'1.000'"))
          .put(DataType.REAL, List.of("0.1", "-16777217", "3.4e38"))
          .put(DataType.BOOLEAN, List.of("true", "false", "'true'"))
          .put(DataType.VARBINARY, List.of("'YWJj'", "''"))
          .buildOrThrow();

  private static final List<DataType> SCALAR_TYPES = List.copyOf(SCALAR_TEXTS.keySet());
  private static final List<String> FIELD_NAMES =
      List.of("a", "depot_id", "a_name_of_24_bytes_or_so", "n".repeat(60));
  private static final List<String> MAP_KEYS = List.of("'1'", "'2'", "'300'", "'\\u0031'", "'-4'");

  private Random random = new Random(0);
  private final List<Long> envelopeIndexes = new ArrayList<>();

  /** Divides the probability of irregular members, so that some groups mostly have one shape. */
  private int regularity = 1;

  @AfterEach
  void disableVectors() {
    GroupScanner.VECTOR_WARM_UP.setReady(false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void agreesWithJackson(boolean usesVectors) {
    GroupScanner.VECTOR_WARM_UP.setReady(usesVectors);
    int malformedCount = 0;
    int envelopeCount = 0;
    int rowCount = 0;
    for (int seed = 0; seed < Integer.getInteger("keelson.test.seeds", 150); seed++) {
      random = new Random(seed);
      regularity = seed % 2 == 0 ? 1 : 12;
      List<Field> columns = generateFields(3);
      List<DataType> types = columns.stream().map(Field::type).toList();
      List<String> records = Stream.generate(() -> generateRecord(columns)).limit(220).toList();
      Map<Long, String> rows = decodeRecords(columns, records, Set.of());
      for (int index = 0; index < records.size(); index++) {
        String expectedRow = null;
        try {
          List<Object> values =
              JacksonOracle.parseRecord(columns, records.get(index).getBytes(UTF_8));
          expectedRow = formatRow(types, ColumnValues.createBatch(types, List.of(values)), 0);
          rowCount++;
        } catch (IOException | KeelsonException _) {
          malformedCount++;
        }
        if (envelopeIndexes.contains((long) index)) {
          envelopeCount++;
          expectedRow = null;
        }
        assertThat(rows.get((long) index))
            .as("seed %d, %s, %s", seed, columns, records.get(index))
            .isEqualTo(expectedRow);
      }
    }
    assertThat(rowCount).isGreaterThan(20_000);
    assertThat(malformedCount).isGreaterThan(2_000);
    // A damaged name makes an envelope of a ROW whose fields have the names of the columns.
    assertThat(envelopeCount).isLessThan(rowCount / 200);
  }

  /** Most records keep their shape, so that the group's loops see each damaged byte. */
  @Test
  void classifiesDamagedMembersEquallyWithVectors() {
    for (int nameLength = 1; nameLength < 34; nameLength++) {
      random = new Random(nameLength);
      String name = "n".repeat(nameLength - 1);
      List<Field> columns =
          List.of(
              new Field(name + "i", DataType.BIGINT),
              new Field(name + "é", DataType.VARCHAR),
              new Field("d", DataType.DOUBLE));
      List<String> records = new ArrayList<>();
      for (int index = 0; index < 1500; index++) {
        StringBuilder record =
            new StringBuilder(
                "{\"%1$si\":%2$d,\"%1$sé\":\"%3$s\",\"%1$su\":%2$d,\"d\":%4$d.%2$d}"
                    .formatted(
                        name,
                        random.nextLong() >>> random.nextInt(1, Long.SIZE),
                        "t".repeat(random.nextInt(70)),
                        random.nextInt(12)));
        if (random.nextInt(3) == 0) {
          record.setCharAt(random.nextInt(record.length()), (char) random.nextInt(0x84));
        }
        records.add(record.toString());
      }
      GroupScanner.VECTOR_WARM_UP.setReady(false);
      Map<Long, String> expectedRows = decodeRecords(columns, records, Set.of());
      GroupScanner.VECTOR_WARM_UP.setReady(true);

      assertThat(decodeRecords(columns, records, Set.of())).isEqualTo(expectedRows);
      assertThat(expectedRows).hasSizeBetween(1000, 1490);
    }
  }

  @Test
  void validatesUnreadFieldsWithoutStoringThem() {
    DataType inner =
        createType(
            TypeKind.ROW, new Field("x", DataType.INTEGER), new Field("y", DataType.VARCHAR));
    DataType outer =
        createType(TypeKind.ROW, new Field("n", DataType.INTEGER), new Field("inner", inner));

    Map<Long, String> rows =
        decodeRecords(
            List.of(new Field("r", outer)),
            List.of("{\"r\":{\"n\":1,\"inner\":{\"x\":2,\"y\":\"z\"}}}", "{\"r\":{\"n\":\"one\"}}"),
            Set.of(new FieldPath("r", List.of(0)), new FieldPath("r", List.of(1, 1))));

    assertThat(rows).isEqualTo(Map.of(0L, "[NULL, [2, NULL]]"));
  }

  @Test
  void rejectsDistinctNamesOfOneDecimalKey() {
    DataType type =
        createType(
            TypeKind.MAP,
            new Field("key", DataType.ofDecimal(5, 2)),
            new Field("value", DataType.INTEGER));
    byte[] record = "{\"m\":{\"1.0\":1,\"1.00\":2}}".getBytes(UTF_8);
    JsonDecoder decoder = new JsonDecoder(List.of(new Field("m", type)));

    assertThatThrownBy(() -> decoder.decodeRecord(record, 0, record.length))
        .hasMessageContaining("column m: the key '1.00' equals an earlier one");
  }

  /** Returns the rows by record index, and checks that all other records were reported. */
  private Map<Long, String> decodeRecords(
      List<Field> columns, List<String> records, Set<FieldPath> unreadFields) {
    List<DataType> types = columns.stream().map(Field::type).toList();
    Map<Long, String> rows = new HashMap<>();
    List<Long> malformedIndexes = new ArrayList<>();
    envelopeIndexes.clear();
    EventDecoder decoder =
        new EventDecoder(
            new JsonDecoder(columns),
            (_, index, record, reason) -> {
              if (reason.contains(JsonFormat.ROW_PATH)) {
                envelopeIndexes.add(index);
              }
              assertThat(new String(record, UTF_8)).isEqualTo(records.get((int) index));
              malformedIndexes.add(index);
            });
    BatchConsumer output =
        ScanConsumer.createUnfiltered(
            batch -> {
              for (int row = 0; row < batch.getRowCount(); row++) {
                rows.put(decoder.locateRow(row).offset(), formatRow(types, batch, row));
              }
            },
            unreadFields);
    String text = String.join("", records) + "1".repeat(random.nextInt(100));
    byte[] bytes = text.getBytes(UTF_8);
    EventDecoder.Chunk chunk = decoder.startChunk(bytes, "partition", output);
    int start = 0;
    for (int index = 0; index < records.size(); index++) {
      int end = start + records.get(index).getBytes(UTF_8).length;
      chunk.addRecord(start, end, index);
      start = end;
    }
    chunk.decodeRecords();
    decoder.flushRows(output);
    assertThat(new String(bytes, UTF_8)).isEqualTo(text);
    assertThat(malformedIndexes).isSorted().hasSize(records.size() - rows.size());
    return rows;
  }

  private static String formatRow(List<DataType> types, RowBatch batch, int row) {
    return IntStream.range(0, types.size())
        .mapToObj(index -> ColumnValues.getText(types.get(index), batch.getColumn(index), row))
        .collect(Collectors.joining(" | "));
  }

  private static DataType createType(TypeKind kind, Field... fields) {
    return new DataType(kind, 0, 0, List.of(fields));
  }

  private <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  private List<Field> generateFields(int maxDepth) {
    return FIELD_NAMES.subList(0, 1 + random.nextInt(FIELD_NAMES.size())).stream()
        .map(name -> new Field(name, generateType(maxDepth)))
        .toList();
  }

  private DataType generateType(int maxDepth) {
    return switch (maxDepth == 0 ? -1 : random.nextInt(8)) {
      case 0, 1 -> new DataType(TypeKind.ROW, 0, 0, generateFields(maxDepth - 1));
      case 2 -> DataType.ofArray(generateType(maxDepth - 1));
      case 3 ->
          createType(
              TypeKind.MAP,
              new Field("key", random.nextBoolean() ? DataType.VARCHAR : DataType.INTEGER),
              new Field("value", generateType(maxDepth - 1)));
      default -> chooseElement(SCALAR_TYPES);
    };
  }

  private String generateRecord(List<Field> columns) {
    StringBuilder record = new StringBuilder(generateObject(columns).replace('\'', '"'));
    if (random.nextInt(10) == 0) {
      String alphabet = "{}[]\",:\\ \n-.09eNn";
      int index = random.nextInt(record.length());
      int letterIndex = random.nextInt(alphabet.length());
      record.replace(
          index,
          index + random.nextInt(3),
          alphabet.substring(letterIndex, letterIndex + random.nextInt(2)));
    }
    return record.toString();
  }

  private String generateObject(List<Field> fields) {
    List<String> members = new ArrayList<>();
    for (Field field : fields) {
      int usualCount = field.type().equals(DataType.SMALLINT) ? 2 : 1;
      for (int count = random.nextInt(12 * regularity) == 0 ? random.nextInt(4) : usualCount;
          count > 0;
          count--) {
        String name = field.name();
        if (random.nextInt(15 * regularity) == 0) {
          int length = 1 + random.nextInt(name.length());
          name = name.substring(0, length).toUpperCase(Locale.ROOT) + name.substring(length);
        }
        members.add(padText("'" + name + "'") + ":" + generateValue(field.type()));
      }
    }
    if (random.nextInt(10 * regularity) == 0) {
      members.add("'other':" + generateValue(generateType(1)));
      Collections.shuffle(members, random);
    }
    return padText("{" + padText(String.join(",", members)) + "}");
  }

  private String generateValue(DataType type) {
    if (random.nextInt(10) == 0) {
      return padText(random.nextInt(8) == 0 ? generateValue(generateType(1)) : "null");
    }
    return switch (type.kind()) {
      case ROW -> generateObject(type.fields());
      case ARRAY -> generateList("[", () -> generateValue(type.fields().getFirst().type()), "]");
      case MAP ->
          generateList(
              "{",
              () ->
                  padText(random.nextInt(40) == 0 ? "'01'" : chooseElement(MAP_KEYS))
                      + ":"
                      + generateValue(type.fields().getLast().type()),
              "}");
      default -> padText(chooseElement(SCALAR_TEXTS.get(type)));
    };
  }

  private String generateList(String opener, Supplier<String> generateElement, String closer) {
    List<String> elements = Stream.generate(generateElement).limit(random.nextInt(5)).toList();
    return padText(opener + padText(String.join(",", elements)) + closer);
  }

  private String padText(String text) {
    return random.nextInt(20 * regularity) == 0 ? " " + text + "\t" : text;
  }
}
