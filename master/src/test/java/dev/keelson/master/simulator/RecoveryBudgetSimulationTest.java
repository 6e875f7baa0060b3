package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.AttemptId;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reruns use a quarter of the slots while another job waits. All durations are simulated. */
class RecoveryBudgetSimulationTest {
  @ParameterizedTest
  @CsvSource({"1000, false", "1000, true", "16, false"})
  void limitsReruns(int otherTaskCount, boolean killsLeader) {
    SimulatedCluster cluster = new SimulatedCluster(11, 10, 1, 1);
    JobShape shape = new JobShape();
    int maps = shape.addStage(300, 30_000, 1_000);
    int slow = shape.addStage(1, 5_000_000, 1_000);
    shape.addStage(4, 100, 0, JobShape.shuffle(maps), JobShape.shuffle(slow));
    SimulatedJob job =
        cluster.submitJob(
            shape, Map.of("job.weight", "10", "batch.lineage-checkpoint.mode", "off"));
    cluster.waitUntil(() -> job.finishedRunCounts.size() == 300);
    cluster.submitJob(JobShape.createChain(1, otherTaskCount, 60_000));
    cluster.advanceTime(1_000);
    Set<Integer> rerunIndexes = collectAssignedIndexes(cluster, job, maps);

    if (killsLeader) {
      cluster.killLeader();
    }
    cluster.destroyWorker(
        cluster.hosts.stream().filter(host -> !host.outputs.isEmpty()).findFirst().orElseThrow(),
        false);
    cluster.advanceTime(20_000);

    assertThat(rerunIndexes).hasSizeBetween(1, 3);
  }

  @Test
  void limitsRerunsOfAStageThatLosesMostOutputsWithTheLeader() {
    SimulatedCluster cluster = new SimulatedCluster(11, 20, 1, 1);
    JobShape shape = new JobShape();
    int maps = shape.addStage(300, 30_000, 1_000);
    int slow = shape.addStage(1, 5_000_000, 1_000);
    shape.addStage(4, 100, 0, JobShape.shuffle(maps), JobShape.shuffle(slow));
    SimulatedJob job =
        cluster.submitJob(
            shape, Map.of("job.weight", "10", "batch.lineage-checkpoint.mode", "off"));
    cluster.waitUntil(() -> job.finishedRunCounts.size() == 300);
    cluster.submitJob(JobShape.createChain(1, 1_000, 60_000));
    cluster.advanceTime(5_000);
    Set<Integer> rerunIndexes = collectAssignedIndexes(cluster, job, maps);

    cluster.killLeader();
    cluster.hosts.subList(0, 12).forEach(host -> cluster.destroyWorker(host, false));
    cluster.advanceTime(20_000);

    assertThat(rerunIndexes).hasSizeBetween(1, 2);
  }

  /** The other job loses its only map before any reducer has fetched it, so all are blocked. */
  @Test
  void limitsRerunsWhileAnotherJobRecoversASingleMap() {
    SimulatedCluster cluster = new SimulatedCluster(11, 10, 1, 1);
    JobShape shape = new JobShape();
    int maps = shape.addStage(300, 30_000, 1_000);
    shape.addStage(
        4, 100, 0, JobShape.shuffle(maps), JobShape.shuffle(shape.addStage(1, 5_000_000, 1_000)));
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
    cluster.waitUntil(() -> job.finishedRunCounts.size() == 300);
    JobShape otherShape = new JobShape();
    otherShape.addStage(10_000, 30, 0, JobShape.shuffle(otherShape.addStage(1, 2_000, 1_000)));
    SimulatedJob otherJob = cluster.submitJob(otherShape);
    cluster.waitUntil(() -> !otherJob.finishedRunCounts.isEmpty());
    SimulatedHost mapHost =
        cluster.hosts.stream()
            .filter(
                host ->
                    host.outputs.keySet().stream()
                        .anyMatch(key -> key.getJobId().equals(otherJob.id)))
            .findFirst()
            .orElseThrow();
    mapHost.blockedReaders.addAll(cluster.hosts);
    cluster.advanceTime(200);
    Set<Integer> rerunIndexes = collectAssignedIndexes(cluster, job, maps);

    cluster.destroyWorker(mapHost, false);
    cluster.advanceTime(20_000);

    assertThat(rerunIndexes).hasSizeBetween(1, 3);
    assertThat(otherJob.finishedRunCounts).hasSizeGreaterThan(2_000);
  }

  private static Set<Integer> collectAssignedIndexes(
      SimulatedCluster cluster, SimulatedJob job, int stageId) {
    Set<Integer> taskIndexes = new HashSet<>();
    cluster.assignmentListener =
        assignment -> {
          AttemptId id = assignment.getAttempt();
          if (id.getStage().getJobId().equals(job.id) && id.getStage().getStageId() == stageId) {
            taskIndexes.add(id.getTaskIndex());
          }
        };
    return taskIndexes;
  }
}
