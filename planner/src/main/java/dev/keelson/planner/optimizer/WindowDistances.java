package dev.keelson.planner.optimizer;

import dev.keelson.planner.expression.Coercions;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.OptionalLong;

/**
 * Records the constant distances of LAG and LEAD, which are columns of the window's input. The
 * stage planner needs them after an exchange has separated the window from the projection of those
 * columns.
 */
final class WindowDistances {
  private WindowDistances() {}

  static void annotateWindow(LogicalNode node) {
    if (!node.getOperator().hasWindow()) {
      return;
    }
    PlanNode.Builder operator = node.getOperator().toBuilder();
    for (WindowCall.Builder call : operator.getWindowBuilder().getCallsBuilderList()) {
      BuiltInAggregate function = BuiltInAggregate.getFunction(call.getFunction());
      if ((function == BuiltInAggregate.LAG || function == BuiltInAggregate.LEAD)
          && call.getFunction().getArgumentColumnsCount() > 1) {
        findConstant(node.getInput(0), call.getFunction().getArgumentColumns(1))
            .ifPresent(call::setConstantDistance);
      }
    }
    node.setOperator(operator);
  }

  private static OptionalLong findConstant(LogicalNode node, int column) {
    if (node.getOperator().hasWindow() && column < node.getInput(0).getColumnCount()) {
      return findConstant(node.getInput(0), column);
    }
    if (!node.getOperator().hasProject()) {
      return OptionalLong.empty();
    }
    Expression value = node.getOperator().getProject().getProjections(column);
    if (Expressions.isCall(value, BuiltInScalar.CAST)) {
      value = Expressions.getArguments(value).getFirst();
    }
    if (!Coercions.isInteger(Coercions.getType(value))) {
      return OptionalLong.empty();
    }
    if (value.hasColumnIndex()) {
      return findConstant(node.getInput(0), value.getColumnIndex());
    }
    return value.getLiteral().hasLongValue()
        ? OptionalLong.of(value.getLiteral().getLongValue())
        : OptionalLong.empty();
  }
}
