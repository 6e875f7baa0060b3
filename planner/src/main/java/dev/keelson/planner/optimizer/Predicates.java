package dev.keelson.planner.optimizer;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.protocol.plan.Expression;
import java.util.Set;

/** Classifies conditions. */
final class Predicates {
  private static final Set<String> COMPARISONS =
      Set.of("equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal");
  private static final Set<String> LOGICAL_FUNCTIONS =
      Set.of("and", "or", "not", "in", "is_null", "is_not_null", "is_distinct_from");

  private Predicates() {}

  static boolean isComparison(Expression expression) {
    return COMPARISONS.stream().anyMatch(name -> Expressions.isCall(expression, name));
  }

  /** Returns whether {@code condition} is safe to evaluate on rows that it would not have seen. */
  static boolean isInfallible(Expression condition) {
    return !condition.hasCall()
        || ((isComparison(condition)
                || LOGICAL_FUNCTIONS.stream().anyMatch(name -> Expressions.isCall(condition, name)))
            && Expressions.getArguments(condition).stream().allMatch(Predicates::isInfallible));
  }
}
