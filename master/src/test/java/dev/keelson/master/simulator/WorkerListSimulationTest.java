package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkerListSimulationTest {
  private final SimulatedCluster cluster = new SimulatedCluster(1, 1, 4, 1);

  @Test
  void listsDeadWorkersThroughFailovers() {
    cluster.advanceTime(1_000);
    cluster.leader.drainWorker(cluster.hosts.get(0));
    cluster.hosts.subList(0, 2).forEach(host -> cluster.destroyWorker(host, false));
    cluster.advanceTime(10_000);
    cluster.destroyWorker(cluster.hosts.get(2), true);

    cluster.killLeader();
    cluster.advanceTime(10_000);
    assertThat(listStates()).containsExactly("REMOVED", "LOST", "UNKNOWN", "ALIVE");

    cluster.advanceTime(40_000);
    cluster.startWorker(cluster.hosts.get(1));
    cluster.advanceTime(2_000);
    assertThat(listStates()).containsExactly("REMOVED", "ALIVE", "LOST", "ALIVE");

    cluster.destroyWorker(cluster.hosts.get(1), true);
    cluster.killLeader();
    cluster.advanceTime(10_000);
    assertThat(listStates()).containsExactly("REMOVED", "UNKNOWN", "LOST", "ALIVE");
  }

  @Test
  void forgetsDepartedWorkersAndReusesTheirIndexesDuringJobs() {
    SimulatedJob job = cluster.submitJob(JobShape.createChain(4, 400, 2_000));
    for (int round = 0; round < 150; round++) {
      List<SimulatedHost> hosts = Stream.generate(() -> cluster.addHost("spot")).limit(10).toList();
      cluster.advanceTime(4_000);
      hosts.forEach(cluster.leader::drainWorker);
      cluster.advanceTime(4_000);
      hosts.forEach(host -> cluster.destroyWorker(host, false));
    }
    cluster.waitForSuccess(job);

    assertThat(job.getDurationMillis())
        .as("duration, during which indexes are reused")
        .isGreaterThan(200_000);
    assertThat(cluster.leader.listStatuses()).allMatch(status -> status.index() < 110);
    cluster.advanceTime(80_000);
    assertThat(cluster.leader.listStatuses()).hasSize(4);
    assertThat(cluster.leader.listWorkers()).hasSize(4 + 1_000);
    cluster.killLeader();
    cluster.advanceTime(10_000);
    assertThat(cluster.leader.listWorkers()).hasSize(4 + 1_000);
    assertThat(cluster.leader.findWorkerState(cluster.hosts.getLast())).contains("REMOVED");
    assertThat(cluster.leader.state.getWorkers().isWorkerDraining("worker-4", 1)).isFalse();
  }

  @Test
  void placesNoStreamTaskOnAWorkerThatIsExcludedForBatchFailures() {
    cluster.hosts.getFirst().failsEveryTask = true;
    cluster.waitForSuccess(cluster.submitJob(JobShape.createChain(1, 40, 100)));
    assertThat(listStates()).containsExactly("EXCLUDED", "ALIVE", "ALIVE", "ALIVE");

    SimulatedStream stream = new SimulatedStream(cluster, 3);
    cluster.advanceTime(5_000);

    assertThat(stream.computeLagMillis()).isLessThan(2_000);
    assertThat(cluster.hosts.getFirst().worker.streamTasks.hasTasks()).isFalse();
  }

  private List<String> listStates() {
    return cluster.hosts.stream()
        .map(host -> cluster.leader.findWorkerState(host).orElse("unlisted"))
        .toList();
  }
}
