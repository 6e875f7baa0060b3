package dev.keelson.planner.logical;

import dev.keelson.protocol.plan.Expression;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Classifies conditions. */
public final class Predicates {
  private static final Set<String> COMPARISONS =
      Set.of("equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal");
  private static final Set<String> LOGICAL_FUNCTIONS =
      Set.of("and", "or", "not", "in", "is_null", "is_not_null", "is_distinct_from");

  private Predicates() {}

  public static boolean isComparison(Expression expression) {
    return COMPARISONS.stream().anyMatch(name -> Expressions.isCall(expression, name));
  }

  /**
   * Returns the conjuncts that all lists have and that may be evaluated first. One that can fail
   * stays behind the conjuncts that precede it, such as a test for a zero divisor.
   */
  public static List<Expression> findCommonConjuncts(List<List<Expression>> conjunctLists) {
    List<Expression> common = new ArrayList<>();
    for (Expression candidate : conjunctLists.getFirst()) {
      boolean isInfallible = isInfallible(candidate);
      if (conjunctLists.stream()
          .allMatch(
              conjuncts ->
                  conjuncts.contains(candidate)
                      && (isInfallible
                          || common.containsAll(
                              conjuncts.subList(0, conjuncts.indexOf(candidate)))))) {
        common.add(candidate);
      }
    }
    return common;
  }

  /** Returns whether {@code condition} is safe to evaluate on rows that it would not have seen. */
  public static boolean isInfallible(Expression condition) {
    return !condition.hasCall()
        || (Expressions.isCall(condition, "cast") && isWidening(condition))
        || ((isComparison(condition)
                || LOGICAL_FUNCTIONS.stream().anyMatch(name -> Expressions.isCall(condition, name)))
            && Expressions.getArguments(condition).stream().allMatch(Predicates::isInfallible));
  }

  private static boolean isWidening(Expression cast) {
    return cast.getType().equals(Expressions.BIGINT)
        && Expressions.getArguments(cast).getFirst().hasColumnIndex()
        && Expressions.getArguments(cast).getFirst().getType().equals(Expressions.INTEGER);
  }
}
