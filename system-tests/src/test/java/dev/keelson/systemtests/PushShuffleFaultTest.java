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
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pushes two shuffles of drifting rows through a failover, a pause and the loss of two owners, and
 * compares the result with DuckDB's.
 */
@Timeout(300)
class PushShuffleFaultTest {
  private static final long ROW_COUNT = 8_000_000;

  // Ranges, NULLs, string lengths and dictionary sizes change with the id, and the last rows have a
  // hot key. The first maps have fewer rows, so the extrapolated sizes are too low.
  private static final String QUERY =
      """
      WITH events AS (
        SELECT id,
               CASE WHEN id > 7700000 THEN 7 WHEN id % 97 = 0 THEN NULL ELSE id * 7919 % 2000003 END AS k,
               CASE WHEN id % 1000000 < 300000 AND id % 3 = 0 THEN NULL
                    WHEN id < 4000000 THEN id % 1000 ELSE id * 104729 % 90000000007 - id * 9 END AS v,
               CASE WHEN id < 3000000 THEN 'depot-' || CAST(id % 5 AS VARCHAR)
                    WHEN id % 11 = 0 THEN NULL
                    ELSE REPEAT('x', CAST(id % 47 AS INT)) || CAST(id AS VARCHAR) END AS label
        FROM numbers
        WHERE (id > 2000000 OR id % 2 = 0)
          AND CASE WHEN id = 6000000 THEN MAP_BARRIER ELSE id END >= 0),
      ranked AS (
        SELECT id, k, v, label, ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) AS r FROM events),
      lagged AS (
        SELECT k, r, v, label,
               LAG(CASE WHEN id = 5000001 THEN REDUCE_BARRIER ELSE id END)
                 OVER (PARTITION BY id % 1500007 ORDER BY r, id) AS previous_id
        FROM ranked)
      SELECT COUNT(*), COUNT(k), COUNT(v), SUM(v % 1000003 * (r % 7)), SUM(LENGTH(label) * r),
             SUM(previous_id % 1009 * (r % 5)), MAX(label)
      FROM lagged
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void equalsDuckDbAfterFaultsDuringBothTransfers() throws Exception {
    Path mapBarrier = Files.createDirectory(directory.resolve("map"));
    Path reduceBarrier = Files.createDirectory(directory.resolve("reduce"));
    String script =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + """
            SET 'batch.shuffle.partitions' = '6';
            SET 'batch.scan.max-task-rows' = '250000';
            SET 'batch.lineage-checkpoint.mode' = 'off';
            CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
            """
                .formatted(ROW_COUNT)
            + QUERY
                .replace("MAP_BARRIER", "barrier(id, '%s')".formatted(mapBarrier))
                .replace("REDUCE_BARRIER", "barrier(id, '%s')".formatted(reduceBarrier));
    List<List<String>> rows = new ArrayList<>();
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 4).withWorkerSize(1, MemorySize.parse("230m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      String jobId = cluster.getClient().submitJob(SubmitJobRequest.forScript(script));

      List<String> owners = waitForOwners(cluster, jobId, mapBarrier, 4);
      cluster.pauseNodes(owners.subList(0, 1));
      cluster.killNodes(List.of(cluster.getLeaderId()));
      cluster.destroyNodes(owners.subList(1, 2));
      waitUntil(
          "a new leader runs the job", () -> !cluster.getClient().getJob(jobId).stages().isEmpty());
      cluster.resumeNodes(owners.subList(0, 1));
      BlockedJob.openBarrier(mapBarrier);

      cluster.destroyNodes(waitForOwners(cluster, jobId, reduceBarrier, 1).subList(0, 1));
      BlockedJob.openBarrier(reduceBarrier);

      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      assertThat(job.tasks().recomputedTaskCount()).isPositive();
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
      waitUntil("all runs are deleted", () -> listOwners(cluster).isEmpty());
    }

    try (DuckDbOracle oracle = new DuckDbOracle(directory.resolve("oracle"))) {
      oracle.execute("CREATE VIEW numbers AS SELECT * FROM range(%d) t(id)".formatted(ROW_COUNT));
      String expectedQuery =
          "SELECT CAST(COLUMNS(*) AS VARCHAR) FROM (%s)"
              .formatted(QUERY.replaceAll("\\w+_BARRIER", "id"));
      String actualQuery = "VALUES ('%s')".formatted(String.join("', '", rows.getFirst()));
      assertThat(oracle.countDifferentRows(expectedQuery, actualQuery)).as("%s", rows).isZero();
    }
  }

  /** Waits until a task is at {@code barrier} and {@code minCount} workers have runs. */
  private static List<String> waitForOwners(
      ProcessCluster cluster, String jobId, Path barrier, int minCount) throws Exception {
    List<String> owners = new ArrayList<>();
    waitUntil(
        "%d workers have runs while a task is blocked".formatted(minCount),
        () -> {
          assertThat(cluster.getClient().getJob(jobId).error()).isNull();
          owners.clear();
          owners.addAll(listOwners(cluster));
          return owners.size() >= minCount
              && !BlockedJob.listBlockedWorkerIds(cluster, barrier).isEmpty();
        });
    return owners;
  }

  private static List<String> listOwners(ProcessCluster cluster) {
    return cluster.getLocalCluster().getDefinition().listWorkers().stream()
        .map(worker -> worker.id())
        .filter(id -> hasRuns(cluster.getLocalCluster().getProcess(id).getDataDirectory()))
        .toList();
  }

  private static boolean hasRuns(Path workerDirectory) {
    File[] runs =
        workerDirectory
            .resolve("temporary")
            .toFile()
            .listFiles((_, name) -> name.startsWith("run-"));
    return Objects.requireNonNullElse(runs, new File[0]).length > 0;
  }
}
