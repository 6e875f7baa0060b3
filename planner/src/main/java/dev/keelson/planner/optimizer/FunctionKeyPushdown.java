package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.protocol.plan.ProjectNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntFunction;

/**
 * Moves an equality that calls a Java function from a filter into the inner join of which it is a
 * key. {@link FilterPushdown} moves only deterministic conjuncts, because it may copy them.
 */
final class FunctionKeyPushdown {
  private FunctionKeyPushdown() {}

  static void pushKeys(LogicalPlan plan) {
    LogicalPlan.Consumers consumers = plan.findConsumers();
    for (LogicalNode node : plan.listNodes()) {
      ProjectNode project = node.getOperator().getProject();
      List<Expression> conjuncts = new ArrayList<>(Nodes.listConjuncts(project));
      if (conjuncts.removeIf(
          conjunct ->
              !Expressions.isDeterministic(conjunct)
                  && tryAddKey(node.getInput(0), conjunct, consumers))) {
        node.replaceWith(node.getInput(0).addProject(conjuncts, project.getProjectionsList()));
      }
    }
  }

  /**
   * Adds {@code conjunct}, which reads the output of {@code node}, to that join or one below it.
   * Returns whether it did.
   */
  private static boolean tryAddKey(
      LogicalNode node, Expression conjunct, LogicalPlan.Consumers consumers) {
    PlanNode operator = node.getOperator();
    if (consumers.isShared(node)) {
      return false;
    }
    if (operator.hasProject()) {
      IntFunction<Expression> getProjection = operator.getProject()::getProjections;
      return Expressions.findColumns(conjunct).stream()
              .mapToObj(getProjection)
              .allMatch(Expression::hasColumnIndex)
          && tryAddKey(
              node.getInput(0), Expressions.substituteColumns(conjunct, getProjection), consumers);
    }
    if (!operator.hasJoin()) {
      return false;
    }
    JoinNode join = operator.getJoin();
    int probeCount = node.getInput(0).getColumnCount();
    Expression condition = Expressions.remapColumns(conjunct, join::getOutputColumns);
    BitSet columns = Expressions.findColumns(condition);
    if (columns.length() <= probeCount || columns.nextSetBit(0) >= probeCount) {
      int inputIndex = columns.length() <= probeCount ? 0 : 1;
      return !Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)
          && tryAddKey(
              node.getInput(inputIndex),
              Expressions.remapColumns(condition, column -> column - inputIndex * probeCount),
              consumers);
    }
    if (join.getType() != JoinNode.Type.INNER
        || JoinKeys.findKey(condition, probeCount).isEmpty()) {
      return false;
    }
    node.setOperator(
        operator.toBuilder()
            .setJoin(
                join.toBuilder()
                    .setResidualCondition(
                        Expressions.combineConjuncts(
                            Nodes.concatenate(Joins.listConjuncts(node), List.of(condition))))));
    return true;
  }
}
