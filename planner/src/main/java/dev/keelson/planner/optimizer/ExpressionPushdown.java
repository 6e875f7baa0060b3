package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.BitSet;
import java.util.List;

/**
 * Moves the string expressions of a projection into a much smaller input of the join below it,
 * where they are evaluated once per row of that input and the join need not gather their operands.
 */
final class ExpressionPushdown {
  private static final double MIN_ROW_RATIO = 8;

  private final LogicalNode join;
  private final List<Expression> probeColumns;

  /** The smaller input of {@code join} is its probe input. */
  private ExpressionPushdown(LogicalNode join) {
    this.join = join;
    this.probeColumns = join.getInput(0).getColumns();
  }

  static void pushExpressions(LogicalPlan plan, JoinCardinality cardinality) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().hasProject()
          && !node.getOperator().getProject().hasCondition()
          && JoinGraph.isReorderable(node.getInput(0))
          && !consumers.isShared(node.getInput(0))) {
        LogicalNode join = node.getInput(0).copyNode();
        boolean swapsInputs =
            cardinality.estimateRows(join.getInput(1)) < cardinality.estimateRows(join.getInput(0));
        if (swapsInputs) {
          Joins.swapInputs(join);
        }
        if (MIN_ROW_RATIO * cardinality.estimateRows(join.getInput(0))
            <= cardinality.estimateRows(node.getInput(0))) {
          new ExpressionPushdown(join).rewriteProject(node, swapsInputs);
        }
      }
    }
  }

  private void rewriteProject(LogicalNode node, boolean swapsInputs) {
    JoinNode operator = join.getOperator().getJoin();
    List<Expression> outputs =
        node.getOperator().getProject().getProjectionsList().stream()
            .map(output -> Expressions.remapColumns(output, operator::getOutputColumns))
            .toList();
    outputs.forEach(this::addProbeColumns);
    if (probeColumns.size() > getProbeCount()) {
      LogicalNode widened = Joins.widenProbe(join, join.getInput(0).addProject(probeColumns));
      if (swapsInputs) {
        Joins.swapInputs(widened);
      }
      node.replaceWith(
          widened.addProject(List.of(), outputs.stream().map(this::replaceCalls).toList()));
    }
  }

  private int getProbeCount() {
    return join.getInput(0).getColumnCount();
  }

  private void addProbeColumns(Expression expression) {
    List<Expression> arguments = Expressions.getArguments(expression);
    BitSet columns = Expressions.findColumns(expression);
    if (Expressions.getTypes(arguments).contains(Expressions.VARCHAR)
        && !columns.isEmpty()
        && columns.length() <= getProbeCount()
        && Predicates.isTotalFunction(expression)) {
      Nodes.findOrAdd(probeColumns, expression);
    } else {
      arguments.forEach(this::addProbeColumns);
    }
  }

  private Expression replaceCalls(Expression expression) {
    int index = probeColumns.indexOf(expression);
    if (index < 0 && expression.hasColumnIndex()) {
      index = expression.getColumnIndex() + probeColumns.size() - getProbeCount();
    }
    return index >= 0
        ? Expressions.createColumn(index, expression.getType())
        : Expressions.mapArguments(expression, this::replaceCalls);
  }
}
