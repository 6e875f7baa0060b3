package dev.keelson.execution.join;

import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.protocol.plan.Expression;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * A comparison of a value of the build row with one of the probe row, which every pair that
 * satisfies a join's condition also satisfies. The operator indexes the build rows by it, and the
 * planner partitions the inputs by it. Both operands have one type.
 *
 * @param isLowerBound whether the build value is at most the probe value, instead of at least
 */
public record JoinInequality(Operand probe, Operand build, boolean isLowerBound, boolean isStrict) {
  /**
   * A deterministic value of one input.
   *
   * @param exemption a condition on the same input, such as {@code valid_to IS NULL}. The
   *     inequality need not hold for a row that satisfies it.
   */
  public record Operand(Expression value, Optional<Expression> exemption) {
    Operand(Expression value) {
      this(value, Optional.empty());
    }

    /** Returns the value, followed by any exemption. */
    public List<Expression> listExpressions() {
      return Stream.concat(Stream.of(value), exemption.stream()).toList();
    }
  }

  /** Returns the inequalities that the conjuncts of {@code condition} imply. */
  public static List<JoinInequality> findInequalities(
      Expression condition, IntPredicate isProbeColumn) {
    InequalityParser parser = new InequalityParser(isProbeColumn);
    return ExpressionCompiler.listConjuncts(condition).stream()
        .flatMap(conjunct -> parser.parseConjunct(conjunct).stream())
        .toList();
  }

  /**
   * Returns at most one lower bound, followed by at most one upper bound. It prefers two that
   * enclose the same value, and then two of one type, as those of overlapping periods are.
   */
  public static List<JoinInequality> chooseBounds(List<JoinInequality> inequalities) {
    return inequalities.stream()
        .filter(JoinInequality::isLowerBound)
        .flatMap(
            lower ->
                inequalities.stream()
                    .filter(upper -> !upper.isLowerBound)
                    .map(upper -> List.of(lower, upper)))
        .max(Comparator.comparingInt(pair -> pair.getFirst().ratePartner(pair.getLast())))
        .orElseGet(() -> inequalities.stream().limit(1).toList());
  }

  private int ratePartner(JoinInequality other) {
    if (probe.value.equals(other.probe.value) || build.value.equals(other.build.value)) {
      return 2;
    }
    return probe.value.getType().equals(other.probe.value.getType()) ? 1 : 0;
  }

  public Operand getOperand(int inputIndex) {
    return inputIndex == 0 ? probe : build;
  }

  /** Returns whether the operand of an input is the one that must not exceed the other. */
  public boolean isSmallerOperand(int inputIndex) {
    return isLowerBound == (inputIndex == 1);
  }
}
