package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Blocks the connections from some workers to one other. All workers still reach the leader. */
@Timeout(180)
class BrokenPathTest extends ServiceClusterFixture {

  BrokenPathTest() {
    super(BlockedJob.SETTINGS, ProxyNetwork.Scope.ALL_LINKS);
  }

  @AfterEach
  void repairPaths() {
    cluster.getNetwork().unblockWorkerPairs();
    // A restart ends a worker's exclusion.
    cluster.killNodes(List.of("worker-1", "worker-2", "worker-3"));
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
    try (PrefixCheckedStream stream = createStream()) {
      String jobId = startStreamJob(stream, Map.of("parallelism.default", "3"));
      List<String> workerIds = client.getJob(jobId).stream().workerIds();

      cluster.getNetwork().blockWorkerPair(workerIds.get(0), workerIds.get(1));

      stream.waitUntilCaughtUp();
      stream.waitUntilCaughtUp();
      assertThat(client.getJob(jobId).stream().restartCount()).isPositive();
    }
  }

  @Test
  void movesAStreamJobOutOfAPartitionBetweenRacksOnce() throws Exception {
    try (PrefixCheckedStream stream = createStream()) {
      String jobId = startStreamJob(stream, Map.of("parallelism.default", "5"));
      List<String> workerIds = client.getJob(jobId).stream().workerIds();
      List<List<String>> racks =
          client.getCluster().nodes().stream()
              .filter(node -> node.rack() != null)
              .collect(
                  Collectors.groupingBy(
                      NodeStatus::rack,
                      TreeMap::new,
                      Collectors.mapping(NodeStatus::id, Collectors.toList())))
              .values()
              .stream()
              .filter(rack -> !Collections.disjoint(rack, workerIds))
              .toList();

      for (String sourceId : racks.get(0)) {
        racks.get(1).forEach(targetId -> cluster.getNetwork().blockWorkerPair(sourceId, targetId));
      }

      stream.waitUntilCaughtUp();
      stream.waitUntilCaughtUp();
      assertThat(client.getJob(jobId).stream().restartCount()).isEqualTo(1);
    }
  }

  private void assertJobFinishesWithoutRecomputation(String expectedCause) throws Exception {
    BlockedJob job = BlockedJob.submitJob(cluster, declarations, directory, "off");
    waitUntil(expectedCause, () -> job.getStatus().waitCauses().toString().contains(expectedCause));

    TaskTotals tasks = job.finishJob();

    assertThat(tasks.failedAttemptCount()).isZero();
    assertThat(tasks.recomputedTaskCount()).isZero();
  }
}
