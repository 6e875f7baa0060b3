package dev.keelson.execution.window;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.sort.SortedRows;

/** The running sums and counts of an aggregate's argument over a range of sorted rows. */
final class PrefixSums {
  private long[] sums = {};
  private int[] counts = {};
  private int firstRow;
  private boolean hasNulls;

  /**
   * Reads the rows {@code [start, end)}, and returns an upper bound on the sum of their magnitudes.
   * The sums are valid only if that fits 64 bits, and until {@code arena} is released.
   *
   * @param countsOnly whether the values are ignored, and may have any type
   */
  double loadRows(
      SortedRows rows,
      FrameArguments arguments,
      int start,
      int end,
      boolean countsOnly,
      ArrayArena arena) {
    int count = end - start;
    firstRow = start;
    sums = arena.allocateLongs(count + 1);
    sums[0] = 0;
    hasNulls = false;
    if (count == 0) {
      return 0;
    }
    RowBatch batch =
        arguments.selectArguments(
            rows.readRange(arguments.getColumnIndexes(), start, count, arena));
    if (batch.getColumnCount() == 0) {
      return 0;
    }
    Column column = batch.getColumn(0);
    boolean[] nulls = column.getNulls();
    if (nulls != null) {
      hasNulls = true;
      counts = ArrayGrowth.ensureLength(counts, count + 1L);
      int valueCount = 0;
      for (int index = 0; index < count; index++) {
        valueCount += nulls[index] ? 0 : 1;
        counts[index + 1] = valueCount;
      }
    }
    if (countsOnly) {
      return 0;
    }
    long[] values =
        column instanceof Int128Column wide
            ? wide.tryNarrowValues()
            : ((LongColumn) column).getValues();
    if (values == null) {
      return Double.POSITIVE_INFINITY;
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += values[index];
      sums[index + 1] = sum;
    }
    return LongRanges.computeMagnitudeBound(values, count);
  }

  /** Returns the sum of the loaded rows before {@code row}. */
  long getSum(int row) {
    return sums[row - firstRow];
  }

  /** Returns the number of the loaded rows before {@code row} that are not NULL. */
  int getCount(int row) {
    return hasNulls ? counts[row - firstRow] : row - firstRow;
  }
}
