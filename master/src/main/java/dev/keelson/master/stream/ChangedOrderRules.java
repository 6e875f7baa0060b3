package dev.keelson.master.stream;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.stream.Bodies;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.Stage;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;

/**
 * Finds operators whose state columns, or whose position in the plan, f316c2a may have ordered
 * differently. It collected the calls and subqueries of all conditions of a CASE before those of
 * its results, and those of a window's order before those of its arguments. It also ordered
 * successive windows differently.
 */
final class ChangedOrderRules {
  private ChangedOrderRules() {}

  static boolean mayAffectOperator(StreamPlan plan, StatefulOperator operator) {
    PlanNode node = operator.getNode();
    boolean hasSeveralCalls = hasSeveralCalls(node);
    boolean followsJoin =
        hasKind(node, "join")
            && operator.listUpstreamNodes(plan).stream()
                .skip(1)
                .anyMatch(upstream -> hasKind(upstream, "join"));
    for (Stage stage : plan.getStagesList()) {
      for (int nodeIndex = 0; nodeIndex < stage.getFragment().getNodesCount(); nodeIndex++) {
        PlanNode consumer = stage.getFragment().getNodes(nodeIndex);
        boolean mayReorder =
            hasKind(consumer, "window")
                ? hasSeveralCalls || hasKind(node, "window")
                : (hasSeveralCalls || followsJoin)
                    && Nodes.listExpressions(consumer.getProject()).stream()
                        .anyMatch(ChangedOrderRules::hasReorderedCase);
        if (mayReorder
            && !consumer.equals(node)
            && StatefulOperator.listUpstreamNodes(plan, stage.getStageId(), nodeIndex)
                .contains(node)) {
          return true;
        }
      }
    }
    return false;
  }

  private static boolean hasSeveralCalls(PlanNode node) {
    return Bodies.decodeBody(node.getStream().getIncremental().getBody()).getNodesList().stream()
        .anyMatch(
            step -> step.getAggregate().getCallsCount() + step.getWindow().getCallsCount() > 1);
  }

  /** Returns whether a result that reads a column precedes a condition of its CASE. */
  private static boolean hasReorderedCase(Expression expression) {
    List<Expression> arguments = Expressions.getArguments(expression);
    if (Expressions.isCall(expression, BuiltInScalar.CASE)) {
      for (int index = 1; index < arguments.size() - 2; index += 2) {
        if (!Expressions.findColumns(arguments.get(index)).isEmpty()) {
          return true;
        }
      }
    }
    return arguments.stream().anyMatch(ChangedOrderRules::hasReorderedCase);
  }

  private static boolean hasKind(PlanNode node, String kind) {
    return StatefulOperator.getKind(node.getStream().getOperatorId()).equals(kind);
  }
}
