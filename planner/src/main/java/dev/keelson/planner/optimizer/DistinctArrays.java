package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Rewrites {@code ARRAY_DISTINCT(ARRAY_AGG(x))}, which COLLECT_SET stands for, to use {@code
 * ARRAY_AGG(DISTINCT x)}. Both sort the values, but only the latter never builds an array of all.
 */
final class DistinctArrays {
  private DistinctArrays() {}

  static void rewriteAggregates(LogicalPlan plan) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      PlanNode.Builder operator = node.getOperator().toBuilder();
      AggregateNode aggregate = operator.getAggregate();
      for (int index = 0; index < aggregate.getCallsCount(); index++) {
        AggregateCall call = aggregate.getCalls(index);
        if (BuiltInAggregate.getFunction(call) == BuiltInAggregate.ARRAY_AGG
            && call.getOrderList().stream()
                .allMatch(key -> key.getColumnIndex() == call.getArgumentColumns(0))
            && !needsDuplicates(node, aggregate.getKeyColumnsCount() + index, consumers)) {
          operator.getAggregateBuilder().getCallsBuilder(index).setIsDistinct(true);
          node.setOperator(operator);
        }
      }
    }
  }

  private static boolean needsDuplicates(
      LogicalNode node, int column, LogicalPlan.Consumers consumers) {
    return consumers.getEdges(node).stream()
        .map(edge -> edge.consumer())
        .anyMatch(
            consumer -> {
              ProjectNode project = consumer.getOperator().getProject();
              List<Expression> outputs = project.getProjectionsList();
              return !consumer.getOperator().hasProject()
                  || readsDuplicates(project.getCondition(), column)
                  || IntStream.range(0, outputs.size())
                      .filter(index -> readsDuplicates(outputs.get(index), column))
                      .anyMatch(
                          index ->
                              !outputs.get(index).hasColumnIndex()
                                  || needsDuplicates(consumer, index, consumers));
            });
  }

  private static boolean readsDuplicates(Expression value, int column) {
    boolean isDeduplication = Expressions.isCall(value, BuiltInScalar.ARRAY_DISTINCT);
    return value.hasColumnIndex()
        ? value.getColumnIndex() == column
        : Expressions.getArguments(value).stream()
            .filter(argument -> !(isDeduplication && argument.hasColumnIndex()))
            .anyMatch(argument -> readsDuplicates(argument, column));
  }
}
