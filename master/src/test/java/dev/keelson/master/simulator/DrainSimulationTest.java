package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.WorkerMessage;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Drains and orderly stops of workers. All durations are simulated. */
class DrainSimulationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(11, 6, 1, 1);

  @Test
  void keepsTheSinkResultsOfADrainedWorkerThroughAFailover() {
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 200, 2_000));
    SimulatedHost host = cluster.hosts.getFirst();
    cluster.waitForProgress(job, 0.4);

    cluster.leader.drainWorker(host);
    cluster.waitUntil(() -> cluster.leader.isWorkerDrained(host));
    cluster.destroyWorker(host, false);
    cluster.killLeader();
    cluster.waitForSuccess(job);

    assertThat(job.rerunMillis).isZero();
  }

  @Test
  void finishesADrainWhoseTargetsEvictTheCopies() {
    JobShape shape = new JobShape();
    int scan = shape.addStage(60, 100, 100_000_000);
    int summary = shape.addStage(6, 100, 1_000, JobShape.shuffle(scan));
    shape.addStage(6_000, 1_000, 0, JobShape.shuffle(summary));

    cluster.submitJob(shape, Map.of("batch.lineage-checkpoint.mode", "off"));
    cluster.advanceTime(10_000);
    cluster.hosts.subList(2, 6).forEach(host -> host.diskBytes = 600_000_000);

    cluster.leader.drainWorker(cluster.hosts.get(0));
    cluster.leader.drainWorker(cluster.hosts.get(1));
    cluster.advanceTime(30_000);

    for (int count = 0; count < 100; count++) {
      assertThat(cluster.hosts.subList(0, 2)).allMatch(cluster.leader::isWorkerDrained);
      cluster.advanceTime(100);
    }
  }

  @Test
  void countsNoOrderlyStopAsACrash() {
    SimulatedJob job = cluster.submitJob(JobShape.createChain(1, 1, 100_000));

    for (int count = 0; count < 5; count++) {
      cluster.advanceTime(1_000);
      SimulatedHost host =
          cluster.hosts.stream()
              .filter(other -> other.worker.isRunning() && !other.worker.isIdle())
              .findFirst()
              .orElseThrow();
      host.worker.sendMessage(WorkerMessage.newBuilder().setIsStopping(true));
      cluster.advanceTime(10);
      cluster.crashWorker(host);
    }

    cluster.waitForSuccess(job);
  }
}
