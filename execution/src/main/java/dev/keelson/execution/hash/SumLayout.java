package dev.keelson.execution.hash;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Divides the low bits of one word among a row count and the sums of some terms, so that one
 * addition updates all of them. Immutable.
 *
 * <p>Invariant: a sum's field is wider than its term's range by the width of the count. No field
 * therefore carries into the next one while the count is at most {@link #getMaxRowCount}.
 */
final class SumLayout {
  private static final int MAX_COUNT_BITS = 31;

  private final ValueRange[] ranges;
  private final int countBits;
  private final int[] shifts;

  /**
   * Creates the layout with the widest count that fits {@code bitCount} bits. It is usable only if
   * {@link #getCountBits} is positive. Each of {@code ranges} must include zero.
   */
  SumLayout(ValueRange[] ranges, int bitCount) {
    this.ranges = ranges;
    int valueBits = 0;
    int fieldCount = 1;
    for (ValueRange range : ranges) {
      valueBits += range.bitCount();
      fieldCount += Integer.signum(range.bitCount());
    }
    countBits = Math.clamp((bitCount - valueBits) / fieldCount, 0, MAX_COUNT_BITS);
    shifts = new int[ranges.length];
    for (int term = 0, shift = countBits; term < ranges.length; shift += getFieldBits(term++)) {
      shifts[term] = shift;
    }
  }

  private int getFieldBits(int term) {
    return ranges[term].bitCount() == 0 ? 0 : ranges[term].bitCount() + countBits;
  }

  int getCountBits() {
    return countBits;
  }

  /** Returns the largest row count, which is also the mask of its field. */
  long getMaxRowCount() {
    return (1L << countBits) - 1;
  }

  /** Returns ranges that also cover {@code terms}, in which null stands for zeros. */
  ValueRange[] widenRanges(long[] @Nullable [] terms, int rowCount) {
    ValueRange[] widened = new ValueRange[ranges.length];
    for (int term = 0; term < widened.length; term++) {
      KeyComponent.Bounds bounds = new KeyComponent(terms[term], null).computeBounds(rowCount);
      widened[term] = ranges[term].widenRange(bounds.min(), bounds.max());
    }
    return widened;
  }

  ValueRange[] getRanges() {
    return ranges;
  }

  /**
   * Sets each of {@code words} to the totals of one row. Returns false if a value is outside its
   * range, and the words are then invalid.
   */
  boolean packRows(long[] @Nullable [] terms, int rowCount, long[] words) {
    long constant = 1;
    for (int term = 0; term < ranges.length; term++) {
      constant -= ranges[term].base() << shifts[term];
    }
    Arrays.fill(words, 0, rowCount, constant);
    long excessBits = 0;
    for (int term = 0; term < ranges.length; term++) {
      long[] values = terms[term];
      if (values != null) {
        long usedBits = addValues(values, ranges[term].base(), shifts[term], rowCount, words);
        excessBits |= usedBits & ~ranges[term].getMask();
      }
    }
    return excessBits == 0;
  }

  private static long addValues(long[] values, long base, int shift, int count, long[] words) {
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      usedBits |= values[row] - base;
      words[row] += values[row] << shift;
    }
    return usedBits;
  }

  void unpackRowCounts(long[] words, int count, long[] rowCounts) {
    long mask = getMaxRowCount();
    for (int index = 0; index < count; index++) {
      rowCounts[index] = words[index] & mask;
    }
  }

  void unpackSums(int term, long[] words, int count, long[] sums) {
    long base = ranges[term].base();
    int shift = shifts[term];
    long mask = (1L << getFieldBits(term)) - 1;
    long countMask = getMaxRowCount();
    for (int index = 0; index < count; index++) {
      sums[index] = ((words[index] >>> shift) & mask) + base * (words[index] & countMask);
    }
  }

  /**
   * Converts {@code words[0..count)} to {@code target}, whose ranges cover this layout's. None of
   * their row counts may exceed the target's maximum.
   */
  void convertWords(long[] words, int count, SumLayout target, long[] result) {
    unpackRowCounts(words, count, result);
    long[] sums = new long[count];
    long countMask = getMaxRowCount();
    for (int term = 0; term < ranges.length; term++) {
      unpackSums(term, words, count, sums);
      long base = target.ranges[term].base();
      int shift = target.shifts[term];
      for (int index = 0; index < count; index++) {
        result[index] += (sums[index] - base * (words[index] & countMask)) << shift;
      }
    }
  }
}
