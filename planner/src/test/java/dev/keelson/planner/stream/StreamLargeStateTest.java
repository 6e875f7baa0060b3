package dev.keelson.planner.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs stream operators whose state exceeds the memory of their tasks. */
final class StreamLargeStateTest {
  private static final int ROW_COUNT = 100 * RowBatch.TARGET_ROW_COUNT;
  private static final int KEY_COUNT = 64;
  private static final String SINK =
      "CREATE TABLE sink (one INT, total BIGINT, PRIMARY KEY (one) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');";

  @TempDir Path directory;

  /** Each change of {@code b} affects every row of {@code a}, more than one evaluation may read. */
  @ParameterizedTest
  @ValueSource(strings = {"JOIN", "LEFT JOIN"})
  void updatesAllRowsJoinedWithChangingKeys(String joinType) throws IOException {
    Random random = new Random(4096);
    String script =
        """
        CREATE TABLE sink (one INT, total BIGINT, PRIMARY KEY (one) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');
        INSERT INTO sink SELECT 1, SUM(a.id * n) FROM a %s (SELECT k, COUNT(*) AS n FROM b GROUP BY k) c ON a.k = c.k
        """
            .formatted(joinType);
    JobPlan plan =
        LocalJobRunner.planScript(
            new EventTables(directory, random).defineTables(true) + script, Map.of(), directory);
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      for (int start = 0; start < ROW_COUNT; start += RowBatch.TARGET_ROW_COUNT) {
        runner.addRows("a", createRows(start, RowBatch.TARGET_ROW_COUNT));
      }
      for (long count = 1; count <= 3; count++) {
        runner.addRows("b", createRows(0, KEY_COUNT));
        runner.takeCheckpoint();

        assertThat(runner.getCommittedRows(0).getFirst().getLast())
            .isEqualTo(count * ROW_COUNT * (ROW_COUNT - 1) / 2);
        runner.restart(plan);
      }
    }
  }

  /** The rows of the one key exceed what an operator reads at once and what its buffers hold. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, SUM(a.id * n) FROM a JOIN (SELECT COUNT(k) AS n FROM b) ON a.k >= n - 9",
        "SELECT 1, SUM(id * n) FROM (SELECT a.id, n, MAX(n) OVER () AS m FROM a, (SELECT COUNT(k) AS n FROM b) WHERE a.k >= n - 9) WHERE m = n"
      })
  void updatesKeyWhoseRowsSpill(String query) throws IOException {
    Random random = new Random(4096);
    long rowCount = 3L * ROW_COUNT;
    JobPlan plan =
        LocalJobRunner.planScript(
            new EventTables(directory, random).defineTables(true)
                + SINK
                + "INSERT INTO sink "
                + query,
            Map.of(),
            directory);
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      for (int start = 0; start < rowCount; start += RowBatch.TARGET_ROW_COUNT) {
        runner.addRows("a", createRows(start, RowBatch.TARGET_ROW_COUNT));
      }
      for (long count = 1; count <= 2; count++) {
        runner.addRows("b", createRows(0, 1));
        runner.takeCheckpoint();

        assertThat(runner.getCommittedRows(0).getFirst().getLast())
            .isEqualTo(count * rowCount * (rowCount - 1) / 2);
        runner.restart(plan);
      }
    }
  }

  /**
   * Each group has more rows than are candidates. The counts of the smallest and of the largest ids
   * grow in turn, which deletes candidates at both ends and brings overflow rows into the result.
   */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT 1, SUM(lo * 7 + hi) FROM (SELECT MIN(x) AS lo, MAX(x) AS hi FROM c GROUP BY MOD(k, 2))",
        "SELECT 1, MIN(n) FROM c",
        "SELECT 1, SUM(x) FROM (SELECT x FROM c ORDER BY x DESC LIMIT 20 OFFSET 3)",
        "SELECT 1, SUM(r * id) FROM (SELECT id, ROW_NUMBER() OVER (PARTITION BY MOD(k, 3) ORDER BY x) AS r FROM c) WHERE r <= 5",
        "SELECT 1, SUM(r * id) FROM (SELECT id, RANK() OVER (ORDER BY x / 8 DESC) AS r FROM c) WHERE r <= 9"
      })
  void matchesBatchWhileRowsMoveToAndFromOverflow(String query) throws IOException {
    Random random = new Random(query.hashCode());
    EventTables tables = new EventTables(directory, random);
    String view =
        "CREATE VIEW c AS SELECT id, k, COUNT(*) AS n, (id - 2000) * 8 / (COUNT(*) * COUNT(*)) AS x FROM a GROUP BY id, k;";
    JobPlan plan =
        LocalJobRunner.planScript(
            tables.defineTables(true) + view + SINK + "INSERT INTO sink " + query,
            Map.of(),
            directory);
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      List<Integer> startIds =
          List.of(0, 1000, 2000, 3000, 0, 3000, 1000, 2000, 0, 3000, 500, 2500);
      for (int index = 0; index < startIds.size(); index++) {
        int startId = startIds.get(index);
        runner.addRows("a", createRows(startId, 1000));
        Files.write(
            directory.resolve("a").resolve(index + ".json"),
            IntStream.range(startId, startId + 1000)
                .mapToObj(id -> "{\"id\":%d,\"k\":%d}".formatted(id, id % KEY_COUNT))
                .toList());
        runner.takeCheckpoint();

        assertThat(runner.getCommittedRows(0))
            .isEqualTo(
                LocalJobRunner.runScript(tables.defineTables(false) + view + query, directory)
                    .results()
                    .get(0));
        if (random.nextInt(3) == 0) {
          runner.restart(plan);
        }
      }
    }
  }

  /** The lists have no chunks, and their heads together exceed what one evaluation reads. */
  @Test
  void dividesKeysWhoseHeadsExceedMemory() throws IOException {
    Random random = new Random(4096);
    String query =
        "SELECT 1, SUM(LENGTH(p)) FROM (SELECT DISTINCT id, LPAD(CAST(k AS VARCHAR), 3000, 'x') AS p FROM a) JOIN b USING (id)";
    JobPlan plan =
        LocalJobRunner.planScript(
            new EventTables(directory, random).defineTables(true)
                + SINK
                + "INSERT INTO sink "
                + query,
            Map.of(),
            directory);
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, random)) {
      runner.addRows("a", createRows(0, 8000));
      runner.takeCheckpoint();
      for (long count = 1; count <= 2; count++) {
        runner.addRows("b", createRows(0, 8000));
        runner.takeCheckpoint();

        assertThat(runner.getCommittedRows(0).getFirst().getLast()).isEqualTo(8000 * 3000 * count);
        runner.restart(plan);
      }
    }
  }

  /** Returns the first two columns of the tables, which are all that the job reads. */
  private static RowBatch createRows(int startId, int rowCount) {
    long[] ids = LongStream.range(startId, (long) startId + rowCount).toArray();
    long[] keys = LongStream.of(ids).map(id -> id % KEY_COUNT).toArray();
    return new RowBatch(
        rowCount, new LongColumn(rowCount, ids, null), new LongColumn(rowCount, keys, null));
  }
}
