package dev.keelson.columnar;

import java.util.Arrays;

/** Lists the rows whose NULL flag has a given value. */
public final class FlagSearch {
  private static final int CHUNK_LENGTH = 1024;

  /** A vectorized search for the next match costs as much as testing this many flags. */
  private static final int MIN_MEAN_GAP = 16;

  private static final boolean[] ALL_FALSE = new boolean[CHUNK_LENGTH];
  private static final boolean[] ALL_TRUE = new boolean[CHUNK_LENGTH];

  static {
    Arrays.fill(ALL_TRUE, true);
  }

  private FlagSearch() {}

  public static boolean containsTrue(boolean[] flags) {
    for (int start = 0; start < flags.length; start += CHUNK_LENGTH) {
      int length = Math.min(CHUNK_LENGTH, flags.length - start);
      if (Arrays.mismatch(flags, start, start + length, ALL_FALSE, 0, length) >= 0) {
        return true;
      }
    }
    return false;
  }

  /**
   * Stores the indexes at which {@code flags[0..count)} equals {@code value} in {@code rowIndexes},
   * which must have {@code count} elements, and returns their number.
   */
  static int listRows(boolean[] flags, int count, boolean value, int[] rowIndexes) {
    boolean[] opposites = value ? ALL_FALSE : ALL_TRUE;
    int matchCount = 0;
    int row = 0;
    while (row < count && matchCount <= MIN_MEAN_GAP + row / MIN_MEAN_GAP) {
      int length = Math.min(CHUNK_LENGTH, count - row);
      int distance = Arrays.mismatch(flags, row, row + length, opposites, 0, length);
      if (distance < 0) {
        row += length;
      } else {
        rowIndexes[matchCount++] = row + distance;
        row += distance + 1;
      }
    }
    int inversion = value ? 0 : 1;
    for (; row < count; row++) {
      rowIndexes[matchCount] = row;
      matchCount += (flags[row] ? 1 : 0) ^ inversion;
    }
    return matchCount;
  }
}
