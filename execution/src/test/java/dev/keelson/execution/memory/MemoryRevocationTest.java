package dev.keelson.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(30)
class MemoryRevocationTest {
  private final MemoryManager manager = new MemoryManager(4000, 3200, 1);
  private final TaskMemory firstTask = manager.createTaskMemory(TaskKind.BATCH);

  @Test
  void spillsAnIdleOperatorForTheUnspillableMemoryOfAnother() {
    MemoryReservation sort = createSpillableReservation(2400, () -> true);
    firstTask.createReservation("Array").resize(3000);

    assertThat(sort.getReservedBytes()).isZero();
  }

  @Test
  void neverSpillsAnOperatorThatIsExecuting() {
    MemoryReservation sort = createSpillableReservation(2400, () -> false);

    assertThatThrownBy(() -> firstTask.createReservation("Array").resize(3000))
        .hasMessageContaining("Array needs 3000 bytes");
    assertThat(sort.getReservedBytes()).isEqualTo(2400);
  }

  @Test
  void spillsTheLargestOperatorForAMuchSmallerOne() {
    MemoryReservation largest = createSpillableReservation(2400, () -> true);
    MemoryReservation medium = createSpillableReservation(600, () -> true);
    assertThat(medium.tryResize(700)).isFalse();

    createSpillableReservation(400, () -> false);

    assertThat(largest.getReservedBytes()).isZero();
    assertThat(medium.getReservedBytes()).isEqualTo(600);
  }

  @Test
  void revokesWhatExceedsAnEqualShareWhenAnotherTaskIsRefused() {
    createSpillableReservation(2400, () -> true);
    MemoryReservation second = manager.createTaskMemory(TaskKind.BATCH).createReservation("Join");
    assertThat(second.tryResize(1000)).isFalse();

    firstTask.revokeRequestedMemory();

    assertThat(second.tryResize(1000)).isTrue();
  }

  @ParameterizedTest
  @EnumSource
  void waitsUntilAnotherTaskHasSpilled(TaskKind kind) {
    MemoryReservation sort = createSpillableReservation(2400, () -> true);
    CompletableFuture<Void> request =
        CompletableFuture.runAsync(
            () -> manager.createTaskMemory(kind).createReservation("Array").resize(3000));
    while (!request.isDone()) {
      firstTask.revokeRequestedMemory();
    }

    assertThat(request).isCompleted();
    assertThat(sort.getReservedBytes()).isZero();
  }

  @Test
  void failsExactlyOneOfTwoTasksThatNeedEachOthersMemory() {
    Map<TaskMemory, MemoryReservation> reservations = new HashMap<>();
    for (TaskMemory task : List.of(firstTask, manager.createTaskMemory(TaskKind.BATCH))) {
      reservations.put(task, task.createReservation("Array"));
      reservations.get(task).resize(1500);
    }
    List<CompletableFuture<Boolean>> outcomes = new ArrayList<>();
    reservations.forEach(
        (task, reservation) ->
            outcomes.add(
                CompletableFuture.runAsync(
                        () -> {
                          try (task) {
                            reservation.resize(3000);
                          }
                        },
                        Thread::startVirtualThread)
                    .handle((_, error) -> error == null)));

    assertThat(outcomes).map(CompletableFuture::join).containsExactlyInAnyOrder(true, false);
  }

  private MemoryReservation createSpillableReservation(long byteCount, BooleanSupplier isIdle) {
    MemoryReservation reservation = firstTask.createReservation("Sort", isIdle);
    reservation.setRevocationHandler(() -> reservation.resize(0));
    assertThat(reservation.tryResize(byteCount)).isTrue();
    return reservation;
  }
}
