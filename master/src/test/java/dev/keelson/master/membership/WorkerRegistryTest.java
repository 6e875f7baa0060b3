package dev.keelson.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When silent workers become SUSPECT, in three racks of four. */
class WorkerRegistryTest {
  private static final int WORKER_COUNT = 12;

  private final WorkerRegistry registry = new WorkerRegistry(MembershipSettings.DEFAULT, 0);
  private long nowMillis;

  @BeforeEach
  void registerWorkers() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      registry.registerWorker(
          WorkerDescriptor.newBuilder()
              .setWorkerId("worker-" + index)
              .setRack("rack-" + index / 4)
              .build(),
          Lifecycle.ACTIVE,
          0);
    }
  }

  @Test
  void suspectsASilentRackAfterTheFullTimeoutAlsoIfAnotherWorkerHasExited() {
    registry.recordDisconnection("worker-8", 0, nowMillis);
    registry.recordRefusedConnection("worker-8", 0, nowMillis);

    advanceTime(3_000, Set.of(0, 1, 2, 3, 4));
    assertThat(listSuspectIndexes()).containsExactly(8);

    advanceTime(100, Set.of(0, 1, 2, 3, 4));
    assertThat(listSuspectIndexes()).containsExactly(0, 1, 2, 3, 4, 8);
  }

  @Test
  void lengthensTheTimeoutWhileManyWorkersAreLateAtDifferentTimes() {
    IntStream.range(0, 6).forEach(index -> advanceTime(4_000, Set.of(index)));

    advanceTime(7_000, Set.of(7));
    assertThat(listSuspectIndexes()).isEmpty();

    advanceTime(120_000, Set.of());
    advanceTime(3_100, Set.of(7));
    assertThat(listSuspectIndexes()).containsExactly(7);
  }

  @Test
  void keepsTheTimeoutAfterOnePauseOfManyWorkersOrManyPausesOfOne() {
    advanceTime(20_000, Set.of(0, 1, 2, 3, 4, 5, 6, 7));
    for (int count = 0; count < 10; count++) {
      advanceTime(100, Set.of());
      advanceTime(3_100, Set.of(9));

      assertThat(listSuspectIndexes()).containsExactly(9);
    }
  }

  @Test
  void keepsTheTimeoutAfterOnePauseWhoseWorkersResumeAtDifferentTimes() {
    Set<Integer> pausedIndexes = new HashSet<>(Set.of(0, 1, 2, 3, 4, 5, 6));
    advanceTime(15_000, pausedIndexes);
    for (int index = 0; index < 7; index++) {
      pausedIndexes.remove(index);
      advanceTime(900, pausedIndexes);
    }

    advanceTime(3_100, Set.of(9));

    assertThat(listSuspectIndexes()).containsExactly(9);
  }

  @Test
  void waitsForTheFullTimeoutIfMostWorkersAreSilent() {
    advanceTime(2_900, Set.of(0, 1, 2, 3, 4, 5, 6, 7));
    assertThat(listSuspectIndexes()).isEmpty();
  }

  @Test
  void shortensTheTimeoutOnlyWhileWorkersKeepEndingSilently() {
    silenceWorkersInSequence(4);

    advanceTime(1_100, Set.of(0, 1, 2, 3, 9));
    assertThat(listSuspectIndexes()).containsExactly(0, 1, 2, 3, 9);

    advanceTime(30_000, Set.of(0, 1, 2, 3, 9));
    advanceTime(3_000, Set.of(0, 1, 2, 3, 9, 10));
    assertThat(listSuspectIndexes()).doesNotContain(10);
  }

  @Test
  void restoresTheTimeoutAfterAFalseSuspicion() {
    silenceWorkersInSequence(4);
    advanceTime(1_100, Set.of(0, 1, 2, 3, 9));

    advanceTime(3_000, Set.of(0, 1, 2, 3, 10));

    assertThat(listSuspectIndexes()).containsExactly(0, 1, 2, 3);
  }

  @Test
  void keepsTheTimeoutAfterThreeSilentLosses() {
    silenceWorkersInSequence(3);

    advanceTime(3_000, Set.of(0, 1, 2, 9));

    assertThat(listSuspectIndexes()).containsExactly(0, 1, 2);
  }

  @Test
  void acceptsALowerIncarnationOnceTheHigherOneHasExitedOrIsLost() {
    WorkerDescriptor lower = WorkerDescriptor.newBuilder().setWorkerId("worker-0").build();
    WorkerDescriptor higher = lower.toBuilder().setIncarnation(9).build();
    registry.registerWorker(higher, Lifecycle.ACTIVE, nowMillis);
    assertThat(registry.registerWorker(lower, Lifecycle.ACTIVE, nowMillis)).isEmpty();

    registry.recordDisconnection("worker-0", 9, nowMillis);
    registry.recordRefusedConnection("worker-0", 9, nowMillis);
    assertThat(registry.registerWorker(lower, Lifecycle.ACTIVE, nowMillis)).isPresent();

    registry.registerWorker(higher, Lifecycle.ACTIVE, nowMillis);
    advanceTime(36_000, Set.of());
    assertThat(registry.registerWorker(lower, Lifecycle.ACTIVE, nowMillis)).isPresent();
  }

  private void silenceWorkersInSequence(int workerCount) {
    Set<Integer> silentIndexes = new HashSet<>();
    for (int index = 0; index < workerCount; index++) {
      silentIndexes.add(index);
      advanceTime(3_500, silentIndexes);
    }
  }

  private void advanceTime(long durationMillis, Set<Integer> silentIndexes) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += WorkerRegistry.TICK_INTERVAL_MILLIS;
      IntStream.range(0, WORKER_COUNT)
          .filter(index -> !silentIndexes.contains(index))
          .forEach(index -> registry.recordHeartbeat("worker-" + index, 0, nowMillis));
      registry.advanceTime(nowMillis);
    }
  }

  private List<Integer> listSuspectIndexes() {
    return registry.listStatuses().stream()
        .filter(status -> status.getState() == WorkerState.SUSPECT)
        .map(WorkerStatus::index)
        .toList();
  }
}
