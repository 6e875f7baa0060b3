package dev.keelson.benchmarks;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.systemtests.harness.FaultSchedule.Kind;
import java.util.EnumSet;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FaultObserverTest {
  private static final Set<Kind> ALL_KINDS = EnumSet.allOf(Kind.class);

  private final FaultObserver observer = new FaultObserver(createStatus(1, "a", "b"));

  @Test
  void doesNotTakeElectionForWorkerFault() {
    observer.addSample(createStatus(2));
    observer.addSample(createStatus(2, "a", "b"));

    assertThat(observer.listUnobservedFaults(ALL_KINDS))
        .containsExactly(Kind.RACK_PAUSE, Kind.WORKER_LOSS);
  }

  @Test
  void distinguishesPauseFromLoss() {
    for (int count = 0; count < 10; count++) {
      observer.addSample(createStatus(1));
    }
    observer.addSample(createStatus(1, "a"));

    assertThat(observer.listUnobservedFaults(ALL_KINDS)).containsExactly(Kind.LEADER_ISOLATION);
    assertThat(observer.describeObservations())
        .isEqualTo(
            "Observed: 1 workers were silent and returned, the leader did not change, and 1 workers are gone.");
  }

  @Test
  void doesNotTakeSlowWorkerForFault() {
    for (int count = 0; count < 10; count++) {
      observer.addSample(createStatusInState(1, "EXCLUDED", "a", "b"));
    }
    assertThat(observer.listUnobservedFaults(ALL_KINDS)).contains(Kind.WORKER_LOSS);

    observer.addSample(createStatus(1, "a", "b"));
    assertThat(observer.listUnobservedFaults(ALL_KINDS)).contains(Kind.RACK_PAUSE);
  }

  private static ClusterStatus createStatus(long epoch, String... aliveWorkerIds) {
    return createStatusInState(epoch, NodeStatus.ALIVE_STATE, aliveWorkerIds);
  }

  private static ClusterStatus createStatusInState(long epoch, String state, String... workerIds) {
    return new ClusterStatus(
        "cluster",
        epoch,
        0,
        Stream.of(workerIds)
            .map(id -> new NodeStatus(id, NodeStatus.WORKER_ROLE, "rack", "", state, false, 1, 0))
            .toList());
  }
}
