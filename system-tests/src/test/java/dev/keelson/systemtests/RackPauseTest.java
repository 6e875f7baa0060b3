package dev.keelson.systemtests;

import static dev.keelson.systemtests.BlockedJob.RACK_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Stopwatch;
import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Pauses and disconnects a rack, and pauses the leader, late in a job. */
@Timeout(180)
class RackPauseTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static String declarations;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            BlockedJob.SETTINGS,
            ProxyNetwork.Scope.ALL_LINKS,
            Map.of());
    declarations = FaultFunctions.buildDeclarations(directory.resolve("functions"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  /** The other workers run out of input during the pause, and may start backup attempts. */
  @Test
  void failsNoTaskWhenARackPausesFor20Seconds() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    cluster.pauseNodes(RACK_IDS);
    job.unblockLastStage();
    assertOtherWorkersStayAlive(RACK_IDS, Duration.ofSeconds(20));
    cluster.resumeNodes(RACK_IDS);

    assertThat(job.finishJob().failedAttemptCount()).isZero();
  }

  @Test
  void discardsNoOutputWhenARackPausesFor29Seconds() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    cluster.pauseNodes(RACK_IDS);
    assertOtherWorkersStayAlive(RACK_IDS, Duration.ofSeconds(29));
    cluster.resumeNodes(RACK_IDS);
    cluster.restoreAllNodes();

    assertNothingRanAgain(job.finishJob());
  }

  @Test
  void failsNoTaskWhileARackSwitchFlaps() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    Predicate<ProxyNetwork.Link> isRackLink =
        link -> RACK_IDS.contains(link.sourceId()) || RACK_IDS.contains(link.targetId());

    for (int flapCount = 0; flapCount < 4; flapCount++) {
      cluster.getNetwork().setBlocked(isRackLink, true);
      if (flapCount == 2) {
        job.unblockLastStage();
      }
      try {
        assertOtherWorkersStayAlive(RACK_IDS, Duration.ofSeconds(5));
      } finally {
        cluster.getNetwork().setBlocked(isRackLink, false);
      }
      assertOtherWorkersStayAlive(RACK_IDS, Duration.ofSeconds(1));
    }

    assertThat(job.finishJob().failedAttemptCount()).isZero();
  }

  @Test
  void rerunsNothingAfterTheLeaderPauses() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    List<String> leaderIds = List.of(cluster.getLeaderId());
    long pausedEpoch = cluster.getClient().getCluster().epoch();

    cluster.pauseNodes(leaderIds);
    Thread.sleep(Duration.ofSeconds(10));
    cluster.resumeNodes(leaderIds);
    // Ratis steps down when it notices the pause, which may be after the first status response.
    Stopwatch timeSinceResumption = Stopwatch.createStarted();
    Stopwatch timeSinceRegistration = Stopwatch.createUnstarted();
    while (timeSinceRegistration.elapsed().toSeconds() < 4) {
      ClusterStatus status = cluster.getClient().getCluster();
      assertThat(status.epoch()).isLessThanOrEqualTo(pausedEpoch + 1);
      if (!status.nodes().stream().allMatch(node -> node.state().equals(NodeStatus.ALIVE_STATE))) {
        timeSinceRegistration.reset();
        // In the next epoch, a worker is UNKNOWN until it has registered again.
        assertThat(status.epoch()).isGreaterThan(pausedEpoch);
        assertThat(status.nodes())
            .extracting(NodeStatus::state)
            .isSubsetOf(NodeStatus.ALIVE_STATE, "UNKNOWN");
        assertThat(timeSinceResumption.elapsed()).isLessThan(Duration.ofSeconds(20));
      } else if (!timeSinceRegistration.isRunning()) {
        timeSinceRegistration.start();
      }
      Thread.sleep(100);
    }

    assertNothingRanAgain(job.finishJob());
  }

  private static void assertNothingRanAgain(TaskTotals tasks) {
    assertThat(tasks.failedAttemptCount()).isZero();
    assertThat(tasks.recomputedTaskCount()).isZero();
  }

  private static void assertOtherWorkersStayAlive(List<String> faultyIds, Duration duration)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + duration.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      assertThat(cluster.getClient().getCluster().nodes())
          .noneMatch(node -> node.state().equals("LOST"))
          .filteredOn(node -> !faultyIds.contains(node.id()))
          .allMatch(node -> node.state().equals(NodeStatus.ALIVE_STATE));
      Thread.sleep(100);
    }
  }
}
