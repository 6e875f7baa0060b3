package dev.keelson.execution.join;

import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.hash.ArrayGrowth;

/**
 * Binary searches for a batch of rows, each in its own sorted range {@code [starts[r], ends[r])} of
 * one array. All searches advance in lockstep, so that their cache misses overlap. Not thread-safe.
 */
final class RangeSearch {
  private int[] otherBounds = {};
  private int[] activeRows = {};
  private int[] pivots = {};
  private long[] pivotValues = {};

  /** Lowers each row's end to the first of {@code sortedValues} above the row's limit. */
  void removeGreaterValues(long[] sortedValues, long[] limits, int[] starts, int[] ends) {
    searchRanges(sortedValues, limits, copyBounds(starts, limits.length), ends, true);
  }

  /** Raises each row's start to the first of {@code sortedValues} that is not below its limit. */
  void removeSmallerValues(long[] sortedValues, long[] limits, int[] starts, int[] ends) {
    searchRanges(sortedValues, limits, starts, copyBounds(ends, limits.length), false);
  }

  private int[] copyBounds(int[] bounds, int rowCount) {
    otherBounds = ArrayGrowth.ensureLength(otherBounds, rowCount);
    System.arraycopy(bounds, 0, otherBounds, 0, rowCount);
    return otherBounds;
  }

  /** Moves each row's elements of {@code lows} and {@code highs} until they meet. */
  private void searchRanges(
      long[] sortedValues, long[] limits, int[] lows, int[] highs, boolean skipsEqualValues) {
    activeRows = ArrayGrowth.ensureLength(activeRows, limits.length);
    pivots = ArrayGrowth.ensureLength(pivots, limits.length);
    pivotValues = ArrayGrowth.ensureLength(pivotValues, limits.length);
    int activeCount = 0;
    for (int row = 0; row < limits.length; row++) {
      activeRows[activeCount] = row;
      // Of the disjoint intervals that start early enough, only the last one ends late enough.
      pivots[activeCount] =
          skipsEqualValues ? (lows[row] + highs[row]) >>> 1 : Math.max(lows[row], highs[row] - 2);
      activeCount += (lows[row] - highs[row]) >>> 31;
    }
    while (activeCount > 0) {
      loadPivots(sortedValues, activeCount);
      activeCount = halveRanges(activeCount, limits, lows, highs, skipsEqualValues);
    }
  }

  private void loadPivots(long[] sortedValues, int activeCount) {
    for (int index = 0; index < activeCount; index++) {
      pivotValues[index] = sortedValues[pivots[index]];
    }
  }

  /** Applies the pivots, chooses the next ones, and returns the count of unfinished searches. */
  private int halveRanges(
      int activeCount, long[] limits, int[] lows, int[] highs, boolean skipsEqualValues) {
    // Complementing both operands and the result turns "less" into "less or equal".
    long inversion = skipsEqualValues ? -1 : 0;
    int remainingCount = 0;
    for (int index = 0; index < activeCount; index++) {
      int row = activeRows[index];
      int pivot = pivots[index];
      int skipMask =
          (int)
              (-LongArrays.testLess(pivotValues[index] ^ inversion, limits[row] ^ inversion)
                  ^ inversion);
      int low = lows[row] + ((pivot + 1 - lows[row]) & skipMask);
      int high = pivot + ((highs[row] - pivot) & skipMask);
      lows[row] = low;
      highs[row] = high;
      activeRows[remainingCount] = row;
      pivots[remainingCount] = (low + high) >>> 1;
      remainingCount += (low - high) >>> 31;
    }
    return remainingCount;
  }
}
