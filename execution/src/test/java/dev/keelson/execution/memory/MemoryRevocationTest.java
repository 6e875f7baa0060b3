package dev.keelson.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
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
  void failsTheLargerOfTwoTasksThatNeedEachOthersMemory() {
    TaskMemory secondTask = manager.createTaskMemory(TaskKind.BATCH);
    MemoryReservation larger = firstTask.createReservation("Array");
    MemoryReservation smaller = secondTask.createReservation("Join");
    larger.resize(2000);
    smaller.resize(1500);
    CompletableFuture<Void> request = CompletableFuture.runAsync(() -> smaller.resize(3000));

    assertThatThrownBy(() -> larger.resize(3000)).hasMessageContaining("Array needs 3000 bytes");
    firstTask.close();

    request.join();
    assertThat(smaller.getReservedBytes()).isEqualTo(3000);
  }

  private MemoryReservation createSpillableReservation(long byteCount, BooleanSupplier isIdle) {
    MemoryReservation reservation = firstTask.createReservation("Sort", isIdle);
    reservation.setRevocationHandler(() -> reservation.resize(0));
    assertThat(reservation.tryResize(byteCount)).isTrue();
    return reservation;
  }
}
