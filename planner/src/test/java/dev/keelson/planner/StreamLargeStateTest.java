package dev.keelson.planner;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.JobPlan;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs stream joins whose state exceeds the memory of their tasks. */
final class StreamLargeStateTest {
  private static final int ROW_COUNT = 100 * RowBatch.TARGET_ROW_COUNT;
  private static final int KEY_COUNT = 64;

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
    String sink =
        "CREATE TABLE sink (one INT, total BIGINT, PRIMARY KEY (one) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = 'sink');";
    JobPlan plan =
        LocalJobRunner.planScript(
            new EventTables(directory, random).defineTables(true)
                + sink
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

  /** Returns the first two columns of the tables, which are all that the job reads. */
  private static RowBatch createRows(int startId, int rowCount) {
    long[] ids = LongStream.range(startId, (long) startId + rowCount).toArray();
    long[] keys = LongStream.of(ids).map(id -> id % KEY_COUNT).toArray();
    return new RowBatch(
        rowCount, new LongColumn(rowCount, ids, null), new LongColumn(rowCount, keys, null));
  }
}
