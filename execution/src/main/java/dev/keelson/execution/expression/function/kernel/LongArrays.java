package dev.keelson.execution.expression.function.kernel;

/**
 * Element-wise 64-bit arithmetic. Each operation fills {@code result[0..count)} and returns false
 * if any element overflows or has a zero divisor; the other elements are still correct.
 */
public final class LongArrays {
  private LongArrays() {}

  public static boolean addArrays(long[] left, long[] right, int count, long[] result) {
    long overflow = 0;
    for (int index = 0; index < count; index++) {
      long first = left[index];
      long second = right[index];
      long sum = first + second;
      overflow |= (first ^ sum) & (second ^ sum);
      result[index] = sum;
    }
    return overflow >= 0;
  }

  public static boolean subtractArrays(long[] left, long[] right, int count, long[] result) {
    long overflow = 0;
    for (int index = 0; index < count; index++) {
      long first = left[index];
      long second = right[index];
      long difference = first - second;
      overflow |= (first ^ second) & (first ^ difference);
      result[index] = difference;
    }
    return overflow >= 0;
  }

  public static boolean multiplyArrays(long[] left, long[] right, int count, long[] result) {
    long leftMagnitudes = 0;
    long rightMagnitudes = 0;
    for (int index = 0; index < count; index++) {
      long first = left[index];
      long second = right[index];
      leftMagnitudes |= first ^ (first >> 63);
      rightMagnitudes |= second ^ (second >> 63);
      result[index] = first * second;
    }
    if (Long.numberOfLeadingZeros(leftMagnitudes) + Long.numberOfLeadingZeros(rightMagnitudes)
        > 65) {
      return true;
    }
    long overflow = 0;
    for (int index = 0; index < count; index++) {
      overflow |= Math.multiplyHigh(left[index], right[index]) ^ (result[index] >> 63);
    }
    return overflow == 0;
  }

  static boolean multiplyByConstant(long[] values, long positiveFactor, int count, long[] result) {
    for (int index = 0; index < count; index++) {
      result[index] = values[index] * positiveFactor;
    }
    return isInRange(
        values, count, Long.MIN_VALUE / positiveFactor, Long.MAX_VALUE / positiveFactor);
  }

  /** Divides, rounding toward zero. */
  public static void divideByConstant(
      long[] values, long positiveDivisor, int count, long[] result) {
    long reciprocal = Long.divideUnsigned(-1, positiveDivisor);
    for (int index = 0; index < count; index++) {
      long magnitude = Math.abs(values[index]);
      long quotient = Math.unsignedMultiplyHigh(magnitude, reciprocal);
      // The estimate is at most 1 too small.
      quotient += (positiveDivisor - 1 - (magnitude - quotient * positiveDivisor)) >>> 63;
      long sign = values[index] >> 63;
      result[index] = (quotient ^ sign) - sign;
    }
  }

  /** Computes remainders that have the signs of {@code values}. */
  public static void computeRemaindersByConstant(
      long[] values, long positiveDivisor, int count, long[] result) {
    long operandBits = positiveDivisor;
    for (int index = 0; index < count; index++) {
      operandBits |= values[index];
    }
    if (operandBits >>> Integer.SIZE == 0) {
      // The wrapped product is the quotient's fraction, with enough bits for 32-bit operands.
      long reciprocal = Long.divideUnsigned(-1, positiveDivisor) + 1;
      for (int index = 0; index < count; index++) {
        result[index] = Math.unsignedMultiplyHigh(values[index] * reciprocal, positiveDivisor);
      }
      return;
    }
    divideByConstant(values, positiveDivisor, count, result);
    for (int index = 0; index < count; index++) {
      result[index] = values[index] - result[index] * positiveDivisor;
    }
  }

  public static boolean divideArrays(long[] left, long[] right, int count, long[] result) {
    boolean isExact = true;
    for (int index = 0; index < count; index++) {
      long divisor = right[index];
      isExact &= divisor != 0 && left[index] != Long.MIN_VALUE;
      result[index] = divisor == 0 ? 0 : left[index] / divisor;
    }
    return isExact;
  }

  public static boolean computeRemainders(long[] left, long[] right, int count, long[] result) {
    boolean isExact = true;
    for (int index = 0; index < count; index++) {
      long divisor = right[index];
      isExact &= divisor != 0;
      result[index] = divisor == 0 ? 0 : left[index] % divisor;
    }
    return isExact;
  }

  /** Returns whether {@code values[0..count)} are all within the inclusive bounds. */
  public static boolean isInRange(long[] values, int count, long minValue, long maxValue) {
    if (minValue == Long.MIN_VALUE && maxValue == Long.MAX_VALUE) {
      return true;
    }
    long isOutside = 0;
    for (int index = 0; index < count; index++) {
      isOutside |= testLess(values[index], minValue) | testLess(maxValue, values[index]);
    }
    return isOutside == 0;
  }

  /** Returns {@code left < right ? 1 : 0} in a form that the JIT compiler vectorizes. */
  public static long testLess(long left, long right) {
    long difference = left - right;
    return (difference ^ ((left ^ right) & (difference ^ left))) >>> 63;
  }
}
