package dev.keelson.planner.optimizer;

import dev.keelson.planner.expression.Simplifier;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Joins;
import dev.keelson.planner.logical.LogicalNode;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.PlanNode;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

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
    return mergeNullTests(
        pruned.equals(condition) ? condition : Simplifier.simplifyExpression(pruned));
  }

  /**
   * Rewrites {@code a = b OR (a IS NULL AND b IS NULL)} to {@code a IS NOT DISTINCT FROM b}, which
   * can be a join key. It is false where the original is NULL, so it must not be below a NOT.
   */
  private static Expression mergeNullTests(Expression condition) {
    if (Expressions.isCall(condition, BuiltInScalar.AND)) {
      return Expressions.mapArguments(condition, ConditionNormalizer::mergeNullTests);
    }
    List<Expression> disjuncts = Expressions.splitOperands(condition, BuiltInScalar.OR);
    List<Expression> merged = new ArrayList<>(disjuncts);
    for (Expression equality : disjuncts) {
      List<Expression> operands = Expressions.getArguments(equality);
      if (disjuncts.size() > 1
          && Expressions.isCall(equality, BuiltInScalar.EQUAL)
          && Expressions.isDeterministic(equality)
          && operands.getFirst().getType().getFieldsCount() == 0
          && merged.removeIf(disjunct -> testsBothForNull(disjunct, operands))) {
        Collections.replaceAll(
            merged,
            equality,
            Joins.createNullSafeEquality(operands.getFirst(), operands.getLast()));
      }
    }
    return merged.equals(disjuncts) ? condition : Expressions.combineDisjuncts(merged);
  }

  private static boolean testsBothForNull(Expression condition, List<Expression> operands) {
    List<Expression> tests = Expressions.splitConjuncts(condition);
    return tests.stream().allMatch(test -> Expressions.isCall(test, BuiltInScalar.IS_NULL))
        && removeCasts(tests.stream().map(test -> test.getCall().getArguments(0)).toList())
            .equals(removeCasts(operands));
  }

  /** The result of a CAST is NULL exactly if its argument is. */
  private static Set<Expression> removeCasts(List<Expression> values) {
    return values.stream()
        .map(
            value ->
                Expressions.isCall(value, BuiltInScalar.CAST)
                    ? value.getCall().getArguments(0)
                    : value)
        .collect(Collectors.toSet());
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
