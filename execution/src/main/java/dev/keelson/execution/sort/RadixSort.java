package dev.keelson.execution.sort;

import java.util.Arrays;

/** Sorts non-negative longs by a range of their bits. It reuses its buffers. */
public final class RadixSort {
  static final int MAX_DIGIT_BITS = 11;

  private static final int MIN_RADIX_COUNT = 96;

  /** Above this count the values and their copy leave the L2 cache. */
  private static final int MAX_CACHED_COUNT = 1 << 16;

  /** A split into more ranges than this writes more cache lines than the L1 cache holds. */
  private static final int SPLIT_BITS = 8;

  // The counts of the current pass's digits, which become their positions, and of the next pass's.
  private int[] positions = new int[1 << MAX_DIGIT_BITS];
  private int[] nextCounts = new int[1 << MAX_DIGIT_BITS];

  /**
   * Sorts {@code values[from..to)} by the bits {@code [lowBit, highBit)}. The higher bits are
   * equal.
   *
   * @param scratch is overwritten in the same range
   */
  public void sortValues(long[] values, long[] scratch, int from, int to, int lowBit, int highBit) {
    if (!sortIntoEither(values, scratch, from, to, lowBit, highBit)) {
      System.arraycopy(scratch, from, values, from, to - from);
    }
  }

  /** Returns true if the result is in {@code values}, false if it is in {@code scratch}. */
  private boolean sortIntoEither(
      long[] values, long[] scratch, int from, int to, int lowBit, int highBit) {
    int count = to - from;
    int bitCount = highBit - lowBit;
    if (count < MIN_RADIX_COUNT) {
      Arrays.sort(values, from, to);
      return true;
    }
    if (count > MAX_CACHED_COUNT && bitCount > MAX_DIGIT_BITS) {
      splitAndSort(values, scratch, from, to, lowBit, highBit);
      return true;
    }
    int maxDigitBits = Math.min(MAX_DIGIT_BITS, Integer.SIZE - Integer.numberOfLeadingZeros(count));
    int passCount = Math.ceilDiv(bitCount, maxDigitBits);
    // The last digit may include bits from highBit on, which are equal.
    int digitBits = Math.ceilDiv(bitCount, passCount);
    int mask = (1 << digitBits) - 1;
    countDigits(values, from, to, lowBit, mask, positions);
    boolean isInValues = true;
    for (int shift = lowBit; shift < highBit; shift += digitBits) {
      long[] source = isInValues ? values : scratch;
      long[] target = isInValues ? scratch : values;
      convertCountsToPositions(positions, mask, from);
      if (shift + digitBits >= highBit) {
        scatterValues(source, target, from, to, shift, mask, positions);
      } else {
        int[] counts = nextCounts;
        scatterAndCount(source, target, from, to, shift, digitBits, positions, counts);
        nextCounts = positions;
        positions = counts;
      }
      isInValues = !isInValues;
    }
    return isInValues;
  }

  /** Splits by the most significant digit, so that the other passes run in the cache. */
  private void splitAndSort(
      long[] values, long[] scratch, int from, int to, int lowBit, int highBit) {
    int shift = highBit - SPLIT_BITS;
    int mask = (1 << SPLIT_BITS) - 1;
    countDigits(values, from, to, shift, mask, positions);
    convertCountsToPositions(positions, mask, from);
    scatterValues(values, scratch, from, to, shift, mask, positions);
    int start = from;
    for (int end : Arrays.copyOf(positions, 1 << SPLIT_BITS)) {
      if (sortIntoEither(scratch, values, start, end, lowBit, shift)) {
        System.arraycopy(scratch, start, values, start, end - start);
      }
      start = end;
    }
  }

  private static void convertCountsToPositions(int[] counts, int mask, int from) {
    int position = from;
    for (int digit = 0; digit <= mask; digit++) {
      int count = counts[digit];
      counts[digit] = position;
      position += count;
    }
  }

  /** Like {@link #scatterValues}, and counts the next higher digit in {@code nextCounts}. */
  private static void scatterAndCount(
      long[] source,
      long[] target,
      int from,
      int to,
      int shift,
      int digitBits,
      int[] positions,
      int[] nextCounts) {
    int mask = (1 << digitBits) - 1;
    Arrays.fill(nextCounts, 0, mask + 1, 0);
    for (int index = from; index < to; index++) {
      long value = source[index];
      int digits = (int) (value >>> shift);
      target[positions[digits & mask]++] = value;
      nextCounts[(digits >>> digitBits) & mask]++;
    }
  }

  private static void countDigits(
      long[] values, int from, int to, int shift, int mask, int[] counts) {
    Arrays.fill(counts, 0, mask + 1, 0);
    for (int index = from; index < to; index++) {
      counts[(int) (values[index] >>> shift) & mask]++;
    }
  }

  /** One stable pass. Afterwards {@code positions} holds the end of each digit's range. */
  private static void scatterValues(
      long[] source, long[] target, int from, int to, int shift, int mask, int[] positions) {
    for (int index = from; index < to; index++) {
      long value = source[index];
      target[positions[(int) (value >>> shift) & mask]++] = value;
    }
  }
}
