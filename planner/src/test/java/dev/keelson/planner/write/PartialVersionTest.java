package dev.keelson.planner.write;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalStreamRunner;
import dev.keelson.protocol.plan.JobPlan;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A query over followed tables fails only if it fails for whole versions of them. */
final class PartialVersionTest {
  private static final String TABLES =
      """
      CREATE TABLE scans (k BIGINT, a BIGINT, b BIGINT) WITH ('connector' = 'delta', 'path' = 'scans', 'source.monitor-interval' = '1 s');
      CREATE TABLE totals (k BIGINT PRIMARY KEY, v BIGINT) WITH ('connector' = 'delta', 'path' = 'totals');
      """;
  private static final String RATIOS =
      "SELECT k, CAST(SUM(a) / SUM(b) AS BIGINT) FROM scans GROUP BY k";

  @TempDir Path directory;

  @BeforeEach
  void createTable() {
    new LocalTables(directory)
        .runScript(
            "CREATE TABLE scans WITH ('connector' = 'delta', 'path' = 'scans') AS SELECT * FROM (VALUES (CAST(0 AS BIGINT), CAST(0 AS BIGINT), CAST(0 AS BIGINT))) AS t (k, a, b)");
  }

  /**
   * The second version replaces the row (1, 10, 2) by (1, 12, 3), and has the row (1, 6, 0) too.
   */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      8 | 6 | SELECT k, CAST(SUM(a) / SUM(b) AS BIGINT) FROM scans GROUP BY k
      8 | 6 | SELECT 1, CAST(SUM(a) / SUM(b) AS BIGINT) FROM scans HAVING COUNT(*) > 0
      2 | 2 | SELECT k, COUNT(*) FROM scans GROUP BY k HAVING 100 / SUM(b) > 0
      5 | 4 | SELECT k, CAST(a / b AS BIGINT) FROM scans QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY a DESC) = 1
      3 | 2 | SELECT l.k, SUM(CAST(l.a / COALESCE(r.b, 0) AS BIGINT)) FROM (SELECT * FROM scans WHERE b = 0) l LEFT JOIN (SELECT * FROM scans WHERE b > 0) r ON l.k = r.k GROUP BY l.k
      """)
  void evaluatesExpressionsOnlyOnWholeVersions(long firstValue, long secondValue, String query) {
    JobPlan plan = planQuery(query);
    for (long seed = 0; seed < 4; seed++) {
      try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, new Random(seed))) {
        addChange(runner, 6, 0, 1);
        runner.takePartialCheckpoint();
        runner.restart(plan);
        addChange(runner, 10, 2, 1);
        runner.takeCheckpoint();
        addChange(runner, 10, 2, -1);
        runner.takePartialCheckpoint();
        assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, firstValue));

        runner.restart(plan);
        addChange(runner, 12, 3, 1);
        runner.takeCheckpoint();

        assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, secondValue));
      }
    }
  }

  @Test
  void givesScalarSubqueryOnlyRowsOfOneVersion() {
    JobPlan plan =
        planQuery(
            "SELECT k, (SELECT a FROM scans r WHERE r.k = l.k) FROM (SELECT DISTINCT k FROM scans) l");
    try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, new Random(1))) {
      addChange(runner, 10, 2, 1);
      runner.takeCheckpoint();
      addChange(runner, 12, 3, 1);
      runner.takePartialCheckpoint();
      runner.restart(plan);
      addChange(runner, 10, 2, -1);
      runner.takeCheckpoint();

      assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, 12L));
    }
  }

  @Test
  void failsIfWholeVersionDividesByZero() {
    try (LocalStreamRunner runner =
        new LocalStreamRunner(planQuery(RATIOS), directory, new Random(1))) {
      addChange(runner, 6, 0, 1);
      runner.takePartialCheckpoint();

      assertThatThrownBy(runner::takeCheckpoint).hasMessageContaining("zero");
    }
  }

  /** The first query stores one row per group, and the others store the rows. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT k, SUM(a) FROM scans GROUP BY k",
        "SELECT 1, SUM(a) FROM scans HAVING COUNT(*) > 0",
        "SELECT k, SUM(a) FROM scans GROUP BY k HAVING COUNT(DISTINCT b) > 0 AND MAX(b) > 0",
        "SELECT k, MAX(s) FROM (SELECT k, SUM(a) OVER (PARTITION BY k) AS s FROM scans) GROUP BY k"
      })
  void defersOverflowOfSumUntilVersionIsComplete(String query) {
    JobPlan plan = planQuery(query);
    for (long seed = 0; seed < 4; seed++) {
      try (LocalStreamRunner runner = new LocalStreamRunner(plan, directory, new Random(seed))) {
        addChange(runner, Long.MAX_VALUE - 9, 1, 1);
        runner.takeCheckpoint();
        addChange(runner, Long.MAX_VALUE - 8, 2, 1);
        addChange(runner, 100, 3, 1);
        runner.takePartialCheckpoint();
        addChange(runner, 100, 3, -1);
        addChange(runner, 2, 4, 1);
        runner.takePartialCheckpoint();
        runner.restart(plan);
        addChange(runner, 2, 4, 1);
        runner.takePartialCheckpoint();
        assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, Long.MAX_VALUE - 9));

        addChange(runner, Long.MAX_VALUE - 9, 1, -1);
        runner.takeCheckpoint();
        assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, Long.MAX_VALUE - 4));

        runner.restart(plan);
        addChange(runner, 1, 5, 1);
        runner.takeCheckpoint();
        assertThat(runner.getCommittedRows(0)).containsExactly(List.of(1L, Long.MAX_VALUE - 3));
      }
    }
  }

  @Test
  void failsIfSumOfWholeVersionOverflows() {
    try (LocalStreamRunner runner =
        new LocalStreamRunner(
            planQuery("SELECT k, SUM(a) FROM scans GROUP BY k"), directory, new Random(1))) {
      addChange(runner, Long.MAX_VALUE, 0, 1);
      addChange(runner, 1, 0, 1);
      runner.takePartialCheckpoint();

      assertThatThrownBy(runner::takeCheckpoint).hasMessageContaining("out of range");
    }
  }

  private JobPlan planQuery(String query) {
    return LocalJobRunner.planScript(TABLES + "INSERT INTO totals " + query, Map.of(), directory);
  }

  private static void addChange(LocalStreamRunner runner, long a, long b, long weight) {
    runner.addRows(
        "scans",
        ColumnValues.createBatch(
            Collections.nCopies(4, DataType.BIGINT), List.of(List.<Object>of(1L, a, b, weight))));
  }
}
