package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Work leaves a worker that is reclaimed or slow. */
@Timeout(180)
class WorkerEvacuationTest {
  private static final String WORKER_ID = "worker-1";
  private static final String DIGEST_QUERY =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '8000000');
      SELECT COUNT(digest), SUM(n) FROM (
        SELECT MAX(SHA256(CAST(id AS VARCHAR))) AS digest, COUNT(*) AS n FROM numbers GROUP BY id % 1000) counts
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 3).withWorkerSize(1, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  @Test
  void recomputesNothingAfterAWorkerIsReclaimedWithNotice() throws Exception {
    BlockedJob job =
        new BlockedJob(
            cluster,
            FaultFunctions.buildDeclarations(directory.resolve("functions")),
            directory,
            "off");
    job.unblockLastStageOn(WORKER_ID);

    cluster.reclaimWorker(WORKER_ID, Duration.ofMinutes(1));

    assertThat(job.finishJob().recomputedTaskCount()).isZero();
  }

  @Test
  void excludesAThrottledWorkerAndReadmitsIt() throws Exception {
    try (Closeable _ = cluster.throttleNode(WORKER_ID)) {
      while (!getWorkerState().equals("EXCLUDED")) {
        assertThat(cluster.getRunner().runQuery(SubmitJobRequest.forScript(DIGEST_QUERY)))
            .containsExactly(List.of("1000", "8000000"));
      }
    }

    cluster
        .getLocalCluster()
        .waitUntilAlive(cluster.getLocalCluster().getDefinition().listWorkers());
  }

  private static String getWorkerState() {
    return cluster.getClient().getCluster().nodes().stream()
        .filter(node -> node.id().equals(WORKER_ID))
        .findFirst()
        .orElseThrow()
        .state();
  }
}
