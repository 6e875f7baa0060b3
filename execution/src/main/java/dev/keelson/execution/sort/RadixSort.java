package dev.keelson.execution.sort;

import java.util.Arrays;

/** Sorts non-negative longs by a range of their bits. It reuses its buffers. */
final class RadixSort {
  static final int MAX_DIGIT_BITS = 11;

  private static final int MIN_RADIX_COUNT = 96;

  /** Above this count the values and their copy leave the L2 cache. */
  private static final int MAX_CACHED_COUNT = 1 << 16;

  /** A split into more ranges than this writes more cache lines than the L1 cache holds. */
  private static final int SPLIT_BITS = 8;

  private final int[] positions = new int[1 << MAX_DIGIT_BITS];

  /**
   * Sorts {@code values[from..to)} by the bits {@code [lowBit, highBit)}. The higher bits are
   * equal.
   *
   * @param scratch is overwritten in the same range
   */
  void sortValues(long[] values, long[] scratch, int from, int to, int lowBit, int highBit) {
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
    boolean isInValues = true;
    int shift = lowBit;
    for (int passCount = Math.ceilDiv(bitCount, maxDigitBits); passCount > 0; passCount--) {
      int digitBits = (highBit - shift) / passCount;
      distributeByDigit(
          isInValues ? values : scratch, isInValues ? scratch : values, from, to, shift, digitBits);
      isInValues = !isInValues;
      shift += digitBits;
    }
    return isInValues;
  }

  /** Splits by the most significant digit, so that the other passes run in the cache. */
  private void splitAndSort(
      long[] values, long[] scratch, int from, int to, int lowBit, int highBit) {
    int shift = highBit - SPLIT_BITS;
    distributeByDigit(values, scratch, from, to, shift, SPLIT_BITS);
    int start = from;
    for (int end : Arrays.copyOf(positions, 1 << SPLIT_BITS)) {
      if (sortIntoEither(scratch, values, start, end, lowBit, shift)) {
        System.arraycopy(scratch, start, values, start, end - start);
      }
      start = end;
    }
  }

  /** One stable counting pass. Afterwards {@code positions} holds the end of each digit's range. */
  private void distributeByDigit(
      long[] source, long[] target, int from, int to, int shift, int digitBits) {
    int mask = (1 << digitBits) - 1;
    Arrays.fill(positions, 0, mask + 1, 0);
    countDigits(source, from, to, shift, mask, positions);
    int position = from;
    for (int digit = 0; digit <= mask; digit++) {
      int count = positions[digit];
      positions[digit] = position;
      position += count;
    }
    scatterValues(source, target, from, to, shift, mask, positions);
  }

  private static void countDigits(
      long[] values, int from, int to, int shift, int mask, int[] counts) {
    for (int index = from; index < to; index++) {
      counts[(int) (values[index] >>> shift) & mask]++;
    }
  }

  private static void scatterValues(
      long[] source, long[] target, int from, int to, int shift, int mask, int[] positions) {
    for (int index = from; index < to; index++) {
      long value = source[index];
      target[positions[(int) (value >>> shift) & mask]++] = value;
    }
  }
}
