package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.MembershipSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The fault scenarios of docs/promises.md at 600 workers. All durations are simulated. */
class FaultScenarioSimulationTest {
  private static final long SEED = 11;
  private static final long FAILURE_FREE_MILLIS = new NightRun(SEED).finishJob();

  @ParameterizedTest
  @ValueSource(longs = {20_000, 29_000})
  void toleratesRackPause(long pauseMillis) {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.25);

    run.pauseRack(pauseMillis);

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + pauseMillis + 3_000);
    assertThat(run.job.finalProgress.failedAttemptCount()).isZero();
    assertThat(run.cluster.metrics.suspectedWorkerIds).hasSize(40);
    assertThat(run.cluster.metrics.lostWorkerIds).isEmpty();
    assertThat(run.getRerunShare()).isLessThan(40.0 / 600);
  }

  @Test
  void toleratesFlappingSwitch() {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.1);

    for (int flap = 0; flap < 8; flap++) {
      run.cluster.listRackHosts(3).forEach(host -> run.cluster.disconnectHost(host, 4_500));
      run.cluster.advanceTime(6_000);
    }

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 8 * 4_500);
    assertThat(run.job.finalProgress.failedAttemptCount()).isZero();
    assertThat(run.cluster.metrics.suspectedWorkerIds).hasSize(40);
    assertThat(run.cluster.metrics.lostWorkerIds).isEmpty();
    assertThat(run.getRerunShare()).isLessThan(2 * 40.0 / 600);
  }

  @Test
  void suspectsNobodyAfterLeaderPause() {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.4);

    run.cluster.leader.pauseProcess(40_000);

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 41_000);
    assertThat(run.cluster.metrics.suspectedWorkerIds).isEmpty();
    assertThat(run.job.rerunMillis).isZero();
  }

  @Test
  void rerunsOnlyMapsOfLostWorker() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 15, 40, 1);
    JobShape shape = new JobShape();
    shape.addStage(2_000, 20_000, 0, JobShape.shuffle(shape.addStage(2_000, 20_000, 500_000_000)));
    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitForProgress(job, 0.55);
    SimulatedHost host = cluster.hosts.get(17);
    List<SimulatedJob.TaskKey> lostMaps =
        host.outputs.values().stream()
            .flatMap(List::stream)
            .map(output -> new SimulatedJob.TaskKey(0, output.result.getAttempt().getTaskIndex()))
            .toList();

    cluster.destroyWorker(host, false);
    cluster.waitForSuccess(job);

    job.finishedRunCounts.values().removeIf(count -> count == 1);
    assertThat(job.finishedRunCounts.keySet()).isNotEmpty().hasSameElementsAs(lostMaps);
  }

  @ParameterizedTest
  @ValueSource(strings = {"at once", "by rack", "silently", "during recovery", "during checkpoint"})
  void toleratesLossOfTenPercent(String manner) {
    NightRun run = new NightRun(SEED);
    SimulatedCluster cluster = run.cluster;
    cluster.waitForProgress(run.job, 0.75);

    switch (manner) {
      case "at once" ->
          cluster.chooseLiveHosts(60).forEach(host -> cluster.destroyWorker(host, false));
      case "by rack" ->
          cluster.hosts.subList(0, 60).forEach(host -> cluster.destroyWorker(host, true));
      case "silently" ->
          cluster.chooseLiveHosts(60).forEach(host -> cluster.destroyWorker(host, true));
      case "during recovery" -> {
        run.destroyWorkers(30);
        cluster.waitUntil(() -> run.job.rerunMillis > 0);
        run.destroyWorkers(30);
      }
      default -> {
        cluster.waitUntil(run.job::hasUploads);
        run.destroyWorkers(60);
      }
    }

    assertThat(run.finishJob()).isLessThan((long) (1.3 * FAILURE_FREE_MILLIS) + 35_000);
    assertThat(run.getRerunShare()).isLessThan(2 * 0.1);
  }

  @Test
  void finishesNightRunWithinBound() {
    NightRun run = new NightRun(SEED);

    run.injectFaultSchedule();

    assertThat(run.finishJob()).isLessThan((long) (1.3 * FAILURE_FREE_MILLIS) + 35_000);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void rerunsNothingAfterFailover(boolean isKilled) {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.5);

    if (isKilled) {
      run.cluster.killLeader();
    } else {
      run.cluster.electLeader();
    }

    assertThat(run.finishJob()).isLessThan(FAILURE_FREE_MILLIS + 6_000);
    assertThat(run.job.rerunMillis).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"FUNCTION_FAILED", "OUT_OF_MEMORY", "WORKER_CRASHED", "TASK_TIMEOUT"})
  void failsOnlyPoisonedJob(String code) {
    NightRun run = new NightRun(SEED);
    SimulatedJob poisoned = run.cluster.submitJob(JobShape.createChain(2, 2_000, 300));
    poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(1, 77), ErrorCode.valueOf(code));

    run.cluster.waitUntil(poisoned::hasEnded);
    run.finishJob();

    assertThat(poisoned.failure.getCode()).isEqualTo(code);
    assertThat(poisoned.failure.getMessage()).contains("task 77 of stage 1");
    assertThat(poisoned.poisonedStartCount).isLessThanOrEqualTo(4);
    assertThat(run.cluster.metrics.crashCount).isLessThanOrEqualTo(3);
  }

  /** With idle slots, the next attempt starts before the previous crash is confirmed. */
  @Test
  void limitsCrashesOnIdleCluster() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 10, 2);
    SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 4, 300));
    poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(0, 1), ErrorCode.WORKER_CRASHED);

    cluster.waitUntil(poisoned::hasEnded);

    assertThat(poisoned.failure.getCode()).isEqualTo("WORKER_CRASHED");
    assertThat(cluster.metrics.crashCount).isEqualTo(3);
  }

  /** The leader may move a queued task just as its worker starts it and crashes. */
  @Test
  void countsTheCrashOfAWorkerFromWhichTheTaskWasMoved() {
    for (int seed = 0; seed < 300; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, 2, 4, 1);
      SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 30, 30));
      poisoned.poisonedTasks.put(
          new SimulatedJob.TaskKey(0, 20 + seed % 10), ErrorCode.WORKER_CRASHED);
      poisoned.crashesAtStart = true;

      cluster.waitUntil(poisoned::hasEnded);

      assertThat(cluster.metrics.crashCount)
          .as("crashes with seed %d", seed)
          .isLessThanOrEqualTo(3);
    }
  }

  @Test
  void keepsSmallJobsQuickDuringRecovery() {
    assertThat(measureSmallJobLatency(true)).isLessThan(2 * measureSmallJobLatency(false));
  }

  @Test
  void backsUpSmallJobsBeforeAPausedWorkerIsSuspect() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 10, 2);
    cluster.hosts.get(5).worker.pauseProcess(20_000);

    // Tasks are assigned in turn, so these reach every worker.
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      jobs.add(cluster.submitJob(JobShape.createChain(1, 1, 20)));
    }
    jobs.forEach(cluster::waitForSuccess);

    assertThat(jobs.stream().mapToLong(SimulatedJob::getDurationMillis).max().orElseThrow())
        .isBetween(200L, 500L);
  }

  @Test
  void sharesSlotsByWeight() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 10, 2);
    SimulatedJob light = cluster.submitJob(JobShape.createChain(1, 20_000, 200));
    SimulatedJob heavy =
        cluster.submitJob(JobShape.createChain(1, 20_000, 200), Map.of("job.weight", "3"));

    cluster.advanceTime(60_000);

    assertThat((double) heavy.firstRunMillis / light.firstRunMillis).isBetween(2.5, 3.5);
  }

  @Test
  void excludesWorkerThatFailsEveryTask() {
    NightRun run = new NightRun(SEED);

    run.cluster.hosts.get(5).failsEveryTask = true;

    run.finishJob();
    assertThat(run.job.finalProgress.failedAttemptCount()).isBetween(3L, 20L);
  }

  @Test
  void backsUpTasksOfSlowWorker() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 10, 1);
    cluster.hosts.get(5).slowdownFactor = 1_000;
    SimulatedJob job = cluster.submitJob(JobShape.createChain(3, 60, 1_000));

    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis()).isLessThan(30_000);
  }

  @Test
  void routesAroundPermanentOneWayPartition() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 4, 2);
    cluster.hosts.get(0).blockedReaders.add(cluster.hosts.get(1));
    cluster.hosts.get(2).blockedReaders.addAll(cluster.hosts);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(4, 64, 500));

    cluster.waitForSuccess(job);

    assertThat(job.finalProgress.failedAttemptCount()).isZero();
  }

  @Test
  void blamesNoSourceForReadersThatReachNobody() {
    NightRun run = new NightRun(SEED);
    List<SimulatedHost> readers = run.cluster.hosts.subList(0, 3);

    run.cluster.hosts.forEach(host -> host.blockedReaders.addAll(readers));

    run.finishJob();
    assertThat(run.getRerunShare()).isLessThan(0.01);
  }

  @Test
  void confinesCheapShufflesAndSurvivesTheLossOfTheirWorkers() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 15, 40, 1);
    JobShape shape = new JobShape();
    int stageId = shape.addStage(2_000, 2, 1_000);
    for (int count = 0; count < 3; count++) {
      stageId = shape.addStage(2_000, 2, 1_000, JobShape.shuffle(stageId));
    }
    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitForProgress(job, 0.55);
    List<SimulatedHost> holders =
        cluster.hosts.stream()
            .filter(host -> host.outputs.keySet().stream().anyMatch(key -> key.getStageId() == 1))
            .toList();

    holders.forEach(host -> cluster.destroyWorker(host, true));

    assertThat(holders).hasSizeBetween(64, 200);
    cluster.waitForSuccess(job);
  }

  @Test
  void drainsWorkerWithoutRecomputation() {
    NightRun run = new NightRun(SEED);
    SimulatedHost host = run.cluster.hosts.get(5);
    run.cluster.waitForProgress(run.job, 0.4);

    run.cluster.leader.drainWorker(host);
    run.cluster.waitUntil(() -> run.cluster.leader.isWorkerDrained(host));
    run.cluster.destroyWorker(host, false);

    assertThat(run.job.hasEnded()).isFalse();
    run.finishJob();
    assertThat(run.job.rerunMillis).isZero();
  }

  /** Returns the 95th percentile of the latency of small jobs beside the nightly job. */
  private static long measureSmallJobLatency(boolean destroysWorkers) {
    NightRun run = new NightRun(SEED);
    run.cluster.waitForProgress(run.job, 0.5);
    if (destroysWorkers) {
      run.destroyWorkers(60);
      // A task that is sent to a worker that has just died silently waits for the suspect timeout.
      run.cluster.advanceTime(MembershipSettings.DEFAULT.suspectTimeoutMillis() + 500);
    }
    List<SimulatedJob> jobs = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      jobs.add(run.cluster.submitJob(JobShape.createChain(2, 1, 20)));
      run.cluster.advanceTime(300);
    }
    jobs.forEach(run.cluster::waitForSuccess);
    return jobs.stream().mapToLong(SimulatedJob::getDurationMillis).sorted().toArray()[37];
  }
}
