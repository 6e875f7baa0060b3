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
      List<Expression> conjuncts = Nodes.listConjuncts(project);
      List<Expression> retained = new ArrayList<>();
      for (Expression conjunct : conjuncts) {
        if (Expressions.isDeterministic(conjunct)) {
          retained.add(conjunct);
          continue;
        }
        // FilterPushdown moves the earlier conjuncts only if they are deterministic.
        boolean movesGuards = !retained.stream().allMatch(Expressions::isDeterministic);
        if (!tryAddKey(node.getInput(0), conjunct, movesGuards ? retained : List.of(), consumers)) {
          retained.add(conjunct);
        } else if (movesGuards) {
          retained.clear();
        }
      }
      if (retained.size() < conjuncts.size()) {
        node.replaceWith(node.getInput(0).addProject(retained, project.getProjectionsList()));
      }
    }
  }

  /**
   * Adds {@code guards} and {@code conjunct}, which read the output of {@code node}, to that join
   * or one below it, unless it has a key. Returns whether it did. A guard may fail, so it moves
   * below no other filter or join.
   */
  private static boolean tryAddKey(
      LogicalNode node,
      Expression conjunct,
      List<Expression> guards,
      LogicalPlan.Consumers consumers) {
    PlanNode operator = node.getOperator();
    if (consumers.isShared(node)) {
      return false;
    }
    List<Expression> moved = Nodes.concatenate(guards, List.of(conjunct));
    if (operator.hasProject()) {
      IntFunction<Expression> getProjection = operator.getProject()::getProjections;
      return Nodes.listConjuncts(operator.getProject()).stream()
              .allMatch(filter -> guards.isEmpty() && Expressions.isDeterministic(filter))
          && Expressions.findColumns(moved).stream()
              .mapToObj(getProjection)
              .allMatch(Expression::hasColumnIndex)
          && tryAddKey(
              node.getInput(0),
              Expressions.substituteColumns(conjunct, getProjection),
              Expressions.substituteAll(guards, getProjection),
              consumers);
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
      return guards.isEmpty()
          && !Joins.emitsUnmatchedRows(join.getType(), 1 - inputIndex)
          && tryAddKey(
              node.getInput(inputIndex),
              Expressions.remapColumns(condition, column -> column - inputIndex * probeCount),
              guards,
              consumers);
    }
    if (join.getType() != JoinNode.Type.INNER
        || JoinKeys.hasKey(Joins.listConjuncts(node), probeCount)
        || JoinKeys.findKey(condition, probeCount).isEmpty()) {
      return false;
    }
    List<Expression> conjuncts = Joins.listConjuncts(node);
    moved.forEach(term -> conjuncts.add(Expressions.remapColumns(term, join::getOutputColumns)));
    node.setOperator(
        operator.toBuilder()
            .setJoin(
                join.toBuilder().setResidualCondition(Expressions.combineConjuncts(conjuncts))));
    return true;
  }
}
