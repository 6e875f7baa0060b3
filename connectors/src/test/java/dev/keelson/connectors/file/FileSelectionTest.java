package dev.keelson.connectors.file;

import static dev.keelson.connectors.TestTables.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.connectors.TestTables;
import dev.keelson.spi.TableSource;
import dev.keelson.spi.read.ReaderStatus;
import dev.keelson.spi.read.StreamReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Directories with files that are no part of the table's current rows. */
final class FileSelectionTest {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  @TempDir private Path directory;

  @ParameterizedTest
  @CsvSource({
    "Delta,t/_delta_log/00000000000000000000.json,t/a=1/b=2",
    "Delta,t/_delta_log/_last_checkpoint,t/a=1",
    "Hudi,t/.hoodie/hoodie.properties,t/a=1",
    "Hudi,t/2027/01/.hoodie_partition_metadata,t/2027/01",
    "Iceberg,t/metadata/v1.metadata.json,t/data/a=1",
    "Iceberg,t/metadata/00003-5f0c9a31-e7b2.gz.metadata.json,t/data"
  })
  void refusesEveryDirectoryWithFilesOfTableFormat(
      String format, String markerPath, String dataPath) throws IOException {
    writeFile(markerPath);
    for (Path path = writeFile(dataPath + "/1.json").resolveSibling("");
        path.startsWith(directory);
        path = path.resolveSibling("")) {
      TableSource.Bounded batch = (TableSource.Bounded) createSource(path);
      TableSource.Unbounded stream =
          (TableSource.Unbounded) createSource(path, "source.monitor-interval", "1 s");

      assertFailure(
          ErrorCode.INVALID_OPTION,
          () -> batch.listSplits(new int[] {0}, List.of()),
          format + " table");
      assertFailure(ErrorCode.INVALID_OPTION, stream::resolveStartPositions, format + " table");
    }
  }

  @Test
  void readsDirectoriesThatOnlyResembleTableFormats() throws IOException {
    for (String path :
        List.of("data/a=1/1.json", "metadata/scans.metadata.json", "_old/_delta_log/1.json")) {
      writeFile(path);
    }

    assertThat(readRows(directory)).hasSize(2);
    assertThat(readRows(directory.resolve("data/a=1"))).hasSize(1);
    assertThat(readRows(directory.resolve("_old/_delta_log"))).hasSize(1);
  }

  @ParameterizedTest
  @Timeout(60)
  @ValueSource(strings = {"1.json._COPYING_", "2.json.tmp", "2.json.5f0c9a31.partial"})
  void skipsUnfinishedCopy(String name) throws IOException {
    writeFile("0.part");
    writeFile(name);

    assertThat(readRows(directory)).hasSize(1);
    assertThat(((TableSource.Bounded) createSource(directory)).listWarnings())
        .singleElement()
        .asString()
        .contains(name);
    assertThat(readRows(directory.resolve(name))).hasSize(1);
    try (StreamReader reader =
        ((TableSource.Unbounded) createSource(directory, "source.monitor-interval", "5 ms"))
            .openReader(new int[] {0}, 0, 1, Map.of(), (_, _, _, _) -> {})) {
      int recordCount = 0;
      while (reader.pollStatus().completeTimeMillis() == ReaderStatus.UNKNOWN_TIME) {
        recordCount += reader.pollRecords(Duration.ofMillis(5), _ -> {});
      }
      assertThat(recordCount).isEqualTo(1);
    }
  }

  private Path writeFile(String relativePath) throws IOException {
    Path path = directory.resolve(relativePath);
    Files.createDirectories(path.resolveSibling(""));
    return Files.writeString(path, "{\"id\":1}\n");
  }

  private TableSource createSource(Path path, String... options) {
    return new TestTables(directory)
        .createSource(TestTables.defineFiles(COLUMNS, path, "json", options));
  }

  private List<List<Object>> readRows(Path path) {
    return new TestTables(directory).readRows(TestTables.defineFiles(COLUMNS, path, "json"));
  }
}
