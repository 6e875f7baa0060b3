package dev.keelson.master.membership;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When silent workers become SUSPECT, in three racks of four. */
class MembershipTest {
  private static final int WORKER_COUNT = 12;

  private final Membership membership = new Membership(MembershipSettings.DEFAULT, 0);
  private long nowMillis;

  @BeforeEach
  void registerWorkers() {
    for (int index = 0; index < WORKER_COUNT; index++) {
      membership.registerWorker(
          WorkerDescriptor.newBuilder()
              .setWorkerId("worker-" + index)
              .setRack("rack-" + index / 4)
              .build(),
          0);
    }
  }

  @Test
  void suspectsASilentRackEarlyAndOtherWorkersAfterTheFullTimeout() {
    advanceTime(1_100, Set.of(0, 1, 2, 3, 4));
    assertThat(listSuspectIndexes()).containsExactly(0, 1, 2, 3);

    advanceTime(2_000, Set.of(4));
    assertThat(listSuspectIndexes()).containsExactly(4);
  }

  @Test
  void suspectsEarlyOnlyTheWorkersThatWentSilentWhenAnotherExited() {
    membership.recordDisconnection("worker-0", 0, nowMillis);
    membership.recordRefusedConnection("worker-0", 0, nowMillis);
    advanceTime(1_500, Set.of(4));
    assertThat(listSuspectIndexes()).containsExactly(0, 4);

    advanceTime(2_000, Set.of(4));
    advanceTime(1_400, Set.of(4, 8));
    assertThat(listSuspectIndexes()).containsExactly(0, 4);
  }

  @Test
  void waitsForTheFullTimeoutIfMostWorkersAreSilent() {
    advanceTime(2_900, Set.of(0, 1, 2, 3, 4, 5, 6, 7));
    assertThat(listSuspectIndexes()).isEmpty();
  }

  @Test
  void acceptsALowerIncarnationOnceTheHigherOneHasExitedOrIsLost() {
    WorkerDescriptor lower = WorkerDescriptor.newBuilder().setWorkerId("worker-0").build();
    WorkerDescriptor higher = lower.toBuilder().setIncarnation(9).build();
    membership.registerWorker(higher, nowMillis);
    assertThat(membership.registerWorker(lower, nowMillis)).isEmpty();

    membership.recordDisconnection("worker-0", 9, nowMillis);
    membership.recordRefusedConnection("worker-0", 9, nowMillis);
    assertThat(membership.registerWorker(lower, nowMillis)).isPresent();

    membership.registerWorker(higher, nowMillis);
    advanceTime(36_000, Set.of());
    assertThat(membership.registerWorker(lower, nowMillis)).isPresent();
  }

  private void advanceTime(long durationMillis, Set<Integer> silentIndexes) {
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += Membership.TICK_INTERVAL_MILLIS;
      IntStream.range(0, WORKER_COUNT)
          .filter(index -> !silentIndexes.contains(index))
          .forEach(index -> membership.recordHeartbeat("worker-" + index, 0, nowMillis));
      membership.advanceTime(nowMillis);
    }
  }

  private List<Integer> listSuspectIndexes() {
    return membership.getMembers().stream()
        .filter(member -> member.state() == WorkerState.SUSPECT)
        .map(Member::index)
        .toList();
  }
}
