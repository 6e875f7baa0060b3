package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import java.math.BigDecimal;
import java.math.BigInteger;

/**
 * The exact sum of any doubles: a fixed-point number in units of {@code 2^-1074}, as signed 32-bit
 * digits with deferred carries, and counts of the infinities and NaNs.
 */
final class FixedPointSum {
  private static final int DIGIT_BITS = 32;
  private static final long DIGIT_MASK = (1L << DIGIT_BITS) - 1;
  private static final int DIGIT_COUNT = 68;
  private static final int NAN_INDEX = DIGIT_COUNT;
  private static final int POSITIVE_INFINITY_INDEX = DIGIT_COUNT + 1;
  private static final int NEGATIVE_INFINITY_INDEX = DIGIT_COUNT + 2;
  private static final int ELEMENT_COUNT = DIGIT_COUNT + 3;
  private static final int FRACTION_BITS = 52;
  private static final int UNIT_EXPONENT = -1074;

  /** Each addition changes a digit by less than {@code 2^33}, so no digit overflows. */
  private static final int MAX_DEFERRED_COUNT = 1 << 29;

  static final int RETAINED_BYTES = Long.BYTES * ELEMENT_COUNT + 48;

  /** The digits, least significant first, then the counts. */
  private final long[] elements = new long[ELEMENT_COUNT];

  private int deferredCount;

  /** Adds {@code value} if {@code sign} is 1, and removes it if {@code sign} is -1. */
  void addValue(double value, int sign) {
    if (!Double.isFinite(value)) {
      int infinityIndex = value > 0 ? POSITIVE_INFINITY_INDEX : NEGATIVE_INFINITY_INDEX;
      elements[Double.isNaN(value) ? NAN_INDEX : infinityIndex] += sign;
      return;
    }
    long bits = Double.doubleToRawLongBits(Math.abs(value));
    int position = Math.max(0, (int) (bits >>> FRACTION_BITS) - 1);
    long significand = bits - ((long) position << FRACTION_BITS);
    long signedSignificand = value < 0 ? -sign * significand : sign * significand;
    int digitIndex = position / DIGIT_BITS;
    long low = (signedSignificand & DIGIT_MASK) << (position % DIGIT_BITS);
    long high = (signedSignificand >> DIGIT_BITS) << (position % DIGIT_BITS);
    elements[digitIndex] += low & DIGIT_MASK;
    elements[digitIndex + 1] += (low >>> DIGIT_BITS) + (high & DIGIT_MASK);
    elements[digitIndex + 2] += high >> DIGIT_BITS;
    countAddition();
  }

  private void countAddition() {
    if (++deferredCount == MAX_DEFERRED_COUNT) {
      propagateCarries();
    }
  }

  private void propagateCarries() {
    for (int index = 0; index < DIGIT_COUNT - 1; index++) {
      long digit = (int) elements[index];
      elements[index + 1] += (elements[index] - digit) >> DIGIT_BITS;
      elements[index] = digit;
    }
    deferredCount = 0;
  }

  /** Returns the index and the value of each element that is not zero. */
  byte[] encodeSum() {
    propagateCarries();
    ByteWriter output = new ByteWriter(64);
    for (int index = 0; index < ELEMENT_COUNT; index++) {
      if (elements[index] != 0) {
        output.writeByte(index);
        output.writeLong(elements[index]);
      }
    }
    return output.toByteArray();
  }

  /** Adds a result of {@link #encodeSum}. */
  void addEncodedSum(byte[] bytes) {
    for (ByteReader input = new ByteReader(bytes); input.hasRemaining(); ) {
      int index = input.readUnsignedByte();
      elements[index] += input.readLong();
    }
    countAddition();
  }

  /** Returns the sum of the infinities and NaNs, which is 0 if there are none. */
  double getNonFiniteSum() {
    return (elements[NAN_INDEX] != 0 ? Double.NaN : 0)
        + (elements[POSITIVE_INFINITY_INDEX] != 0 ? Double.POSITIVE_INFINITY : 0)
        + (elements[NEGATIVE_INFINITY_INDEX] != 0 ? Double.NEGATIVE_INFINITY : 0);
  }

  BigDecimal getFiniteSum() {
    BigInteger units = BigInteger.ZERO;
    for (int index = DIGIT_COUNT - 1; index >= 0; index--) {
      units = units.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(elements[index]));
    }
    // x * 2^-n equals x * 5^n / 10^n.
    int zeroBitCount = Math.clamp(units.getLowestSetBit(), 0, -UNIT_EXPONENT);
    int scale = units.signum() == 0 ? 0 : -UNIT_EXPONENT - zeroBitCount;
    return new BigDecimal(
        units.shiftRight(zeroBitCount).multiply(BigInteger.valueOf(5).pow(scale)), scale);
  }
}
