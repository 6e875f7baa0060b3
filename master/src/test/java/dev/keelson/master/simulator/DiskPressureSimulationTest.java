package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs on 20 workers whose disks are smaller than the sum of the job's outputs. */
class DiskPressureSimulationTest {
  // Each stage of the chain writes 80 outputs of 100 MB.
  private static final long STAGE_BYTES_PER_WORKER = 400_000_000;

  private final SimulatedCluster cluster = new SimulatedCluster(5, 4, 5, 1);

  @ParameterizedTest
  @ValueSource(strings = {"off", "storage"})
  void evictsOutputsBeforeAnyTaskFails(String checkpointMode) {
    setDiskSize(cluster.hosts, 4);
    SimulatedJob job = submitChain(checkpointMode);
    cluster.waitForSuccess(job);
    assertThat(job.rerunMillis).isZero();
    assertThat(job.finalProgress.failedAttemptCount()).isZero();
  }

  @Test
  void evictsOnlyAsManyStagesAsTheHeadroomRequires() {
    setDiskSize(cluster.hosts, 14);
    SimulatedJob job = submitChain("off");

    cluster.waitForProgress(job, 10.5 / 12);

    assertThat(cluster.hosts)
        .allSatisfy(
            host ->
                assertThat(host.measureDiskUsage().getOutputBytes())
                    .isBetween(6 * STAGE_BYTES_PER_WORKER, 19 * STAGE_BYTES_PER_WORKER / 2));
    cluster.waitForSuccess(job);
  }

  @Test
  void finishesWhenTheLiveOutputsBarelyFit() {
    setDiskSize(cluster.hosts, 2.25);
    SimulatedJob job = submitChain("off");
    cluster.waitForSuccess(job);
    assertThat(job.rerunMillis).isZero();
  }

  @Test
  void finishesOnTheFewWorkersThatHaveSpace() {
    setDiskSize(cluster.hosts.subList(3, 20), 0.25);
    cluster.waitForSuccess(submitChain("off"));
  }

  @Test
  void keepsTheOutputsOfWorkersThatHaveSpace() {
    setDiskSize(cluster.hosts.subList(0, 1), 4);
    SimulatedJob job = submitChain("off");
    cluster.waitForProgress(job, 10.5 / 12);
    assertThat(cluster.hosts.getLast().measureDiskUsage().getOutputBytes())
        .isGreaterThan(8 * STAGE_BYTES_PER_WORKER);
    cluster.waitForSuccess(job);
  }

  @ParameterizedTest
  @ValueSource(strings = {"off", "storage"})
  void recomputesEvictedOutputsAfterAFailoverAndAWorkerLoss(String checkpointMode) {
    setDiskSize(cluster.hosts, 5);
    SimulatedJob job = submitChain(checkpointMode);
    cluster.waitForProgress(job, 8.5 / 12);
    cluster.killLeader();
    cluster.destroyWorker(cluster.hosts.getFirst(), false);
    cluster.waitForSuccess(job);
  }

  @Test
  void failsOnlyTheJobWhoseLiveOutputsDoNotFitAndStatesTheirSize() {
    setDiskSize(cluster.hosts, 1.5);
    SimulatedJob job = submitChain("off");
    List<SimulatedJob> smallJobs = new ArrayList<>();
    while (!job.hasEnded()) {
      assertThat(smallJobs).hasSizeLessThan(100);
      smallJobs.add(cluster.submitJob(JobShape.createChain(2, 1, 50)));
      cluster.advanceTime(5_000);
    }
    assertThat(job.failure.getCode()).isEqualTo("LOCAL_DISK_FAILURE");
    assertThat(job.failure.getMessage())
        .contains("needs about %d MiB".formatted(2 * 20 * STAGE_BYTES_PER_WORKER >> 20));
    smallJobs.forEach(cluster::waitForSuccess);
  }

  @Test
  void evictsCachedBroadcastsThatNoTaskReads() {
    setDiskSize(cluster.hosts, 4);
    JobShape shape = JobShape.createChain(1, 80, 3_000);
    for (int stageId = 0; stageId < 11; stageId++) {
      shape.addStage(80, 3_000, 100_000_000, JobShape.broadcast(stageId));
    }
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));

    cluster.waitForProgress(job, 10.5 / 12);

    assertThat(cluster.hosts).allMatch(host -> host.worker.getBroadcastCount() <= 3);
    cluster.waitForSuccess(job);
    assertThat(job.rerunMillis).isZero();
  }

  private static void setDiskSize(List<SimulatedHost> hosts, double stageCount) {
    hosts.forEach(host -> host.diskBytes = (long) (stageCount * STAGE_BYTES_PER_WORKER));
  }

  private SimulatedJob submitChain(String checkpointMode) {
    return cluster.submitJob(
        JobShape.createChain(12, 80, 3_000),
        Map.of("batch.lineage-checkpoint.mode", checkpointMode));
  }
}
