package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Joins a view with sub-partitions by lookups through a pause, a failover and the loss of two
 * workers, and compares the result with DuckDB's.
 */
@Timeout(300)
class LookupJoinFaultTest {
  private static final long ROW_COUNT = 4_500_000;

  // The join key is NULL, then hot, and then has many values, of which some have no match.
  private static final String QUERY =
      """
      WITH events AS (
        SELECT id, id * 31 % 500009 AS k,
               CASE WHEN id % 97 = 0 THEN NULL WHEN id < 1500000 THEN id % 2 ELSE id * 7919 % 90001 END AS c
        FROM numbers),
      ranked AS (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) AS r FROM events),
      totals AS (SELECT c, SUM(r) AS total FROM ranked WHERE c % 7 <> 3 GROUP BY c),
      lagged AS (
        SELECT id, r, total, LAG(total) OVER (PARTITION BY k ORDER BY id) AS previous_total
        FROM ranked LEFT JOIN totals ON ranked.c = totals.c)
      SELECT COUNT(*), COUNT(total), SUM(total % 1009 * r),
             SUM(CASE WHEN id = 2000003 THEN BARRIER ELSE previous_total END % 1009)
      FROM lagged
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void equalsDuckDbAfterFaultsDuringTheRequestsAndTheJoin() throws Exception {
    Path barrier = Files.createDirectory(directory.resolve("barrier"));
    String script =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + createScript(ROW_COUNT, "barrier(id, '%s')".formatted(barrier));
    List<List<String>> rows = new ArrayList<>();
    try (ProcessCluster cluster = startCluster(3, 4, "230m")) {
      List<String> workerIds =
          cluster.getLocalCluster().getDefinition().listWorkers().stream()
              .map(worker -> worker.id())
              .toList();
      String jobId = cluster.getClient().submitJob(SubmitJobRequest.forScript(script));

      waitForLookup(cluster, jobId);
      cluster.destroyNodes(workerIds.subList(0, 1));
      cluster.pauseNodes(workerIds.subList(1, 2));
      cluster.killNodes(List.of(cluster.getLeaderId()));
      waitForLookup(cluster, jobId);
      cluster.resumeNodes(workerIds.subList(1, 2));
      waitUntil(
          "a task of the join is blocked",
          () -> !BlockedJob.listBlockedWorkerIds(cluster, barrier).isEmpty());
      cluster.destroyNodes(workerIds.subList(2, 3));
      BlockedJob.openBarrier(barrier);

      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      assertThat(job.tasks().recomputedTaskCount()).isPositive();
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    }
    assertRowsOfDuckDb(rows, ROW_COUNT);
  }

  /** Each worker has several tasks of several passes, which fetch their matches together. */
  @Test
  void givesEachPassOfQueuedTasksItsOwnMatches() throws Exception {
    long rowCount = 2 * ROW_COUNT;
    List<List<String>> rows = new ArrayList<>();
    try (ProcessCluster cluster = startCluster(1, 2, "400m")) {
      String jobId =
          cluster.getClient().submitJob(SubmitJobRequest.forScript(createScript(rowCount, "id")));
      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      assertThat(job.stages()).anyMatch(stage -> stage.name().contains("lookup"));
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    }
    assertRowsOfDuckDb(rows, rowCount);
  }

  private ProcessCluster startCluster(int masterCount, int workerCount, String memory)
      throws Exception {
    return new ProcessCluster(
        directory.resolve("cluster"),
        ClusterSettings.create(masterCount, workerCount)
            .withWorkerSize(1, MemorySize.parse(memory)),
        ProxyNetwork.Scope.NO_LINKS,
        Map.of());
  }

  private static String createScript(long rowCount, String barrierCall) {
    return """
    SET 'batch.join.lookup' = 'always';
    SET 'batch.join.broadcast.max-rows' = '0';
    SET 'batch.shuffle.partitions' = '2';
    SET 'batch.lineage-checkpoint.mode' = 'off';
    CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
    """
            .formatted(rowCount)
        + QUERY.replace("BARRIER", barrierCall);
  }

  private void assertRowsOfDuckDb(List<List<String>> rows, long rowCount) throws Exception {
    try (DuckDbOracle oracle = new DuckDbOracle(directory.resolve("oracle"))) {
      oracle.execute("CREATE VIEW numbers AS SELECT * FROM range(%d) t(id)".formatted(rowCount));
      String expectedQuery =
          "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM (%s)".formatted(QUERY.replace("BARRIER", "id"));
      String actualQuery = "VALUES ('%s')".formatted(String.join("', '", rows.getFirst()));
      assertThat(oracle.countDifferentRows(expectedQuery, actualQuery)).as("%s", rows).isZero();
    }
  }

  private static void waitForLookup(ProcessCluster cluster, String jobId) throws Exception {
    waitUntil(
        "the stage of the requests is planned",
        () -> {
          JobStatus job = cluster.getClient().getJob(jobId);
          assertThat(job.error()).isNull();
          return job.stages().stream().anyMatch(stage -> stage.name().contains("lookup"));
        });
  }
}
