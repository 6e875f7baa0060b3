package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Blocks the connections from some workers to one other. All workers still reach the leader. */
@Timeout(180)
class BrokenPathTest {

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ServiceCluster services;
  private static ProcessCluster cluster;
  private static KeelsonClient client;
  private static String declarations;

  @BeforeAll
  static void startServers() throws Exception {

    services = new ServiceCluster(directory, BlockedJob.SETTINGS, ProxyNetwork.Scope.ALL_LINKS);
    cluster = services.cluster;
    client = services.client;
    declarations = FaultFunctions.buildDeclarations(directory.resolve("functions"));
  }

  @AfterAll
  static void stopServers() throws Exception {
    services.close();
  }

  @AfterEach
  void restoreCluster() throws IOException {
    cluster.getNetwork().unblockWorkerPairs();
    // A restart ends a worker's exclusion.
    cluster.killNodes(List.of("worker-1", "worker-2", "worker-3"));
    services.restoreCluster();
  }

  @Test
  void movesTheReaderOfASinglePair() throws Exception {
    cluster.getNetwork().blockWorkerPair("worker-2", "worker-1");

    assertJobFinishesWithoutRecomputation(
        "worker-2 is excluded: it cannot fetch from worker worker-1");
  }

  @Test
  void copiesTheOutputsOfAWorkerThatSomeReadersCannotReach() throws Exception {
    cluster.getNetwork().blockWorkerPair("worker-2", "worker-1");
    cluster.getNetwork().blockWorkerPair("worker-3", "worker-1");

    assertJobFinishesWithoutRecomputation(
        "worker-1 is excluded: other workers cannot fetch from it");
  }

  @Test
  void movesAStreamJobOffABrokenPath() throws Exception {
    try (PrefixCheckedStream stream = services.createStream()) {
      String jobId = services.startStreamJob(stream, Map.of("parallelism.default", "3"));
      List<String> workerIds = client.getJob(jobId).stream().workerIds();

      cluster.getNetwork().blockWorkerPair(workerIds.get(0), workerIds.get(1));

      stream.waitUntilCaughtUp();
      stream.waitUntilCaughtUp();
      assertThat(client.getJob(jobId).stream().restartCount()).isPositive();
    }
  }

  private static void assertJobFinishesWithoutRecomputation(String expectedCause) throws Exception {
    BlockedJob job = BlockedJob.submitJob(cluster, declarations, directory, "off");
    waitUntil(expectedCause, () -> job.getStatus().waitCauses().toString().contains(expectedCause));

    TaskTotals tasks = job.finishJob();

    assertThat(tasks.failedAttemptCount()).isZero();
    assertThat(tasks.recomputedTaskCount()).isZero();
  }
}
