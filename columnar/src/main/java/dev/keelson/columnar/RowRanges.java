package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/** A selection of nearly all rows of a batch, which is copied faster by ranges than by rows. */
public final class RowRanges {
  private static final int MIN_MEAN_LENGTH = 32;

  private final int[] rowIndexes;
  private final int rowCount;
  // The position in `rowIndexes` at which each range starts, and then `rowCount`.
  private final int[] starts;
  private final int rangeCount;

  private RowRanges(int[] rowIndexes, int rowCount, int maxRangeCount) {
    this.rowIndexes = rowIndexes;
    this.rowCount = rowCount;
    this.starts = new int[maxRangeCount + 1];
    int count = 0;
    for (; starts[count] < rowCount; count++) {
      starts[count + 1] = findRangeEnd(starts[count]);
    }
    this.rangeCount = count;
  }

  /**
   * Returns the ranges of the ascending {@code rowIndexes[0..count)}, or null if they are short.
   */
  public static @Nullable RowRanges findRanges(int[] rowIndexes, int count) {
    int maxRangeCount = count == 0 ? 1 : rowIndexes[count - 1] - rowIndexes[0] - count + 2;
    return maxRangeCount <= count / MIN_MEAN_LENGTH
        ? new RowRanges(rowIndexes, count, maxRangeCount)
        : null;
  }

  private int findRangeEnd(int start) {
    int offset = rowIndexes[start] - start;
    int last = start;
    while (last + MIN_MEAN_LENGTH < rowCount
        && rowIndexes[last + MIN_MEAN_LENGTH] == last + MIN_MEAN_LENGTH + offset) {
      last += MIN_MEAN_LENGTH;
    }
    // A binary search without branches, since each would be mispredicted half of the time.
    for (int step = MIN_MEAN_LENGTH / 2; step > 0; step /= 2) {
      int next = Math.min(last + step, rowCount - 1);
      last += (next - last) & ((rowIndexes[next] - next - offset - 1) >> 31);
    }
    return last + 1;
  }

  /** Returns what {@link Column#gather} returns for these rows. */
  public Column selectRows(Column column, ArrayArena arena) {
    if (column instanceof LongColumn longs) {
      long[] values = arena.allocateLongs(rowCount);
      copyValues(longs.getValues(), values);
      return new LongColumn(rowCount, values, selectNulls(column.getNulls()));
    }
    return column.gather(rowIndexes, 0, rowCount, arena);
  }

  void copyValues(long[] source, long[] target) {
    for (int range = 0; range < rangeCount; range++) {
      int start = starts[range];
      System.arraycopy(source, rowIndexes[start], target, start, starts[range + 1] - start);
    }
  }

  private boolean @Nullable [] selectNulls(boolean @Nullable [] nulls) {
    if (nulls == null) {
      return null;
    }
    boolean[] result = new boolean[rowCount];
    for (int range = 0; range < rangeCount; range++) {
      int start = starts[range];
      System.arraycopy(nulls, rowIndexes[start], result, start, starts[range + 1] - start);
    }
    return FlagSearch.containsTrue(result) ? result : null;
  }
}
