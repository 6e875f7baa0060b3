package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Stream jobs and small jobs during failovers. All durations are simulated. */
class FailoverSimulationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(5, 4, 10, 1);
  private final SimulatedStream stream = new SimulatedStream(cluster, 4);

  @BeforeEach
  void reachSteadyState() {
    cluster.advanceTime(5_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void movesStreamOffEveryPausedWorkerEquallyFast(boolean pausesRack) {
    for (int pauseCount = 0; pauseCount < 8; pauseCount++) {
      SimulatedHost victim =
          cluster.hosts.stream()
              .filter(host -> host.worker.streamTasks.hasTasks())
              .findFirst()
              .orElseThrow();
      cluster.hosts.stream()
          .filter(host -> pausesRack ? host.rack.equals(victim.rack) : host.equals(victim))
          .forEach(host -> host.worker.pauseProcess(20_000));

      assertThat(measureMaxLagMillis(21_130)).as("lag in pause %d", pauseCount).isLessThan(3_200);
    }
  }

  @Test
  void runsSmallJobBeforeAllWorkersHaveRegistered() {
    SimulatedJob batchJob = cluster.submitJob(JobShape.createChain(2, 400, 2_000));
    cluster.waitForProgress(batchJob, 0.3);
    cluster.listRackHosts(3).forEach(host -> host.worker.pauseProcess(20_000));
    replaceLeader();

    SimulatedJob smallJob = cluster.submitJob(JobShape.createChain(2, 1, 20));
    cluster.waitForSuccess(smallJob);

    assertThat(smallJob.getDurationMillis()).isLessThan(1_000);
    cluster.waitForSuccess(batchJob);
  }

  @Test
  void servesStreamAndSmallJobWhileInheritedPlanIsUnread() {
    SimulatedJob batchJob = cluster.submitJob(JobShape.createChain(2, 400, 2_000));
    cluster.waitForProgress(batchJob, 0.3);
    cluster.planReadMillis = 10_000;
    replaceLeader();

    SimulatedJob smallJob = cluster.submitJob(JobShape.createChain(2, 1, 20));

    assertThat(measureMaxLagMillis(9_000)).isLessThan(3_000);
    cluster.waitForSuccess(smallJob);
    assertThat(smallJob.getDurationMillis()).isLessThan(1_000);
    cluster.waitForSuccess(batchJob);
    assertThat(batchJob.rerunMillis).isZero();
  }

  @Test
  void rerunsTasksOfWorkersThatDieWhileInheritedPlanIsUnread() {
    SimulatedJob batchJob = cluster.submitJob(JobShape.createChain(2, 400, 2_000));
    cluster.waitForProgress(batchJob, 0.3);
    cluster.planReadMillis = 10_000;
    replaceLeader();

    for (SimulatedHost host : cluster.listRackHosts(3).subList(0, 4)) {
      cluster.advanceTime(2_000);
      cluster.destroyWorker(host, false);
    }
    cluster.startWorker(cluster.listRackHosts(3).getFirst());

    cluster.waitForSuccess(batchJob);
    assertThat(batchJob.rerunMillis).isPositive();
  }

  private void replaceLeader() {
    long epoch = cluster.leader.epoch;
    cluster.killLeader();
    cluster.waitUntil(() -> cluster.leader.epoch > epoch);
  }

  private long measureMaxLagMillis(long durationMillis) {
    long maxLagMillis = 0;
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 10) {
      cluster.advanceTime(10);
      maxLagMillis = Math.max(maxLagMillis, stream.computeLagMillis());
    }
    return maxLagMillis;
  }
}
