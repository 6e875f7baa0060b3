package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static dev.keelson.connectors.TestTables.createRow;
import static dev.keelson.connectors.TestTables.defineFiles;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.ValueText;
import dev.keelson.connectors.TestTables;
import dev.keelson.formats.FormatWriter;
import dev.keelson.formats.parquet.ParquetFormat;
import dev.keelson.spi.ConnectorContext;
import dev.keelson.spi.TableOptions;
import dev.keelson.spi.read.ReaderWarnings;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUpload;
import dev.keelson.storage.ObjectUris;
import io.airlift.compress.v3.bzip2.BZip2HadoopStreams;
import io.airlift.compress.v3.deflate.JdkDeflateHadoopStreams;
import io.airlift.compress.v3.hadoop.HadoopStreams;
import io.airlift.compress.v3.lz4.Lz4HadoopStreams;
import io.airlift.compress.v3.snappy.SnappyHadoopStreams;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDate;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.parquet.format.ConvertedType;
import org.apache.parquet.format.FileMetaData;
import org.apache.parquet.format.KeyValue;
import org.apache.parquet.format.LogicalType;
import org.apache.parquet.format.NanoSeconds;
import org.apache.parquet.format.NullType;
import org.apache.parquet.format.Statistics;
import org.apache.parquet.format.TimeUnit;
import org.apache.parquet.format.TimestampType;
import org.apache.parquet.format.Util;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads files in the forms that pandas, pyarrow, Spark, Hadoop and JSON exporters write. */
class ForeignFilesTest {
  private static final Field ID = new Field("id", DataType.BIGINT);
  private static final Field NOTE = new Field("note", DataType.VARCHAR);

  private final ObjectStores store = new ObjectStores(Map.of());
  @TempDir private Path directory;

  @Test
  void readsColumnThatOnlyNewerFilesHave() {
    writeParquet("1", List.of(ID), 1L);
    writeParquet("2", List.of(ID, NOTE), 2L, "x");

    assertThat(readText("parquet", ID, NOTE)).isEqualTo("[[1, NULL], [2, x]]");
    assertThat(readText("parquet")).isEqualTo("[[1, NULL], [2, x]]");
    assertFailure(
        ErrorCode.SCHEMA_MISMATCH,
        () -> readText("parquet", new Field("notes", DataType.VARCHAR)),
        "column notes",
        "[id, note]");
  }

  @Test
  void reportsColumnOutsideSampledFiles() {
    for (int index = 100; index < 200; index++) {
      writeParquet(Integer.toString(index), List.of(ID), 1L);
    }
    writeParquet("101", List.of(ID, NOTE), 2L, "x");

    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> readText("parquet"), "101 has the column note");
  }

  @Test
  void widensTypesAcrossFiles() throws IOException {
    Path untyped =
        writeParquet(
            "1",
            List.of(new Field("id", DataType.INTEGER), new Field("note", DataType.INTEGER)),
            1,
            null);
    editFooter(
        untyped,
        footer -> footer.getSchema().getLast().setLogicalType(LogicalType.UNKNOWN(new NullType())));
    writeParquet("2", List.of(new Field("ID", DataType.DOUBLE), NOTE), 2.0, "x");
    Files.createFile(directory.resolve("3_$folder$"));

    assertThat(readText("parquet")).isEqualTo("[[1.0, NULL], [2.0, x]]");
    assertThat(readText("parquet", ID, NOTE)).isEqualTo("[[1, NULL], [2, x]]");

    writeParquet("4", List.of(new Field("id", DataType.DOUBLE)), 2.5);
    assertFailure(ErrorCode.SCHEMA_MISMATCH, () -> readText("parquet", ID), "value 2.5 exactly");
  }

  @ParameterizedTest
  @CsvSource({
    "version,2.4.8,0001-01-01",
    "legacyDateTime,'',0001-01-01",
    "version,3.5.1,0000-12-30"
  })
  void rebasesLegacyDates(String key, String value, String expectedDate) throws IOException {
    Path file =
        writeParquet("1", List.of(new Field("day", DataType.DATE)), LocalDate.ofEpochDay(-719164));
    addSparkProperty(file, key, value);

    assertThat(readText("parquet")).isEqualTo("[[%s]]", expectedDate);
  }

  @Test
  void rebasesLegacyTimestampOnlyInKnownZone() throws IOException {
    Path file =
        writeParquet(
            "1", List.of(new Field("time", DataType.TIMESTAMP_TZ)), "1000-01-06 01:02:03.5Z");
    addSparkProperty(file, "legacyDateTime", "");
    assertFailure(ErrorCode.UNSUPPORTED, () -> readText("parquet"), "Julian", "time zone");

    addSparkProperty(file, "timeZone", "UTC");
    assertThat(readText("parquet")).isEqualTo("[[1000-01-01 01:02:03.5Z]]");
  }

  @ParameterizedTest
  @CsvSource({
    "parquet-cpp version 1.5.1-SNAPSHOT,true,x,false",
    "parquet-cpp-arrow version 14.0.1,false,x,false",
    "parquet-cpp-arrow version 14.0.1,true,a,false",
    "parquet-cpp-arrow version 14.0.1,true,x,true"
  })
  void usesOnlyReliableBounds(String writer, boolean hasColumnOrders, String max, boolean isUsed)
      throws IOException {
    Path file = writeParquet("1", List.of(NOTE), "x");
    editFooter(
        file,
        footer -> {
          footer.setCreated_by(writer).setColumn_ordersIsSet(hasColumnOrders);
          Statistics statistics =
              footer
                  .getRow_groups()
                  .getFirst()
                  .getColumns()
                  .getFirst()
                  .getMeta_data()
                  .getStatistics();
          statistics.setMax_value(max.getBytes(UTF_8));
        });

    assertThat(
            createFormat()
                    .readValueRanges(store.getMetadata(ObjectUris.toUri(file)).orElseThrow(), NOTE)
                    .getFirst()
                    .bounds()
                != null)
        .isEqualTo(isUsed);
  }

  @Test
  void refusesTimeAtEndOfDay() throws IOException {
    editFooter(
        writeParquet("1", List.of(ID), 86_400_000_000L),
        footer -> footer.getSchema().getLast().setConverted_type(ConvertedType.TIME_MICROS));

    assertFailure(ErrorCode.MALFORMED_INPUT, () -> readText("parquet"), "column id", "23:59:59");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "2024-05-01T10:00:00.000+0000",
        "2024-05-01T15:30:00+0530",
        "2024-05-01 05:00:00 -05",
        "2024-05-01 10:00:00 UTC",
        "2024-05-01T10:00:00,0Z",
        "2024/5/1 12:00 GMT+02:00"
      })
  void convertsOffsetToUtc(String text) throws IOException {
    Files.writeString(directory.resolve("1"), "{\"a\":\"%s\",\"b\":\"%s\"}".formatted(text, text));

    assertThat(
            readText(
                "json", new Field("a", DataType.TIMESTAMP), new Field("b", DataType.TIMESTAMP_TZ)))
        .isEqualTo("[[2024-05-01 10:00:00, 2024-05-01 10:00:00Z]]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\uFEFF[{\"id\":1,\"note\":1.10},{\"id\":2,\"x\":NaN}]",
        "{\r\n \"id\": 1,\r\n \"note\": 1.10\r\n}\r\n{\r\n \"id\": 2\r\n}"
      })
  void readsArrayAndIndentedJson(String text) throws IOException {
    Files.writeString(directory.resolve("1"), text);

    assertThat(readText("json", ID, NOTE)).isEqualTo("[[1, 1.10], [2, NULL]]");
  }

  @Test
  void readsJsonArrayOfSeveralSplitsOnce() throws IOException {
    String record = "{\"id\":1,\"note\":\"%s\"},\n".formatted("x".repeat(1 << 20));
    Files.writeString(directory.resolve("1"), "[\n" + record.repeat(20) + "{\"id\":2}\n]");
    assertThat(readText("json", ID)).isEqualTo("[" + "[1], ".repeat(20) + "[2]]");

    Files.writeString(directory.resolve("1"), "[\n{\"id\":1},\n{\"id\":2}");
    assertFailure(ErrorCode.MALFORMED_INPUT, () -> readText("json", ID), "line 3", "end-of-input");
  }

  @Test
  void refusesJsonEnvelope() throws IOException {
    Files.writeString(directory.resolve("1"), "{\"items\":[{\"id\":1}],\"note\":null}");
    assertThat(readText("json", ID, NOTE)).isEqualTo("[[NULL, NULL]]");
    assertFailure(ErrorCode.MALFORMED_INPUT, () -> readText("json", ID), "'items'", "UNNEST");
  }

  @Test
  void readsBackslashEscapesAcrossSplits() throws IOException {
    String value = "a\"\n2\1\"b\\c\\".repeat(1000);
    String field = value.replace("\\", "\\\\").replace("\"", "\\\"").replace("\\\\c", "\\c");
    Files.writeString(directory.resolve("1"), ("1\1\"" + field + "\"\n").repeat(1500));

    assertThat(
            new TestTables(directory)
                .readRows(
                    defineFiles(
                        List.of(ID, NOTE),
                        directory,
                        "csv",
                        "csv.escape-character",
                        "\\",
                        "csv.field-delimiter",
                        "\\u0001")))
        .hasSize(1500)
        .allMatch(createRow(1L, value)::equals);
  }

  @Test
  void readsHadoopCodecs() throws IOException {
    for (HadoopStreams codec :
        List.of(
            new BZip2HadoopStreams(),
            new JdkDeflateHadoopStreams(),
            new Lz4HadoopStreams(false, 4096),
            new SnappyHadoopStreams(false, 4096))) {
      try (OutputStream output =
          codec.createOutputStream(
              Files.newOutputStream(directory.resolve("1" + codec.getDefaultFileExtension())))) {
        output.write("7\n".getBytes(UTF_8));
      }
    }
    assertThat(readText("csv", ID)).isEqualTo("[[7], [7], [7], [7]]");

    Files.writeString(directory.resolve("2.zip"), "PK");
    assertFailure(ErrorCode.MALFORMED_INPUT, () -> readText("csv", ID), ".zip is not supported");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void refusesArrowDurationsWithDifferentUnits(int secondsFileIndex) throws IOException {
    // pyarrow.schema([("id", pyarrow.duration(unit))]).serialize(), in Base64.
    String secondsSchema =
        "/////3gAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABwAAAAEAAAAAAAAAAIAAABpZAAAAAAGAAgABgAGAAAAAAAAAAAAAAA=";
    String millisecondsSchema =
        "/////3AAAAAQAAAAAAAKAAwABgAFAAgACgAAAAABBAAMAAAACAAIAAAABAAIAAAABAAAAAEAAAAUAAAAEAAUAAgABgAHAAwAAAAQABAAAAAAAAESEAAAABgAAAAEAAAAAAAAAAIAAABpZAAABAAEAAQAAAAAAAAA";
    for (int index = 0; index < 9; index++) {
      String schema = index == secondsFileIndex ? secondsSchema : millisecondsSchema;
      editFooter(
          writeParquet(index + ".parquet", List.of(ID), 60L),
          metadata ->
              metadata.addToKey_value_metadata(new KeyValue("ARROW:schema").setValue(schema)));
    }

    assertThatThrownBy(() -> readText("parquet"))
        .hasMessageContainingAll("Column id", "in seconds", "in milliseconds");
    assertThatThrownBy(() -> readText("parquet", ID)).hasMessageContaining("in seconds");
    Files.delete(directory.resolve(secondsFileIndex + ".parquet"));
    assertThat(readText("parquet")).startsWith("[[60], [60]");
  }

  @ParameterizedTest
  @ValueSource(longs = {-800, 800, 800_000})
  void warnsOfDroppedNanoseconds(long nanos) throws IOException {
    editFooter(
        writeParquet("1.parquet", List.of(ID), nanos),
        metadata ->
            requireNonNull(metadata.getSchema())
                .getLast()
                .setLogicalType(
                    LogicalType.TIMESTAMP(
                        new TimestampType(false, TimeUnit.NANOS(new NanoSeconds())))));
    ReaderWarnings warnings = new ReaderWarnings();

    warnings.runTask(() -> readText("parquet"));

    assertThat(warnings.listMessages())
        .hasSize(nanos == 800_000 ? 0 : 1)
        .allMatch(warning -> warning.startsWith("Column id has times with nanoseconds"));
  }

  private String readText(String format, Field... columns) {
    return ValueText.formatValue(
        new TestTables(directory).readRows(defineFiles(List.of(columns), directory, format)));
  }

  private ParquetFormat createFormat() {
    return ParquetFormat.createFormat(
        store,
        new TableOptions(
            TestTables.defineTable(List.of()),
            new ConnectorContext(store, ObjectUris.toUri(directory), Map.of())));
  }

  private Path writeParquet(String name, List<Field> columns, Object... values) {
    Path file = directory.resolve(name);
    try (ObjectUpload upload = store.createUpload(ObjectUris.toUri(file))) {
      FormatWriter writer = createFormat().createWriter(columns, upload);
      writer.addBatch(
          ColumnValues.createBatch(TestTables.getTypes(columns), List.of(createRow(values))));
      writer.finishFile();
      upload.complete();
    }
    return file;
  }

  private static void addSparkProperty(Path file, String key, String value) throws IOException {
    editFooter(
        file,
        footer ->
            footer.addToKey_value_metadata(
                new KeyValue("org.apache.spark." + key).setValue(value)));
  }

  private static void editFooter(Path file, Consumer<FileMetaData> edit) throws IOException {
    byte[] bytes = Files.readAllBytes(file);
    int length = LittleEndian.getInt(bytes, bytes.length - 8);
    int start = bytes.length - 8 - length;
    FileMetaData footer = Util.readFileMetaData(new ByteArrayInputStream(bytes, start, length));
    edit.accept(footer);
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    output.write(Arrays.copyOf(bytes, start));
    Util.writeFileMetaData(footer, output);
    output.write(
        ByteBuffer.allocate(8)
            .order(ByteOrder.LITTLE_ENDIAN)
            .putInt(output.size() - start)
            .put("PAR1".getBytes(UTF_8))
            .array());
    Files.write(file, output.toByteArray());
  }
}
