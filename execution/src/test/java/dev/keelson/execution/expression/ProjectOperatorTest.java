package dev.keelson.execution.expression;

import static dev.keelson.execution.expression.TestExpressions.createCall;
import static dev.keelson.execution.expression.TestExpressions.createColumn;
import static dev.keelson.execution.expression.TestExpressions.createConstant;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.TestPlans;
import dev.keelson.execution.fragment.TaskContext;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.read.RowFilter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProjectOperatorTest {
  private static List<RowBatch> projectRows(ProjectNode.Builder node, RowBatch batch) {
    List<RowBatch> outputs = new ArrayList<>();
    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES)) {
      new ProjectOperator(node.build(), context, outputs::add).addBatch(0, batch);
    }
    return outputs;
  }

  @Test
  void evaluatesProjectionsOnlyForRowsThatPassTheFilter() {
    Expression column = createColumn(0, DataType.BIGINT);
    ProjectNode.Builder node =
        ProjectNode.newBuilder()
            .setCondition(
                createCall(
                    "not_equal", DataType.BOOLEAN, column, createConstant(DataType.BIGINT, 0)))
            .addProjections(
                createCall("divide", DataType.BIGINT, createConstant(DataType.BIGINT, 12), column));

    List<RowBatch> outputs =
        projectRows(node, new RowBatch(3, new LongColumn(3, new long[] {4, 0, -6}, null)));

    assertThat(ColumnValues.getRows(List.of(DataType.BIGINT), outputs.getFirst()))
        .containsExactly(List.of(3L), List.of(-2L));
  }

  @Test
  void offersOnlyConjunctsBeforeTheFirstFallibleOneAsRowFilters() {
    Expression ten = createConstant(DataType.BIGINT, 10);
    Expression zero = createConstant(DataType.BIGINT, 0);
    Expression quotient =
        createCall("divide", DataType.BIGINT, ten, createColumn(1, DataType.BIGINT));
    Expression condition =
        createCall(
            "and",
            DataType.BOOLEAN,
            createCall("greater", DataType.BOOLEAN, createColumn(2, DataType.BIGINT), zero),
            createCall("less", DataType.BOOLEAN, createColumn(2, DataType.BIGINT), ten),
            createCall("less", DataType.BOOLEAN, quotient, ten),
            createCall("less", DataType.BOOLEAN, createColumn(0, DataType.BIGINT), ten));
    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES)) {
      List<RowFilter> filters =
          new ProjectOperator(
                  ProjectNode.newBuilder().setCondition(condition).build(), context, _ -> {})
              .createRowFilters();
      RowBatch batch = new RowBatch(3, new LongColumn(3, new long[] {0, 5, 10}, null));
      int[] selectedRowIndexes = new int[3];

      assertThat(filters).map(RowFilter::columnIndexes).containsExactly(List.of(2));
      assertThat(filters.getFirst().selector().selectRows(batch, selectedRowIndexes)).isOne();
      assertThat(selectedRowIndexes).startsWith(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"%a_c%, !, 1", "%a!%, !, 1", "%a!, !, 0", "%a%, !!, 0"})
  void offersLikeAsRowFilterOnlyIfItsPatternIsValid(String pattern, String escape, int count) {
    Expression condition =
        createCall(
            "like",
            DataType.BOOLEAN,
            createColumn(0, DataType.VARCHAR),
            createConstant(DataType.VARCHAR, pattern),
            createConstant(DataType.VARCHAR, escape));
    try (TaskContext context = TestPlans.createContext(TestPlans.UNLIMITED_BYTES)) {
      assertThat(RowFilters.createFilters(condition, context)).hasSize(count);
    }
  }

  @Test
  void copiesWidenedDecimalsBeforeTheInputArrayIsReused() {
    DataType wideType = DataType.ofDecimal(38, 0);
    long[] values = {7};
    List<RowBatch> outputs =
        projectRows(
            ProjectNode.newBuilder()
                .addProjections(createCall("cast", wideType, createColumn(0, DataType.BIGINT))),
            new RowBatch(1, new LongColumn(1, values, null)));

    RowBatch copy = outputs.getFirst().copyReusableArrays();
    values[0] = 8;

    assertThat(ColumnValues.getRows(List.of(wideType), copy)).hasToString("[[7]]");
  }

  @Test
  void keepsWidenedDecimalsForRetainingConsumerWhenFilterPassesAllRows() {
    DataType wideType = DataType.ofDecimal(38, 0);
    Expression column = createColumn(0, DataType.BIGINT);
    ProjectNode.Builder node =
        ProjectNode.newBuilder()
            .setCondition(
                createCall("greater", DataType.BOOLEAN, column, createConstant(DataType.BIGINT, 0)))
            .addProjections(createCall("cast", wideType, column));
    ArrayArena arena = ArrayArena.createReusing();
    RowBatch input =
        new RowBatch(2, new LongColumn(2, new long[] {6, 7}, null))
            .gather(new int[] {1}, 0, 1, arena);
    List<RowBatch> outputs = projectRows(node, input);

    input.getLongColumn(0).getValues()[0] = 8;

    assertThat(ColumnValues.getRows(List.of(wideType), outputs.getFirst())).hasToString("[[7]]");
  }

  @Test
  void dividesABatchWhoseResultsAreLarge() {
    Column text =
        ColumnValues.createColumn(
            DataType.VARCHAR, IntStream.range(100, 400).mapToObj(String::valueOf).toList());
    int[] rowIndexes = IntStream.range(0, 600).map(index -> index % 300).toArray();
    Expression repeated =
        createCall(
            "repeat",
            DataType.VARCHAR,
            createColumn(0, DataType.VARCHAR),
            createConstant(DataType.INTEGER, 50_000));

    List<RowBatch> outputs =
        projectRows(
            ProjectNode.newBuilder().addProjections(repeated),
            new RowBatch(600, text.gather(rowIndexes, 0, 600)));

    assertThat(outputs.stream().mapToInt(RowBatch::getRowCount).sum()).isEqualTo(600);
    assertThat(outputs)
        .allMatch(batch -> batch.getRetainedBytes() <= 2L * RowBatch.TARGET_BYTE_COUNT);
  }
}
