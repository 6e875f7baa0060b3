package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Compares views whose checkpoints are computed by batch tasks with DuckDB. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class BackfillTest {
  private static final long SEED = Long.getLong("keelson.test.seed", 1);
  private static final String ALWAYS = "SET 'stream.backfill.min-input-mib' = '0';";
  private static final String NEVER = "SET 'stream.backfill.min-input-mib' = '1000000';";

  /** The keys are skewed, and the ranges, NULLs and string lengths change with the id. */
  private static final String ROWS =
      """
      SELECT id, CASE WHEN id %% 5 = 0 THEN 7 WHEN id %% 97 = 0 THEN NULL ELSE (id * %1$d) %% (1000 + id %% 30011) END AS k,
        CASE WHEN id > 40000 AND id %% 3 = 0 THEN NULL ELSE ((id * %1$d) %% 1009 - 300) * CASE WHEN id > 50000 THEN 1000003 ELSE 1 END END AS v,
        REPEAT('s', CAST(id %% CASE WHEN id > 30000 THEN 40 ELSE 3 END AS INTEGER)) AS s FROM %2$s""";

  /** Each has the columns x, y and z. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT k AS x, SUM(v) AS y, COUNT(*) AS z FROM a GROUP BY k",
          "SELECT COUNT(DISTINCT k) AS x, MAX(v) AS y, MIN(id) AS z FROM a",
          "SELECT b.k % 13 AS x, SUM(a.v) AS y, COUNT(*) AS z FROM a JOIN b ON a.k = b.id GROUP BY b.k % 13",
          "SELECT a.k AS x, b.v AS y, CHAR_LENGTH(a.s) AS z FROM a FULL JOIN b ON a.k = b.id",
          "SELECT DISTINCT k % 5000 AS x, CHAR_LENGTH(s) AS y, 0 AS z FROM (SELECT * FROM a UNION ALL SELECT * FROM b) AS u",
          "SELECT k AS x, n AS y, r AS z FROM (SELECT *, RANK() OVER (PARTITION BY k % 100 ORDER BY n DESC, k) AS r"
              + " FROM (SELECT k, COUNT(*) AS n FROM a WHERE k IS NOT NULL GROUP BY k) AS c) AS t WHERE r <= 3",
          "SELECT id AS x, SUM(v) OVER (PARTITION BY k ORDER BY id) AS y, LAG(v) OVER (PARTITION BY k ORDER BY id) AS z FROM a"
              + " WHERE NOT EXISTS (SELECT * FROM b WHERE b.id = a.id)");

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static int schemaCount;

  private final String schemaName = "s" + ++schemaCount;
  private final Random random = new Random(SEED);
  private final Connection oracle = DriverManager.getConnection("jdbc:duckdb:");

  BackfillTest() throws SQLException {}

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @BeforeEach
  void createSchema() throws SQLException {
    cluster.runJob("CREATE SCHEMA " + schemaName);
    runOnOracle("SET threads = 2; CREATE MACRO char_length(s) AS length(s)");
    for (String name : List.of("a", "b")) {
      runOnBoth("CREATE TABLE %s (id BIGINT, k BIGINT, v BIGINT, s VARCHAR)".formatted(name));
    }
  }

  @AfterEach
  void dropSchema() throws InterruptedException, SQLException {
    oracle.close();
    cluster.runJob("DROP SCHEMA %s CASCADE".formatted(schemaName));
    cluster.waitUntilIdle();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void alternatesBetweenBatchAndStreamTasks() throws Exception {
    appendRows("a", 0, 35_000);
    appendRows("a", 35_000, 60_000);
    appendRows("b", 0, 20_000);
    for (int index = 0; index < QUERIES.size(); index++) {
      runJob(ALWAYS + "CREATE MATERIALIZED VIEW v%d AS %s".formatted(index, QUERIES.get(index)));
      checkView("v" + index, QUERIES.get(index));
    }
    for (int round = 0; round < 2; round++) {
      changeRows(60_000 + round * 10_000);
      for (int index = 0; index < QUERIES.size(); index++) {
        runJob(
            "%s SET 'parallelism.default' = '%d'; REFRESH MATERIALIZED VIEW v%d"
                .formatted(
                    (index + round) % 2 == 0 ? ALWAYS : NEVER, 1 + random.nextInt(5), index));
        checkView("v" + index, QUERIES.get(index));
      }
    }
  }

  @Test
  void continuesLoggedStagesAfterPauseFailoverAndWorkerLoss() throws Exception {
    String query =
        "SELECT a.k AS x, SUM(a.v + b.v) AS y, MAX(a.id) AS z FROM a JOIN b ON a.id % 500000 = b.id GROUP BY a.k";
    appendRows("a", 0, 1_500_000);
    appendRows("b", 0, 400_000);
    ProcessCluster processes = cluster.getProcesses();

    String jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(
                    "USE %s; CREATE MATERIALIZED VIEW totals AS %s".formatted(schemaName, query)));
    Conditions.waitUntil(
        "the sources are read", () -> cluster.getClient().getJob(jobId).stages().size() > 2);
    processes.pauseNodes(List.of("worker-1", "worker-2"));
    assertThat(cluster.getClient().getJob(jobId).stream().checkpointId()).isZero();
    processes.killNodes(List.of(processes.getLeaderId()));
    processes.destroyNodes(List.of("worker-2"));
    processes.resumeNodes(List.of("worker-1"));
    Conditions.waitUntil(
        "the new leader continues the logged stages",
        () -> cluster.getClient().getJob(jobId).stages().size() > 2);
    processes.restoreAllNodes();
    Conditions.waitUntil(
        "the fill has ended", () -> cluster.getClient().getJob(jobId).state().isTerminal());
    assertThat(cluster.getClient().getJob(jobId).error()).isNull();
    checkView("totals", query);

    changeRows(1_500_000);
    runJob(NEVER + "SET 'parallelism.default' = '3'; REFRESH MATERIALIZED VIEW totals");
    checkView("totals", query);
    changeRows(1_600_000);
    cluster.callWithFault(random, () -> runJob(ALWAYS + "REFRESH MATERIALIZED VIEW totals"));
    checkView("totals", query);
    cluster.callWithFault(random, () -> runJob("REFRESH MATERIALIZED VIEW totals FULL"));
    checkView("totals", query);
  }

  @Test
  void backfillsEachVersionOfRunningJobAndDeletesItsFiles() throws Exception {
    String query = QUERIES.get(2);
    appendRows("a", 0, 60_000);
    appendRows("b", 0, 20_000);
    runJob(ALWAYS + "CREATE MATERIALIZED VIEW totals WITH ('freshness' = '300 ms') AS " + query);
    for (int round = 0; round < 3; round++) {
      changeRows(60_000 + round * 10_000);
      List<String> expectedRows = queryOracle(formatDigest("(" + query + ")"));
      Conditions.waitUntil(
          "the view has the changes", () -> queryView("totals").equals(expectedRows));
    }
    Conditions.waitUntil(
        "the workers have deleted the shuffle and state files of the backfills",
        () -> listBackfillFiles().isEmpty());
  }

  @Test
  void reportsDataErrorOfBatchTask() throws Exception {
    appendRows("a", 0, 1000);
    assertThatThrownBy(
            () ->
                runJob(
                    ALWAYS
                        + "CREATE MATERIALIZED VIEW ratios AS SELECT 1 / (id - 500) AS ratio FROM a"))
        .hasMessageContaining("DIVISION_BY_ZERO");
  }

  private static List<Path> listBackfillFiles() {
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster"))) {
      return paths
          .filter(
              path -> path.toString().matches(".*/worker-\\d/.*(/backfill-.*|\\.shuffle|\\.pack)"))
          .toList();
    } catch (IOException | UncheckedIOException _) {
      // A file was deleted during the listing.
      return List.of(directory);
    }
  }

  private void changeRows(long firstId) throws SQLException {
    appendRows("a", firstId, firstId + 10_000);
    runOnBoth("DELETE FROM a WHERE id %% 11 = %d".formatted(random.nextInt(11)));
    runOnBoth("UPDATE b SET v = v + 1, k = k + 1 WHERE id %% 3 = %d".formatted(random.nextInt(3)));
    runOnBoth("DELETE FROM b WHERE id %% 7 = %d".formatted(random.nextInt(7)));
  }

  private void appendRows(String tableName, long startId, long endId) throws SQLException {
    int multiplier = 1001 + 2 * random.nextInt(100_000);
    runJob(
        "CREATE TEMPORARY TABLE numbers WITH ('connector' = 'range', 'start' = '%d', 'end' = '%d'); INSERT INTO %s %s"
            .formatted(startId, endId, tableName, ROWS.formatted(multiplier, "numbers")));
    runOnOracle(
        "INSERT INTO %s %s"
            .formatted(
                tableName,
                ROWS.formatted(
                    multiplier, "range(%d, %d) AS numbers (id)".formatted(startId, endId))));
  }

  private void checkView(String name, String query) throws SQLException {
    assertThat(queryView(name))
        .as(query)
        .isNotEmpty()
        .isEqualTo(queryOracle(formatDigest("(" + query + ")")));
  }

  private List<String> queryView(String name) {
    return cluster.runQuery(formatDigest(schemaName + "." + name));
  }

  /** A wrong value of any column, or a value in the wrong row, changes the sum of its bucket. */
  private static String formatDigest(String relation) {
    return """
        SELECT COALESCE(x, -1) %% 64, COUNT(*), SUM((COALESCE(x, -1) %% 1009 + 1013) * (COALESCE(y, -77) %% 10007 + 10009) * (COALESCE(z, -77) %% 101 + 103))
        FROM %s AS result_rows GROUP BY COALESCE(x, -1) %% 64"""
        .formatted(relation);
  }

  private List<String> queryOracle(String query) throws SQLException {
    List<String> rows = new ArrayList<>();
    try (Statement statement = oracle.createStatement();
        ResultSet result = statement.executeQuery(query)) {
      while (result.next()) {
        rows.add(String.join(",", result.getString(1), result.getString(2), result.getString(3)));
      }
    }
    return rows.stream().sorted().toList();
  }

  private void runOnBoth(String statement) throws SQLException {
    runJob(statement);
    runOnOracle(statement);
  }

  private void runOnOracle(String script) throws SQLException {
    try (Statement statement = oracle.createStatement()) {
      statement.execute(script);
    }
  }

  private JobStatus runJob(String script) {
    return cluster.runJob("USE %s; %s".formatted(schemaName, script));
  }
}
