package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * In a large overloaded cluster, some workers are silent at every moment. All durations are
 * simulated.
 */
class OverloadSimulationTest {
  private static final long PAUSE_INTERVAL_MILLIS = 600;

  @Test
  void finishesWideShufflesWithoutExcludingWorkers() {
    SimulatedCluster cluster = new SimulatedCluster(11, 5, 40, 1);
    JobShape shape = new JobShape();
    int scan = shape.addStage(300, 10_000, 1_000);
    int aggregation = shape.addStage(600, 3_000, 1_000, JobShape.shuffle(scan));
    shape.addStage(600, 3_000, 0, JobShape.shuffle(aggregation));
    SimulatedJob job = cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));

    long timeMillis = 0;
    for (; timeMillis < 400_000 && !job.hasEnded(); timeMillis += PAUSE_INTERVAL_MILLIS) {
      SimulatedWorker worker = cluster.chooseLiveHosts(1).getFirst().worker;
      if (worker.isRunning()) {
        worker.pauseProcess(cluster.random.nextLong(3_000, 6_000));
      }
      cluster.advanceTime(PAUSE_INTERVAL_MILLIS);
    }

    assertThat(job.hasEnded()).isTrue();
    assertThat(job.failure).isNull();
    assertThat(cluster.leader.listExcludedWorkerIds()).isEmpty();
    assertThat(cluster.metrics.suspectedWorkerIds).hasSizeLessThan(cluster.hosts.size() / 4);
  }
}
