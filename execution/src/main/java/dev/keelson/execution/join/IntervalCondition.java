package dev.keelson.execution.join;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.expression.ExpressionCompiler;
import dev.keelson.execution.expression.Projection;
import dev.keelson.execution.expression.function.FunctionLibrary;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.Call;
import dev.keelson.protocol.plan.Expression;
import dev.keelson.spi.function.BuiltInScalar;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A conjunct of a join's residual condition that compares a value of the build row with one of the
 * probe row. Both expressions read {@link JoinSchema#residualColumns}.
 *
 * @param isLowerBound whether the build value is at most the probe value, instead of at least
 */
record IntervalCondition(Expression buildValue, Expression probeValue, boolean isLowerBound) {
  /** Returns at most one lower bound of the join, followed by at most one upper bound. */
  static List<IntervalCondition> findConditions(JoinSchema schema) {
    if (schema.residualCondition == null) {
      return List.of();
    }
    List<IntervalCondition> conditions =
        ExpressionCompiler.listConjuncts(schema.residualCondition).stream()
            .flatMap(
                conjunct -> parseComparison(conjunct.getCall(), schema.residualColumns).stream())
            .toList();
    return Stream.of(true, false)
        .flatMap(
            isLower -> conditions.stream().filter(found -> found.isLowerBound == isLower).limit(1))
        .toList();
  }

  private static Optional<IntervalCondition> parseComparison(Call call, ColumnSelection columns) {
    List<Expression> operands =
        switch (BuiltInScalar.getFunction(call)) {
          case LESS, LESS_OR_EQUAL -> call.getArgumentsList();
          case GREATER, GREATER_OR_EQUAL -> call.getArgumentsList().reversed();
          default -> List.of();
        };
    for (int buildIndex = 0; buildIndex < operands.size(); buildIndex++) {
      Expression buildValue = operands.get(buildIndex);
      Expression probeValue = operands.get(1 - buildIndex);
      if (isOperandOfSide(buildValue, columns, false)
          && isOperandOfSide(probeValue, columns, true)) {
        return Optional.of(new IntervalCondition(buildValue, probeValue, buildIndex == 0));
      }
    }
    return Optional.empty();
  }

  /** A string must be a column, because computing one needs a task's memory. */
  private static boolean isOperandOfSide(
      Expression value, ColumnSelection columns, boolean isProbe) {
    return value.hasColumnIndex()
        ? columns.isProbeColumn(value.getColumnIndex()) == isProbe
        : isValueOfSide(value, columns, isProbe);
  }

  private static boolean isValueOfSide(Expression value, ColumnSelection columns, boolean isProbe) {
    return TypeCodec.decodeType(value.getType()).getLayout() != ColumnLayout.BYTES
        && (!value.hasColumnIndex() || columns.isProbeColumn(value.getColumnIndex()) == isProbe)
        && FunctionLibrary.isDeterministic(value.getCall())
        && value.getCall().getArgumentsList().stream()
            .allMatch(argument -> isValueOfSide(argument, columns, isProbe));
  }

  /**
   * Returns integers for the results of {@code projection}, such that a greater result never has a
   * smaller integer. A NULL matches no row, so its integer is arbitrary. Returns null if a row
   * fails, which may be one that the residual condition guards against.
   */
  long @Nullable [] computeOrderedValues(Projection projection, RowBatch pairs) {
    Column column;
    try {
      column = projection.projectRows(pairs).getColumn(0);
    } catch (KeelsonException _) {
      return null;
    }
    long[] values = new long[pairs.getRowCount()];
    ValueOrder.computePrefixes(
        column, ValueOrder.getFlipMask(TypeCodec.decodeType(buildValue.getType())), values);
    return values;
  }
}
