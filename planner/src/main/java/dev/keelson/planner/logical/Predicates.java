package dev.keelson.planner.logical;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.TypeDescriptor;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.FunctionProperty;
import dev.keelson.spi.function.SqlVersions;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;

/** Classifies conditions. */
public final class Predicates {
  private Predicates() {}

  public static boolean isComparison(Expression expression) {
    return BuiltInScalar.getFunction(expression.getCall()).hasProperty(FunctionProperty.COMPARISON);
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
        || (BuiltInScalar.isInfallibleCall(condition)
            && Expressions.getArguments(condition).stream().allMatch(Predicates::isInfallible));
  }

  /**
   * Returns whether a query may rely on a join or an earlier condition to keep invalid values from
   * {@code expression}. An overflow in arithmetic does not count. Fewer calls count in the initial
   * SQL version, because the position of a filter determines the columns of stream state.
   */
  public static boolean needsGuard(Expression expression) {
    BuiltInScalar function = BuiltInScalar.getFunction(expression.getCall());
    List<Expression> arguments = Expressions.getArguments(expression);
    return function.hasProperty(FunctionProperty.PARTIAL)
        || (function.hasProperty(FunctionProperty.DIVISION) && !arguments.getLast().hasLiteral())
        || (function == BuiltInScalar.CAST
            && canCastFail(arguments.getFirst().getType(), expression.getType()))
        || (expression.getCall().getSqlVersion() > SqlVersions.INITIAL
            && PartialCalls.canFail(expression))
        || (!isTolerant(expression) && arguments.stream().anyMatch(Predicates::needsGuard));
  }

  /**
   * Returns whether {@code expression} has a value for every row. Unlike {@link #isInfallible} it
   * includes decimal arithmetic whose result type has room for every result.
   */
  public static boolean isTotalFunction(Expression expression) {
    List<Expression> arguments = Expressions.getArguments(expression);
    return !expression.hasCall()
        || ((BuiltInScalar.isInfallibleCall(expression) || isTotalCall(expression))
            && arguments.stream().allMatch(Predicates::isTotalFunction));
  }

  private static boolean isTotalCall(Expression call) {
    List<Expression> arguments = Expressions.getArguments(call);
    long resultDigits =
        Expressions.getTypeKind(call.getType()) == TypeKind.DECIMAL
            ? countIntegerDigits(call.getType())
            : -1;
    LongSummaryStatistics digits =
        arguments.stream()
            .mapToLong(term -> countIntegerDigits(term.getType()))
            .summaryStatistics();
    return switch (BuiltInScalar.getFunction(call.getCall())) {
      case CASE, COALESCE -> true;
      case SUBSTR, SUBSTRING ->
          arguments.stream().skip(1).allMatch(term -> term.getLiteral().getLongValue() > 0);
      case CAST, ADD, SUBTRACT -> digits.getMax() < resultDigits;
      case MULTIPLY ->
          digits.getSum() <= resultDigits
              && call.getType().getPrecision() < DataType.MAX_DECIMAL_PRECISION;
      case DIVIDE ->
          digits.getMax() < Integer.MAX_VALUE
              && arguments.getLast().getType().getScale() == 0
              && arguments.getLast().getLiteral().getLongValue() > 1
              && countIntegerDigits(arguments.getFirst().getType()) <= resultDigits;
      default -> false;
    };
  }

  private static boolean canCastFail(TypeDescriptor source, TypeDescriptor target) {
    return source.equals(Expressions.VARCHAR)
        || countIntegerDigits(source) > countIntegerDigits(target);
  }

  static int countIntegerDigits(TypeDescriptor type) {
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
    return Expressions.createCall(BuiltInScalar.TRUE_OR_FAILING, Expressions.BOOLEAN, condition);
  }

  /** Returns an expression that is NULL wherever {@code value} fails, and equals it elsewhere. */
  public static Expression replaceFailureByNull(Expression value) {
    Expression isNull = Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, value);
    return isInfallible(value)
        ? value
        : Expressions.maskValue(
            value,
            Expressions.createCall(
                BuiltInScalar.NOT, Expressions.BOOLEAN, tolerateFailure(isNull)));
  }

  static boolean isTolerant(Expression condition) {
    return Expressions.isCall(condition, BuiltInScalar.TRUE_OR_FAILING);
  }
}
