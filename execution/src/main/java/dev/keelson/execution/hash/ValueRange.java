package dev.keelson.execution.hash;

/**
 * The values {@code [base, base + 2^bitCount)}, which never wrap around.
 *
 * @param isUnset whether no value has been seen, so that the range is arbitrary
 */
record ValueRange(long base, int bitCount, boolean isUnset) {
  static final ValueRange UNSET = new ValueRange(0, 0, true);
  static final ValueRange ZERO = new ValueRange(0, 0, false);

  long getMask() {
    return computeMask(bitCount);
  }

  /**
   * Returns a range that also covers {@code [min, max]}. The unused part of the range lies in the
   * direction of growth, so ascending keys widen it once per doubling.
   */
  ValueRange widenRange(long min, long max) {
    long last = base + getMask();
    if (min > max || (!isUnset && min >= base && max <= last)) {
      return this;
    }
    long low = isUnset ? min : Math.min(min, base);
    long high = isUnset ? max : Math.max(max, last);
    int newBitCount = Long.SIZE - Long.numberOfLeadingZeros(high - low);
    if (newBitCount == Long.SIZE) {
      return new ValueRange(Long.MIN_VALUE, Long.SIZE, false);
    }
    long mask = computeMask(newBitCount);
    long unusedCount = mask - (high - low);
    long marginBelow = unusedCount / 2;
    if (!isUnset && min >= base) {
      marginBelow = 0;
    } else if (!isUnset && max <= last) {
      marginBelow = unusedCount;
    }
    long lowestBase = low >= 0 ? 0 : Long.MIN_VALUE;
    long newBase = low - Math.min(marginBelow, low - lowestBase);
    return new ValueRange(Math.min(newBase, Long.MAX_VALUE - mask), newBitCount, false);
  }

  private static long computeMask(int bitCount) {
    return bitCount == Long.SIZE ? -1 : (1L << bitCount) - 1;
  }
}
