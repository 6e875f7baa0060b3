package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Retries are bounded and move to other workers. All durations are simulated. */
class RetrySimulationTest {
  private static final long SEED = 11;

  @ParameterizedTest
  @ValueSource(longs = {10, 2_000, 100_000})
  void failsATaskThatSilencesItsWorkers(long taskMillis) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 4, taskMillis));
    poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(0, 1), ErrorCode.WORKER_CRASHED);
    poisoned.crashesSilently = true;

    cluster.waitUntil(poisoned::hasEnded);

    assertThat(poisoned.failure.getCode()).isEqualTo("WORKER_CRASHED");
    assertThat(poisoned.failure.getMessage()).contains("task 1 of stage 0");
    assertThat(cluster.hosts).filteredOn(host -> host.worker.isKilled()).hasSize(3);
  }

  @ParameterizedTest
  @CsvSource({"false, 1, 3", "false, 2, 3", "true, 3, 4"})
  void limitsCrashesAcrossFailovers(
      boolean crashesSilently, int firstFailoverCrashCount, int expectedCrashCount) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 1, 10_000));
    poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(0, 0), ErrorCode.WORKER_CRASHED);
    poisoned.crashesSilently = crashesSilently;

    for (int count = firstFailoverCrashCount; count < 8 && !poisoned.hasEnded(); count++) {
      int crashCount = count;
      cluster.waitUntil(() -> poisoned.hasEnded() || countKilledWorkers(cluster) >= crashCount);
      cluster.advanceTime(1_000);
      cluster.killLeader();
    }

    assertThat(countKilledWorkers(cluster)).isEqualTo(expectedCrashCount);
    assertThat(poisoned.failure.getCode()).isEqualTo("WORKER_CRASHED");
  }

  @ParameterizedTest
  @CsvSource({"false, false, 3", "true, false, 3", "false, true, 10", "true, true, 10"})
  void limitsCrashesThatDiscardNondeterministicInput(
      boolean hasFailovers, boolean movesPoison, int expectedCrashCount) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    JobShape shape = new JobShape();
    int random = shape.addStage(16, 1_000, 1_000_000);
    shape.markNondeterministic(random);
    shape.addStage(16, 2_000, 0, JobShape.shuffle(random));
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));

    job.poisonedTasks.put(new SimulatedJob.TaskKey(1, 0), ErrorCode.WORKER_CRASHED);

    int crashCount =
        replaceCrashedWorkers(
            cluster,
            job,
            count -> {
              job.poisonedTasks.clear();
              job.poisonedTasks.put(
                  new SimulatedJob.TaskKey(1, movesPoison ? count : 0), ErrorCode.WORKER_CRASHED);
              if (hasFailovers) {
                cluster.killLeader();
              }
            });

    assertThat(crashCount).isEqualTo(expectedCrashCount);
    assertThat(job.failure.getCode()).isEqualTo("WORKER_CRASHED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void toleratesLossesThatRestartOneNondeterministicStageAfterAnother(boolean hasFailovers) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    JobShape shape = new JobShape();
    int stageId = shape.addStage(16, 1_000, 1_000_000);
    for (int count = 0; count < 12; count++) {
      shape.markNondeterministic(stageId);
      stageId = shape.addStage(16, 1_000, 1_000_000, JobShape.shuffle(stageId));
    }
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
    job.poisonedTasks.put(new SimulatedJob.TaskKey(1, 0), ErrorCode.WORKER_CRASHED);

    // Each stage loses one worker.
    int crashCount =
        replaceCrashedWorkers(
            cluster,
            job,
            count -> {
              job.poisonedTasks.clear();
              job.poisonedTasks.put(
                  new SimulatedJob.TaskKey(count + 1, 0), ErrorCode.WORKER_CRASHED);
              if (hasFailovers) {
                cluster.killLeader();
              }
            });

    assertThat(job.failure).isNull();
    assertThat(crashCount).isEqualTo(12);
  }

  @Test
  void keepsCrashCountWhenARecursiveJobIsPlannedAgain() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    JobShape shape = new JobShape();
    for (int run = 0; run < 2; run++) {
      shape.restartStageId = shape.addStage(16, 1_000, 1_000_000);
      shape.markNondeterministic(shape.restartStageId);
      shape.addStage(16, 2_000, 0, JobShape.shuffle(shape.restartStageId));
    }
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
    job.poisonedTasks.put(new SimulatedJob.TaskKey(1, 0), ErrorCode.WORKER_CRASHED);
    job.poisonedTasks.put(new SimulatedJob.TaskKey(3, 0), ErrorCode.WORKER_CRASHED);

    assertThat(replaceCrashedWorkers(cluster, job, _ -> {})).isEqualTo(3);
  }

  /**
   * Restarts each crashed worker with an empty disk until {@code job} ends, and returns their
   * count.
   */
  private static int replaceCrashedWorkers(
      SimulatedCluster cluster, SimulatedJob job, IntConsumer crashListener) {
    int crashCount = 0;
    while (!job.hasEnded() && crashCount < 15) {
      cluster.waitUntil(() -> job.hasEnded() || countKilledWorkers(cluster) > 0);
      cluster.advanceTime(500);
      for (SimulatedHost host : cluster.hosts) {
        if (host.worker.isKilled()) {
          crashCount++;
          cluster.destroyWorker(host, false);
          cluster.startWorker(host);
        }
      }
      crashListener.accept(crashCount);
    }
    return crashCount;
  }

  @ParameterizedTest
  @CsvSource({"2, false", "3, false", "10, false", "3, true"})
  void toleratesOneWorkerThatCrashesRepeatedly(int workerCount, boolean hasFailovers) {
    for (int seed = 0; seed < 5; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, workerCount, 1, 2);
      SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 200 * workerCount, 800));
      SimulatedHost host = cluster.hosts.getFirst();
      for (int crashCount = 0; crashCount < 20 && !job.hasEnded(); crashCount++) {
        cluster.advanceTime(3_000);
        cluster.crashWorker(host);
        cluster.startWorker(host);
        if (hasFailovers) {
          cluster.advanceTime(500);
          cluster.killLeader();
        }
      }

      cluster.waitForSuccess(job);
    }
  }

  @Test
  void limitsErrorsAcrossFailovers() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 1, 60_000));
    poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(0, 0), ErrorCode.OUT_OF_MEMORY);

    for (int count = 0; count < 12; count++) {
      cluster.advanceTime(47_000);
      cluster.killLeader();
    }

    assertThat(cluster.metrics.assignmentCount).isEqualTo(4);
    assertThat(poisoned.failure.getCode()).isEqualTo("OUT_OF_MEMORY");
  }

  @Test
  void toleratesFailoversDuringAnIsolatedAttempt() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 1_000_000));
    cluster.crashWorker(findBusyHost(cluster));
    cluster.crashWorker(findBusyHost(cluster));

    for (int count = 0; count < 8; count++) {
      findBusyHost(cluster).worker.pauseProcess(count % 2 * 29_000);
      cluster.killLeader();
      cluster.advanceTime(40_000);
    }

    cluster.waitForSuccess(job);
  }

  @Test
  void countsNoOrderlyClusterRestartAsCrash() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 100_000));
    cluster.crashWorker(findBusyHost(cluster));
    cluster.crashWorker(findBusyHost(cluster));

    for (int count = 0; count < 4; count++) {
      SimulatedHost host = findBusyHost(cluster);
      cluster.advanceTime(2_000);
      cluster.killLeader();
      cluster.crashWorker(host);
      host.followsOrderlyStop = true;
      cluster.startWorker(host);
    }

    cluster.waitForSuccess(job);
  }

  @Test
  void blamesNoTaskForWorkersThatWereSilentBeforeItsAssignment() {
    for (int seed = 0; seed < 100; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, 12, 1, 1);
      SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 20_000));
      cluster.advanceTime(1_000);
      cluster.destroyWorker(findBusyHost(cluster), true);
      for (SimulatedHost host : cluster.chooseLiveHosts(8)) {
        cluster.advanceTime(100);
        cluster.destroyWorker(host, true);
      }

      cluster.waitForSuccess(job);
    }
  }

  @Test
  void toleratesPausesThatFollowOneTask() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 200_000));
    for (int count = 0; count < 8; count++) {
      findBusyHost(cluster).worker.pauseProcess(29_000);
    }

    cluster.waitForSuccess(job);
  }

  @Test
  void isolatesEveryTaskOfAStageThatIsAssignedAtOnce() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 200, 30));
    for (int count = 0; count < 2; count++) {
      cluster.waitUntil(
          () -> cluster.hosts.stream().mapToInt(host -> host.worker.getRunCount()).sum() > 150);
      cluster.hosts.forEach(cluster::crashWorker);
      cluster.hosts.forEach(cluster::startWorker);
    }

    cluster.waitForSuccess(job);
  }

  /** Asserts the known issue restarts-1. The task moves between the two kills of each round. */
  @Test
  void failsHealthyTaskIfBothWorkersAreKilledInSequenceTwice() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 20_000));
    for (int roundCount = 0; roundCount < 2; roundCount++) {
      SimulatedHost busyHost = findBusyHost(cluster);
      cluster.advanceTime(1_000);
      cluster.crashWorker(busyHost);
      cluster.advanceTime(500);
      cluster.crashWorker(cluster.hosts.get(1 - cluster.hosts.indexOf(busyHost)));
      cluster.hosts.forEach(cluster::startWorker);
    }

    cluster.waitUntil(job::hasEnded);

    assertThat(job.failure.getCode()).isEqualTo("WORKER_CRASHED");
  }

  @Test
  void movesAnIsolatedTaskAwayFromARunawayTask() {
    for (int slowIndex = 1; slowIndex < 4; slowIndex++) {
      SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 2);
      cluster.hosts.get(slowIndex).slowdownFactor = 1_000_000;
      // Each of these jobs has one task, which therefore gets no backup.
      cluster.hosts.forEach(_ -> cluster.submitJob(JobShape.createChain(1, 1, 1_000)));
      cluster.advanceTime(3_000);
      cluster.hosts.get(slowIndex).slowdownFactor = 1;
      cluster.submitJob(JobShape.createChain(1, 5_000, 2_000));
      SimulatedJob poisoned = cluster.submitJob(JobShape.createChain(1, 1, 1_000));
      poisoned.poisonedTasks.put(new SimulatedJob.TaskKey(0, 0), ErrorCode.WORKER_CRASHED);

      cluster.advanceTime(120_000);

      assertThat(poisoned.hasEnded()).as("with the runaway task on worker %d", slowIndex).isTrue();
    }
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "3, 1", "3, 2", "4, 1", "4, 3"})
  void runsJobsBesideLongTasksAfterTwoCrashesOfOneWorker(int workerCount, int longTaskCount) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, workerCount, 1, 4);
    SimulatedHost host = startLongTasks(cluster, longTaskCount);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 8 * workerCount, 3_000));
    for (int crashCount = 0; crashCount < 2; crashCount++) {
      cluster.waitUntil(() -> !host.worker.isIdle());
      cluster.advanceTime(200);
      cluster.crashWorker(host);
      cluster.startWorker(host);
    }
    cluster.advanceTime(2_000);
    SimulatedJob query = cluster.submitJob(JobShape.createChain(1, 1, 10));

    cluster.advanceTime(120_000);

    assertThat(query.hasEnded()).isTrue();
    assertThat(job.hasEnded()).isTrue();
    assertThat(job.failure).isNull();
    assertThat(query.getDurationMillis()).isLessThan(10_000);
  }

  @Test
  void reservesNoSecondWorkerForAnIsolatedStraggler() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 4);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 500));
    cluster.hosts.forEach(host -> host.slowdownFactor = 10_000);
    for (int crashCount = 0; crashCount < 2; crashCount++) {
      SimulatedHost host = findBusyHost(cluster);
      cluster.advanceTime(200);
      cluster.crashWorker(host);
      cluster.startWorker(host);
    }
    cluster.advanceTime(60_000);
    cluster.hosts.forEach(host -> host.slowdownFactor = 1);

    SimulatedJob query = cluster.submitJob(JobShape.createChain(1, 1, 10));
    cluster.advanceTime(10_000);

    assertThat(query.hasEnded()).isTrue();
    assertThat(job.hasEnded()).isFalse();
    assertThat(listBusyHosts(cluster)).hasSize(1);
  }

  @Test
  void avoidsACrashingWorkerWhileTheOtherRunsLongTasksOfTheSameJob() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 2);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 8, 100_000));
    for (int crashCount = 0; crashCount < 20; crashCount++) {
      cluster.advanceTime(45_000);
      cluster.crashWorker(cluster.hosts.getFirst());
      cluster.startWorker(cluster.hosts.getFirst());
    }

    cluster.waitForSuccess(job);
  }

  @ParameterizedTest
  @ValueSource(longs = {60_000, 300_000})
  void toleratesACrashingWorkerWhileTheOtherRunsALongTaskOfAnotherJob(long longTaskMillis) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 2);
    cluster.submitJob(JobShape.createChain(1, 1, longTaskMillis));
    SimulatedHost host = cluster.hosts.get(1 - cluster.hosts.indexOf(findBusyHost(cluster)));
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 4, 10_000));
    for (int crashCount = 0; crashCount < 40; crashCount++) {
      cluster.advanceTime(5_000);
      cluster.crashWorker(host);
      cluster.startWorker(host);
    }

    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis()).isLessThan(480_000);
  }

  @ParameterizedTest
  @CsvSource({"2, 1", "4, 3", "12, 11", "12, 9"})
  void failsATaskThatCrashesItsWorkersBesideLongTasks(int workerCount, int longTaskCount) {
    SimulatedCluster cluster = new SimulatedCluster(SEED, workerCount, 1, 4);
    startLongTasks(cluster, longTaskCount);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 1_000));
    job.poisonedTasks.put(new SimulatedJob.TaskKey(0, 0), ErrorCode.WORKER_CRASHED);

    int crashCount = replaceCrashedWorkers(cluster, job, _ -> {});

    assertThat(job.failure.getCode()).isEqualTo("WORKER_CRASHED");
    assertThat(job.getDurationMillis()).isLessThan(600_000);
    assertThat(crashCount).isLessThanOrEqualTo(8);
  }

  /** Asserts the known issue final-5. */
  @Test
  void keepsCrashingAWorkerWhileLongTasksFillTheOthers() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 2, 1, 1);
    SimulatedHost host = startLongTasks(cluster, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 1_000));
    job.poisonedTasks.put(new SimulatedJob.TaskKey(0, 0), ErrorCode.WORKER_CRASHED);

    for (int crashCount = 0; crashCount < 7; crashCount++) {
      cluster.waitUntil(() -> host.worker.isKilled());
      cluster.destroyWorker(host, false);
      cluster.startWorker(host);
    }

    assertThat(job.hasEnded()).isFalse();
  }

  @Test
  void countsNoSuspectWorkerThatRegistersWithTheNextLeader() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 12, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 1_000_000));
    for (int count = 0; count < 4; count++) {
      for (int pauseCount = 0; pauseCount < 2; pauseCount++) {
        cluster.advanceTime(1_000);
        listBusyHosts(cluster).forEach(host -> host.worker.pauseProcess(20_000));
        cluster.advanceTime(6_000);
      }
      cluster.killLeader();
      cluster.advanceTime(60_000);
    }
    cluster.crashWorker(findBusyHost(cluster));

    cluster.waitForSuccess(job);
  }

  /** Starts a one-hour task on each of {@code taskCount} workers, and returns an idle host. */
  private static SimulatedHost startLongTasks(SimulatedCluster cluster, int taskCount) {
    for (int count = 0; count < taskCount; count++) {
      cluster.submitJob(JobShape.createChain(1, 1, 3_600_000));
    }
    cluster.waitUntil(() -> listBusyHosts(cluster).size() == taskCount);
    return cluster.hosts.stream().filter(host -> host.worker.isIdle()).findFirst().orElseThrow();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 20})
  void retriesAStorageErrorOnAnotherWorker(int taskCount) {
    for (int index = 0; index < 10; index++) {
      SimulatedCluster cluster = new SimulatedCluster(SEED, 10, 1, 1);
      cluster.hosts.get(index).storageError = ErrorCode.SERVICE_UNAVAILABLE;
      SimulatedJob job = cluster.submitJob(JobShape.createChain(1, taskCount, 1_000));

      cluster.waitForSuccess(job);

      assertThat(job.getDurationMillis()).isLessThan(10_000);
    }
  }

  @Test
  void leavesAWorkerWithoutStorageAfterAGeneralOutage() {
    for (int index = 0; index < 4; index++) {
      SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
      SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 1_000));
      injectOutage(cluster, 60_000);
      cluster.hosts.get(index).storageError = ErrorCode.SERVICE_UNAVAILABLE;

      cluster.waitForSuccess(job);

      assertThat(job.getDurationMillis()).isLessThan(75_000);
    }
  }

  @Test
  void excludesAWorkerWithoutStorageButNoneAfterAGeneralOutage() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 10, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(2, 1_000, 1_000));
    injectOutage(cluster, 1_000);
    cluster.advanceTime(30_000);
    assertThat(cluster.leader.listExcludedWorkerIds()).isEmpty();

    cluster.waitForProgress(job, 0.51);
    cluster.hosts.get(3).storageError = ErrorCode.SERVICE_UNAVAILABLE;
    cluster.advanceTime(30_000);

    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly("worker-3");
  }

  @Test
  void keepsFinishedTasksThroughAnOutageOfAnHour() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(3, 8, 1_000));
    cluster.waitUntil(() -> job.finishedRunCounts.size() >= 12);

    injectOutage(cluster, 3_600_000);

    cluster.waitForSuccess(job);
    assertThat(job.getDurationMillis()).isBetween(3_600_000L, 3_660_000L);
    assertThat(job.finishedRunCounts.values()).hasSize(24).containsOnly(1);
  }

  @Test
  void failsAJobAfterItsOutageTimeout() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    SimulatedJob job =
        cluster.submitJob(
            JobShape.createChain(1, 1, 1_000), Map.of("batch.outage-timeout", "10 min"));

    injectOutage(cluster, 660_000);

    assertThat(job.failure.getCode()).isEqualTo("SERVICE_UNAVAILABLE");
    assertThat(job.getDurationMillis()).isGreaterThan(550_000);
  }

  @Test
  void countsNoOutageWhileATaskRunsBetweenTwoShortOutages() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 1, 1);
    SimulatedJob job =
        cluster.submitJob(
            JobShape.createChain(1, 1, 1_000_000), Map.of("batch.outage-timeout", "10 min"));
    injectOutage(cluster, 3_000);
    cluster.advanceTime(700_000);
    cluster.crashWorker(findBusyHost(cluster));
    injectOutage(cluster, 3_000);

    cluster.waitForSuccess(job);
  }

  @ParameterizedTest
  @EnumSource(names = {"PATH_NOT_FOUND", "ACCESS_DENIED"})
  void toleratesATenthOfTheWorkersWithoutAMount(ErrorCode code) {
    for (int seed = 0; seed < 5; seed++) {
      SimulatedCluster cluster = new SimulatedCluster(seed, 5, 10, 1);
      cluster.chooseLiveHosts(5).forEach(host -> host.storageError = code);

      cluster.waitForSuccess(cluster.submitJob(JobShape.createChain(1, 1_000, 1_000)));
    }
  }

  @Test
  void excludesAFailingWorkerWhileOthersDrain() {
    SimulatedCluster cluster = new SimulatedCluster(SEED, 4, 10, 1);
    cluster.listRackHosts(1).forEach(cluster.leader::drainWorker);
    cluster.hosts.getFirst().failsEveryTask = true;
    cluster.submitJob(JobShape.createChain(1, 300, 1_000));

    cluster.advanceTime(30_000);

    assertThat(cluster.leader.listExcludedWorkerIds()).containsExactly("worker-0");
  }

  private static long countKilledWorkers(SimulatedCluster cluster) {
    return cluster.hosts.stream().filter(host -> host.worker.isKilled()).count();
  }

  private static void injectOutage(SimulatedCluster cluster, long durationMillis) {
    cluster.hosts.forEach(host -> host.storageError = ErrorCode.SERVICE_UNAVAILABLE);
    cluster.advanceTime(durationMillis);
    cluster.hosts.forEach(host -> host.storageError = null);
  }

  /** Waits for a running worker that has an attempt. */
  private static SimulatedHost findBusyHost(SimulatedCluster cluster) {
    cluster.waitUntil(() -> !listBusyHosts(cluster).isEmpty());
    return listBusyHosts(cluster).getFirst();
  }

  private static List<SimulatedHost> listBusyHosts(SimulatedCluster cluster) {
    return cluster.hosts.stream()
        .filter(host -> host.worker.isRunning() && !host.worker.isIdle())
        .toList();
  }
}
