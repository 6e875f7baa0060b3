package dev.keelson.planner.migration;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Set;

/**
 * Finds a COUNT that f316c2a may have merged with COUNT(*). That release took the result of nearly
 * any function of values that are never NULL as never NULL.
 */
public final class MergedCounts {
  private MergedCounts() {}

  public static boolean mayAffectNode(LogicalNode node) {
    List<AggregateCall> counts =
        node.getOperator().getAggregate().getCallsList().stream()
            .filter(
                call ->
                    BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT
                        && !call.getIsDistinct())
            .filter(
                call ->
                    call.getArgumentColumnsList().stream()
                        .allMatch(
                            column ->
                                isComputed(node.getInput(0), column)
                                    && mayBeNotNull(node.getInput(0), column)))
            .map(call -> call.toBuilder().clearArgumentColumns().clearArgumentTypes().build())
            .toList();
    return Set.copyOf(counts).size() < counts.size();
  }

  private static boolean isComputed(LogicalNode node, int column) {
    return node.getOperator().hasProject()
        && node.getOperator().getProject().getProjections(column).hasCall();
  }

  private static boolean mayBeNotNull(LogicalNode node, int column) {
    return node.getOperator().hasProject()
        ? mayBeNotNull(node.getInput(0), node.getOperator().getProject().getProjections(column))
        : !node.getOperator().hasScan();
  }

  private static boolean mayBeNotNull(LogicalNode input, Expression expression) {
    if (expression.hasColumnIndex()) {
      return mayBeNotNull(input, expression.getColumnIndex());
    }
    List<Expression> arguments = Expressions.getArguments(expression);
    if (Expressions.isCall(expression, BuiltInScalar.COALESCE)) {
      return arguments.stream().anyMatch(argument -> mayBeNotNull(input, argument));
    }
    return !Expressions.isNull(expression)
        && !Expressions.isCall(expression, BuiltInScalar.NULLIF)
        && arguments.stream().allMatch(argument -> mayBeNotNull(input, argument));
  }
}
