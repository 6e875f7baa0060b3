package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static dev.keelson.connectors.TestTables.defineFiles;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.RandomRows;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.TableSource;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TextFormatsTest {
  private static final List<Field> COLUMNS =
      List.of(new Field("id", DataType.INTEGER), new Field("name", DataType.VARCHAR));

  @TempDir private Path directory;
  private TestTables tables;

  @BeforeEach
  void createTables() {
    tables = new TestTables(directory.resolve("storage"));
  }

  @ParameterizedTest
  @CsvSource({
    "csv,none,0",
    "csv,gzip,1",
    "csv,zstd,2",
    "json,none,1",
    "json,gzip,2",
    "json,zstd,0"
  })
  void readsWrittenRows(String format, String compression, long seed) {
    List<Field> columns = format.equals("csv") ? RandomRows.SCALAR_COLUMNS : RandomRows.ALL_COLUMNS;
    List<List<Object>> rows = new RandomRows(seed).createRows(columns, 5000);
    TableDefinition table =
        defineFiles(columns, directory.resolve("output"), format, "compression", compression);

    tables.writeRows(table, Mode.CREATE, rows);

    assertThat(tables.readRows(table).equals(rows)).isTrue();
  }

  static Stream<Arguments> listSplitCases() {
    return Stream.of(
        Arguments.of(
            "csv", "\uFEFF1,\"a\r\n2,b\r\n\"\r\n\r\n2,\"\"\"\n\"\r3,5\" pipe\n4,\"\"\n5,", 5),
        Arguments.of(
            "json", "\uFEFF{\"id\":1}\r\n\r\n{\"id\":2,\"name\":\"\\n\"}\n{}\n{\"id\":3}", 4));
  }

  @ParameterizedTest
  @MethodSource("listSplitCases")
  void splitsAtEveryOffset(String format, String text, int expectedRowCount) throws IOException {
    TableDefinition table =
        defineFiles(COLUMNS, Files.writeString(directory.resolve("file"), text), format);
    List<List<Object>> expectedRows = tables.readRows(table);
    assertThat(expectedRows).hasSize(expectedRowCount);

    for (int splitBytes = 1; splitBytes <= text.length(); splitBytes++) {
      assertThat(readInSplits(table, splitBytes))
          .as("splits of %d bytes", splitBytes)
          .isEqualTo(expectedRows);
    }
  }

  /** The values resemble records or have no quotes for a long time, so nearby text is ambiguous. */
  @ParameterizedTest
  @CsvSource({
    "'1,a\n',30000,12",
    "'',1,100000",
    "'\"\n,',3,20000",
    "'plain text of some length',1,200000"
  })
  void splitsLargeCsvWithAmbiguousQuotes(String piece, int repeatCount, int rowCount) {
    List<List<Object>> rows =
        IntStream.range(0, rowCount)
            .mapToObj(id -> createRow(id, piece.repeat(repeatCount)))
            .toList();
    TableDefinition table =
        defineFiles(COLUMNS, directory.resolve("output"), "csv", "csv.header", "true");
    tables.writeRows(table, Mode.CREATE, rows);

    assertThat(readInSplits(table, rowCount > 100_000 ? 1_000_003 : 50_021).equals(rows)).isTrue();
  }

  @Test
  void mapsHeaderByNameInDeclaredEncoding() throws IOException {
    Path file =
        Files.writeString(
            directory.resolve("file.csv"),
            "Title \"\r\n\r\n Name ;extra;ID\r\nZoë;x; 7 \r\n\\N;x;\r\n",
            Charset.forName("windows-1252"));
    TableDefinition table =
        defineFiles(
            COLUMNS,
            file,
            "csv",
            "csv.header",
            "true",
            "csv.field-delimiter",
            ";",
            "csv.skip-lines",
            "1",
            "csv.null-literal",
            "\\N");

    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> tables.readRows(table),
        "file.csv, line 4",
        "column name",
        "UTF-8");
    assertThat(tables.readRows(table.toBuilder().putOptions("encoding", "windows-1252").build()))
        .containsExactly(createRow(7, "Zoë"), createRow(null, null));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "id;name\n1;a",
        "NAME\tid\na\t1",
        "id|name\n1|a",
        "\"id\";\"name\"\n\"1\";\"a\"",
        "id, name\n1, \"a\"",
        "sep=;\nid;name\n1;a",
        "Report,,\n,,\n\nid,name,other\n1,a,b",
        "# Exported today\nid;name\n1;a"
      })
  void findsHeaderAndItsDelimiter(String text) throws IOException {
    TableDefinition table =
        defineFiles(
            COLUMNS,
            Files.writeString(directory.resolve("file"), text),
            "csv",
            "csv.header",
            "true");

    assertThat(tables.readRows(table)).containsExactly(createRow(1, "a"));
    assertThat(readInSplits(table, 3)).containsExactly(createRow(1, "a"));
  }

  @Test
  void guessesNoTitleWithoutColumnList() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "Report;;\na;b;c\n1,5;2;3\n");
    TableDefinition table = defineFiles(List.of(), file, "csv", "csv.header", "true");

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), "csv.skip-lines");
    assertThat(tables.readRows(table.toBuilder().putOptions("csv.skip-lines", "1").build()))
        .containsExactly(createRow("1,5", "2", "3"));
  }

  @Test
  void doesNotSkipRowsBeforeLaterHeader() throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "key,label\n1,a\nid,name\n2,b\n");

    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> tables.readRows(defineFiles(COLUMNS, file, "csv", "csv.header", "true")),
        "line 1",
        "no column id");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "2024/2/3 | 1,234.50 | 2024-02-03T00:00 | 1234.5 | |",
        "03.02.2024 9:05 | \u22127.25 | 2024-02-03T09:05 | -7.25 | |",
        "3 feb 2024 12:05:01 AM | 1,234,567 | 2024-02-03T00:05:01 | 1234567 | |",
        "February 3, 2024 | 0.125 | 2024-02-03T00:00 | 0.125 | |",
        "03/02/2024 | 1 | 2024-02-03T00:00 | 1 | csv.date-order | day-first",
        "2/3/2024 1:05 PM | 1 | 2024-02-03T13:05 | 1 | csv.date-order | month-first",
        "2024-02-03 | 1.234,5 | 2024-02-03T00:00 | 1234.5 | csv.decimal-separator | ,",
        "2024-02-03 | 1.234 | 2024-02-03T00:00 | 1234 | csv.decimal-separator | ,",
        "2024-02-03 | 1,234 | 2024-02-03T00:00 | 1234 | csv.decimal-separator | ."
      })
  void readsSpreadsheetSpellingsOrNamesTheirOption(
      String time,
      String amount,
      LocalDateTime expectedTime,
      double expectedAmount,
      String key,
      String value)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file"), "time;amount\n" + time + ";" + amount);
    TableDefinition table =
        defineFiles(
            List.of(new Field("time", DataType.TIMESTAMP), new Field("amount", DataType.DOUBLE)),
            file,
            "csv",
            "csv.header",
            "true");
    if (key != null) {
      assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), "line 2", key);
    }

    assertThat(
            tables.readRows(key == null ? table : table.toBuilder().putOptions(key, value).build()))
        .containsExactly(createRow(expectedTime, expectedAmount));
  }

  static Stream<Arguments> listAmbiguousFiles() {
    return Stream.of(
        Arguments.of(
            "\"id\",\"name\"\n\"1\",\"\"\n",
            "csv.allow-quoted-nulls",
            List.of(createRow(1, null)),
            List.of(createRow(1, ""))),
        Arguments.of(
            "id,name\n,\n", "csv.skip-empty-records", List.of(), List.of(createRow(null, null))));
  }

  @ParameterizedTest
  @MethodSource("listAmbiguousFiles")
  void requiresOptionForAmbiguousFile(
      String text, String key, List<List<Object>> rowsIfTrue, List<List<Object>> rowsIfFalse)
      throws IOException {
    TableDefinition table =
        defineFiles(
            COLUMNS,
            Files.writeString(directory.resolve("file"), text),
            "csv",
            "csv.header",
            "true");

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), key);
    assertThat(tables.readRows(table.toBuilder().putOptions(key, "true").build()))
        .isEqualTo(rowsIfTrue);
    assertThat(tables.readRows(table.toBuilder().putOptions(key, "false").build()))
        .isEqualTo(rowsIfFalse);
  }

  @Test
  void givesSameRowsOrErrorForAnySplitOfRandomText() throws IOException {
    List<String> fields =
        List.of("", "a", " b", "\"\"", "\"\n\"", " \",\r\n\"", "\"\"\"\"", "c\"", "\"");
    List<Field> columns =
        List.of(new Field("x", DataType.VARCHAR), new Field("y", DataType.VARCHAR));
    Random random = new Random(1);
    for (int iteration = 0; iteration < 500; iteration++) {
      Supplier<String> field =
          () -> fields.get(random.nextInt(fields.size() - (random.nextInt(9) == 0 ? 0 : 1)));
      String text =
          Stream.generate(
                  () ->
                      field.get()
                          + ","
                          + field.get()
                          + List.of("\n", "\r", "\r\n").get(random.nextInt(3)))
              .limit(4)
              .collect(Collectors.joining());
      TableDefinition table =
          defineFiles(
              columns,
              Files.writeString(directory.resolve("file" + iteration), text),
              "csv",
              "csv.skip-initial-space",
              "true");
      int splitBytes = 1 + random.nextInt(8);
      List<List<Object>> expectedRows;
      try {
        expectedRows = tables.readRows(table);
      } catch (KeelsonException e) {
        assertFailure(
            ErrorCode.MALFORMED_INPUT, () -> readInSplits(table, splitBytes), e.getMessage());
        continue;
      }
      assertThat(readInSplits(table, splitBytes)).as(text).isEqualTo(expectedRows);
    }
  }

  static Stream<Arguments> listMalformedFiles() {
    return Stream.of(
        Arguments.of("csv", "id,name\n1,a\n", "line 1: the record consists of column names"),
        Arguments.of("csv", "1,\"a\nb\"\n2;b\n", "line 3: the record has 1 fields; expected 2"),
        Arguments.of("csv", "1,a\r\n2,\"b\r\n3,c\r\n", "line 2: field 2 has no closing quote"),
        Arguments.of("csv", "1,\"a\"b\n", "line 1: field 2 has 'b' after its closing quote"),
        Arguments.of("csv", "1, \"a\"\n", "line 1: field 2 has a space before"),
        Arguments.of("csv", "1,a\n1.000,b\n", "line 2: column id: '1.000' is not a valid INTEGER"),
        Arguments.of("csv", "1," + "a".repeat(5 << 20), "line 1: the record exceeds the limit"),
        Arguments.of("json", "{}\n\n{\"id\":1,\n\"name\":\"a\"}", "line 3: invalid JSON"));
  }

  @ParameterizedTest(name = "{2}")
  @MethodSource("listMalformedFiles")
  void namesFileLineAndCause(String format, String text, String expectedMessage)
      throws IOException {
    Path file = Files.writeString(directory.resolve("file"), text);

    assertFailure(
        ErrorCode.MALFORMED_INPUT,
        () -> tables.readRows(defineFiles(COLUMNS, file, format)),
        file + ", " + expectedMessage);
  }

  @ParameterizedTest
  @ValueSource(strings = {"gzip", "zstd"})
  void refusesTruncatedCompressedFile(String compression) throws IOException {
    Path output = directory.resolve("output");
    TableDefinition table = defineFiles(COLUMNS, output, "json", "compression", compression);
    tables.writeRows(table, Mode.CREATE, new RandomRows(0).createRows(COLUMNS, 1000));
    Path file = output.toFile().listFiles((_, name) -> name.startsWith("part-"))[0].toPath();
    byte[] content = Files.readAllBytes(file);

    for (int length : List.of(3, content.length / 2, content.length - 1)) {
      Files.write(file, Arrays.copyOf(content, length));
      assertFailure(ErrorCode.MALFORMED_INPUT, () -> tables.readRows(table), file.toString());
    }
  }

  private List<List<Object>> readInSplits(TableDefinition table, int splitBytes) {
    TableSource.Bounded source = (TableSource.Bounded) tables.createSource(table);
    int[] columns = {0, 1};
    FileSplit file =
        Messages.parseMessage(
            FileSplit.parser(), source.listSplits(columns, List.of()).getFirst().descriptor());
    List<List<Object>> rows = new ArrayList<>();
    for (long start = 0; start < file.getLength(); start += splitBytes) {
      FileSplit split = file.toBuilder().setStart(start).setEnd(start + splitBytes).build();
      source.readSplit(
          split.toByteString(),
          columns,
          batch ->
              rows.addAll(ColumnValues.getRows(TestTables.getTypes(source.getColumns()), batch)));
    }
    return rows;
  }
}
