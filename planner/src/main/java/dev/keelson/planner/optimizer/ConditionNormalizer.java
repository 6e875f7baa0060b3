package dev.keelson.planner.optimizer;

import dev.keelson.planner.expression.Simplifier;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;

/**
 * Gives the filters and join conditions of a batch job the forms that later rules recognize. A
 * stream job keeps its conditions, because their positions determine its state.
 */
final class ConditionNormalizer {
  private ConditionNormalizer() {}

  static void normalizeConditions(LogicalNode node) {
    PlanNode.Builder operator = node.getOperator().toBuilder();
    if (operator.getProject().hasCondition()) {
      operator
          .getProjectBuilder()
          .setCondition(normalizeCondition(operator.getProject().getCondition()));
    } else if (operator.getJoin().hasResidualCondition()) {
      operator
          .getJoinBuilder()
          .setResidualCondition(normalizeCondition(operator.getJoin().getResidualCondition()));
    }
    node.setOperator(operator);
  }

  private static Expression normalizeCondition(Expression condition) {
    Expression pruned = removeUnreachableBranches(condition);
    return pruned.equals(condition) ? condition : Simplifier.simplifyExpression(pruned);
  }

  /**
   * Removes the leading branches of each CASE whose conditions are constant. Trino's functions
   * check their arguments in such branches.
   */
  private static Expression removeUnreachableBranches(Expression original) {
    Expression value =
        Expressions.mapArguments(original, ConditionNormalizer::removeUnreachableBranches);
    if (!Expressions.isCall(value, BuiltInScalar.CASE)) {
      return value;
    }
    List<Expression> terms = Expressions.getArguments(value);
    while (terms.size() > 1) {
      Expression test = Simplifier.simplifyExpression(terms.getFirst());
      if (test.equals(Expressions.TRUE)) {
        return terms.get(1);
      }
      if (!test.hasLiteral()
          && !Expressions.splitOperands(test, BuiltInScalar.AND)
              .getFirst()
              .equals(Expressions.FALSE)) {
        return value.toBuilder()
            .setCall(value.getCall().toBuilder().clearArguments().addAllArguments(terms))
            .build();
      }
      terms = terms.subList(2, terms.size());
    }
    return terms.getFirst();
  }
}
