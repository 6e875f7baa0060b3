package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.StageStatus;
import dev.keelson.master.leader.JobSummary;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.plan.PlanStep;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What lineage checkpoints let the cluster delete, and what happens to nondeterministic outputs.
 */
class LineageCheckpointSimulationTest {
  private static final int STAGE_COUNT = 12;

  private final SimulatedCluster cluster = new SimulatedCluster(3, 4, 5, 1);

  /** Each stage takes 40 s, and its copy would cost a quarter of that. */
  @Test
  void boundsTheWorkThatTheLossOfAllWorkersRepeatsByMaxLostTime() {
    long slotMillis = 10 * 1_000;

    assertThat(measureRerunMillis(Map.of())).isGreaterThan(55 * slotMillis);
    assertThat(measureRerunMillis(Map.of("batch.max-lost-time", "15 s")))
        .isLessThan(15 * slotMillis);
  }

  private static long measureRerunMillis(Map<String, String> options) {
    SimulatedCluster replaced = new SimulatedCluster(1, 2, 5, 1);
    SimulatedJob replacedJob = replaced.submitJob(JobShape.createChain(3, 40, 10_000), options);
    replaced.waitForProgress(replacedJob, 0.6);
    for (SimulatedHost host : List.copyOf(replaced.hosts)) {
      replaced.destroyWorker(host, false);
      replaced.addHost(host.rack);
    }
    replaced.waitForSuccess(replacedJob);
    return replacedJob.rerunMillis;
  }

  @Test
  void boundsTheStoredStagesOfALongJob() {
    SimulatedJob job = submitCheckpointedChain();

    while (!job.hasEnded()) {
      assertThat(job.countUploadedStages()).isLessThanOrEqualTo(2);
      assertThat(cluster.hosts).allMatch(host -> host.outputs.size() <= 3);
      cluster.advanceTime(100);
    }

    assertThat(job.failure).isNull();
    assertThat(job.rerunMillis).isZero();
  }

  @Test
  void reportsReleasedStagesAsFinishedAfterAFailover() {
    SimulatedJob job = submitCheckpointedChain();
    cluster.waitForProgress(job, 6.5 / STAGE_COUNT);
    cluster.killLeader();
    cluster.waitForProgress(job, 8.2 / STAGE_COUNT);

    List<StageStatus> stages = cluster.leader.getProgress(job).orElseThrow().stages();
    assertThat(stages.subList(0, 8))
        .allMatch(stage -> stage.finishedTaskCount() == stage.taskCount());
    assertThat(stages.getLast().finishedTaskCount()).isLessThan(stages.getLast().taskCount());
  }

  @Test
  void keepsTotalsOfReleasedStagesAfterAFailover() {
    SimulatedJob job = submitCheckpointedChain();
    cluster.waitForProgress(job, 6.5 / STAGE_COUNT);
    JobSummary earlierSummary = cluster.leader.getProgress(job).orElseThrow();

    cluster.killLeader();
    cluster.waitForProgress(job, 8.2 / STAGE_COUNT);

    JobSummary summary = cluster.leader.getProgress(job).orElseThrow();
    assertThat(summary.stages().subList(0, 6))
        .usingRecursiveFieldByFieldElementComparatorIgnoringFields(
            "startSeconds", "endSeconds", "checkpointed", "runningTaskCount")
        .isEqualTo(earlierSummary.stages().subList(0, 6));
    assertThat(earlierSummary.tasks().partial()).isFalse();
    assertThat(summary.tasks().partial()).isTrue();
  }

  @Test
  void recomputesNoCheckpointedStageAfterTwoRacksAreLostInTurn() {
    SimulatedJob job = submitCheckpointedChain();
    for (int rack = 0; rack < 2; rack++) {
      cluster.waitForProgress(job, (5.5 + 3 * rack) / STAGE_COUNT);
      cluster.listRackHosts(rack).forEach(host -> cluster.destroyWorker(host, false));
    }

    cluster.waitForSuccess(job);

    job.finishedRunCounts.values().removeIf(count -> count == 1);
    assertThat(job.finishedRunCounts.keySet())
        .map(SimulatedJob.TaskKey::stageId)
        .containsOnly(5, 8);
  }

  @Test
  void recomputesFromTheInputWhenTheOnlyCheckpointIsGoneAfterAFailover() {
    SimulatedJob job = submitCheckpointedChain();
    cluster.waitForProgress(job, 6.5 / STAGE_COUNT);
    assertThat(job.obsoleteCheckpoints).isNotEmpty();
    cluster.killLeader();
    job.deleteUploads();
    cluster.destroyWorker(cluster.hosts.getFirst(), false);

    cluster.waitForSuccess(job);

    assertThat(job.finishedRunCounts.get(new SimulatedJob.TaskKey(0, 0))).isEqualTo(2);
  }

  @Test
  void replacesASilentWorkersOutputOfRepeatableUserCodeBeforeItIsLost() {
    SimulatedJob job = submitNondeterministicChain("off", true);
    cluster.destroyWorker(cluster.hosts.getFirst(), true);

    cluster.waitForSuccess(job);

    assertThat(cluster.metrics.lostWorkerIds).isEmpty();
  }

  @Test
  void downloadsASilentWorkersRandomOutputsOfAnUnfinishedStage() {
    SimulatedJob job = submitNondeterministicChain("storage", false);
    cluster.destroyWorker(cluster.hosts.getFirst(), true);

    cluster.waitForSuccess(job);

    assertThat(cluster.metrics.lostWorkerIds).isEmpty();
    assertThat(job.rerunMillis).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void plansJobAgainWhenRandomInputOfRecursionIsLost(boolean hasFailover) {
    JobShape shape = new JobShape();
    for (int run = 0; run < 2; run++) {
      shape.restartStageId = shape.addStage(2, 100, 0);
      int random = shape.addStage(40, 3_000, 1_000_000);
      shape.markNondeterministic(random);
      shape.addStage(200, 1_000, 0, JobShape.shuffle(random));
    }
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
    cluster.advanceTime(8_000);
    assertThat(job.loggedSteps.getLast().getIsLast()).isTrue();

    cluster.destroyWorker(cluster.hosts.getFirst(), true);
    while (!job.hasEnded() && job.loggedSteps.stream().noneMatch(PlanStep::getRestartsJob)) {
      cluster.advanceTime(100);
    }
    assertThat(job.loggedDecisions).noneMatch(SchedulerDecision::hasNewGenerations);
    if (hasFailover) {
      cluster.killLeader();
    }

    // This also checks that the finished sink stage of the first plan commits nothing.
    cluster.waitForSuccess(job);
    assertThat(job.loggedSteps).filteredOn(PlanStep::getRestartsJob).hasSize(1);
  }

  @Test
  void startsNoNewGenerationWhileTheHolderOfRandomOutputsIsPaused() {
    SimulatedJob job = submitNondeterministicChain("off", false);
    cluster.hosts.getFirst().worker.pauseProcess(29_000);

    cluster.waitForSuccess(job);

    assertThat(job.loggedDecisions).noneMatch(SchedulerDecision::hasNewGenerations);
  }

  @ParameterizedTest
  @CsvSource({"80000, 0", "10000, 1"})
  void checkpointsTheFirstCutThatTheMeasuredUploadRateJustifies(
      double bytesPerMilli, int expectedStageId) {
    JobShape shape = new JobShape();
    int large = shape.addStage(200, 10_000, 20_000_000);
    int small = shape.addStage(20, 30_000, 5_000_000, JobShape.shuffle(large));
    shape.addStage(20, 30_000, 0, JobShape.shuffle(small));
    SimulatedJob job = cluster.submitJob(shape);
    job.copyBytesPerMilli = bytesPerMilli;
    cluster.waitForSuccess(job);

    assertThat(job.loggedDecisions)
        .filteredOn(SchedulerDecision::hasLineageCheckpoint)
        .map(decision -> decision.getLineageCheckpoint().getStageId())
        .startsWith(expectedStageId);
  }

  @Test
  void keepsTheMeasuredUploadRateAfterAFailover() {
    JobShape shape = new JobShape();
    shape.addStage(20, 30_000, 0, JobShape.shuffle(shape.addStage(200, 10_000, 20_000_000)));
    SimulatedJob firstJob = cluster.submitJob(shape);
    firstJob.copyBytesPerMilli = 10_000;
    cluster.waitForSuccess(firstJob);
    cluster.killLeader();
    cluster.advanceTime(5_000);
    SimulatedJob secondJob = cluster.submitJob(shape);
    cluster.waitForSuccess(secondJob);

    assertThat(firstJob.hasUploads()).isTrue();
    assertThat(secondJob.hasUploads()).isFalse();
  }

  @Test
  void resumesACheckpointThatARescanHasInterrupted() {
    JobShape shape = new JobShape();
    shape.addStage(200, 10_000, 0, JobShape.shuffle(shape.addStage(200, 10_000, 20_000_000)));
    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitUntil(job::hasUploads);
    cluster.destroyWorker(cluster.hosts.getFirst(), false);
    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isPositive();
    assertThat(job.loggedDecisions).anyMatch(SchedulerDecision::hasLineageCheckpoint);
  }

  private SimulatedJob submitCheckpointedChain() {
    return cluster.submitJob(
        JobShape.createChain(STAGE_COUNT, 40, 10_000),
        Map.of("batch.lineage-checkpoint.min-recomputation-seconds", "0"));
  }

  /** Returns while every worker runs its second task of the nondeterministic stage. */
  private SimulatedJob submitNondeterministicChain(String mode, boolean isRepeatable) {
    JobShape shape = new JobShape();
    shape.addStage(20, 1_000, 0, JobShape.shuffle(shape.addStage(40, 3_000, 1_000_000)));
    shape.markNondeterministic(0);
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", mode));
    job.hasRepeatableFunctions = isRepeatable;
    cluster.advanceTime(4_400);
    return job;
  }
}
