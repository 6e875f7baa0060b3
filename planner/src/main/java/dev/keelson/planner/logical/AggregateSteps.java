package dev.keelson.planner.logical;

import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode.Step;
import dev.keelson.protocol.plan.PlanNode;
import java.util.ArrayList;
import java.util.List;

/** Builds the steps into which an aggregation of decomposable calls is divided. */
public final class AggregateSteps {
  private AggregateSteps() {}

  public static LogicalNode createStep(
      Step step, LogicalNode input, List<Integer> keyColumns, List<AggregateCall> calls) {
    LogicalNode aggregate = Nodes.createAggregate(input, keyColumns, calls);
    PlanNode.Builder operator = aggregate.getOperator().toBuilder();
    operator.getAggregateBuilder().setStep(step);
    if (step == Step.PARTIAL || step == Step.INTERMEDIATE) {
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
