package dev.keelson.execution.expression;

import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createColumn;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.function.ScalarFunction;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.execution.memory.MemoryManager;
import dev.keelson.execution.memory.TaskMemory;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.ProjectNode;
import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

public class ExpressionMemoryTest {
  private static final DataType ARRAY = DataType.ofArray(DataType.BIGINT);
  private static final Expression SIZE = createColumn(0, DataType.BIGINT);
  private static final Expression DISTINCT_NUMBERS =
      createCall(
          "array_distinct",
          ARRAY,
          createCall("sequence_v2", ARRAY, createConstant(DataType.BIGINT, 1), SIZE));

  @TempDir Path directory;

  public static final class RepeatText implements ScalarFunction {
    public String evaluate(long count) {
      return "x".repeat((int) count);
    }
  }

  /** Returns the output row count on a worker with 64 MiB. */
  private int projectRows(Expression expression, long... sizes) {
    TaskMemory memory =
        new MemoryManager(64 << 20, 1).createTaskMemory(MemoryManager.TaskKind.BATCH);
    AtomicInteger rowCount = new AtomicInteger();
    try (TaskContext context =
        new TaskContext(
            JobSettings.getDefaultInstance(), getClass().getClassLoader(), memory, directory)) {
      new ProjectOperator(
              ProjectNode.newBuilder().addProjections(expression).build(),
              context,
              batch -> rowCount.addAndGet(batch.getRowCount()))
          .addBatch(0, new RowBatch(sizes.length, new LongColumn(sizes.length, sizes, null)));
    }
    return rowCount.get();
  }

  private void assertOutOfMemory(Expression expression, long... sizes) {
    assertThatThrownBy(() -> projectRows(expression, sizes))
        .isInstanceOfSatisfying(
            KeelsonException.class,
            e -> assertThat(e.getErrorCode()).isEqualTo(ErrorCode.OUT_OF_MEMORY));
  }

  @Test
  void releasesMemoryOfEachRow() {
    assertThat(projectRows(DISTINCT_NUMBERS, LongStream.range(700_000, 700_010).toArray()))
        .isEqualTo(10);
  }

  @Test
  void failsForOneValueThatNeedsTooMuchMemory() {
    assertOutOfMemory(DISTINCT_NUMBERS, 6_000_000);
  }

  @Test
  void failsForLargeResultsOfJavaFunctionThatFollowSmallOnes() {
    Expression.Builder call = createCall("repeat_text", DataType.VARCHAR, SIZE).toBuilder();
    call.getCallBuilder().setClassName(RepeatText.class.getName());
    assertOutOfMemory(
        call.build(),
        LongStream.range(0, 1000).map(index -> index < 300 ? 1 : 10_000_000).toArray());
  }

  @Test
  void failsForLargeValuesThatFollowSmallOnes() {
    assertOutOfMemory(
        createCall(
            "repeat", DataType.VARCHAR, createConstant(DataType.VARCHAR, "0123456789"), SIZE),
        LongStream.range(0, 1000).map(index -> index < 50 ? 1 : 1_000_000).toArray());
  }
}
