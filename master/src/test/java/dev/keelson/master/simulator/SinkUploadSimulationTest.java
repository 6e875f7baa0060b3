package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Tasks whose sinks' files upload after their exchanges have been reported. */
class SinkUploadSimulationTest {
  private static final int TASK_COUNT = 40;

  // Each of the four workers needs 10 s for a stage, and 30 s for its uploads.
  private final SimulatedCluster cluster = new SimulatedCluster(1, 2, 2, 1);

  @Test
  void laterStagesRunDuringTheUploads() {
    SimulatedJob job = submitJob();

    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis()).isBetween(40_000L, 47_000L);
    assertThat(job.rerunMillis).isZero();
    assertThat(job.finalProgress.recomputedTaskCount()).isZero();
  }

  @Test
  void newLeaderRerunsNoUploadingTask() {
    SimulatedJob job = submitJob();
    cluster.advanceTime(25_000);

    cluster.killLeader();
    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isZero();
  }

  @Test
  void workerWithSlowUploadsDoesNotDelayTheJobByThem() {
    SimulatedJob job = submitJob();
    cluster.hosts.getFirst().sinkUploadMillis = 600_000;

    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis()).isLessThan(120_000);
  }

  @Test
  void failsJobWhoseUploadsAlwaysFail() {
    SimulatedJob job = submitJob();
    cluster.hosts.forEach(host -> host.failsSinkUploads = true);

    cluster.waitUntil(job::hasEnded);

    assertThat(job.failure.getCode()).isEqualTo("INTERNAL_ERROR");
  }

  /** The second and the last of four stages have sinks. */
  private SimulatedJob submitJob() {
    cluster.hosts.forEach(host -> host.sinkUploadMillis = 3_000);
    JobShape shape = JobShape.createChain(3, TASK_COUNT, 1_000);
    shape.sinkStageIds.add(1);
    shape.addStage(4, 100, 0, JobShape.shuffle(2));
    return cluster.submitJob(shape);
  }
}
