package dev.keelson.master.stream;

import static dev.keelson.master.stream.SimulatedStreamCluster.JOB_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.TaskIntake;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The barriers and record limits of a job with four tasks, whose sink takes 50 rows per ms. */
final class ChangeMergeTest {
  private static final long RECORD_COUNT = 1_000_000_000;

  private SimulatedStreamCluster cluster;

  @BeforeEach
  void startJob() {
    cluster = new SimulatedStreamCluster(1, 2, 4, 2000, true);
    cluster.runFor(10_000);
  }

  @ParameterizedTest
  @CsvSource({
    // The merged rows of all tasks may take 60 s.
    "250000, 0, false, 2.0",
    "500000, 0, false, 1.5",
    "750000, 0, false, 0",
    // Half of the rows do not merge, so all may take 30 s.
    "125000, 125000, false, 1.5",
    "0, 50000, false, 1.25",
    "0, 250000, false, 0",
    "1000, 0, true, 0"
  })
  void raisesRecordLimitWhileRowsMergeWithinBounds(
      long mergedRowCount, long writtenRowCount, boolean isFull, double expectedFactor) {
    cluster.sinkUnavailableUntilMillis = Long.MAX_VALUE;
    cluster.runFor(5000);
    long barrierLimit = cluster.findBusyWorker().recordLimit;

    reportIntake(
        createIntake(mergedRowCount)
            .setWrittenRowCount(writtenRowCount)
            .setIsMergeBufferFull(isFull));
    cluster.runFor(100);

    assertThat(cluster.workers)
        .extracting(worker -> worker.recordLimit)
        .containsOnly(Math.max(barrierLimit, (long) (expectedFactor * RECORD_COUNT)));
  }

  @Test
  void assumesRowsOfLastCheckpointWhileOperatorsHoldThem() {
    ChangeMergePolicy policy =
        new ChangeMergePolicy(StreamPlan.getDefaultInstance(), new RecordLimitPolicy(2000));
    policy.recordCheckpoint(
        List.of(
            TaskSnapshot.newBuilder()
                .setRecordCount(1000)
                .setSinkRowCount(500)
                .setMergedRowCount(400)
                .build()));

    assertThat(policy.addHiddenRows(new Intake(500, 500, 0, 0, false, 0, 0)))
        .isEqualTo(new Intake(500, 500, 50, 200, false, 0, 0));
    assertThat(policy.addHiddenRows(new Intake(3000, 3000, 0, 0, false, 0, 0)))
        .isEqualTo(new Intake(3000, 3000, 300, 400, false, 0, 0));
  }

  @Test
  void stopsRaisingRecordLimitDuringLongOutage() {
    cluster.sinkUnavailableUntilMillis = Long.MAX_VALUE;
    cluster.runFor(ChangeMergePolicy.MAX_MERGE_MILLIS + 5000);

    reportIntake(createIntake(1000));
    cluster.runFor(100);

    assertThat(cluster.findBusyWorker().recordLimit).isLessThan(RECORD_COUNT);
  }

  @ParameterizedTest
  @CsvSource({"true, 2", "false, 1"})
  void delaysOnlySecondBarrierWhileBacklogIsUnknown(boolean isKnown, long expectedCheckpointId) {
    cluster = new SimulatedStreamCluster(1, 2, 4, 2000, true);
    cluster.workers.forEach(
        worker -> worker.sourceOutageStartMillis = isKnown ? Long.MAX_VALUE : 0);
    runUntilDecision();

    cluster.runFor(700);
    assertThat(getCheckpointId()).isEqualTo(expectedCheckpointId);
    cluster.runFor(1000);
    assertThat(getCheckpointId()).isGreaterThanOrEqualTo(3);
  }

  @Test
  void repeatsRaisedLimitAfterReconnection() {
    delayBarrier();
    SimulatedStreamWorker worker = cluster.findBusyWorker();
    worker.recordLimit = 0;

    cluster.disconnectWorker(worker, 50);
    cluster.runFor(200);

    assertThat(worker.recordLimit).isEqualTo(2 * RECORD_COUNT);
  }

  @Test
  void delaysBarrierUntilSinksHaveThePreviousCheckpoint() {
    long checkpointId = delayBarrier();

    cluster.runFor(20_000);
    assertThat(getCheckpointId()).isEqualTo(checkpointId);
    assertThat(cluster.getStatus().isThrottled()).isFalse();
    cluster.sinkUnavailableUntilMillis = 0;
    cluster.runFor(200);

    assertThat(getCheckpointId()).isEqualTo(checkpointId + 1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"timeout", "full buffer", "stop"})
  void endsDelayDuringSinkOutage(String cause) {
    long checkpointId = delayBarrier();

    switch (cause) {
      case "timeout" -> cluster.runFor(ChangeMergePolicy.MAX_MERGE_MILLIS);
      case "stop" -> cluster.coordinator.requestStop(JOB_ID, cluster.getTimeMillis());
      default -> reportIntake(createIntake(250_000).setIsMergeBufferFull(true));
    }
    cluster.runFor(1500);

    assertThat(getCheckpointId()).isEqualTo(checkpointId + 1);
  }

  /** Four commits of 200,000 rows take 16 s. The readers have needed 1 s for their records. */
  @ParameterizedTest
  @CsvSource({
    "50000, 2, 0, true",
    "50000, 30, 0, false",
    "50000, 30, 600000, true",
    "50000, 100, 600000, false",
    "50000, 0, 600000, false",
    "20000, 2, 600000, false"
  })
  void delaysBarrierIfBacklogEndsSoon(
      long mergedRowCount, long drainSeconds, long lagMillis, boolean isDelayed) {
    cluster.backlogMillis = lagMillis;
    cluster.runFor(3000);
    long checkpointId = runUntilDecision();
    cluster.backlogRecordCount = drainSeconds * RECORD_COUNT;
    cluster.runFor(900);
    reportIntake(createIntake(mergedRowCount));

    cluster.runFor(300);

    assertThat(getCheckpointId()).isEqualTo(checkpointId + (isDelayed ? 0 : 1));
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void commitsEachRecordOnceUnderFaultsWhileBarriersAreDelayed(long seed) {
    cluster = new SimulatedStreamCluster(seed, 5, 0, 1000, true);
    Random random = cluster.random;
    for (int faultCount = 0; faultCount < 60; faultCount++) {
      cluster.backlogRecordCount = random.nextInt(3) * RECORD_COUNT;
      reportIntake(
          createIntake(random.nextInt(400_000)).setIsMergeBufferFull(random.nextInt(5) == 0));
      cluster.runFor(random.nextInt(6000));
      SimulatedStreamWorker worker = cluster.workers.get(random.nextInt(5));
      switch (random.nextInt(5)) {
        case 0 -> cluster.killWorker(worker, random.nextInt(5000));
        case 1 -> cluster.pauseWorker(worker, random.nextInt(8000));
        case 2 -> cluster.replaceLeader();
        default ->
            cluster.sinkUnavailableUntilMillis = cluster.getTimeMillis() + random.nextInt(9000);
      }
    }
    cluster.backlogRecordCount = 0;
    reportIntake(TaskIntake.newBuilder());

    cluster.runFor(120_000);

    assertThat(cluster.endAction).isNull();
    assertThat(cluster.getLagMillis()).isLessThan(1000);
  }

  /** Returns the checkpoint that is being published while its successor waits. */
  private long delayBarrier() {
    runUntilDecision();
    cluster.runFor(100);
    cluster.sinkUnavailableUntilMillis = Long.MAX_VALUE;
    long checkpointId = runUntilDecision();
    reportIntake(createIntake(250_000));
    cluster.runFor(100);
    return checkpointId;
  }

  private long runUntilDecision() {
    long checkpointId = getCheckpointId();
    while (getCheckpointId() == checkpointId) {
      cluster.runFor(1);
    }
    return checkpointId + 1;
  }

  private static TaskIntake.Builder createIntake(long mergedRowCount) {
    return TaskIntake.newBuilder().setRecordCount(RECORD_COUNT).setMergedRowCount(mergedRowCount);
  }

  private void reportIntake(TaskIntake.Builder intake) {
    cluster.intake = intake.build();
    cluster.workers.forEach(SimulatedStreamWorker::reportStatus);
  }

  private long getCheckpointId() {
    return cluster.getStatus().checkpointId();
  }
}
