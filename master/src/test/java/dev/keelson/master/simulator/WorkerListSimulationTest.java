package dev.keelson.master.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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

  private List<String> listStates() {
    return cluster.hosts.stream()
        .map(host -> cluster.leader.findWorkerState(host).orElse("unlisted"))
        .toList();
  }
}
