package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.FixedReservation;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.TestTables;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.protocol.plan.SinkDefinition;
import dev.keelson.protocol.plan.TableDefinition;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.Split;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.SplitReader;
import dev.keelson.spi.write.SinkWriter;
import dev.keelson.storage.ObjectStore;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.time.Period;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Reads Parquet files whose schemas differ from each other or from the declared one. */
class ParquetSchemaTest {
  @TempDir private Path directory;

  @Test
  void refusesFieldAndColumnOfUnsampledFile() throws SQLException, IOException {
    Path first = writeFile("00", "SELECT {'base': 1} AS price, 1 AS id");
    for (int index = 1; index < 40; index++) {
      Files.copy(first, directory.resolve("%02d.parquet".formatted(index)));
    }
    writeFile("04", "SELECT {'base': 1, 'surcharge': 7} AS price, 1 AS id");
    assertFailure(ErrorCode.SCHEMA_MISMATCH, this::readText, "price.surcharge");

    writeFile("04", "SELECT {'base': 1} AS price, 1 AS id, 7 AS tax");
    TableSource.Bounded source = createSource();
    assertThat(readColumn(source, 1)).hasSize(40);
    source.requireCompleteSchema();
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> readColumn(source, 1), "tax");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "1 AS feeCents | one named 'feeCents'",
        "1 AS fee_cents, [{'depotId': 1}] AS stops | one named 'depotId'",
        "{'fee_cents': 1} AS payload | its field 'payload' has one"
      })
  void refusesFileThatHasDeclaredFieldElsewhere(String selectList, String expectedFragment)
      throws SQLException {
    DataType stop =
        new DataType(TypeKind.ROW, 0, 0, List.of(new Field("depot_id", DataType.INTEGER)));
    TableDefinition table =
        TestTables.defineFiles(
            List.of(
                new Field("fee_cents", DataType.INTEGER),
                new Field("stops", DataType.ofArray(stop))),
            directory,
            "parquet");
    writeFile("1", "SELECT 1 AS fee_cents, [{'depot_id': 1}] AS stops");
    writeFile("2", "SELECT 1 AS other");
    assertThat(new TestTables(directory).readRows(table)).hasSize(2);

    writeFile("3", "SELECT " + selectList);

    assertFailure(
        ErrorCode.SCHEMA_MISMATCH,
        () -> new TestTables(directory).readRows(table),
        expectedFragment);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '~',
      value = {
        "true | a | KV_METADATA {'iceberg.schema': '{}'}",
        "true | 00000-0-8d5b2c1e-7f3a-4e9b-a1c2-3d4e5f607182 | FIELD_IDS 'auto'",
        "true | 20270110_120000_00001_ab3de-8d5b2c1e-7f3a-4e9b-a1c2-3d4e5f607182 | FIELD_IDS 'auto'",
        "false | 00000-0-8d5b2c1e-7f3a-4e9b-a1c2-3d4e5f607182 | FORMAT parquet",
        "false | a | FIELD_IDS 'auto'"
      })
  void refusesDirectoryWithDataFileOfIcebergTable(
      boolean isIcebergFile, String name, String copyOptions) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    try (Connection connection = DriverManager.getConnection("jdbc:duckdb:");
        Statement statement = connection.createStatement()) {
      statement.execute("COPY (SELECT 1 AS id) TO '%s' (%s)".formatted(file, copyOptions));
    }
    TestTables tables = new TestTables(directory);

    if (isIcebergFile) {
      assertFailure(ErrorCode.INVALID_OPTION, this::readText, "Iceberg");
    } else {
      assertThat(readText()).isEqualTo("[[1]]");
    }
    assertThat(tables.readRows(TestTables.defineFiles(List.of(), file, "parquet"))).hasSize(1);
    assertThat(
            tables.readRows(
                TestTables.defineFiles(
                    List.of(), directory, "parquet", "scan.on-iceberg-files", "read")))
        .hasSize(1);
  }

  @Test
  void neverReadsColumnFromFieldOfAnother() {
    writeIntegers("1", "t", "T");
    assertThat(readText()).isEqualTo("[[0, 1]]");

    writeIntegers("0", "t");
    assertFailure(ErrorCode.SCHEMA_MISMATCH, this::readText, "letter case");

    writeIntegers("1", "t", "t");
    assertFailure(ErrorCode.SCHEMA_MISMATCH, this::readText, "more than once");
  }

  @Test
  void readsFooterOfReplacedFileWithSameLengthAndTime() throws IOException {
    for (String name : List.of("a", "b")) {
      Files.setLastModifiedTime(writeIntegers("1", name), FileTime.fromMillis(0));

      assertThat(createSource().getColumns().getFirst().name()).isEqualTo(name);
    }
  }

  static Stream<Arguments> listConversions() {
    return Stream.of(
        Arguments.of("5::DECIMAL(38, 0)", "5.5", DataType.BIGINT, "5"),
        Arguments.of("5::UBIGINT", "18446744073709551615::UBIGINT", DataType.BIGINT, "5"),
        Arguments.of("0.1::DOUBLE", "0.125::DOUBLE", DataType.ofDecimal(10, 2), "0.10"),
        Arguments.of("2147483648::REAL", "0.5::REAL", DataType.ofDecimal(20, 0), "2147483648"),
        Arguments.of("1.5", "9007199254740993.0", DataType.DOUBLE, "1.5"),
        Arguments.of("5::SMALLINT", "16777217", DataType.REAL, "5.0"),
        Arguments.of("0.5::DOUBLE", "0.1::DOUBLE", DataType.REAL, "0.5"),
        Arguments.of(
            "TIMESTAMPTZ '2027-01-31 00:00:00+00'",
            "TIMESTAMPTZ '2027-01-31 01:00:00+00'",
            DataType.DATE,
            "2027-01-31"),
        Arguments.of("NULL::DOUBLE", "1::DOUBLE", DataType.VARCHAR, "null"));
  }

  @ParameterizedTest
  @MethodSource("listConversions")
  void convertsOnlyExactValues(
      String exactValue, String inexactValue, DataType type, String expectedText)
      throws SQLException {
    writeFile("1", "SELECT %s AS v".formatted(exactValue));
    assertThat(readText(new Field("v", type))).isEqualTo("[[%s]]", expectedText);

    writeFile("2", "SELECT %s AS v".formatted(inexactValue));
    assertThatThrownBy(() -> readText(new Field("v", type)))
        .isInstanceOf(KeelsonException.class)
        .hasMessageContaining("2.parquet");
  }

  @Test
  void infersTypesThatHoldValuesOfAllFiles() throws SQLException {
    writeFile("1", "SELECT NULL::DOUBLE AS note, 1 AS amount");
    writeFile("2", "SELECT 'late' AS note, 2.5 AS amount");

    assertThat(readText()).isEqualTo("[[null, 1.0], [late, 2.5]]");
  }

  @Test
  void readsRowWhoseFieldsOnlySomeFilesHave() throws SQLException {
    Field price =
        new Field(
            "price",
            new DataType(TypeKind.ROW, 0, 0, List.of(new Field("surcharge", DataType.INTEGER))));
    writeFile("1", "FROM (VALUES ({'base': [1, 2]}), (NULL)) t (price)");
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> readText(price), "surcharge");

    writeFile("2", "SELECT {'surcharge': 7} AS price");

    assertThat(readText(price)).isEqualTo("[[[null]], [null], [[7]]]");
  }

  @Test
  void boundsBatchesOfRepeatedNestedValues() throws SQLException {
    writeFile(
        "1",
        "SELECT list_resize([0], 2000, 0) AS counters, [repeat('a', 10000)] AS terms FROM range(2000)");

    for (int columnIndex : new int[] {0, 1}) {
      assertThat(readColumn(createSource(), columnIndex))
          .allMatch(column -> column.getRetainedBytes() < 8 << 20);
    }
  }

  @Test
  void reservesDictionariesBeforeFirstBatch() throws SQLException {
    ParquetTest.copyWithDuckDb(
        IntStream.range(0, 80)
            .mapToObj(index -> "range % 50000 AS c" + index)
            .collect(Collectors.joining(", ", "SELECT ", " FROM range(120000)")),
        directory.resolve("1.parquet"),
        "DICTIONARY_SIZE_LIMIT 100000, COMPRESSION ZSTD");
    TableSource.Bounded source = createSource();
    int[] columnIndexes = IntStream.range(0, 80).toArray();
    MemoryReservation memory = new FixedReservation();

    try (SplitReader reader =
        source.openSplits(
            List.of(source.listSplits(columnIndexes, List.of()).getFirst().descriptor()),
            columnIndexes,
            memory)) {
      reader.readNextSplit(_ -> assertThat(memory.getReservedBytes()).isPositive());
    }
  }

  @Test
  void infersIntervalsFromSchemaOfSpark() throws SQLException {
    String schema =
"""
{"type":"struct","fields":[{"name":"a","type":{"type":"array","elementType":"interval year"}},\
{"name":"n","type":"long"},{"name":"d","type":"interval day to second"}]}""";
    ParquetTest.copyWithDuckDb(
        "SELECT [12] AS a, 1::BIGINT AS n, 86400000000 AS d",
        directory.resolve("1.parquet"),
        "KV_METADATA {'org.apache.spark.sql.parquet.row.metadata': '%s'}".formatted(schema));

    List<Field> columns = createSource().getColumns();
    assertThat(columns)
        .extracting(column -> column.type().kind())
        .containsExactly(TypeKind.ARRAY, TypeKind.BIGINT, TypeKind.INTERVAL_DAY);
    assertThat(columns.getFirst().type().fields().getFirst().type().kind())
        .isEqualTo(TypeKind.INTERVAL_MONTH);
    assertThat(readText()).endsWith("1, PT24H]]");
    assertThat(readText(new Field("d", DataType.BIGINT))).isEqualTo("[[86400000000]]");
  }

  @Test
  void writesIntervalsAndKeepsThemApartFromIntegers() throws SQLException {
    List<Field> columns =
        List.of(
            new Field("months", DeltaSchema.createArrayType(DataType.INTERVAL_MONTH)),
            new Field("n", DataType.BIGINT),
            new Field("duration", DataType.INTERVAL_DAY));
    List<List<Object>> rows =
        List.of(List.of(List.of(Period.ofMonths(-3)), 1L, Duration.ofDays(1)));
    TestTables tables = new TestTables(directory);
    Path output = directory.resolve("output");
    tables.writeRows(
        TestTables.defineFiles(columns, output, "parquet"), SinkDefinition.Mode.CREATE, rows);
    TableDefinition inferredTable = TestTables.defineFiles(List.of(), output, "parquet");
    assertThat(tables.readRows(inferredTable)).isEqualTo(rows);

    ParquetTest.copyWithDuckDb(
        "SELECT 1::BIGINT AS duration", output.resolve("0.parquet"), "COMPRESSION snappy");
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> tables.readRows(inferredTable), "as BIGINT");
  }

  @Test
  void refusesToWriteDateBeyond32Bits() {
    TableDefinition table =
        TestTables.defineFiles(
            List.of(new Field("day", DataType.DATE)), directory.resolve("output"), "parquet");

    try (SinkWriter writer =
        new TestTables(directory)
            .createSink(table, SinkDefinition.Mode.CREATE)
            .createWriter("job", "writer")) {
      writer.addBatch(new RowBatch(1, new LongColumn(1, new long[] {1L << 32}, null)));

      assertFailure(ErrorCode.NUMERIC_OVERFLOW, writer::prepareCommit, "32 bits");
    }
  }

  private Path writeFile(String name, String query) throws SQLException {
    Path file = directory.resolve(name + ".parquet");
    ParquetTest.copyWithDuckDb(query, file, "COMPRESSION ZSTD");
    return file;
  }

  /** Writes one row that has each column's index as its value. */
  private Path writeIntegers(String name, String... columnNames) {
    Path file = directory.resolve(name + ".parquet");
    ObjectStore store = new ObjectStores(Map.of());
    List<Field> columns =
        Arrays.stream(columnNames).map(column -> new Field(column, DataType.INTEGER)).toList();
    TableOptions options =
        new TableOptions(
            TestTables.defineTable(List.of()), new ConnectorContext(store, "", Map.of()));
    try (ObjectUpload upload = store.createUpload(ObjectUris.toUri(file))) {
      FormatWriter writer =
          ParquetFormat.createFormat(store, options).createWriter(columns, upload);
      writer.addBatch(
          ColumnValues.createBatch(
              TestTables.getTypes(columns),
              List.of(IntStream.range(0, columns.size()).boxed().toList())));
      writer.finishFile();
      upload.complete();
    }
    return file;
  }

  private TableSource.Bounded createSource() {
    return (TableSource.Bounded)
        new TestTables(directory)
            .createSource(TestTables.defineFiles(List.of(), directory, "parquet"));
  }

  private static List<Column> readColumn(TableSource.Bounded source, int columnIndex) {
    int[] columnIndexes = {columnIndex};
    List<Column> columns = new ArrayList<>();
    for (Split split : source.listSplits(columnIndexes, List.of())) {
      source.readSplit(split.descriptor(), columnIndexes, batch -> columns.add(batch.getColumn(0)));
    }
    return columns;
  }

  private String readText(Field... columns) {
    return new TestTables(directory)
        .readRows(TestTables.defineFiles(List.of(columns), directory, "parquet"))
        .toString();
  }
}
