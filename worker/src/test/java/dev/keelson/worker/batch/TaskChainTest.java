package dev.keelson.worker.batch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptResult;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TaskChainTest {
  private final List<Attempt> attempts =
      IntStream.range(0, 5).mapToObj(TaskChainTest::createAttempt).toList();
  private final List<Integer> startedTasks = new ArrayList<>();
  private final List<Integer> cancelledTasks = new ArrayList<>();
  private final TaskChain chain = new TaskChain(attempts, this::createBody);
  private IntConsumer taskAction = _ -> {};

  @Test
  void returnsTheLastOutcomeAndKeepsTheEarlierOnes() {
    assertThat(getTaskIndex(chain.runBody())).isEqualTo(4);
    assertThat(chain.stopChain()).map(TaskChainTest::getTaskIndex).containsExactly(0, 1, 2, 3);
  }

  @Test
  void attributesAFailureToItsTaskAndStartsNoOther() {
    taskAction = index -> Objects.checkIndex(index, 2);

    assertThatThrownBy(chain::runBody).isInstanceOf(IndexOutOfBoundsException.class);

    assertThat(chain.getCurrentAttempt()).isEqualTo(attempts.get(2));
    assertThat(chain.stopChain()).map(TaskChainTest::getTaskIndex).containsExactly(0, 1);
    assertThat(startedTasks).containsExactly(0, 1, 2);
  }

  @Test
  void cancelsOnlyTheCurrentTaskAndStartsNoOther() {
    taskAction =
        index -> {
          if (index == 1) {
            chain.cancelBody();
          }
        };

    assertThat(getTaskIndex(chain.runBody())).isEqualTo(1);

    assertThat(cancelledTasks).containsExactly(1);
    assertThat(startedTasks).containsExactly(0, 1);
  }

  private static Attempt createAttempt(int taskIndex) {
    return new Attempt(
        Assignment.newBuilder().setAttempt(AttemptId.newBuilder().setTaskIndex(taskIndex)).build(),
        null);
  }

  private static int getTaskIndex(AttemptOutcome.Succeeded outcome) {
    return outcome.result().getAttempt().getTaskIndex();
  }

  private AttemptBody createBody(Attempt attempt) {
    int taskIndex = attempt.getId().getTaskIndex();
    return new AttemptBody() {
      @Override
      public AttemptOutcome.Succeeded runBody() {
        startedTasks.add(taskIndex);
        taskAction.accept(taskIndex);
        return new AttemptOutcome.Succeeded(
            AttemptResult.newBuilder().setAttempt(attempt.getId()).build(), null, Map.of());
      }

      @Override
      public void cancelBody() {
        cancelledTasks.add(taskIndex);
      }
    };
  }
}
