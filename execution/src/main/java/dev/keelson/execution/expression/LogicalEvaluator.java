package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Three-valued AND or OR. The right operand cannot fail for rows that the left one decides. */
final class LogicalEvaluator extends Evaluator {
  private final boolean isAnd;
  private final List<Evaluator> operands;

  LogicalEvaluator(boolean isAnd, List<Evaluator> operands) {
    this.isAnd = isAnd;
    this.operands = operands;
  }

  @Override
  boolean isSpeculative(Scope scope) {
    for (Evaluator operand : operands) {
      if (!scope.canSpeculate(operand)) {
        return false;
      }
    }
    return true;
  }

  @Override
  Column computeColumn(Scope scope) {
    LongColumn result = (LongColumn) scope.evaluate(operands.getFirst());
    for (Evaluator operand : operands.subList(1, operands.size())) {
      LongColumn right =
          scope.canSpeculate(operand)
              ? (LongColumn) scope.evaluate(operand)
              : evaluateUndecidedRows(scope, result, operand);
      result = combineOperands(result, right, scope.getArena());
    }
    return result;
  }

  /** Omits the NULL flags, which cost more than the values. */
  @Override
  LongColumn evaluateCondition(Scope scope) {
    if (!isSpeculative(scope)) {
      return super.evaluateCondition(scope);
    }
    LongColumn result = operands.getFirst().evaluateCondition(scope);
    for (Evaluator operand : operands.subList(1, operands.size())) {
      long[] values = combineValues(result, operand.evaluateCondition(scope), scope.getArena());
      result = new LongColumn(scope.getRowCount(), values, null);
    }
    return result;
  }

  /** Returns {@code operand}, with false in the rows that {@code left} decides. */
  private LongColumn evaluateUndecidedRows(Scope scope, LongColumn left, Evaluator operand) {
    int rowCount = scope.getRowCount();
    long[] leftValues = left.getValues();
    long undecidedValue = isAnd ? 1 : 0;
    int[] rowIndexes = new int[rowCount];
    int count = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      rowIndexes[count] = rowIndex;
      count += leftValues[rowIndex] == undecidedValue || left.isNull(rowIndex) ? 1 : 0;
    }
    if (count == rowCount) {
      return (LongColumn) scope.evaluate(operand);
    }
    BranchMerger merger = new BranchMerger(DataType.BOOLEAN, rowCount);
    if (count > 0) {
      merger.addBranch(scope, operand, rowIndexes, count);
    }
    return (LongColumn) merger.buildColumn();
  }

  private long[] combineValues(LongColumn left, LongColumn right, ArrayArena arena) {
    int rowCount = left.getRowCount();
    long[] leftValues = left.getValues();
    long[] rightValues = right.getValues();
    long[] values = arena.allocateLongs(rowCount);
    if (isAnd) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] = leftValues[rowIndex] & rightValues[rowIndex];
      }
    } else {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] = leftValues[rowIndex] | rightValues[rowIndex];
      }
    }
    return values;
  }

  private LongColumn combineOperands(LongColumn left, LongColumn right, ArrayArena arena) {
    int rowCount = left.getRowCount();
    long[] values = combineValues(left, right, arena);
    if (left.getNulls() == null && right.getNulls() == null) {
      return new LongColumn(rowCount, values, null);
    }
    boolean[] nulls = new boolean[rowCount];
    markUnknownRows(left.getNulls(), right, nulls);
    markUnknownRows(right.getNulls(), left, nulls);
    return new LongColumn(rowCount, values, nulls);
  }

  /** Flags the rows in which one operand is NULL, and {@code other} does not decide the result. */
  @SuppressWarnings("ShortCircuitBoolean") // A branch would be mispredicted.
  private void markUnknownRows(
      boolean @Nullable [] operandNulls, LongColumn other, boolean[] nulls) {
    if (operandNulls == null) {
      return;
    }
    boolean[] isUndecided = {!isAnd, isAnd};
    long[] otherValues = other.getValues();
    for (int rowIndex = 0; rowIndex < nulls.length; rowIndex++) {
      nulls[rowIndex] |= operandNulls[rowIndex] & isUndecided[(int) otherValues[rowIndex] & 1];
    }
    boolean[] otherNulls = other.getNulls();
    for (int rowIndex = 0; otherNulls != null && rowIndex < nulls.length; rowIndex++) {
      nulls[rowIndex] |= operandNulls[rowIndex] & otherNulls[rowIndex];
    }
  }
}
