package dev.keelson.planner.scan;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.execution.fragment.UnreadFields;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.planner.write.LocalTables;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.Fragment;
import dev.keelson.protocol.plan.SourceNode;
import dev.keelson.spi.read.FieldPath;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A scan of JSON or Parquet may omit only those fields of a ROW that cannot affect the result. */
final class UnreadFieldsTest {
  @TempDir Path directory;

  @Test
  void omitsFieldsOfSourceThatAppendsWeight() {
    String table = "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 't'%s)";
    LocalTables tables = new LocalTables(directory);
    tables.commitJob(
        LocalJobRunner.runScript(
            table.formatted("") + "AS SELECT CAST(ROW(1, 2) AS ROW<a INT, b INT>) AS r",
            directory));
    String script =
        table.formatted(", 'source.monitor-interval' = '1 s'")
            + "; CREATE TABLE sink (a INT PRIMARY KEY, n BIGINT) WITH ('connector' = 'delta', 'path' = 'sink'); INSERT INTO sink SELECT t.r.a, COUNT(*) FROM t GROUP BY 1";
    Fragment fragment =
        LocalJobRunner.planScript(script, Map.of(), directory)
            .getStream()
            .getStages(0)
            .getFragment();
    SourceNode source = fragment.getNodes(0).getStream().getSource();

    assertThat(UnreadFields.findFields(fragment, 0, source.getTable(), source.getColumnsList()))
        .containsExactly(FieldPath.ofColumn("r").appendIndex(1));
  }

  @Test
  void readsFieldsOfParquetFilesAsDuckDbDoes() throws SQLException {
    try (DuckDbOracle oracle = new DuckDbOracle(directory)) {
      oracle.execute(
          """
          CREATE TABLE e AS SELECT id,
            CASE WHEN id % 7 > 0 THEN {n: NULLIF(id % 5, 2), a: [id, NULL], s: 's' || NULLIF(id % 3, 1),
              i: CASE WHEN id % 11 > 0 THEN {x: id / 3, y: NULLIF(id % 4, 0)} END} END AS r,
            MAP(['k' || (9 - id % 9), 'k0', 'k' || (id % 30 + 10)], [id, NULL, -id]) AS m
          FROM RANGE(9000) ids (id)
          """);
      oracle.exportTables();
      for (String values :
          List.of(
              "e.r.s",
              "e.r.i.y, e.r.n",
              "e.r.i IS NULL, e.r.a[1]",
              "r IS NULL, e.r.i.x",
              "m['k3'], m['k0'], m['k20']")) {
        oracle.assertSameRows(
            "SELECT id, %s FROM e WHERE e.r.n > 0 OR id < 100".formatted(values),
            List.of(PlanConfiguration.ADAPTIVE));
      }
      oracle.assertSameRows(
          """
          SELECT id, v, a[CAST(v AS INT) % 4 + 1]
          FROM (SELECT id, CASE WHEN id % 5 > 0 THEN ARRAY[id, NULL, id + 1] END AS a FROM e) x,
            UNNEST(ARRAY[id, id + 1, 2]) t (v)
          """,
          List.of(PlanConfiguration.ADAPTIVE));
    }
  }

  @Test
  void omitsFieldsByTheStoredNamesOfRenamedColumns() {
    String table = "CREATE TABLE t WITH ('connector' = 'delta', 'path' = 't')";
    LocalTables tables = new LocalTables(directory);
    for (String statement :
        List.of(
            " AS SELECT CAST(ROW(1, 2) AS ROW<a INT, b INT>) AS r, CAST(ROW(3, 4) AS ROW<a INT, b INT>) AS s",
            "; ALTER TABLE t SET ('delta.columnMapping.mode' = 'name')",
            "; ALTER TABLE t RENAME COLUMN r TO q",
            "; ALTER TABLE t RENAME COLUMN s TO r",
            "; ALTER TABLE t RENAME COLUMN q TO s")) {
      tables.commitJob(LocalJobRunner.runScript(table + statement, directory));
    }

    assertThat(
            LocalJobRunner.runScript(table + "; SELECT t.r.a, t.s.b FROM t", directory).getRows())
        .hasToString("[[3, 2]]");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT e.r.n FROM e                                 | [[1]]                | [[1], [2]]
          SELECT e.r.i.y FROM e WHERE e.r.n = 1               | [[y]]                | [[1], [2, 0]]
          SELECT e.r.i, e.r.i.x + 1 FROM e                    | [[[2.50, y], 3.50]]  | [[0], [1]]
          SELECT e.r.s FROM e WHERE r IS NOT NULL             | [[s]]                | []
          SELECT DISTINCT r FROM e WHERE e.r.n = 1            | [[[1, s, [2.50, y]]]] | []
          SELECT e.r.s FROM e UNION ALL SELECT e.r.i.y FROM e | [[s], [y]]           | [[0], [2, 0]]
          """)
  void omitsOnlyUnreadFields(String query, String expectedRows, String expectedPaths)
      throws IOException {
    Files.writeString(
        Files.createDirectory(directory.resolve("e")).resolve("1.json"),
        "{\"r\":{\"n\":1,\"s\":\"s\",\"i\":{\"x\":2.5,\"y\":\"y\"}}}\n");
    String table =
        """
        CREATE TABLE e (r ROW<n INT, s STRING, i ROW<x DECIMAL(30, 2), y STRING>>)
        WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = 'e'%s);
        """;
    String batchScript = table.formatted("") + query;
    List<FieldDescriptor> columns =
        LocalJobRunner.planScript(batchScript, Map.of(), directory).getResults(0).getColumnsList();
    String sinkColumns =
        IntStream.range(0, columns.size())
            .mapToObj(
                index -> "c" + index + " " + TypeCodec.decodeType(columns.get(index).getType()))
            .collect(Collectors.joining(", "));
    String streamScript =
        table.formatted(", 'source.monitor-interval' = '1 s'")
            + "CREATE TABLE sink (%s) WITH ('connector' = 'delta', 'path' = 'sink'); INSERT INTO sink %s"
                .formatted(sinkColumns, query);

    List<List<Object>> rows = LocalJobRunner.runScript(batchScript, directory).results().get(0);
    Fragment fragment =
        LocalJobRunner.planScript(streamScript, Map.of(), directory)
            .getStream()
            .getStages(0)
            .getFragment();
    SourceNode source = fragment.getNodes(0).getStream().getSource();
    Set<FieldPath> paths =
        UnreadFields.findFields(fragment, 0, source.getTable(), source.getColumnsList());

    assertThat(rows.stream().map(Object::toString).sorted().toList()).hasToString(expectedRows);
    assertThat(paths.stream().map(path -> path.fieldIndexes().toString()).sorted().toList())
        .hasToString(expectedPaths);
  }
}
