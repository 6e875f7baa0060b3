package dev.keelson.planner.expression;

import dev.keelson.planner.logical.Expressions;
import dev.keelson.planner.logical.Predicates;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlKind;

/**
 * The conditions under which the enclosing CASE, AND, OR and COALESCE calls evaluate an operand.
 */
@FunctionalInterface
public interface Guard {
  Guard NONE = List::of;

  /**
   * Returns the conditions in the order of their evaluation. Only a subquery needs them, so they
   * are built on demand.
   */
  List<Expression> listConjuncts();

  /**
   * Returns a deterministic condition that cannot fail, and holds wherever the operand is
   * evaluated.
   */
  default Expression toCondition() {
    Expression condition =
        Expressions.combineConjuncts(
            listConjuncts().stream().filter(Expressions::isDeterministic).toList());
    return Predicates.isInfallible(condition) ? condition : Predicates.tolerateFailure(condition);
  }

  /**
   * Returns the guard of the operand that follows the current elements of {@code earlierOperands}
   * in a call of {@code kind}.
   */
  default Guard enterOperand(SqlKind kind, List<Expression> earlierOperands) {
    int count = earlierOperands.size();
    return () -> {
      List<Expression> conjuncts = new ArrayList<>(listConjuncts());
      for (int index = 0; index < count; index++) {
        Expression operand = earlierOperands.get(index);
        switch (kind) {
          case AND -> conjuncts.add(createDistinctTest(operand, Expressions.FALSE));
          case OR -> conjuncts.add(createDistinctTest(operand, Expressions.TRUE));
          case COALESCE, NVL ->
              conjuncts.add(
                  Expressions.createCall(BuiltInScalar.IS_NULL, Expressions.BOOLEAN, operand));
          case CASE -> {
            // The operands are pairs of a condition and a result, then the result of ELSE.
            if (index % 2 == 0) {
              conjuncts.add(
                  index == count - 1
                      ? Coercions.castImplicitly(operand, Expressions.BOOLEAN)
                      : createDistinctTest(operand, Expressions.TRUE));
            }
          }
          default -> {}
        }
      }
      return conjuncts;
    };
  }

  /** Returns whether the operand {@code index} of a call of {@code kind} guards the later ones. */
  static boolean isDecidingOperand(SqlKind kind, int index) {
    return switch (kind) {
      case AND, OR, COALESCE, NVL -> true;
      case CASE -> index % 2 == 0;
      default -> false;
    };
  }

  /** Returns {@code value} in exactly the rows that pass this guard, and NULL in the others. */
  default Expression maskValue(Expression value) {
    return Expressions.maskValue(
        value,
        Expressions.combineConjuncts(
            listConjuncts().stream()
                .map(
                    conjunct ->
                        Expressions.createCall(
                            BuiltInScalar.COALESCE,
                            Expressions.BOOLEAN,
                            conjunct,
                            Expressions.FALSE))
                .toList()));
  }

  private static Expression createDistinctTest(Expression condition, Expression value) {
    return Comparisons.createComparison(SqlKind.IS_DISTINCT_FROM, condition, value);
  }
}
