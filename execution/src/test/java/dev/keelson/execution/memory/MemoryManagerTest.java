package dev.keelson.execution.memory;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.memory.MemoryManager.TaskKind;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MemoryManagerTest {
  private final MemoryManager manager = new MemoryManager(4000, 3200, 2);

  /** Grows a new reservation until it is refused, and returns its size. */
  private static long reserveAll(TaskMemory task) {
    MemoryReservation reservation = task.createReservation("Test");
    long byteCount = 0;
    while (reservation.tryResize(byteCount + 1)) {
      byteCount++;
    }
    return byteCount;
  }

  @Test
  void lendsOnlyUnreservedSpillableMemory() {
    AtomicLong idleBytes = new AtomicLong();
    manager.setIdleBytesListener(idleBytes::set);
    assertThat(idleBytes).hasValue(3200);

    try (MemoryReservation reservation =
        manager.createTaskMemory(TaskKind.BATCH).createReservation("Test")) {
      assertThat(reservation.tryResize(1000)).isTrue();
      assertThat(idleBytes).hasValue(2200);
      reservation.resize(3500);
      assertThat(idleBytes).hasValue(0);
    }
    assertThat(idleBytes).hasValue(3200);
  }

  @Test
  void keepsAShareForATaskThatStartsLater() {
    TaskMemory first = manager.createTaskMemory(TaskKind.BATCH);
    assertThat(reserveAll(first) + reserveAll(first)).isGreaterThan(2000);

    assertThat(reserveAll(manager.createTaskMemory(TaskKind.BATCH))).isGreaterThanOrEqualTo(600);
    assertThat(manager.getReservedBytes()).isLessThanOrEqualTo(3200);
  }

  @Test
  void dividesMemoryByTheWeightsOfTheJobs() {
    manager.setJobWeights(Map.of("light", 0.25));
    TaskMemory task = manager.createTaskMemory(TaskKind.BATCH, "heavy");
    List<TaskMemory> lightTasks =
        Stream.generate(() -> manager.createTaskMemory(TaskKind.BATCH, "light")).limit(4).toList();
    lightTasks.forEach(MemoryManagerTest::reserveAll);

    assertThat(task.getShareBytes()).isEqualTo(1600);
    assertThat(lightTasks).allMatch(lightTask -> lightTask.getShareBytes() == 400);
  }

  @Test
  void leavesMemoryToEveryLaterOperatorOfATask() {
    TaskMemory task = manager.createTaskMemory(TaskKind.BATCH);

    for (int operatorIndex = 0; operatorIndex < 6; operatorIndex++) {
      assertThat(reserveAll(task)).isGreaterThanOrEqualTo(100);
    }
  }

  @Test
  void grantsStreamTasksTheirShareWhileBatchTasksHoldTheirs() {
    TaskMemory stream = manager.createTaskMemory(TaskKind.STREAM);
    reserveAll(manager.createTaskMemory(TaskKind.BATCH));
    reserveAll(manager.createTaskMemory(TaskKind.BATCH));

    assertThat(reserveAll(stream)).isEqualTo(1200);
  }

  @Test
  void refusesUnspillableMemoryOnlyBeyondTheCapacity() {
    MemoryReservation reservation =
        manager.createTaskMemory(TaskKind.BATCH).createReservation("Sort");

    reservation.resize(4000);

    assertThatThrownBy(() -> reservation.resize(4001))
        .hasMessageContaining("Sort needs 4001 bytes");
    assertThat(reservation.tryResize(3999)).isTrue();
  }

  @Test
  void limitsSharedDataAndReleasesATasksMemoryWhenItCloses() {
    MemoryReservation shared = manager.createSharedReservation("Cache");
    TaskMemory task = manager.createTaskMemory(TaskKind.BATCH);
    assertThat(shared.tryResize(2200)).isFalse();
    assertThat(shared.tryResize(1600)).isTrue();
    reserveAll(task);

    task.close();

    assertThat(manager.getReservedBytes()).isEqualTo(1600);
  }
}
