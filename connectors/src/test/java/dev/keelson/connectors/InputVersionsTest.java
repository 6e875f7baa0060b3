package dev.keelson.connectors;

import static dev.keelson.connectors.TestTables.createRow;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.SinkDefinition.Mode;
import dev.keelson.protocol.plan.TableDefinition;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A table changes between the first reads of two declarations in one job. */
class InputVersionsTest {
  private static final List<Field> COLUMNS = List.of(new Field("id", DataType.BIGINT));

  @TempDir Path directory;
  private Path tablePath;
  private TestTables tables;

  @BeforeEach
  void createDirectoryAndLink() throws IOException {
    tables = new TestTables(directory.resolve("storage"));
    tablePath = Files.createDirectory(directory.resolve("table"));
    Files.createSymbolicLink(directory.resolve("link"), tablePath);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "link"})
  void declarationsOfOneDeltaTableReadTheSameVersion(String secondName) {
    TableDefinition first =
        TestTables.defineTable(COLUMNS, "connector", "delta", "path", tablePath.toString());
    TableDefinition second =
        TestTables.defineTable(
            List.of(), "connector", "delta", "path", directory.resolve(secondName).toString());
    tables.writeRows(first, Mode.APPEND, List.of(createRow(1L)));
    TestTables job = tables.beginPlanning();
    assertThat(job.readRows(first)).containsExactly(createRow(1L));

    tables.writeRows(first, Mode.APPEND, List.of(createRow(2L)));

    assertThat(job.readRows(second)).containsExactly(createRow(1L));
    assertThat(tables.beginPlanning().readRows(second)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"table", "link"})
  void declarationsOfOneDirectoryReadTheSameFiles(String secondName) throws IOException {
    TableDefinition second = TestTables.defineFiles(COLUMNS, directory.resolve(secondName), "json");
    Files.writeString(tablePath.resolve("1.json"), "{\"id\":1}\n");
    TestTables job = tables.beginPlanning();
    assertThat(job.readRows(TestTables.defineFiles(COLUMNS, tablePath, "json")))
        .containsExactly(createRow(1L));

    Files.writeString(tablePath.resolve("2.json"), "{\"id\":2}\n");

    assertThat(job.readRows(second)).containsExactly(createRow(1L));
    assertThat(tables.beginPlanning().readRows(second)).hasSize(2);
  }
}
