package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A deposed leader of 600 workers does not learn of its successor, and keeps scheduling, deleting
 * outputs and appending to the log. The job's commit checks that its output is that of one run.
 */
class DeposedLeaderSimulationTest {
  private static final long PARTITION_MILLIS = 15_000;

  @ParameterizedTest
  @ValueSource(ints = {40, 300, 600})
  void finishesWhileWorkersObeyTheDeposedLeader(int confinedCount) {
    NightRun run =
        new NightRun(
            confinedCount,
            JobShape.createNightly(2_000),
            Map.of("batch.lineage-checkpoint.min-recomputation-seconds", "0"));
    run.cluster.waitForProgress(run.job, 0.5);
    run.cluster.confineHosts(
        run.cluster.hosts.subList(0, confinedCount), run.cluster.leader, PARTITION_MILLIS);
    run.cluster.electLeader();

    run.finishJob();

    assertThat(run.job.finalProgress.failedAttemptCount()).isZero();
    assertThat(run.getRerunShare()).isLessThan(2.0 * confinedCount / 600);
  }

  @Test
  void commitsOnceAfterTheDeposedLeaderHasFinishedAllTasks() {
    SimulatedCluster cluster = new SimulatedCluster(1, 15, 40, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(2, 2_000, 1_000));
    cluster.waitForProgress(job, 0.7);
    cluster.confineHosts(cluster.hosts, cluster.leader, PARTITION_MILLIS);
    cluster.electLeader();
    cluster.advanceTime(PARTITION_MILLIS - 1);

    assertThat(job.getFinishedFraction()).isEqualTo(1);
    assertThat(cluster.metrics.rejectedAppendCount).isPositive();
    assertThat(job.hasEnded()).isFalse();
    cluster.waitForSuccess(job);
  }

  @Test
  void workersThatKnowTheSuccessorRejectAResumedLeader() {
    NightRun run = new NightRun(1);
    SimulatedCluster cluster = run.cluster;
    cluster.waitForProgress(run.job, 0.3);
    SimulatedLeader deposedLeader = cluster.leader;
    deposedLeader.pauseProcess(6_000);
    cluster.electLeader();
    cluster.advanceTime(6_000);
    List<SimulatedHost> rack = cluster.listRackHosts(3);
    cluster.confineHosts(rack, deposedLeader, PARTITION_MILLIS);
    rack.forEach(host -> host.worker.resetConnection());

    run.finishJob();

    assertThat(cluster.metrics.rejectedCommandCount).isGreaterThanOrEqualTo(rack.size());
    assertThat(run.getRerunShare()).isLessThan(2.0 * rack.size() / 600);
  }
}
