package dev.keelson.planner.logical;

import dev.keelson.execution.join.JoinInequality;
import dev.keelson.protocol.plan.Expression;
import java.util.List;
import java.util.Optional;

/**
 * A conjunct of a join that is exactly a deterministic comparison by {@code <}, {@code <=}, {@code
 * >} or {@code >=} of a value of the build row with one of the probe row.
 *
 * @param buildValue reads the join's columns, as {@code conjunct} does
 * @param isLowerBound whether the build value is the smaller one
 */
public record JoinComparison(Expression conjunct, Expression buildValue, boolean isLowerBound) {
  public static Optional<JoinComparison> parseConjunct(Expression conjunct, int probeCount) {
    return JoinInequality.findInequalities(conjunct, column -> column < probeCount).stream()
        .filter(
            found ->
                Predicates.isComparison(conjunct)
                    && Expressions.getArguments(conjunct)
                        .containsAll(List.of(found.probe().value(), found.build().value())))
        .map(found -> new JoinComparison(conjunct, found.build().value(), found.isLowerBound()))
        .findFirst();
  }

  /** Returns the conjunct with {@code replacement} for the build value. */
  public Expression replaceBuildValue(Expression replacement) {
    return Expressions.mapArguments(
        conjunct, operand -> operand.equals(buildValue) ? replacement : operand);
  }
}
