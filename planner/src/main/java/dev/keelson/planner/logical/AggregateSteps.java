package dev.keelson.planner.logical;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Builds the steps into which an aggregation of decomposable calls is divided. */
public final class AggregateSteps {
  private static final TypeDescriptor WIDE_INTEGER =
      TypeCodec.encodeType(DataType.ofDecimal(DataType.MAX_DECIMAL_PRECISION, 0));

  private static final int MAX_SUMMED_PRECISION = 26;

  private AggregateSteps() {}

  public static LogicalNode createStep(
      Step step, LogicalNode input, List<Integer> keyColumns, List<AggregateCall> calls) {
    LogicalNode aggregate = Nodes.createAggregate(input, keyColumns, calls);
    PlanNode.Builder operator = aggregate.getOperator().toBuilder();
    operator.getAggregateBuilder().setStep(step);
    if (step != Step.SINGLE && step != Step.FINAL) {
      operator
          .clearOutputTypes()
          .addAllOutputTypes(aggregate.getTypes().subList(0, keyColumns.size()));
      for (AggregateCall call : calls) {
        operator.addAllOutputTypes(
            TypeCodec.encodeTypes(AggregateFunctions.getIntermediateTypes(call)));
      }
    }
    aggregate.setOperator(operator);
    return aggregate;
  }

  /** Returns whether {@code node} is an aggregation that can be divided into steps. */
  public static boolean isDecomposable(LogicalNode node) {
    return node.getOperator().hasAggregate()
        && node.getOperator().getAggregate().getCallsList().stream()
            .allMatch(AggregateFunctions::isDecomposable);
  }

  /** Returns whether {@code node} is a step that works on any division of its input. */
  public static boolean isPartial(LogicalNode node) {
    Step step = node.getOperator().getAggregate().getStep();
    return step == Step.PARTIAL || step == Step.PARTIAL_MERGE;
  }

  /**
   * Gives a BIGINT SUM a 128-bit result, because the sum of a subset of its rows may overflow
   * although that of all rows does not. Returns any other {@code call} unchanged.
   */
  public static AggregateCall widenSum(AggregateCall call) {
    return BuiltInAggregate.getFunction(call) == BuiltInAggregate.SUM
            && call.getResultType().equals(Expressions.BIGINT)
        ? call.toBuilder().setResultType(WIDE_INTEGER).build()
        : call;
  }

  /**
   * Returns whether the {@linkplain #widenSum widened} SUM of any subset of up to 10^12 rows is
   * exact and in range.
   */
  public static boolean canSumTwice(AggregateCall call) {
    DataType type = TypeCodec.decodeType(call.getArgumentTypes(0));
    return call.getResultType().equals(Expressions.BIGINT)
        || (type.kind() == TypeKind.DECIMAL && type.precision() <= MAX_SUMMED_PRECISION);
  }

  /** Returns the distinct argument and filter columns of decomposable {@code calls}. */
  public static List<Integer> listOperandColumns(List<AggregateCall> calls) {
    Set<Integer> columns = new LinkedHashSet<>();
    for (AggregateCall call : calls) {
      columns.addAll(call.getArgumentColumnsList());
      call.getOrderList().forEach(key -> columns.add(key.getColumnIndex()));
      if (call.hasFilterColumn()) {
        columns.add(call.getFilterColumn());
      }
    }
    return List.copyOf(columns);
  }

  /** Returns a step over {@code states}, which has {@code keyCount} keys and then the states. */
  public static LogicalNode mergeStates(
      Step step, LogicalNode states, int keyCount, List<AggregateCall> calls) {
    return createStep(step, states, Nodes.listRange(0, keyCount), listMergeCalls(keyCount, calls));
  }

  /** Returns calls that read the state columns that a PARTIAL step emits for {@code calls}. */
  public static List<AggregateCall> listMergeCalls(int keyCount, List<AggregateCall> calls) {
    List<AggregateCall> mergeCalls = new ArrayList<>();
    int column = keyCount;
    for (AggregateCall call : calls) {
      int endColumn = column + AggregateFunctions.getIntermediateTypes(call).size();
      mergeCalls.add(
          call.toBuilder()
              .clearFilterColumn()
              .clearOrder()
              .clearArgumentColumns()
              .addAllArgumentColumns(Nodes.listRange(column, endColumn))
              .build());
      column = endColumn;
    }
    return mergeCalls;
  }
}
