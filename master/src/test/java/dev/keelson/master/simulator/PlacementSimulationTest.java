package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.control.SliceHint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which workers run a stage, given what the scheduler has measured. */
class PlacementSimulationTest {
  private static final Map<String, String> NO_CHECKPOINTS =
      Map.of("batch.lineage-checkpoint.mode", "off");

  @Test
  void runsANarrowStageOnTheFastestWorkers() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 10, 1);
    cluster.chooseLiveHosts(15).forEach(host -> host.slowdownFactor = 2);
    JobShape shape = JobShape.createChain(2, 100, 500);
    shape.addStage(
        1, 10_000, 0, JobShape.shuffle(shape.addStage(5, 500, 1_000, JobShape.shuffle(1))));
    SimulatedJob job = cluster.submitJob(shape);

    assertThat(waitForOutputHosts(cluster, 2, 5))
        .hasSize(5)
        .allMatch(host -> host.slowdownFactor == 1);
    cluster.waitForSuccess(job);
  }

  @ParameterizedTest
  @CsvSource({"10, 10, 280, 300", "10, 5000, 170, 220", "2, 5000, 45, 90"})
  void confinesAStageByTheMeasuredRequestCost(
      long taskMillis, long requestMicros, int minHostCount, int maxHostCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 30, 1);
    cluster.reportedRequestMicros = requestMicros;
    JobShape shape = new JobShape();
    int stageId = shape.addStage(2_000, taskMillis, 1_000);
    for (int count = 0; count < 3; count++) {
      stageId = shape.addStage(2_000, taskMillis, 1_000, JobShape.shuffle(stageId));
    }
    SimulatedJob job = cluster.submitJob(shape);

    assertThat(waitForOutputHosts(cluster, 2, 2_000)).hasSizeBetween(minHostCount, maxHostCount);
    cluster.waitForSuccess(job);
  }

  // The maps of the last stage's input write `mapBytes` each.
  @ParameterizedTest
  @CsvSource({"1000, 10000, true", "1000, 100000000, false", "2, 10000, false"})
  void usesProxiesOnlyIfRequestsCostMoreThanBytes(
      long requestMicros, long mapBytes, boolean expectsProxies) {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 10, 1);
    cluster.reportedRequestMicros = requestMicros;
    JobShape shape = new JobShape();
    shape.addStage(2_000, 100, 1_000);
    shape.addStage(2_000, 100, mapBytes, JobShape.shuffle(0));
    shape.addStage(2_000, 100, 0, JobShape.shuffle(1));
    Map<Integer, ProxyRange> rangesByTask = new HashMap<>();
    cluster.assignmentListener =
        assignment -> {
          if (assignment.getAttempt().getStage().getStageId() == 2) {
            assignment.getSliceHintsList().stream()
                .filter(SliceHint::hasProxyRange)
                .forEach(
                    hint ->
                        rangesByTask.put(
                            assignment.getAttempt().getTaskIndex(), hint.getProxyRange()));
          }
        };

    cluster.waitForSuccess(cluster.submitJob(shape, NO_CHECKPOINTS));

    assertThat(rangesByTask).hasSize(expectsProxies ? 2_000 : 0);
    assertThat(Set.copyOf(rangesByTask.values())).hasSize(expectsProxies ? 10 : 0);
    rangesByTask.forEach(
        (partition, range) ->
            assertThat(partition)
                .isBetween(range.getPartitionStart(), range.getPartitionEnd() - 1));
  }

  @Test
  void givesEachWorkerConsecutiveTasksInProportionToItsSpeed() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 10, 1);
    cluster.chooseLiveHosts(10).forEach(host -> host.slowdownFactor = 2);
    // The shuffles are too small for owners.
    JobShape shape = new JobShape();
    shape.addStage(800, 50, 10_000_000);
    for (int stageId = 0; stageId < 3; stageId++) {
      shape.addStage(800, 50, 10_000_000, JobShape.shuffle(stageId));
    }
    shape.addStage(1, 10_000, 0, JobShape.shuffle(3));
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);

    int rangeCount = 0;
    for (SimulatedHost host : waitForOutputHosts(cluster, 3, 800)) {
      assertThat(countOutputs(host, 3) * host.slowdownFactor).isBetween(44.0, 64.0);
      Set<Integer> tasks =
          host.outputs.values().stream()
              .flatMap(List::stream)
              .map(output -> output.result.getAttempt())
              .filter(attempt -> attempt.getStage().getStageId() == 3)
              .map(AttemptId::getTaskIndex)
              .collect(Collectors.toSet());
      rangeCount += (int) tasks.stream().filter(task -> !tasks.contains(task - 1)).count();
    }
    assertThat(rangeCount).isLessThanOrEqualTo(30);
    cluster.waitForSuccess(job);
  }

  // A slow storage server delays many workers, and further requests would delay them more.
  @ParameterizedTest
  @CsvSource({"true, 6, 0, 2", "true, 2, 2, 6", "false, 6, 6, 18"})
  void repeatsLateReadsOfStorageOnlyIfFewWorkersAreLate(
      boolean readsAhead, int lateWorkerCount, int minRepeatedCount, int maxRepeatedCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 10, 1);
    cluster.reportsReadAhead = readsAhead;
    cluster.chooseLiveHosts(lateWorkerCount).forEach(host -> host.slowdownFactor = 2.2);
    List<Assignment> assignments = new ArrayList<>();
    cluster.assignmentListener = assignments::add;

    cluster.waitForSuccess(cluster.submitJob(JobShape.createChain(1, 40, 3_000), NO_CHECKPOINTS));

    assertThat(assignments.size() - 40).isBetween(minRepeatedCount, maxRepeatedCount);
  }

  @Test
  void spreadsShortTasksOverWorkersThatRunAnotherJob() {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 10, 1);
    cluster.submitJob(JobShape.createChain(1, 19, 60_000));
    cluster.advanceTime(5_000);
    JobShape shape = new JobShape();
    shape.addStage(1, 10, 1_000);
    shape.addStage(1_000, 50, 0, JobShape.shuffle(0));
    Set<Integer> assignedTasks = new HashSet<>();
    cluster.assignmentListener =
        assignment -> assignedTasks.add(assignment.getAttempt().getTaskIndex());

    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitUntil(() -> assignedTasks.size() == 1_000);

    assertThat(cluster.hosts).allMatch(host -> host.worker.getRunCount() <= 105);
    cluster.waitForSuccess(job);
  }

  @Test
  void usesNoNewProxiesForTheFewTasksThatFollowAChangeOfSources() {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 10, 1);
    JobShape shape = new JobShape();
    shape.addStage(200, 1_000, 1_000);
    shape.addStage(100, 30_000, 0, JobShape.shuffle(0));
    List<Assignment> assignments = new ArrayList<>();
    cluster.assignmentListener =
        assignment -> {
          if (assignment.getAttempt().getStage().getStageId() == 1) {
            assignments.add(assignment);
          }
        };
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);
    cluster.waitUntil(() -> assignments.size() == 100);
    assertThat(assignments).allMatch(assignment -> assignment.getSliceHints(0).hasProxyRange());
    assignments.clear();

    cluster.listRackHosts(0).forEach(host -> cluster.destroyWorker(host, true));
    cluster.waitForSuccess(job);

    assertThat(assignments)
        .isNotEmpty()
        .flatMap(Assignment::getSliceHintsList)
        .noneMatch(SliceHint::hasProxyRange);
  }

  @Test
  void givesOwnersToTheRerunsThatWaitForLostMaps() {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 4, 1);
    SimulatedJob job = cluster.submitJob(JobShape.createChain(5, 120, 1_000), NO_CHECKPOINTS);
    cluster.waitForProgress(job, 0.7);
    cluster.listRackHosts(0).forEach(host -> cluster.destroyWorker(host, false));
    cluster.waitForSuccess(job);

    // The rack held about 12 outputs of each of stages 1 and 2.
    assertThat(cluster.metrics.localRunReadCount).isGreaterThanOrEqualTo(20);
  }

  @Test
  void releasesTheRunsOfRerunsWhenAPausedRackReturns() {
    SimulatedCluster cluster = new SimulatedCluster(1, 10, 4, 1);
    JobShape shape = JobShape.createChain(2, 40, 20_000);
    shape.addStage(
        40,
        1_000,
        0,
        JobShape.shuffle(1),
        JobShape.shuffle(shape.addStage(1, 100_000, 1_000, JobShape.shuffle(1))));
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);
    waitForOutputHosts(cluster, 1, 40);
    cluster.listRackHosts(0).forEach(host -> host.worker.pauseProcess(10_000));

    cluster.advanceTime(8_000);
    assertThat(cluster.hosts).anyMatch(host -> host.worker.owner.countPartitions() > 0);
    cluster.advanceTime(8_000);
    assertThat(cluster.hosts).noneMatch(host -> host.worker.owner.countPartitions() > 0);
    cluster.waitForSuccess(job);
  }

  private static List<SimulatedHost> waitForOutputHosts(
      SimulatedCluster cluster, int stageId, int outputCount) {
    while (cluster.hosts.stream().mapToInt(host -> countOutputs(host, stageId)).sum()
        < outputCount) {
      assertThat(cluster.listLiveJobs()).isNotEmpty();
      cluster.advanceTime(10);
    }
    return cluster.hosts.stream().filter(host -> countOutputs(host, stageId) > 0).toList();
  }

  private static int countOutputs(SimulatedHost host, int stageId) {
    return host.outputs.entrySet().stream()
        .filter(entry -> entry.getKey().getStageId() == stageId)
        .mapToInt(entry -> entry.getValue().size())
        .sum();
  }
}
