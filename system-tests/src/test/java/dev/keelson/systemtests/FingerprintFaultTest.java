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
 * Destroys a worker as each step of a deduplication by fingerprints starts, with a pause and a
 * failover between them, and compares the result with DuckDB's.
 */
@Timeout(300)
class FingerprintFaultTest {
  private static final long ROW_COUNT = 4_000_000;

  // The share of duplicates jumps from 2% to 90%. Copies are in other maps, and have another `g`.
  private static final String QUERY =
      """
      WITH events AS (
        SELECT id, id * 31 % 500009 AS g,
               CASE WHEN id % 9973 = 0 THEN NULL WHEN id > 3500000 THEN id % 50000
                    WHEN id % 50 = 0 THEN (id + 1700001) % 3500000 ELSE id END AS k,
               CASE WHEN id < 2000000 THEN id % 1000 WHEN id % 3 > 0 THEN id * 104729 END AS v,
               CASE WHEN id < 1000000 THEN 'depot-' || CAST(id % 5 AS VARCHAR)
                    WHEN id % 11 > 0 THEN REPEAT('x', CAST(id % 9 AS INT)) || CAST(id AS VARCHAR)
               END AS label
        FROM numbers),
      unique_events AS (
        SELECT * FROM events QUALIFY ROW_NUMBER() OVER (PARTITION BY k ORDER BY g, id) = 1),
      lagged AS (
        SELECT id, k, v, label, LAG(id) OVER (PARTITION BY g ORDER BY id) AS previous_id
        FROM unique_events)
      SELECT COUNT(*), COUNT(k), SUM(v % 1000003), SUM(LENGTH(label) * (id % 7)), MAX(label),
             SUM(CASE WHEN id = 2000003 THEN BARRIER ELSE previous_id END % 1009)
      FROM lagged
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void equalsDuckDbAfterAFaultInEachStep() throws Exception {
    Path barrier = Files.createDirectory(directory.resolve("barrier"));
    String script =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + """
            SET 'batch.deduplication.fingerprints' = 'always';
            SET 'batch.scan.max-task-rows' = '250000';
            SET 'batch.lineage-checkpoint.mode' = 'off';
            CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
            """
                .formatted(ROW_COUNT)
            + QUERY.replace("BARRIER", "barrier(id, '%s')".formatted(barrier));
    List<List<String>> rows = new ArrayList<>();
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 6).withWorkerSize(1, MemorySize.parse("300m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      List<String> workerIds =
          cluster.getLocalCluster().getDefinition().listWorkers().stream()
              .map(worker -> worker.id())
              .toList();
      String jobId = cluster.getClient().submitJob(SubmitJobRequest.forScript(script));

      waitForStage(cluster, jobId, "fingerprints");
      cluster.destroyNodes(workerIds.subList(0, 1));
      waitForStage(cluster, jobId, "candidates");
      cluster.destroyNodes(workerIds.subList(1, 2));
      cluster.pauseNodes(workerIds.subList(2, 3));
      cluster.killNodes(List.of(cluster.getLeaderId()));
      waitForStage(cluster, jobId, "candidates");
      cluster.resumeNodes(workerIds.subList(2, 3));
      waitForStage(cluster, jobId, "duplicates");
      cluster.destroyNodes(workerIds.subList(3, 4));
      waitUntil(
          "a task of the subtraction is blocked",
          () -> !BlockedJob.listBlockedWorkerIds(cluster, barrier).isEmpty());
      cluster.destroyNodes(workerIds.subList(4, 5));
      BlockedJob.openBarrier(barrier);

      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      assertThat(job.tasks().recomputedTaskCount()).isPositive();
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    }
    try (DuckDbOracle oracle = new DuckDbOracle(directory.resolve("oracle"))) {
      oracle.execute("CREATE VIEW numbers AS SELECT * FROM range(%d) t(id)".formatted(ROW_COUNT));
      String expectedQuery =
          "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM (%s)".formatted(QUERY.replace("BARRIER", "id"));
      String actualQuery = "VALUES ('%s')".formatted(String.join("', '", rows.getFirst()));
      assertThat(oracle.countDifferentRows(expectedQuery, actualQuery)).as("%s", rows).isZero();
    }
  }

  private static void waitForStage(ProcessCluster cluster, String jobId, String name)
      throws Exception {
    waitUntil(
        "the stage of the %s is planned".formatted(name),
        () -> {
          JobStatus job = cluster.getClient().getJob(jobId);
          assertThat(job.error()).isNull();
          return job.stages().stream().anyMatch(stage -> stage.name().contains(name));
        });
  }
}
