package dev.keelson.planner.logical;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Classifies conditions. */
public final class Predicates {
  private static final Set<String> COMPARISONS =
      Set.of("equal", "not_equal", "less", "less_or_equal", "greater", "greater_or_equal");
  private static final Set<String> LOGICAL_FUNCTIONS =
      Set.of("and", "or", "not", "in", "is_null", "is_not_null", "is_distinct_from");

  private static final String TOLERANT_FUNCTION = "true_or_failing";

  /** The functions that are undefined for some ordinary values. */
  private static final Set<String> PARTIAL_FUNCTIONS =
      Set.of(
          """
          ln log log2 log10 log1p sqrt power pow asin acos chr to_date to_timestamp make_date \
          make_timestamp from_hex unhex from_base64 url_decode"""
              .split(" ", 0));

  private static final Set<String> DIVISIONS = Set.of("divide", "modulo", "div");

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
        || isTolerant(condition)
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

  /**
   * Returns whether a query may rely on a join or an earlier condition to keep invalid values from
   * {@code expression}. An overflow in arithmetic does not count.
   */
  public static boolean needsGuard(Expression expression) {
    String name = expression.getCall().getFunctionName();
    List<Expression> arguments = Expressions.getArguments(expression);
    return PARTIAL_FUNCTIONS.contains(name)
        || (DIVISIONS.contains(name) && !arguments.getLast().hasLiteral())
        || (name.equals("cast")
            && canCastFail(arguments.getFirst().getType(), expression.getType()))
        || (!isTolerant(expression) && arguments.stream().anyMatch(Predicates::needsGuard));
  }

  private static boolean canCastFail(TypeDescriptor source, TypeDescriptor target) {
    return source.equals(Expressions.VARCHAR)
        || countIntegerDigits(source) > countIntegerDigits(target);
  }

  private static int countIntegerDigits(TypeDescriptor type) {
    return switch (Expressions.getTypeKind(type)) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INTEGER -> 10;
      case BIGINT -> 19;
      case DECIMAL -> type.getPrecision() - type.getScale();
      default -> Integer.MAX_VALUE;
    };
  }

  /**
   * Returns a condition that cannot fail, and that is true wherever {@code condition} is or fails.
   */
  public static Expression tolerateFailure(Expression condition) {
    return Expressions.createCall(TOLERANT_FUNCTION, Expressions.BOOLEAN, condition);
  }

  static boolean isTolerant(Expression condition) {
    return Expressions.isCall(condition, TOLERANT_FUNCTION);
  }
}
