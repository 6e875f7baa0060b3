package dev.keelson.execution.expression.function.text;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class TaskRandomTest {
  @Test
  void repeatsValuesOnlyInARerunOfTheSameTask() {
    List<Object> values = drawValues("seed", 1, 2);

    assertThat(values)
        .doesNotHaveDuplicates()
        .isEqualTo(drawValues("seed", 1, 2))
        .doesNotContainAnyElementsOf(drawValues("other", 1, 2))
        .doesNotContainAnyElementsOf(drawValues("seed", 2, 2))
        .doesNotContainAnyElementsOf(drawValues("seed", 1, 1));
    assertThat(drawValues("", 1, 2)).doesNotContainAnyElementsOf(drawValues("", 1, 2));
  }

  private static List<Object> drawValues(String jobSeed, int stageId, int taskIndex) {
    List<Object> values = new ArrayList<>();
    TaskRandom.runTask(
        ByteString.copyFromUtf8(jobSeed),
        stageId,
        taskIndex,
        () -> {
          for (int count = 0; count < 100; count++) {
            UUID uuid = TaskRandom.drawUuid();
            assertThat(List.of(uuid.version(), uuid.variant())).containsExactly(4, 2);
            values.add(uuid);
            values.add(TaskRandom.getGenerator().nextDouble());
          }
        });
    return values;
  }
}
