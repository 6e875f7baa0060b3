package dev.keelson.master.scheduler;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ScanQueueTest {
  @ParameterizedTest
  @ValueSource(ints = {4, 12, 100})
  void givesEqualWorkersTheSameFractionOfAnyTaskCount(int taskCount) {
    ScanQueue queue = createQueue(taskCount);

    for (int turn = 0; turn < taskCount; turn++) {
      int workerIndex = 3 - turn % 4;
      int taskIndex = queue.removeTask(workerIndex / 4.0, (workerIndex + 1) / 4.0);

      assertThat(4 * taskIndex / taskCount).isEqualTo(workerIndex);
    }
    assertThat(queue.isEmpty()).isTrue();
  }

  @Test
  void takesTheOtherSharesFromTheirEnds() {
    ScanQueue queue = createQueue(8);
    List<Integer> taskIndexes = new ArrayList<>();

    while (!queue.isEmpty()) {
      taskIndexes.add(queue.removeTask(0.25, 0.5));
    }

    assertThat(taskIndexes).containsExactly(2, 3, 1, 0, 7, 6, 5, 4);
  }

  private static ScanQueue createQueue(int taskCount) {
    ScanQueue queue = new ScanQueue(taskCount);
    IntStream.range(0, taskCount).forEach(queue::addTask);
    return queue;
  }
}
