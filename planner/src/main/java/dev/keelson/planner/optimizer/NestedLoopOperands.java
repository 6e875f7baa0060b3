package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;

/**
 * In a join without keys, computes the operands of a comparison that read only one input once per
 * row of that input, instead of once per pair.
 */
final class NestedLoopOperands {
  private NestedLoopOperands() {}

  static void precomputeOperands(LogicalNode node) {
    JoinNode join = node.getOperator().getJoin();
    if (!join.hasResidualCondition() || join.getProbeKeyColumnsCount() > 0) {
      return;
    }
    List<Expression> conjuncts = Expressions.splitConjuncts(join.getResidualCondition());
    List<Expression> columns = Joins.listInputColumns(node.getInput(0), node.getInput(1));
    int probeCount = node.getInput(0).getColumnCount();
    List<Expression> probeValues = new ArrayList<>(columns.subList(0, probeCount));
    List<Expression> buildValues = new ArrayList<>(columns.subList(probeCount, columns.size()));
    for (Expression comparison : conjuncts.stream().filter(Predicates::isComparison).toList()) {
      for (Expression operand : Expressions.getArguments(comparison)) {
        BitSet read = Expressions.findColumns(operand);
        boolean readsOneInput = read.length() <= probeCount || read.nextSetBit(0) >= probeCount;
        if (!read.isEmpty()
            && readsOneInput
            && Expressions.isDeterministic(operand)
            && !Predicates.needsGuard(operand)) {
          Nodes.findOrAdd(read.length() <= probeCount ? probeValues : buildValues, operand);
        }
      }
    }
    List<Expression> values = Nodes.concatenate(probeValues, buildValues);
    JoinNode.Builder rewritten =
        join.toBuilder()
            .setResidualCondition(replaceValues(join.getResidualCondition(), values))
            .clearOutputColumns();
    join.getOutputColumnsList()
        .forEach(column -> rewritten.addOutputColumns(values.indexOf(columns.get(column))));
    buildValues.replaceAll(value -> Expressions.remapColumns(value, column -> column - probeCount));
    node.replaceWith(
        Joins.createJoin(
            rewritten,
            node.getInput(0).addProject(probeValues),
            node.getInput(1).addProject(buildValues)));
  }

  /** Replaces each part of {@code expression} that is one of {@code values} by its index. */
  private static Expression replaceValues(Expression expression, List<Expression> values) {
    return values.contains(expression)
        ? Expressions.createColumn(values.indexOf(expression), expression.getType())
        : Expressions.mapArguments(expression, argument -> replaceValues(argument, values));
  }
}
