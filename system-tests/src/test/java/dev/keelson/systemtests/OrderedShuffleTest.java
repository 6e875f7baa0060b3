package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Compares a job whose maps order their rows by sub-partition with DuckDB, through three faults.
 */
@Timeout(240)
class OrderedShuffleTest {
  /**
   * Ranges, NULLs, string lengths, dictionary sizes and skew change within and between the maps.
   * The filter leaves some maps with few rows, and passes more rows than estimated, so that the
   * tasks need finer sub-partitions than the maps write.
   */
  private static final String VIEWS =
      """
      CREATE VIEW events AS
      SELECT id,
             CASE WHEN id BETWEEN 1000000 AND 1200000 THEN 7 WHEN id % 1000 = 0 AND id > 5000000 THEN NULL
                  ELSE id * 7919 % 1500000 END AS k,
             CASE WHEN id % 700000 < 50000 THEN NULL WHEN id < 2500000 THEN id % 100 ELSE id * 1000003 END AS v,
             CASE WHEN id < 1700000 THEN 'a' WHEN id < 2100000 THEN NULL WHEN id < 2300000 THEN REPEAT('long', 9) || CAST(id AS VARCHAR)
                  ELSE CAST(id % 300 AS VARCHAR) END AS s
      FROM numbers WHERE (id NOT BETWEEN 3000000 AND 4500000 OR id % 5000 = 1) AND id % 1009 > 0 AND id % 1013 > 0;
      CREATE VIEW ranked AS
      SELECT id, k, v, s, LAG(v) OVER (PARTITION BY k ORDER BY id) AS previous_v,
             ROW_NUMBER() OVER (PARTITION BY k ORDER BY id) AS r
      FROM events;
      """;

  private static final String QUERY =
      """
      SELECT COUNT(*), COUNT(previous_v), SUM(previous_v % 1009), SUM(LENGTH(s) * r), COUNT(a.id),
             SUM(CASE WHEN k = 8 THEN barrier(t.id, '${barrier}') ELSE t.id END % 977 + a.id)
      FROM (SELECT * FROM ranked WHERE r <= (SELECT MAX(r) FROM ranked)) t
      LEFT JOIN (SELECT id FROM numbers WHERE id % 5 < 2 OR id < 100) a ON k = a.id
      """;

  private static final int ROW_COUNT = 14_000_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void matchesDuckDbThroughPauseFailoverAndKill() throws Exception {
    Path barrier = Files.createDirectory(directory.resolve("barrier"));
    List<List<String>> rows = new ArrayList<>();
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, 3).withWorkerSize(1, MemorySize.parse("512m")),
            ProxyNetwork.Scope.MASTER_LINKS_WITH_METRICS,
            Map.of())) {
      String jobId = cluster.getClient().submitJob(createRequest(barrier));
      waitUntil(
          "a map has finished",
          () -> cluster.getClient().getJob(jobId).tasks().finishedTaskCount() > 0);
      cluster.pauseNodes(List.of("worker-1"));
      cluster.killNodes(List.of(cluster.getLeaderId()));
      cluster.getClient().getJob(jobId);
      cluster.resumeNodes(List.of("worker-1"));
      waitUntil(
          "a range of the join is blocked",
          () -> {
            assertThat(cluster.getClient().getJob(jobId).error()).isNull();
            return !BlockedJob.listBlockedWorkerIds(cluster, barrier).isEmpty();
          });
      cluster.destroyNodes(BlockedJob.listBlockedWorkerIds(cluster, barrier).subList(0, 1));
      BlockedJob.openBarrier(barrier);

      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      assertThat(job.tasks().recomputedTaskCount()).isPositive();
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
      for (NodeDefinition worker : cluster.getLocalCluster().getDefinition().listWorkers()) {
        if (cluster.getLocalCluster().getProcess(worker.id()).findProcess().isPresent()) {
          assertThat(readMetrics(cluster, worker)).contains("keelson_shuffle_splits_total 0\n");
        }
      }
    }

    try (DuckDbOracle oracle = new DuckDbOracle(directory.resolve("duckdb"))) {
      oracle.execute("CREATE MACRO barrier(value, path) AS value");
      oracle.execute("CREATE VIEW numbers AS FROM range(%d) t(id)".formatted(ROW_COUNT));
      oracle.execute(VIEWS);
      String actualRows =
          rows.stream()
              .map(row -> "(" + String.join(", ", row) + ")")
              .collect(Collectors.joining(", ", "VALUES ", ""));
      assertThat(oracle.countDifferentRows(QUERY, actualRows)).isZero();
    }
  }

  private static String readMetrics(ProcessCluster cluster, NodeDefinition worker)
      throws Exception {
    String token = cluster.getLocalCluster().getCredentials().readNodeToken();
    URI uri =
        URI.create(
            "http://127.0.0.1:%d/metrics".formatted(cluster.getNetwork().getHttpPort(worker)));
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client
          .send(
              HttpRequest.newBuilder(uri).header("Authorization", "Bearer " + token).build(),
              HttpResponse.BodyHandlers.ofString())
          .body();
    }
  }

  private SubmitJobRequest createRequest(Path barrier) throws Exception {
    return SubmitJobRequest.forScript(
            FaultFunctions.buildDeclarations(directory.resolve("functions"))
                + "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');"
                    .formatted(ROW_COUNT)
                + VIEWS
                + QUERY)
        .withOptions(
            Map.of(
                "barrier", barrier.toString(),
                "batch.shuffle.strategy", "pull",
                "batch.shuffle.partitions", "2",
                "batch.scan.max-task-rows", "500000",
                "batch.join.broadcast.max-rows", "10",
                "batch.lineage-checkpoint.mode", "off"));
  }
}
