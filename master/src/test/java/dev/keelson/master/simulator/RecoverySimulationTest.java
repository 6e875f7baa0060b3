package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which tasks run again after the loss of one of ten racks, and when. */
class RecoverySimulationTest {
  private static final Map<String, String> NO_CHECKPOINTS =
      Map.of("batch.lineage-checkpoint.mode", "off");

  private final SimulatedCluster cluster = new SimulatedCluster(1, 10, 4, 1);

  @ParameterizedTest
  @ValueSource(doubles = {0.55, 0.7})
  void recomputesNoBroadcastThatWorkersHaveCached(double progress) {
    SimulatedJob job = submitBroadcastJob();
    cluster.waitForProgress(job, progress);
    destroyRack();
    cluster.waitForSuccess(job);

    assertThat(listRerunStageIds(job)).contains(1).doesNotContain(0);
  }

  @Test
  void recomputesABroadcastAtOnceIfAWorkerHasDroppedIt() {
    SimulatedJob job = submitBroadcastJob();
    cluster.waitForProgress(job, 0.45);
    cluster.hosts.subList(4, 20).forEach(host -> host.worker.dropBroadcasts());
    destroyRack();
    cluster.waitForSuccess(job);

    assertThat(listRerunStageIds(job)).contains(0);
    assertThat(job.finalProgress.failedAttemptCount()).isZero();
    assertThat(job.getDurationMillis()).isLessThan(38_000);
  }

  @Test
  void rerunsTheAncestorsOfASilentRackBeforeTheRemainingFirstRuns() {
    JobShape shape = JobShape.createChain(3, 400, 200);
    shape.addStage(400, 1_000, 0, JobShape.forward(2));
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);
    cluster.waitForProgress(job, 0.4);
    cluster.listRackHosts(0).forEach(host -> cluster.destroyWorker(host, true));

    cluster.waitUntil(() -> listRerunStageIds(job).contains(2));

    assertThat(job.getFinishedFraction()).isLessThan(0.75);
    cluster.waitForSuccess(job);
  }

  private SimulatedJob submitBroadcastJob() {
    JobShape shape = new JobShape();
    int build = shape.addStage(400, 1_000, 1_000);
    int join = shape.addStage(400, 1_000, 1_000, JobShape.broadcast(build));
    shape.addStage(400, 1_000, 0, JobShape.forward(join));
    return cluster.submitJob(shape, NO_CHECKPOINTS);
  }

  private void destroyRack() {
    cluster.listRackHosts(0).forEach(host -> cluster.destroyWorker(host, false));
  }

  private static List<Integer> listRerunStageIds(SimulatedJob job) {
    return job.finishedRunCounts.entrySet().stream()
        .filter(entry -> entry.getValue() > 1)
        .map(entry -> entry.getKey().stageId())
        .distinct()
        .toList();
  }
}
