package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.planner.logical.LogicalPlan;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.planner.logical.RepeatedJoinInputs;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.JoinNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Optional;
import java.util.function.IntUnaryOperator;

/**
 * Gives a join on {@code ARRAY_CONTAINS(a.tags, b.id)} a key: each distinct element of the array.
 */
final class MembershipJoins {
  private MembershipJoins() {}

  static void addKeys(LogicalPlan plan, TableStatistics statistics) {
    JoinCardinality cardinality = new JoinCardinality(statistics);
    for (LogicalNode node : plan.listNodes()) {
      if (node.getOperator().getJoin().hasResidualCondition()
          && cardinality.needsFurtherKey(node)) {
        findMembership(node)
            .filter(
                membership ->
                    RepeatedJoinInputs.canRepeatInput(node, membership.arrayInput)
                        && statistics.isRepeatable(node))
            .ifPresent(
                membership ->
                    node.replaceWith(
                        RepeatedJoinInputs.completeJoin(
                            node.copyNode(),
                            List.of(membership.arrayInput),
                            MembershipJoins::unnestArray)));
      }
    }
  }

  private record Membership(Expression conjunct, int arrayInput) {}

  private static Optional<Membership> findMembership(LogicalNode node) {
    int probeCount = node.getInput(0).getColumnCount();
    for (Expression conjunct : Joins.listConjuncts(node)) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      if (Expressions.isCall(conjunct, BuiltInScalar.ARRAY_CONTAINS)
          && operands
              .getFirst()
              .getType()
              .getFields(0)
              .getType()
              .equals(operands.getLast().getType())
          && operands.getLast().getType().getFieldsCount() == 0
          && operands.stream().noneMatch(Predicates::needsGuard)
          && JoinKeys.hasKey(
              List.of(Expressions.createCall(BuiltInScalar.EQUAL, Expressions.BOOLEAN, operands)),
              probeCount)) {
        return Optional.of(
            new Membership(
                conjunct,
                Expressions.findColumns(operands.getFirst()).length() > probeCount ? 1 : 0));
      }
    }
    return Optional.empty();
  }

  private static LogicalNode unnestArray(LogicalNode node) {
    Membership membership = findMembership(node).orElseThrow();
    List<Expression> operands = Expressions.getArguments(membership.conjunct);
    int probeCount = node.getInput(0).getColumnCount();
    LogicalNode[] inputs = node.getInputs().toArray(LogicalNode[]::new);
    LogicalNode arrays = inputs[membership.arrayInput];
    Expression array =
        Expressions.remapColumns(
            operands.getFirst(), column -> column - membership.arrayInput * probeCount);
    inputs[membership.arrayInput] =
        Nodes.createUnnest(
            arrays,
            Expressions.createCall(BuiltInScalar.ARRAY_DISTINCT, array.getType(), array),
            false);
    int addedCount = inputs[0].getColumnCount() - probeCount;
    IntUnaryOperator shift = column -> column < probeCount ? column : column + addedCount;
    Expression element =
        Expressions.createColumn(
            membership.arrayInput * probeCount + arrays.getColumnCount(),
            operands.getLast().getType());
    Expression equality =
        Expressions.createCall(
            BuiltInScalar.EQUAL,
            Expressions.BOOLEAN,
            element,
            Expressions.remapColumns(operands.getLast(), shift));
    JoinNode original = node.getOperator().getJoin();
    LogicalNode join =
        Joins.createJoin(
            original.getType(),
            inputs[0],
            inputs[1],
            Joins.listConjuncts(node).stream()
                .map(
                    conjunct ->
                        conjunct.equals(membership.conjunct)
                            ? equality
                            : Expressions.remapColumns(conjunct, shift))
                .toList());
    JoinKeys.extractKeys(join);
    return join.setName(node.getName())
        .selectColumns(original.getOutputColumnsList().stream().map(shift::applyAsInt).toList());
  }
}
