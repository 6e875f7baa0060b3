package dev.keelson.planner.stage;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.planner.ClusterShape;
import dev.keelson.planner.DuckDbOracle;
import dev.keelson.planner.LocalJobRunner;
import dev.keelson.planner.LocalJobRunner.JobResult;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.protocol.plan.PlanNode.KindCase;
import dev.keelson.protocol.planner.PlannerState;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** When a deduplication gets fingerprints by default. The table has 80 files of 500 rows. */
class FingerprintRuleTest {
  private static final long LARGE_FILE_ROW_COUNT = 1_000_000;
  private static final String WINDOW =
      "SELECT SUM(x) FROM (SELECT LAG(id + k + a + b) OVER (PARTITION BY g ORDER BY id) AS x FROM u)";

  @TempDir Path directory;
  private double byteSeconds = 15e-9;

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          unique keys                   | id                                           | id / 8 | true
          few adjacent copies           | id - id % 100 / 99                           | id / 8 | true
          many adjacent copies          | id / 2                                       | id / 8 | false
          many distant copies           | HASH(id) % 20000                             | id / 8 | false
          many NULL keys                | CASE WHEN id % 5 > 0 THEN id END             | id / 8 | false
          copies that the sample misses | CASE WHEN id < 9000 THEN id % 50 ELSE id END | id / 8 | true
          a hot key of the consumer     | id | CASE WHEN id % 2 = 0 THEN id ELSE 1 END          | false
          a hot key that it misses      | id | CASE WHEN id BETWEEN 12000 AND 29000 THEN 1 ELSE id END | true
          """)
  void choosesFromTheSample(String name, String key, String group, boolean usesFingerprints)
      throws SQLException {
    JobResult job = runQuery(key, group, WINDOW, LARGE_FILE_ROW_COUNT);

    assertThat(countSampledSplits(job)).as(name).isEqualTo(4);
    assertThat(job.listNodes(KindCase.SUBTRACT)).hasSize(usesFingerprints ? 1 : 0);
  }

  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          SELECT SUM(id + k + a + b + g) FROM u                                          | false
          SELECT SUM(id + k + a + b + g) FROM u WHERE a = 3                              | true
          SELECT SUM(x) FROM (SELECT SUM(id + a + b) OVER (PARTITION BY k, g) AS x FROM u) | false
          """)
  void needsConsumersThatShuffleByOtherKeysOrReadFewRows(String query, boolean usesFingerprints)
      throws SQLException {
    JobResult job = runQuery("id", "id / 8", query, LARGE_FILE_ROW_COUNT);

    assertThat(countSampledSplits(job)).isEqualTo(usesFingerprints ? 4 : 0);
    assertThat(job.listNodes(KindCase.SUBTRACT)).hasSize(usesFingerprints ? 1 : 0);
  }

  @Test
  void addsNoStageToASmallJob() throws SQLException {
    assertThat(runQuery("id", "id / 8", WINDOW, 100_000).stages()).hasSize(4);
  }

  @Test
  void addsNoStageOnAFastNetwork() throws SQLException {
    byteSeconds = 1e-9;

    assertThat(runQuery("id", "id / 8", WINDOW, LARGE_FILE_ROW_COUNT).stages()).hasSize(4);
  }

  @Test
  void evaluatesNoExpressionThatCanFailForADuplicate() throws SQLException {
    // Only the second copies have an id that ends in 99.
    String query = WINDOW.replace("FROM u", "FROM (SELECT *, 5 / (99 - id % 100) AS q FROM u)");
    JobResult job =
        runQuery(
            "id - id % 100 / 99", "id / 8", query.replace("+ b", "+ b + q"), LARGE_FILE_ROW_COUNT);

    assertThat(job.listNodes(KindCase.SUBTRACT)).hasSize(1);
  }

  @Test
  void shufflesANondeterministicInput() {
    JobResult job =
        LocalJobRunner.runScript(
            """
            SET 'batch.deduplication.fingerprints' = 'always';
            SET 'batch.shuffle.partitions' = '3';
            CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000');
            SELECT COUNT(*) FROM (SELECT id / 2 AS k, RAND() AS r FROM numbers
              QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY r) = 1)
            """,
            directory);

    assertThat(job.listNodes(KindCase.SUBTRACT)).isEmpty();
    assertThat(job.getRows().getFirst()).containsExactly(500L);
  }

  private static int countSampledSplits(JobResult job) {
    return job.stages().stream()
            .flatMap(stage -> stage.getTasksList().stream())
            .mapToInt(task -> task.getSplitsCount())
            .sum()
        - 80;
  }

  /** Compares the result with DuckDB's. The planner sees {@code fileRowCount} rows in each file. */
  private JobResult runQuery(String key, String group, String query, long fileRowCount)
      throws SQLException {
    try (DuckDbOracle duckDb = new DuckDbOracle(directory)) {
      duckDb.execute(
          "CREATE TABLE t AS SELECT id, CAST(%s AS BIGINT) AS k, %s AS g, id %% 7 AS a, -id AS b FROM RANGE(40000) ids (id)"
              .formatted(key, group));
      assertThat(directory.resolve("t").toFile().mkdir()).isTrue();
      for (int file = 0; file < 80; file++) {
        duckDb.execute(
            "COPY (FROM t WHERE id / 500 = %d) TO '%s/t/%1$02d.parquet'"
                .formatted(file, directory));
      }
      duckDb.declareTable("t");
      String view =
          "CREATE VIEW u AS SELECT * FROM t QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) = 1;";
      duckDb.execute(view);
      JobPlan plan =
          LocalJobRunner.planScript(
              duckDb.getDeclarations() + view + query,
              Map.of("batch.skew.min-rows", "1000", "batch.shuffle.partitions", "16"),
              directory);
      PlannerState.Builder state =
          RemainingPlan.decodeState(plan.getBatchPlannerState()).toBuilder();
      for (var node : state.getNodesBuilderList()) {
        node.getSplitsBuilderList().forEach(split -> split.setRowCount(fileRowCount));
      }
      JobResult job =
          LocalJobRunner.runPlan(
              plan.toBuilder().setBatchPlannerState(state.build().toByteString()).build(),
              directory,
              new ClusterShape(4, 4, 256 << 20, byteSeconds));
      assertThat(job.getRows()).hasToString(duckDb.queryRows(query).toString());
      return job;
    }
  }
}
