package dev.keelson.master.stream;

import static dev.keelson.master.stream.SimulatedStreamCluster.INTERVAL_MILLIS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.Lifecycle;
import dev.keelson.master.membership.Liveness;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** When a stream job leaves a worker, and when it fails. */
final class StreamRestartTest {
  private SimulatedStreamCluster cluster = new SimulatedStreamCluster(1, 8);

  @BeforeEach
  void reachSteadyState() {
    cluster.runFor(40_000);
  }

  @Test
  void survivesSpacedCrashesWithinOneCheckpointInterval() {
    cluster = new SimulatedStreamCluster(1, 10, 2, 3_600_000);
    // Without new records, only the second checkpoint of an execution shows progress.
    cluster.maxOffset = 1;
    reachSteadyState();

    for (int count = 0; count < 12; count++) {
      cluster.killWorker(cluster.findBusyWorker(), 1_000);
      cluster.runFor(20_000);
    }

    assertThat(cluster.endAction).isNull();
  }

  @Test
  void leavesWorkerWithoutStorageAlthoughCheckpointsComplete() {
    SimulatedStreamWorker worker = cluster.findBusyWorker();

    for (int count = 0; count < 5; count++) {
      worker.failTasks(ErrorCode.SERVICE_UNAVAILABLE, "");
      cluster.runFor(4_000);
    }

    assertThat(cluster.getStatus().workerIds()).isNotEmpty().doesNotContain(worker.workerId);
  }

  @Test
  void leavesWorkerAtTheFirstFailureAfterAStall() {
    SimulatedStreamWorker worker = cluster.findBusyWorker();
    worker.snapshotDelayMillis = 600_000;
    cluster.runFor(20_000);

    worker.failTasks(ErrorCode.SERVICE_UNAVAILABLE, "");

    assertRecovery();
  }

  @ParameterizedTest
  @EnumSource(names = {"ACCESS_DENIED", "PATH_NOT_FOUND"})
  void leavesWorkerWithABrokenMount(ErrorCode code) {
    failRepeatedly(List.of(cluster.findBusyWorker()), code, 5_000);

    assertRecovery();
  }

  @Test
  void waitsForDiskSpaceForTenMinutes() {
    failRepeatedly(cluster.workers, ErrorCode.LOCAL_DISK_FAILURE, 500_000);
    assertRecovery();
    failRepeatedly(cluster.workers, ErrorCode.LOCAL_DISK_FAILURE, 500_000);
    assertThat(cluster.endAction).isNull();

    failRepeatedly(cluster.workers, ErrorCode.LOCAL_DISK_FAILURE, 110_000);

    assertFailure("LOCAL_DISK_FAILURE");
  }

  @Test
  void leavesDrainingWorkerThatBlocksTheCheckpoint() {
    SimulatedStreamWorker worker = cluster.findBusyWorker();
    worker.snapshotDelayMillis = 600_000;
    cluster.runFor(2_000);

    cluster.setLifecycle(worker.workerId, Lifecycle.DRAINING);

    assertRecovery();
  }

  @Test
  void failsJobThatCrashesWorkersDuringItsRestore() {
    cluster.workers.forEach(worker -> worker.restoreDelayMillis = 600_000);

    for (int count = 0; count < 5; count++) {
      cluster.killWorker(cluster.findBusyWorker(), 1_000);
      cluster.runFor(5_000);
    }

    assertFailure("WORKER_CRASHED");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void survivesTheSpacedLossOfATenthOfTheWorkersDuringItsRestore(boolean hasFailovers) {
    cluster = new SimulatedStreamCluster(1, 59, 6);
    reachSteadyState();

    killWorkersDuringRestores(5, hasFailovers, () -> {});

    cluster.runFor(60_000);
    assertRecovery();
  }

  @ParameterizedTest
  @CsvSource({"59, 6, false, 6", "80, 2, false, 5", "40, 2, true, 15", "200, 2, true, 21"})
  void failsAtMoreCrashesOnlyIfChanceCanExplainThem(
      int workerCount, int parallelism, boolean hasOtherCrashes, int expectedCrashCount) {
    cluster = new SimulatedStreamCluster(1, workerCount, parallelism);
    reachSteadyState();
    Iterator<SimulatedStreamWorker> idleWorkers =
        cluster.workers.stream()
            .filter(worker -> !worker.hasTasks())
            .toList()
            .reversed()
            .iterator();
    Runnable otherFault =
        () -> {
          if (hasOtherCrashes) {
            SimulatedStreamWorker worker = idleWorkers.next();
            cluster.setLiveness(worker.workerId, Liveness.EXITED);
            cluster.killWorker(worker, 1_000);
          }
        };

    killWorkersDuringRestores(expectedCrashCount - 1, true, otherFault);
    assertThat(cluster.endAction).isNull();
    killWorkersDuringRestores(1, true, otherFault);

    assertFailure("WORKER_CRASHED");
  }

  private void killWorkersDuringRestores(
      int crashCount, boolean hasFailovers, Runnable otherFault) {
    for (int count = 0; count < crashCount; count++) {
      cluster.workers.forEach(worker -> worker.restoreDelayMillis = 60_000);
      cluster.killWorker(cluster.findBusyWorker(), 1_000);
      cluster.runFor(2_000);
      otherFault.run();
      cluster.runFor(1_000);
      if (hasFailovers) {
        cluster.replaceLeader();
      }
      cluster.runFor(35_000);
    }
  }

  @Test
  void keepsCrashCountAcrossFailovers() {
    cluster.workers.forEach(worker -> worker.restoreDelayMillis = 600_000);
    for (int count = 0; count < 5; count++) {
      cluster.killWorker(cluster.findBusyWorker(), 1_000);
      cluster.runFor(2_000);
      cluster.replaceLeader();
      cluster.runFor(5_000);
    }
    assertFailure("WORKER_CRASHED");
  }

  @Test
  void restoresNoCrashThatPrecedesProgress() {
    for (int count = 0; count < 10; count++) {
      cluster.killWorker(cluster.findBusyWorker(), 1_000);
      cluster.runFor(10_000);
      cluster.replaceLeader();
      cluster.runFor(350);
    }
    assertRecovery();
  }

  @Test
  void keepsErrorCountAcrossFailovers() {
    for (int count = 0; count < 2; count++) {
      cluster.findBusyWorker().failTasks(ErrorCode.FUNCTION_FAILED, "");
      cluster.runFor(1_000);
      cluster.replaceLeader();
      cluster.runFor(5_000);
    }
    assertFailure("FUNCTION_FAILED");
  }

  @Test
  void survivesARackWhoseWorkersDieOneAfterAnother() {
    cluster = new SimulatedStreamCluster(1, 8, 1);
    List<SimulatedStreamWorker> rackWorkers = cluster.workers.subList(0, 6);
    for (SimulatedStreamWorker worker : rackWorkers) {
      worker.rack = "failing";
      cluster.disconnectWorker(worker, 1);
    }
    reachSteadyState();

    for (SimulatedStreamWorker worker : rackWorkers) {
      rackWorkers.forEach(other -> other.restoreDelayMillis = 10_000);
      cluster.killWorker(worker, 600_000);
      cluster.runFor(2_000);
    }

    assertRecovery();
  }

  @ParameterizedTest
  @ValueSource(ints = {400, 800, 1_500})
  void survivesStaggeredCrashesOfMostWorkers(int crashIntervalMillis) {
    cluster = new SimulatedStreamCluster(1, 12, 24);
    reachSteadyState();
    cluster.workers.forEach(worker -> worker.restoreDelayMillis = 2_000);

    for (SimulatedStreamWorker worker : cluster.workers.subList(0, 10)) {
      cluster.killWorker(worker, 600_000);
      cluster.runFor(crashIntervalMillis);
    }

    assertRecovery();
  }

  @Test
  void survivesWorkersThatGoSilentOneAfterAnotherBeforeSlowRestore() {
    cluster.workers.forEach(worker -> worker.restoreDelayMillis = 40_000);
    List<String> silentWorkerIds = new ArrayList<>();
    for (int count = 0; count < 5; count++) {
      silentWorkerIds.add(cluster.getStatus().workerIds().getFirst());
      cluster.setLiveness(silentWorkerIds.getLast(), Liveness.SUSPECT);
      cluster.runFor(3_000);
    }
    cluster.runFor(30_000);
    silentWorkerIds.forEach(workerId -> cluster.setLiveness(workerId, Liveness.LOST_AFTER_SILENCE));

    assertRecovery();
  }

  @Test
  void takesNoWorkerThatTheJobHasSilencedBeforeAFailoverForAnUnrelatedCrash() {
    cluster = new SimulatedStreamCluster(1, 20, 1);
    reachSteadyState();
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = 600_000);
    cluster.runFor(2_000);

    for (int count = 0; count < 5; count++) {
      String workerId = cluster.getStatus().workerIds().getFirst();
      cluster.setLiveness(workerId, Liveness.SUSPECT);
      cluster.runFor(32_000);
      cluster.replaceLeader();
      cluster.runFor(5_000);
      cluster.setLiveness(workerId, Liveness.LOST_AFTER_SILENCE);
      cluster.runFor(1_000);
    }

    assertFailure("WORKER_CRASHED");
  }

  @Test
  void failsJobThatSilencesItsWorkers() {
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = 600_000);
    cluster.runFor(2_000);

    for (int count = 0; count < 5; count++) {
      String workerId = cluster.getStatus().workerIds().getFirst();
      cluster.setLiveness(workerId, Liveness.SUSPECT);
      cluster.runFor(32_000);
      cluster.setLiveness(workerId, Liveness.LOST_AFTER_SILENCE);
    }
    cluster.runFor(1_000);

    assertFailure("WORKER_CRASHED");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 4})
  void spreadsTasksAgainAfterAPauseOfAllWorkers(int parallelism) {
    cluster = new SimulatedStreamCluster(1, 4, parallelism);
    reachSteadyState();
    for (int index = 0; index < cluster.workers.size(); index++) {
      cluster.pauseWorker(cluster.workers.get(index), 10_000 + 300L * index);
    }

    assertRecovery();

    assertThat(cluster.workers)
        .allMatch(worker -> cluster.coordinator.getReservedSlotCount(worker.workerId) <= 2);
    assertThat(cluster.getStatus().parallelism()).isEqualTo(ParallelismPolicy.INITIAL_SLOT_COUNT);
  }

  @Test
  void countsNoOrderlyStopAsACrash() {
    cluster.workers.forEach(worker -> worker.snapshotDelayMillis = 600_000);

    for (int count = 0; count < 10; count++) {
      SimulatedStreamWorker worker = cluster.findBusyWorker();
      cluster.setLifecycle(worker.workerId, Lifecycle.STOPPED);
      cluster.killWorker(worker, 1_000);
      cluster.runFor(5_000);
    }

    assertThat(cluster.endAction).isNull();
  }

  @Test
  void leavesWorkerThatTheStorageDoesNotAnswer() {
    SimulatedStreamWorker worker = cluster.findBusyWorker();
    worker.snapshotDelayMillis = 600_000;
    cluster.runFor(35_000);

    cluster.sendReport(
        worker, worker.getState().getFirst().toBuilder().setStorageSilenceMillis(30_000).build());

    assertRecovery();
  }

  private void failRepeatedly(
      List<SimulatedStreamWorker> workers, ErrorCode code, long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 20) {
      workers.forEach(worker -> worker.failTasks(code, ""));
      cluster.runFor(20);
    }
  }

  private void assertRecovery() {
    cluster.runFor(50_000);
    assertThat(cluster.endAction).isNull();
    assertThat(cluster.getLagMillis()).isLessThan(INTERVAL_MILLIS);
  }

  private void assertFailure(String code) {
    assertThat(cluster.endAction)
        .isInstanceOfSatisfying(
            StreamAction.FailJob.class,
            action -> assertThat(action.failure().getCode()).isEqualTo(code));
  }
}
