package dev.keelson.master.stream;

import static dev.keelson.master.stream.SimulatedStreamCluster.INTERVAL_MILLIS;
import static dev.keelson.master.stream.SimulatedStreamCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.Lifecycle;
import java.util.List;
import java.util.Random;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

final class StreamCoordinatorTest {
  private final SimulatedStreamCluster cluster = new SimulatedStreamCluster(1, 6);

  @BeforeEach
  void reachSteadyState() {
    cluster.runFor(10_000);
    cluster.maxLagMillis = 0;
  }

  static LongStream generateSeeds() {
    // With the listed seeds, a new leader meets a worker that missed its deployment before the
    // others.
    return LongStream.concat(
        LongStream.of(171, 296, 323),
        LongStream.range(0, Long.getLong("keelson.test.seed-count", 100)));
  }

  @ParameterizedTest
  @MethodSource("generateSeeds")
  void commitsEachRecordOnceUnderRandomFaults(long seed) {
    SimulatedStreamCluster faulty = new SimulatedStreamCluster(seed, 5);
    Random random = faulty.random;
    for (int faultCount = 0; faultCount < 60; faultCount++) {
      faulty.runFor(random.nextInt(random.nextBoolean() ? 100 : 4000));
      SimulatedStreamWorker worker = faulty.workers.get(random.nextInt(faulty.workers.size()));
      switch (random.nextInt(7)) {
        case 0 -> faulty.killWorker(worker, random.nextInt(5000));
        case 1 -> faulty.pauseWorker(worker, random.nextInt(8000));
        case 2 -> faulty.disconnectWorker(worker, random.nextInt(400));
        case 3 -> worker.failTasks(ErrorCode.SERVICE_UNAVAILABLE, "");
        case 4 -> faulty.sinkUnavailableUntilMillis = faulty.getTimeMillis() + random.nextInt(5000);
        default -> faulty.replaceLeader();
      }
    }

    faulty.runFor(60_000);

    assertThat(faulty.endAction).isNull();
    assertThat(faulty.getLagMillis()).isLessThan(INTERVAL_MILLIS);
    assertThat(faulty.storedFiles)
        .as("the files of two checkpoints, and no garbage")
        .hasSizeLessThanOrEqualTo(16);
    assertThat(
            faulty.workers.stream()
                .mapToInt(worker -> faulty.coordinator.getReservedSlotCount(worker.workerId))
                .sum())
        .isEqualTo(faulty.getStatus().parallelism());
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 100, 250})
  void keepsLagWithinOneInterval(long snapshotDelayMillis) {
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = snapshotDelayMillis);
    cluster.runFor(5000);
    cluster.maxLagMillis = 0;

    cluster.runFor(60_000);

    assertThat(cluster.maxLagMillis).isLessThan(INTERVAL_MILLIS);
  }

  /** This is the expected failure of known issue K21. The time is simulated. */
  @Test
  void knownIssueOneSaturatedWorkerRaisesLagAboveInterval() {
    cluster.findBusyWorker().snapshotDelayMillis = INTERVAL_MILLIS * 3 / 4;
    cluster.runFor(5000);
    cluster.maxLagMillis = 0;

    cluster.runFor(60_000);

    assertThat(cluster.getStatus().restartCount()).isZero();
    assertThat(cluster.maxLagMillis)
        .as("known issue K21; remove it from the README if the lag is below one interval")
        .isBetween(INTERVAL_MILLIS, 3 * INTERVAL_MILLIS);
  }

  @Test
  void deletesStagedRowsOfPublishedCheckpoints() {
    cluster.runFor(60_000);

    assertThat(cluster.stagedFiles).hasSizeBetween(1, 3 * cluster.getStatus().parallelism());
  }

  @Test
  void adoptsRunningExecutionAfterLeaderChange() {
    for (int changeCount = 0; changeCount < 50; changeCount++) {
      cluster.replaceLeader();
      cluster.runFor(600 + cluster.random.nextInt(1000));
    }

    assertThat(cluster.executionIds).hasSize(1);
    assertThat(cluster.maxLagMillis).isLessThan(2 * INTERVAL_MILLIS);
  }

  @Test
  void cancelsAnExecutionThatIsAheadOfTheLog() {
    cluster.runFor(10 * INTERVAL_MILLIS);

    assertThat(cluster.listActionsOfRestoredLeader(2))
        .contains(
            Execution.createCancellation(
                cluster.getStatus().workerIds().iterator().next(),
                Iterables.getOnlyElement(cluster.executionIds)));
  }

  @Test
  void movesLostSlotToSpareThatHasRunWarmUp() {
    SimulatedStreamWorker spare = waitForWarmUp();
    cluster.runFor(SpareWarmer.WARM_UP_MILLIS + 1000);
    assertThat(spare.hasTasks()).isFalse();
    // The restarted spare is cold again, and its id precedes that of the next spare.
    cluster.killWorker(spare, SpareWarmer.CHECK_INTERVAL_MILLIS + 1000);
    SimulatedStreamWorker nextSpare = waitForWarmUp();
    cluster.runFor(2 * SpareWarmer.CHECK_INTERVAL_MILLIS);

    cluster.killWorker(cluster.findBusyWorker(), 60_000);
    cluster.runFor(2000);

    assertThat(cluster.getStatus().workerIds())
        .contains(nextSpare.workerId)
        .doesNotContain(spare.workerId);
  }

  @Test
  void doesNotAdoptWarmUpOrCountItsFailure() {
    SimulatedStreamWorker spare = waitForWarmUp();
    spare.failTasks(ErrorCode.MALFORMED_INPUT, "");
    cluster.runFor(500);
    assertThat(cluster.getStatus().restartCount()).isZero();

    // The spare registers with the new leader first.
    cluster.workers.stream()
        .filter(worker -> worker != spare)
        .forEach(worker -> cluster.pauseWorker(worker, 1500));
    cluster.replaceLeader();
    cluster.runFor(5000);

    assertThat(spare.hasTasks()).isFalse();
    assertThat(cluster.getStatus().workerIds()).hasSize(4).doesNotContain(spare.workerId);
  }

  private SimulatedStreamWorker waitForWarmUp() {
    for (int stepCount = 0; stepCount < 300; stepCount++) {
      cluster.runFor(100);
      for (SimulatedStreamWorker worker : cluster.workers) {
        if (worker.hasTasks() && !cluster.getStatus().workerIds().contains(worker.workerId)) {
          return worker;
        }
      }
    }
    throw new AssertionError("No spare worker started a warm-up within 30 s");
  }

  @Test
  void restartsOnOtherWorkerAfterKillAndKeepsSurvivingSlots() {
    SimulatedStreamWorker victim = cluster.findBusyWorker();
    List<SimulatedStreamWorker> survivors =
        cluster.workers.stream().filter(worker -> worker.hasTasks() && worker != victim).toList();

    cluster.killWorker(victim, 60_000);
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().restartCount()).isEqualTo(1);
    assertThat(survivors).allMatch(SimulatedStreamWorker::hasTasks);
    assertThat(cluster.maxLagMillis).isLessThan(2 * INTERVAL_MILLIS);
  }

  @Test
  void keepsRestartCountAfterFailover() {
    cluster.killWorker(cluster.findBusyWorker(), 60_000);
    cluster.runFor(10_000);
    cluster.replaceLeader();
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().restartCount()).isEqualTo(1);
  }

  @Test
  void keepsRestartAfterLastCheckpointThroughFailover() {
    cluster.workers.forEach(worker -> cluster.killWorker(worker, 60_000));
    cluster.runFor(10_000);
    int expectedCount = cluster.getStatus().restartCount();

    cluster.replaceLeader();
    cluster.runFor(10_000);

    assertThat(cluster.getStatus().restartCount()).isPositive().isEqualTo(expectedCount);
  }

  @Test
  void movesOffSuspectWorker() {
    cluster.pauseWorker(cluster.findBusyWorker(), 20_000);
    cluster.runFor(30_000);

    assertThat(cluster.getStatus().lastRestartCause()).contains("worker-0 is SUSPECT");
    assertThat(cluster.maxLagMillis).isLessThan(6000);
    assertThat(cluster.workers.getFirst().hasTasks()).isFalse();
  }

  @Test
  void escapesPartitionBetweenRacksInOneMoveAndStaysOutside() {
    for (int index = 0; index < cluster.workers.size(); index++) {
      cluster.workers.get(index).rack = "rack-" + index % 2;
      cluster.disconnectWorker(cluster.workers.get(index), 1);
    }
    cluster.runFor(2000);
    List<SimulatedStreamWorker> unreachableWorkers =
        cluster.workers.stream().filter(worker -> worker.rack.equals("rack-1")).toList();

    cluster.workers.getFirst().failTasks(ErrorCode.SERVICE_UNAVAILABLE, "worker-1");
    cluster.runFor(2000);

    assertThat(cluster.getStatus().restartCount()).isEqualTo(1);
    assertThat(unreachableWorkers).noneMatch(SimulatedStreamWorker::hasTasks);

    cluster.killWorker(cluster.findBusyWorker(), 1000);
    cluster.runFor(BrokenPathPolicy.AVOIDANCE_MILLIS);
    assertThat(unreachableWorkers).noneMatch(SimulatedStreamWorker::hasTasks);

    cluster.killWorker(cluster.findBusyWorker(), 1000);
    cluster.runFor(2000);
    assertThat(unreachableWorkers).anyMatch(SimulatedStreamWorker::hasTasks);
  }

  @Test
  void avoidsBothEndsOfBrokenPathWithinRack() {
    cluster.workers.getFirst().failTasks(ErrorCode.SERVICE_UNAVAILABLE, "worker-1");
    cluster.runFor(2000);

    assertThat(cluster.getStatus().workerIds()).hasSize(4).doesNotContain("worker-0", "worker-1");
  }

  @Test
  void delaysRelocationsThatBringNoProgress() {
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = 10_000);
    cluster.runFor(2000);
    long checkpointId = cluster.getStatus().checkpointId();

    for (int pauseCount = 0; pauseCount < 8; pauseCount++) {
      cluster.pauseWorker(cluster.findBusyWorker(), 3500);
      cluster.runFor(5000);
    }

    assertThat(cluster.getStatus().checkpointId()).isGreaterThan(checkpointId);
  }

  @Test
  void movesOffDrainingOrUnreachableWorker() {
    cluster.setLifecycle("worker-0", Lifecycle.DRAINING);
    cluster.runFor(2000);
    cluster.workers.get(2).failTasks(ErrorCode.SERVICE_UNAVAILABLE, "worker-1");
    cluster.runFor(2000);

    assertThat(cluster.workers.subList(0, 2)).noneMatch(SimulatedStreamWorker::hasTasks);
    assertThat(cluster.getLagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  @Test
  void throttlesSourcesDuringSlowCheckpointWithoutRestart() {
    SimulatedStreamWorker slowWorker = cluster.findBusyWorker();
    slowWorker.snapshotDelayMillis = 300_000;
    cluster.runFor(200_000);

    assertThat(slowWorker.isThrottled).isTrue();
    assertThat(cluster.getStatus().waitCause())
        .contains("snapshot of task 0 of stage 0 on worker worker-0");

    slowWorker.snapshotDelayMillis = 10;
    cluster.runFor(110_000);

    assertThat(slowWorker.isThrottled).isFalse();
    assertThat(cluster.executionIds).hasSize(1);
    assertThat(cluster.getLagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  @Test
  void boundsUnpublishedCheckpointsWhileSinkIsDown() {
    cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + 60_000;
    cluster.runFor(59_000);

    StreamJobStatus status = cluster.getStatus();
    assertThat(status.checkpointId() - status.publishedCheckpointId()).isEqualTo(2);
    assertThat(status.waitCause()).contains("sinks");
  }

  @Test
  void showsNeitherARateNorAnEmptyBacklogWhileSinkIsDown() {
    cluster.runFor(10_000);
    cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + 10_000;
    cluster.runFor(9_000);

    assertThat(cluster.getStatus().recordsPerSecond()).hasValue(0);
    assertThat(cluster.getStatus().backlogRecordCount()).isEmpty();

    cluster.runFor(20_000);
    assertThat(cluster.getStatus().recordsPerSecond().orElseThrow()).isPositive();
    assertThat(cluster.getStatus().backlogRecordCount()).hasValue(0);
  }

  @Test
  void survivesWorkerRestartsWhileSinkIsDown() {
    cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + 120_000;
    for (int restartCount = 0; restartCount < 20; restartCount++) {
      cluster.runFor(5000);
      cluster.killWorker(cluster.findBusyWorker(), 1000);
    }
    cluster.runFor(30_000);

    assertThat(cluster.endAction).isNull();
    assertThat(cluster.getLagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  @Test
  void movesReaderThatAloneCannotReachItsSource() {
    SimulatedStreamWorker isolatedWorker = cluster.findBusyWorker();
    isolatedWorker.sourceOutageStartMillis = cluster.getTimeMillis();
    cluster.runFor(ReaderRelocationPolicy.ISOLATED_READER_DELAY_MILLIS + 2 * INTERVAL_MILLIS);

    assertThat(isolatedWorker.hasTasks()).isFalse();
    assertThat(cluster.getStatus().lastRestartCause()).contains("worker-0", "unreachable");
    assertThat(cluster.getStatus().lagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  @Test
  void movesOffWorkerWhoseTasksKeepFailingToReachServer() {
    SimulatedStreamWorker isolatedWorker = cluster.findBusyWorker();
    long endMillis =
        cluster.getTimeMillis() + 2 * ReaderRelocationPolicy.ISOLATED_READER_DELAY_MILLIS;
    while (cluster.getTimeMillis() < endMillis) {
      isolatedWorker.failTasks(ErrorCode.SERVICE_UNAVAILABLE, "");
      cluster.runFor(20);
    }

    assertThat(isolatedWorker.hasTasks()).isFalse();
    assertThat(cluster.getLagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  @Test
  void keepsReaderThatReconnectsLaterThanOthersAfterOutage() {
    SimulatedStreamWorker slowWorker = cluster.findBusyWorker();
    cluster.workers.forEach(worker -> worker.sourceOutageStartMillis = cluster.getTimeMillis());
    cluster.runFor(30_000);
    cluster.workers.stream()
        .filter(worker -> worker != slowWorker)
        .forEach(worker -> worker.sourceOutageStartMillis = Long.MAX_VALUE);
    cluster.runFor(3000);
    slowWorker.sourceOutageStartMillis = Long.MAX_VALUE;
    cluster.runFor(20_000);

    assertThat(cluster.getStatus().restartCount()).isZero();
  }

  @Test
  void reportsSourceOutageAndRarelyMoves() {
    cluster.workers.forEach(worker -> worker.sourceOutageStartMillis = cluster.getTimeMillis());
    cluster.runFor(600_000);

    StreamJobStatus status = cluster.getStatus();
    assertThat(status.lagMillis()).isBetween(600_000L, 600_000 + INTERVAL_MILLIS);
    assertThat(status.backlogRecordCount()).isEmpty();
    assertThat(status.unreachableReaderCount()).isEqualTo(status.parallelism());
    assertThat(status.waitCause()).contains("the broker is unreachable");
    assertThat(status.restartCount()).isEqualTo(3);
  }

  @ParameterizedTest
  @CsvSource({"true, true, 6", "true, false, 4", "false, true, 4"})
  void growsIfShortOverloadsRepeatedlyDelayEvents(
      boolean isOverloaded, boolean isBehind, int expectedParallelism) {
    for (int episodeIndex = 0; episodeIndex < 3; episodeIndex++) {
      assertThat(cluster.getStatus().parallelism()).isEqualTo(ParallelismPolicy.INITIAL_SLOT_COUNT);
      cluster.runFor(20_000);
      cluster.isOverloaded = isOverloaded;
      cluster.unreadAgeMillis = isBehind ? INTERVAL_MILLIS : 0;
      cluster.runFor(5000);
      cluster.isOverloaded = false;
      cluster.unreadAgeMillis = 0;
    }

    assertThat(cluster.getStatus().parallelism()).isEqualTo(expectedParallelism);
  }

  @ParameterizedTest
  @CsvSource({"true, -100, false", "true, 100, true", "false, -100, true"})
  void listsWorkersOfLaggingJobUnlessItCatchesUpWithBusySlots(
      boolean isOverloaded, long backlogChangeMillis, boolean isListed) {
    cluster.isOverloaded = isOverloaded;
    cluster.backlogMillis = 60_000;
    for (int stepIndex = 0; stepIndex < 80; stepIndex++) {
      cluster.runFor(100);
      cluster.backlogMillis += backlogChangeMillis;
    }

    assertThat(cluster.coordinator.listLaggingWorkerIds(cluster.getTimeMillis()).isEmpty())
        .isNotEqualTo(isListed);
  }

  @Test
  void followsLoadWithinHalfOfCluster() {
    cluster.isOverloaded = true;
    cluster.runFor(4 * ParallelismPolicy.GROWTH_DELAY_MILLIS);
    assertThat(cluster.getStatus().parallelism()).isEqualTo(6);

    cluster.isOverloaded = false;
    cluster.runFor(2 * ParallelismPolicy.SHRINK_DELAY_MILLIS);

    assertThat(cluster.getStatus().parallelism()).isEqualTo(ParallelismPolicy.INITIAL_SLOT_COUNT);
    assertThat(cluster.executionIds).hasSize(3);
    assertThat(cluster.getStatus().restartCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsParallelismThroughOutage(boolean isSinkOutage) {
    cluster.isOverloaded = true;
    cluster.runFor(4 * ParallelismPolicy.GROWTH_DELAY_MILLIS);
    cluster.isOverloaded = false;
    long outageMillis = 3 * ParallelismPolicy.SHRINK_DELAY_MILLIS;
    if (isSinkOutage) {
      cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + outageMillis;
    } else {
      cluster.workers.forEach(worker -> worker.sourceOutageStartMillis = cluster.getTimeMillis());
    }
    cluster.runFor(outageMillis + 5000);

    assertThat(cluster.getStatus().parallelism()).isEqualTo(6);
  }

  @Test
  void takesCheckpointBeforeLeavingDrainingWorker() {
    long checkpointId = cluster.getStatus().checkpointId() + 1;
    while (cluster.getStatus().publishedCheckpointId() < checkpointId) {
      cluster.runFor(1);
    }
    cluster.workers.forEach(worker -> worker.restoreDelayMillis = 10_000);
    cluster.setLifecycle("worker-0", Lifecycle.DRAINING);
    cluster.runFor(200);

    assertThat(cluster.workers.getFirst().hasTasks()).isFalse();
    assertThat(cluster.getStatus().checkpointId()).isEqualTo(checkpointId + 1);
  }

  @Test
  void stopDuringRestartWaitsForDecidedCheckpoints() {
    cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + 5000;
    cluster.runFor(2000);
    cluster.findBusyWorker().failTasks(ErrorCode.SERVICE_UNAVAILABLE, "");
    cluster.runFor(10);
    cluster.coordinator.requestStop(JOB_ID, cluster.getTimeMillis());
    cluster.runFor(2000);
    assertThat(cluster.endAction).isNull();

    cluster.runFor(2000);
    assertThat(cluster.endAction).isEqualTo(new StreamAction.StopJob(JOB_ID));
  }

  @Test
  void retriesDataErrorOnce() {
    cluster.findBusyWorker().failTasks(ErrorCode.DIVISION_BY_ZERO, "");
    cluster.runFor(2000);
    assertThat(cluster.endAction).isNull();

    cluster.findBusyWorker().failTasks(ErrorCode.DIVISION_BY_ZERO, "");
    cluster.runFor(2000);

    assertThat(cluster.endAction)
        .isInstanceOfSatisfying(
            StreamAction.FailJob.class,
            action -> assertThat(action.failure().getCode()).isEqualTo("DIVISION_BY_ZERO"));
    assertThat(cluster.workers).noneMatch(SimulatedStreamWorker::hasTasks);
    assertThat(cluster.coordinator.getReservedSlotCount("worker-0")).isZero();
  }

  @Test
  void toleratesErrorsBelowTheirRate() {
    for (int errorCount = 0; errorCount < 3; errorCount++) {
      cluster.findBusyWorker().failTasks(ErrorCode.DIVISION_BY_ZERO, "");
      cluster.runFor(RestartPolicy.WINDOW_MILLIS + 1);
    }

    assertThat(cluster.endAction).isNull();
  }

  @Test
  void failsJobThatCrashesItsWorkersBeforeAnyProgress() {
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = 600_000);
    cluster.runFor(2000);
    for (int crashCount = 0; crashCount < 5; crashCount++) {
      cluster.killWorker(cluster.findBusyWorker(), 1000);
      cluster.runFor(5000);
    }

    assertThat(cluster.endAction)
        .isInstanceOfSatisfying(
            StreamAction.FailJob.class,
            action -> assertThat(action.failure().getCode()).isEqualTo("WORKER_CRASHED"));
  }

  @Test
  void publishesEverythingBeforeStopRequest() {
    cluster.coordinator.requestStop(JOB_ID, cluster.getTimeMillis());
    cluster.runFor(5000);

    assertThat(cluster.endAction).isEqualTo(new StreamAction.StopJob(JOB_ID));
    assertThat(cluster.getLagMillis()).isLessThanOrEqualTo(5000);
    assertThat(cluster.workers).noneMatch(SimulatedStreamWorker::hasTasks);
  }
}
