package dev.keelson.execution.expression;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;

/** COALESCE of two operands. The second cannot fail for a row in which the first is not NULL. */
final class CoalesceEvaluator extends Evaluator {
  private final DataType type;
  private final Evaluator first;
  private final Evaluator second;

  CoalesceEvaluator(DataType type, Evaluator first, Evaluator second) {
    this.type = type;
    this.first = first;
    this.second = second;
  }

  @Override
  Column computeColumn(Scope scope) {
    Column column = scope.evaluate(first);
    boolean[] nulls = column.getNulls();
    if (nulls == null) {
      return column;
    }
    if (column instanceof LongColumn longs && scope.canSpeculate(second)) {
      LongColumn replacement = (LongColumn) scope.evaluate(second);
      if (replacement.getNulls() == null) {
        return replaceNulls(longs, nulls, replacement.getValues(), scope.getArena());
      }
    }
    int rowCount = scope.getRowCount();
    int[] nullRows = new int[rowCount];
    int[] otherRows = new int[rowCount];
    int nullCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      otherRows[rowIndex - nullCount] = rowIndex;
      nullRows[nullCount] = rowIndex;
      nullCount += nulls[rowIndex] ? 1 : 0;
    }
    if (nullCount == 0) {
      return column;
    }
    BranchMerger merger = new BranchMerger(type, rowCount);
    merger.addBranch(scope, first, otherRows, rowCount - nullCount);
    merger.addBranch(scope, second, nullRows, nullCount);
    return merger.buildColumn();
  }

  private static LongColumn replaceNulls(
      LongColumn column, boolean[] nulls, long[] replacements, ArrayArena arena) {
    int rowCount = column.getRowCount();
    long[] input = column.getValues();
    long[] values = arena.allocateLongs(rowCount);
    System.arraycopy(input, 0, values, 0, rowCount);
    BitPacking.copyFlaggedValues(nulls, rowCount, replacements, values);
    return new LongColumn(rowCount, values, null);
  }
}
