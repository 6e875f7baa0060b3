package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.PlanConfiguration;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Tests EXPLAIN ANALYZE, and through it the rows that scans read. */
class ExplainAnalyzeTest {
  @TempDir Path directory;
  private String declarations;

  @BeforeEach
  void createTables() throws SQLException {
    try (DuckDbOracle oracle = new DuckDbOracle(directory)) {
      oracle.execute(
          """
          COPY (SELECT CAST(i AS INTEGER) AS id, 'day ' || i / 102400 AS day FROM range(307200) t(i))
          TO '%s' (FORMAT parquet, PARTITION_BY day, ROW_GROUP_SIZE 10240)"""
              .formatted(directory.resolve("events")));
      oracle.declareTable("events");
      declarations = oracle.getDeclarations();
    }
  }

  private List<List<Object>> queryRows(String query, PlanConfiguration configuration) {
    return LocalJobRunner.runScript(declarations + query, directory, configuration, 0).getRows();
  }

  /** Returns the rows of the operators whose description contains {@code text}. */
  private long countRows(String query, String text) {
    return queryRows("EXPLAIN ANALYZE " + query, PlanConfiguration.BROADCAST_JOINS).stream()
        .filter(row -> row.getLast().toString().contains(text))
        .mapToLong(row -> (Long) row.get(2))
        .sum();
  }

  @Test
  void reportsRowsOfEachOperatorInsteadOfResult() {
    String query = "SELECT day, COUNT(*) FROM events WHERE id % 10 = 0 GROUP BY day";

    assertThat(countRows(query, "SCAN events")).isEqualTo(307_200);
    assertThat(countRows(query, "where=")).isEqualTo(30_720);
    assertThat(countRows(query, "RESULT")).isEqualTo(3);
  }

  @Test
  void writesTableOfAnalyzedStatement() {
    LocalJobRunner.JobResult job =
        LocalJobRunner.runScript(
            "EXPLAIN ANALYZE CREATE TABLE t WITH ('connector' = 'delta', 'path' = 't') AS VALUES 1, 2",
            directory);

    assertThat(job.sinks().get(0)).hasSize(2);
    assertThat(job.getRows().getLast().getLast().toString()).contains("SINK");
  }

  @Test
  void refusesSecondOutput() {
    assertThatThrownBy(
            () -> LocalJobRunner.runScript("EXPLAIN ANALYZE SELECT 1; SELECT 2", directory))
        .hasMessageContaining("no other query or output");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      textBlock =
          """
          id IN (SELECT * FROM (VALUES (CAST(5 AS BIGINT)), (300000), (NULL)) t(x)) |      2 |  20480
          id IN (SELECT x FROM UNNEST(SEQUENCE(9000, 12000)) t(x))                  |   3001 |  20480
          day IN (SELECT CONCAT('day ', x) FROM (VALUES (1), (7)) t(x))                | 102400 | 102400
          id IN (SELECT x FROM (VALUES (1)) t(x) WHERE x > 1)                       |      0 |      0
          NOT EXISTS (SELECT * FROM (VALUES (5)) t(x) WHERE x = id)                 | 307199 | 307200
          """)
  void skipsSplitsWithoutJoinKeys(String condition, long matchCount, long scannedCount) {
    String query = "SELECT COUNT(*) FROM events WHERE " + condition;

    assertThat(queryRows(query, PlanConfiguration.BROADCAST_JOINS))
        .containsExactly(List.of(matchCount));
    assertThat(countRows(query, "SCAN events")).isEqualTo(scannedCount);
  }

  @Test
  void passesJoinKeysToEachInputOfUnion() {
    String query =
        """
        SELECT COUNT(*), SUM(tag) FROM (SELECT id, 1 AS tag FROM events WHERE day = 'day 0'
          UNION ALL SELECT id, 2 FROM events WHERE day = 'day 2')
        WHERE id IN (SELECT x FROM (VALUES (5), (300000)) t(x))
        """;

    assertThat(queryRows(query, PlanConfiguration.BROADCAST_JOINS))
        .containsExactly(List.of(2L, 3L));
    assertThat(countRows(query, "SCAN events")).isEqualTo(20_480);
  }

  @Test
  void stopsScanAtLimitWithSameRowsInEveryPlan() {
    String query = "SELECT id FROM events WHERE id % 1000 = 7 LIMIT 3 OFFSET 1";

    assertThat(PlanConfiguration.ALL)
        .allSatisfy(
            configuration ->
                assertThat(queryRows(query, configuration))
                    .containsExactly(List.of(1007), List.of(2007), List.of(3007)));
    assertThat(countRows(query, "SCAN events")).isLessThan(307_200 / 2);
  }
}
