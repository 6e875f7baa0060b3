package dev.keelson.execution.expression;

import dev.keelson.columnar.BitPacking;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import java.util.Arrays;
import java.util.List;

/** The rows of a scope that a conditional has not yet decided, in ascending order. */
final class Selection {
  /** Below one selected row in this many, gathering is cheaper than evaluating every row. */
  private static final int SPECULATION_RATIO = 8;

  private final Scope scope;
  private final int[] rowIndexes;
  private int count;

  /** Whether {@code rowIndexes} is filled; until then every row is selected. */
  private boolean isMaterialized;

  /** Selects every row. {@code rowIndexes} is a buffer with an element for each. */
  Selection(Scope scope, int[] rowIndexes) {
    this.scope = scope;
    this.rowIndexes = rowIndexes;
    this.count = scope.getRowCount();
  }

  /**
   * An expression's values for the selected rows.
   *
   * @param isDense true if {@code column} has every row of the scope, false if only selected rows
   */
  record Values(Column column, boolean isDense) {}

  static Values evaluateRows(Scope scope, Evaluator evaluator, int[] rowIndexes, int count) {
    Scope rows = chooseScope(scope, evaluator, rowIndexes, count);
    return new Values(rows.evaluate(evaluator), rows.getRowCount() == scope.getRowCount());
  }

  private static Scope chooseScope(Scope scope, Evaluator evaluator, int[] rowIndexes, int count) {
    return isDense(scope, evaluator, count) ? scope : scope.selectRows(rowIndexes, count);
  }

  /** Returns whether to evaluate all rows of {@code scope}, of which {@code count} are selected. */
  private static boolean isDense(Scope scope, Evaluator evaluator, int count) {
    int rowCount = scope.getRowCount();
    return count == rowCount
        || (count >= rowCount / SPECULATION_RATIO && scope.canSpeculate(evaluator));
  }

  int getCount() {
    return count;
  }

  int[] getRowIndexes() {
    if (!isMaterialized) {
      for (int index = 0; index < count; index++) {
        rowIndexes[index] = index;
      }
      isMaterialized = true;
    }
    return rowIndexes;
  }

  Values evaluateCondition(Evaluator condition) {
    Scope rows = chooseScope(scope, condition, rowIndexes, count);
    return new Values(condition.evaluateCondition(rows), rows.getRowCount() == scope.getRowCount());
  }

  /**
   * Applies the leading {@code conjuncts} that are evaluated for every row, and returns their
   * count. It combines their flags, and lists the rows only once. Every row must be selected.
   */
  int applyDenseConjuncts(List<Evaluator> conjuncts) {
    if (conjuncts.size() < 2 || count == 0) {
      return 0;
    }
    long[] flags = scope.getArena().allocateLongs(count);
    Arrays.fill(flags, 0, count, 1);
    int appliedCount = 0;
    for (int trueCount = count; appliedCount < conjuncts.size(); appliedCount++) {
      Evaluator conjunct = conjuncts.get(appliedCount);
      if (trueCount == 0 || !isDense(scope, conjunct, trueCount)) {
        break;
      }
      trueCount = intersectFlags(conjunct.evaluateCondition(scope).getValues(), count, flags);
    }
    retainTrueRows(new Values(new LongColumn(count, flags, null), true));
    return appliedCount;
  }

  /** Clears each of {@code flags} whose element of {@code values} is 0, and counts the set ones. */
  private static int intersectFlags(long[] values, int rowCount, long[] flags) {
    long trueCount = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long flag = flags[rowIndex] & values[rowIndex];
      flags[rowIndex] = flag;
      trueCount += flag;
    }
    return (int) trueCount;
  }

  /** Keeps the rows whose {@code condition} is true. */
  void retainTrueRows(Values condition) {
    long[] flags = ((LongColumn) condition.column()).getValues();
    int keptCount = 0;
    if (!isMaterialized) {
      keptCount = BitPacking.listTrueRows(flags, count, rowIndexes);
      isMaterialized = true;
    } else {
      boolean isDense = condition.isDense();
      for (int index = 0; index < count; index++) {
        int rowIndex = rowIndexes[index];
        rowIndexes[keptCount] = rowIndex;
        keptCount += (int) flags[isDense ? rowIndex : index];
      }
    }
    count = keptCount;
  }

  /** Moves the rows whose {@code condition} is true to {@code removedRows}; returns their count. */
  int removeTrueRows(Values condition, int[] removedRows) {
    long[] flags = ((LongColumn) condition.column()).getValues();
    int[] rows = getRowIndexes();
    boolean isDense = condition.isDense();
    int removedCount = 0;
    for (int index = 0; index < count; index++) {
      int rowIndex = rows[index];
      rows[index - removedCount] = rowIndex;
      removedRows[removedCount] = rowIndex;
      removedCount += (int) flags[isDense ? rowIndex : index];
    }
    count -= removedCount;
    return removedCount;
  }
}
