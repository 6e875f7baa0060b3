package dev.keelson.planner.migration;

import dev.keelson.columnar.TypeKind;
import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.state.PlanRewriter;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.option.CommonOptions;
import dev.keelson.spi.option.SqlDialect;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * Finds the literals of a stream plan that e39a200f may have folded from a changed call of Trino's
 * dialect. A plan does not record the origin of a literal, so only its value is evidence.
 */
final class FoldedConstants {
  /** The years that {@code yy} gave in e39a200f, and that this release can read as 1946 to 1969. */
  private static final Instant CHANGED_YEARS_START = Instant.parse("2045-12-31T00:00:00Z");

  private static final Instant CHANGED_YEARS_END = Instant.parse("2070-01-02T00:00:00Z");

  private FoldedConstants() {}

  /** Returns whether a floating-point literal has so many digits that the last one can change. */
  static boolean hasConvertedDecimal(StoredJob job) {
    return listTrinoLiterals(job).stream().anyMatch(FoldedConstants::hasInexactDigit);
  }

  private static boolean hasInexactDigit(Expression literal) {
    long bits = literal.getLiteral().getLongValue();
    return switch (Expressions.getTypeKind(literal.getType())) {
      case DOUBLE -> {
        double value = Double.longBitsToDouble(bits);
        yield Double.isFinite(value) && countDigits(Double.toString(value)) > 15;
      }
      case REAL -> {
        float value = (float) Double.longBitsToDouble(bits);
        yield Float.isFinite(value) && countDigits(Float.toString(value)) > 7;
      }
      default -> false;
    };
  }

  private static int countDigits(String number) {
    return new BigDecimal(number).stripTrailingZeros().precision();
  }

  /** Returns whether a timestamp literal is in a year that {@code yy} no longer gives. */
  static boolean hasTwoDigitYear(StoredJob job) {
    return listTrinoLiterals(job).stream()
        .filter(CallMatchers.matchType(TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_TZ))
        .map(literal -> Instant.EPOCH.plus(literal.getLiteral().getLongValue(), ChronoUnit.MICROS))
        .anyMatch(time -> time.isAfter(CHANGED_YEARS_START) && time.isBefore(CHANGED_YEARS_END));
  }

  private static List<Expression> listTrinoLiterals(StoredJob job) {
    List<Expression> literals = new ArrayList<>();
    if (CommonOptions.DIALECT.getValue(job.plan().getSettings()) == SqlDialect.TRINO) {
      var _ =
          new PlanRewriter(
                  expression -> addLiterals(expression, literals), UnaryOperator.identity())
              .rewritePlan(job.plan().getStream());
    }
    return literals;
  }

  private static Expression addLiterals(Expression expression, List<Expression> literals) {
    if (expression.hasLiteral()) {
      literals.add(expression);
    }
    return expression.hasCall()
        ? Expressions.mapArgumentsAndBody(expression, part -> addLiterals(part, literals))
        : expression;
  }
}
