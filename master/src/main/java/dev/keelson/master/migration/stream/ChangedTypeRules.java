package dev.keelson.master.migration.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.TypeKind;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.StreamPlan;
import java.util.List;

/**
 * Finds expressions whose result type f316c2a may have derived differently. State files do not
 * record their types, so a DECIMAL with another scale would be misread without an error.
 */
final class ChangedTypeRules {
  /** In f316c2a it was 6. */
  private static final int MIN_QUOTIENT_SCALE = 16;

  private ChangedTypeRules() {}

  /** Returns whether such an expression precedes {@code operator} in {@code plan}. */
  static boolean mayAffectInput(StreamPlan plan, StatefulOperator operator) {
    if (plan.getSettings().getMixesTextWithNumbers()) {
      // The plan has only the converted literal, so any operator may have stored it as text.
      return true;
    }
    // A remainder that is now BIGINT moves the cast of a join key, and with it the stored columns.
    boolean isJoin = StatefulOperator.getKind(operator.getId()).equals("join");
    return operator.listUpstreamNodes(plan).stream()
        .flatMap(node -> node.getProject().getProjectionsList().stream())
        .anyMatch(output -> mayHaveOtherType(output) || (isJoin && hasBigintRemainder(output)));
  }

  private static boolean hasBigintRemainder(Expression expression) {
    return hasKind(expression, TypeKind.BIGINT)
        && (expression.getCall().getFunctionName().equals("modulo")
            || expression.getCall().getArgumentsList().stream()
                .anyMatch(ChangedTypeRules::hasBigintRemainder));
  }

  private static boolean mayHaveOtherType(Expression expression) {
    if (hasKind(expression, TypeKind.BOOLEAN)) {
      return false;
    }
    List<Expression> arguments = expression.getCall().getArgumentsList();
    boolean isChanged =
        switch (expression.getCall().getFunctionName()) {
          case "number_key", "array_remove" -> true;
          case "cast", "exact_cast" -> losesIntegerDigits(arguments.getFirst(), expression);
          case "divide" -> expression.getType().getScale() == MIN_QUOTIENT_SCALE;
          default -> false;
        };
    // A constant quotient is a literal in the plan.
    return isChanged
        || (expression.hasLiteral() && expression.getType().getScale() >= MIN_QUOTIENT_SCALE)
        || (hasKind(expression, TypeKind.DOUBLE)
            && arguments.stream().anyMatch(argument -> hasKind(argument, TypeKind.REAL)))
        || arguments.stream().anyMatch(ChangedTypeRules::mayHaveOtherType);
  }

  /** To fit a common type into 38 digits, f316c2a gave up fractional digits instead. */
  private static boolean losesIntegerDigits(Expression value, Expression cast) {
    int integerDigitCount =
        hasKind(value, TypeKind.DECIMAL)
            ? value.getType().getPrecision() - value.getType().getScale()
            : DataType.MAX_LONG_DECIMAL_PRECISION + 1;
    return hasKind(cast, TypeKind.DECIMAL)
        && cast.getType().getPrecision() == DataType.MAX_DECIMAL_PRECISION
        && integerDigitCount + cast.getType().getScale() > DataType.MAX_DECIMAL_PRECISION;
  }

  private static boolean hasKind(Expression expression, TypeKind kind) {
    return expression.getType().getKind().equals(kind.name());
  }
}
