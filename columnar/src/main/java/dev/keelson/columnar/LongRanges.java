package dev.keelson.columnar;

/** Finds the minimum and maximum of 64-bit integers. */
public final class LongRanges {
  private static final long INT_OFFSET = 1L << (Integer.SIZE - 1);

  /** Below this count the vectorized loops do not start. */
  private static final int MIN_NARROWED_COUNT = 64;

  /**
   * Values whose {@link #computeMagnitudeBound bounds} total at most this have a sum of 64 bits.
   */
  public static final double MAX_SAFE_MAGNITUDE = 0x1p62;

  private LongRanges() {}

  /** Returns an upper bound on the sum of the magnitudes of {@code values[0..count)}. */
  public static double computeMagnitudeBound(long[] values, int count) {
    long usedBits = 0;
    for (int index = 0; index < count; index++) {
      usedBits |= values[index] ^ (values[index] >> 63);
    }
    return ((double) usedBits + 1) * count;
  }

  /**
   * Extends {@code range}, a minimum and a maximum, to include {@code values[start..end)}.
   *
   * <p>Without AVX-512 there is no vector minimum of 64-bit lanes, so values that are close to the
   * first one are compared as 32-bit differences, which is three times as fast.
   */
  public static void extendRange(long[] values, int start, int end, long[] range) {
    if (!VectorWarmUp.HAS_VECTORIZING_COMPILER) {
      extendWithBranches(values, start, end, range);
      return;
    }
    if (end - start >= MIN_NARROWED_COUNT && areDifferencesNarrow(values, start, end)) {
      extendByDifferences(values, start, end, range);
      return;
    }
    long min = range[0];
    long max = range[1];
    for (int index = start; index < end; index++) {
      min = Math.min(min, values[index]);
      max = Math.max(max, values[index]);
    }
    range[0] = min;
    range[1] = max;
  }

  /** The fastest scalar loop, since its branches are rarely taken. */
  private static void extendWithBranches(long[] values, int start, int end, long[] range) {
    long min = range[0];
    long max = range[1];
    for (int index = start; index < end; index++) {
      long value = values[index];
      if (value < min) {
        min = value;
      }
      if (value > max) {
        max = value;
      }
    }
    range[0] = min;
    range[1] = max;
  }

  private static boolean areDifferencesNarrow(long[] values, int start, int end) {
    long first = values[start];
    // Near the ends of the 64-bit range, a difference that wrapped around could look narrow.
    if (first < Long.MIN_VALUE + INT_OFFSET
        || first > Long.MAX_VALUE - INT_OFFSET
        || (values[end - 1] - first + INT_OFFSET) >>> Integer.SIZE != 0) {
      return false;
    }
    long offset = INT_OFFSET - first;
    long usedBits = 0;
    for (int index = start; index < end; index++) {
      usedBits |= values[index] + offset;
    }
    return usedBits >>> Integer.SIZE == 0;
  }

  private static void extendByDifferences(long[] values, int start, int end, long[] range) {
    long first = values[start];
    int min = 0;
    int max = 0;
    for (int index = start; index < end; index++) {
      int difference = (int) (values[index] - first);
      min = Math.min(min, difference);
      max = Math.max(max, difference);
    }
    range[0] = Math.min(range[0], first + min);
    range[1] = Math.max(range[1], first + max);
  }
}
