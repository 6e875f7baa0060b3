package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Placement and recovery where transfers take CPU time. All durations are simulated. */
class DeepRunSimulationTest {
  private static final Map<String, String> NO_CHECKPOINTS =
      Map.of("batch.lineage-checkpoint.mode", "off");

  @ParameterizedTest
  @ValueSource(doubles = {0.75, 0.87})
  void keepsTheSurvivorsBusyDuringARecovery(double progress) {
    DeepRun run = new DeepRun(1, 30, Map.of());
    run.cluster.waitForProgress(run.job, progress);
    run.destroyWorkers();

    DeepRun.Recovery recovery = run.measureRecovery();

    assertThat(run.job.failure).isNull();
    assertThat(recovery.seconds())
        .isBetween(30.0, 1.2 * (recovery.seconds() - recovery.idleSeconds()));
  }

  /** Each stage of the sequence has tasks for two thirds of the slots. */
  @Test
  void runsAnIndependentStageInTheSlotsThatASequenceLeavesIdle() {
    SimulatedCluster cluster = new SimulatedCluster(1, 3, 10, 1);
    JobShape shape = new JobShape();
    int independent = shape.addStage(360, 1_000, 1_000);
    int last = shape.addStage(60, 5_000, 1_000);
    for (int count = 0; count < 4; count++) {
      last = shape.addStage(20, 5_000, 1_000, JobShape.shuffle(last));
    }
    shape.addStage(1, 100, 0, JobShape.shuffle(last), JobShape.shuffle(independent));
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);

    cluster.waitForSuccess(job);

    // The sequence alone takes about 35 s, and the independent stage 12 s.
    assertThat(job.getDurationMillis()).isLessThan(43_000);
  }

  /**
   * Sending the input of a task takes 700 ms. The first worker has five times as many tasks as
   * another one.
   */
  @ParameterizedTest
  @ValueSource(longs = {100, 3_000})
  void takesTasksFromTheirHolderOnlyIfSendingIsFasterThanRunning(long taskMillis) {
    SimulatedCluster cluster = new SimulatedCluster(1, 2, 10, 1);
    cluster.hosts.forEach(host -> host.transferMillisPerByte = 7e-6);
    cluster.hosts.getFirst().slowdownFactor = 0.2;
    JobShape shape = new JobShape();
    int stored = shape.addStage(480, 1_000, 100_000_000);
    shape.storedStageIds.add(stored);
    shape.addStage(480, taskMillis, 0, JobShape.forward(stored));
    SimulatedJob job = cluster.submitJob(shape, NO_CHECKPOINTS);
    cluster.waitUntil(() -> job.finishedRunCounts.size() == 480);
    cluster.hosts.getFirst().slowdownFactor = 1;
    long startMillis = cluster.events.getNowMillis();
    long localMillis =
        taskMillis * cluster.hosts.getFirst().outputs.values().iterator().next().size();

    cluster.waitForSuccess(job);

    assertThat(cluster.events.getNowMillis() - startMillis)
        .isLessThan((long) ((taskMillis < 700 ? 1.2 : 0.5) * localMillis));
  }
}
