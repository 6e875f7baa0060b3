package dev.keelson.connectors.file;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.zip.Deflater;
import org.apache.commons.compress.compressors.CompressorStreamFactory;
import org.apache.commons.compress.compressors.gzip.GzipCompressorOutputStream;
import org.apache.commons.compress.compressors.gzip.GzipParameters;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Text files as delivery services write them: without separators, or without a suffix. */
@Timeout(120)
class DeliveredFilesTest {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  @TempDir private Path directory;
  private final Map<String, ByteString> positions = new HashMap<>();
  private final List<Long> malformedOffsets = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "gz, scans",
    "gz, scans.json",
    "gz, scans.zst",
    "zstd, scans",
    "bzip2, scans.bz2",
    "bzip2, scans.gz",
    "xz, scans",
    "xz, scans.xz",
    "lz4-framed, scans.lz4",
    "snappy-framed, scans.snappy",
    "deflate, scans.gz"
  })
  void readsCompressedFileUnderAnyName(String codec, String name) throws IOException {
    for (String format : List.of("csv", "json")) {
      String template = format.equals("csv") ? "%d\n" : "{\"id\":%d}";
      try (OutputStream output =
          new CompressorStreamFactory()
              .createCompressorOutputStream(
                  codec, Files.newOutputStream(directory.resolve(name)))) {
        output.write(
            LongStream.range(0, 50)
                .mapToObj(template::formatted)
                .collect(Collectors.joining())
                .getBytes(UTF_8));
      }

      assertThat(readIds(format)).isEqualTo(listIds(50));
    }
    assertThat(readNewIds()).isEqualTo(listIds(50));
    Files.move(directory.resolve(name), directory.resolve("moved-" + name));
    assertThat(readNewIds()).isEmpty();
    assertThat(readNewIds()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"BZh7Kq", "x^2"})
  void readsTextThatStartsWithASignature(String text) throws IOException {
    Files.writeString(directory.resolve("codes.csv"), text + "\nabc\n");
    List<Field> columns = List.of(new Field("code", DataType.VARCHAR));

    assertThat(
            new TestTables(directory.resolve(".storage"))
                .readRows(TestTables.defineFiles(columns, directory.resolve("codes.csv"), "csv")))
        .containsExactly(List.of(text), List.of("abc"));
  }

  /** The name suggests plain text, so the planner divides the file into ranges. */
  @ParameterizedTest
  @ValueSource(strings = {"csv", "json"})
  void readsLargeCompressedFileWithoutSuffixOnce(String format) throws IOException {
    GzipParameters parameters = new GzipParameters();
    parameters.setCompressionLevel(Deflater.NO_COMPRESSION);
    String template = format.equals("csv") ? "%d,%s\n" : "{\"id\":%d,\"text\":\"%s\"}\n";
    try (OutputStream output =
        new GzipCompressorOutputStream(
            Files.newOutputStream(directory.resolve("scans")), parameters)) {
      output.write((format.equals("csv") ? "id,text\n" : "").getBytes(UTF_8));
      for (int id = 0; id < 2000; id++) {
        output.write(template.formatted(id, "x".repeat(10_000)).getBytes(UTF_8));
      }
    }

    assertThat(format.equals("csv") ? readIds(format, "csv.header", "true") : readIds(format))
        .isEqualTo(listIds(2000));
  }

  /** With a low probability of a line break, lines exceed the record limit and span ranges. */
  @ParameterizedTest
  @CsvSource({"0.5, 20000, 10", "0.001, 20000, 100", "0, 4000, 20000", "0.0005, 4000, 20000"})
  void readsAdjacentObjects(double lineBreakProbability, int count, int maxTextLength)
      throws IOException {
    Random random = new Random(count + maxTextLength);
    StringBuilder text = new StringBuilder();
    for (int id = 0; id < count; id++) {
      String object =
          "{\"id\":%d,\"text\":\"}{%s\"}".formatted(id, "x".repeat(random.nextInt(maxTextLength)));
      text.append(
          random.nextInt(10) == 0 ? "{\"schema\":null,\"payload\":%s}".formatted(object) : object);
      text.append(
          random.nextDouble() < lineBreakProbability ? "\n" : random.nextInt(4) == 0 ? " " : "");
    }
    Files.writeString(directory.resolve("scans"), text);

    assertThat(readIds("json")).isEqualTo(listIds(count));
    if (text.length() < 16 << 20) {
      assertThat(readNewIds()).isEqualTo(listIds(count));
    }
  }

  @Test
  void reportsOnlyTheMalformedOneOfAdjacentObjects() throws IOException {
    Files.writeString(directory.resolve("scans"), "{\"id\":0}{\"id\":\"x\"}{\"id\":1}\n");

    assertThat(readNewIds()).isEqualTo(listIds(2));
    assertThat(malformedOffsets).containsExactly(8L);
  }

  private static List<List<Object>> listIds(int count) {
    return LongStream.range(0, count).mapToObj(List::<Object>of).toList();
  }

  private List<List<Object>> readIds(String format, String... options) {
    return new TestTables(directory)
        .readRows(TestTables.defineFiles(COLUMNS, directory, format, options));
  }

  /** Runs one scan of a new reader of the monitored directory, from the last one's positions. */
  private List<List<Object>> readNewIds() {
    TableSource.Unbounded source =
        (TableSource.Unbounded)
            new TestTables(directory)
                .createSource(
                    TestTables.defineFiles(
                        COLUMNS, directory, "json", "source.monitor-interval", "1 h"));
    List<List<Object>> rows = new ArrayList<>();
    try (StreamReader reader =
        source.openReader(
            new int[] {0},
            0,
            1,
            Map.copyOf(positions),
            (_, offset, _, _) -> malformedOffsets.add(offset))) {
      while (reader.pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
        assertThat(Thread.interrupted()).isFalse();
        reader.pollRecords(
            Duration.ofMillis(10),
            batch -> rows.addAll(ColumnValues.getRows(List.of(DataType.BIGINT), batch)));
      }
      positions.putAll(reader.getPositions());
    }
    return rows;
  }
}
