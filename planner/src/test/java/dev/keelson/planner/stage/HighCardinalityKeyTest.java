package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.planner.PlanConfiguration;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the aggregations that are shuffled by a key that has, or seems to have, many values. */
class HighCardinalityKeyTest {
  private static final List<String> QUERIES =
      List.of(
          """
          SELECT COUNT(*), SUM(n * total), MAX(n) FROM (
            SELECT COUNT(DISTINCT page) AS n, SUM(id) AS total FROM visits GROUP BY %1$s) t
          """,
          """
          SELECT COUNT(*), SUM(n * page) FROM (
            SELECT page, SUM(COUNT(*)) OVER (PARTITION BY %1$s ORDER BY page) AS n
            FROM visits GROUP BY %1$s, page) t
          """,
          """
          SELECT COUNT(*), SUM(m) FROM (
            SELECT MAX(n) AS m FROM (SELECT %1$s, SUM(id) AS n FROM visits GROUP BY page, %1$s) s
            GROUP BY %1$s) t
          """,
          """
          SELECT COUNT(*), SUM(r * n) FROM (
            SELECT n, RANK() OVER (PARTITION BY %1$s ORDER BY n + d.weight) AS r
            FROM (SELECT %1$s, page, SUM(id) AS n FROM visits GROUP BY page, %1$s) s
            JOIN (VALUES (0, 5), (1, 7), (2, 1)) d(remainder, weight) ON MOD(s.page, 4) = d.remainder) t
          """);

  @TempDir static Path directory;
  private static DuckDbOracle oracle;

  @BeforeAll
  static void createTable() throws SQLException {
    oracle = new DuckDbOracle(directory);
    oracle.execute(
        """
        CREATE TABLE visits AS
        SELECT i AS id, NULLIF(i * 7 % 5003, 1) AS page, NULLIF(i % 35000 * 3, 0) AS visitor,
               md5(CAST(i % 35000 AS VARCHAR)) AS token, md5(CAST(i % 5 AS VARCHAR)) AS browser,
               CASE WHEN i % 10 = 0 THEN i ELSE 5 END AS skewed
        FROM range(70000) t(i)
        """);
    oracle.exportTables();
  }

  @AfterAll
  static void closeOracle() throws SQLException {
    oracle.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"COUNT(DISTINCT page) FILTER (WHERE id > 50000)", "COUNT(DISTINCT browser)"})
  void countsDistinctValuesBesideCallsWhoseResultsCannotBeCombined(String call)
      throws SQLException {
    String calls =
        "MIN(id), "
            + call
            + ", AVG(CAST(page AS DOUBLE)), SUM(CAST(id AS DECIMAL(38, 2))) FILTER (WHERE page > 9), COUNT(*)";
    for (String ending : List.of("GROUP BY browser", "", "WHERE MOD(id, 2) = 2")) {
      String query = "SELECT " + calls + " FROM visits " + ending;
      JobResult job =
          LocalJobRunner.runScript(
              oracle.getDeclarations() + query, directory, PlanConfiguration.SKEW_SPLITS, 0);

      assertThat(job.listNodes(KindCase.AGGREGATE))
          .anyMatch(node -> node.getAggregate().getStep() == AggregateNode.Step.INTERMEDIATE);
      oracle.assertSameRows(query, PlanConfiguration.ALL);
    }
  }

  @ParameterizedTest
  @CsvSource({"visitor, true", "token, true", "browser, false", "skewed, false"})
  void shufflesOnceIfKeySpreadsRowsEvenly(String key, boolean shufflesOnce) throws SQLException {
    for (String template : QUERIES) {
      String query = template.formatted(key);
      JobResult job =
          LocalJobRunner.runScript(
              oracle.getDeclarations() + query, directory, PlanConfiguration.SKEW_SPLITS, 0);
      long shuffleCount =
          job.listNodes(KindCase.EXCHANGE_WRITE).stream()
              .filter(node -> node.getExchangeWrite().getHashColumnsCount() > 0)
              .count();

      assertThat(shuffleCount == 1).as(job::describeStages).isEqualTo(shufflesOnce);
      oracle.assertSameRows(query, PlanConfiguration.ALL);
    }
  }
}
