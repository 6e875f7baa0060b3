package dev.keelson.execution.expression.function;

import dev.keelson.columnar.ValueOrder;

/**
 * The operations that generated loops call, on stored values. They have no branches and never
 * throw. A method named {@code check...} returns a value other than zero if the operation fails.
 */
@SuppressWarnings("unused")
final class FusedOperations {
  private static final long EXPONENT_MASK = 0x7FF0_0000_0000_0000L;

  private FusedOperations() {}

  static long select(long condition, long ifTrue, long ifFalse) {
    return ifFalse ^ ((ifTrue ^ ifFalse) & -condition);
  }

  static long less(long left, long right) {
    return LongArrays.testLess(left, right);
  }

  static long equal(long left, long right) {
    long difference = left ^ right;
    return ~(difference | -difference) >>> 63;
  }

  static long orderDouble(long bits) {
    return ValueOrder.toOrderedLong(bits, Long.MAX_VALUE);
  }

  static long checkRange(long value, long minValue, long maxValue) {
    return less(value, minValue) | less(maxValue, value);
  }

  static long add(long left, long right) {
    return left + right;
  }

  static long checkAdd(long left, long right) {
    return ((left ^ (left + right)) & (right ^ (left + right))) >>> 63;
  }

  static long subtract(long left, long right) {
    return left - right;
  }

  static long checkSubtract(long left, long right) {
    return ((left ^ right) & (left ^ (left - right))) >>> 63;
  }

  static long multiply(long left, long right) {
    return left * right;
  }

  static long checkMultiply(long left, long right) {
    return Math.multiplyHigh(left, right) ^ ((left * right) >> 63);
  }

  static long divide(long dividend, long positiveDivisor) {
    return dividend / positiveDivisor;
  }

  static long modulo(long dividend, long positiveDivisor) {
    return dividend % positiveDivisor;
  }

  static long floorDivide(long dividend, long positiveDivisor) {
    return ((dividend ^ (dividend >> 63)) / positiveDivisor) ^ (dividend >> 63);
  }

  static long addDoubles(long left, long right) {
    return toBits(toDouble(left) + toDouble(right));
  }

  static long subtractDoubles(long left, long right) {
    return toBits(toDouble(left) - toDouble(right));
  }

  static long multiplyDoubles(long left, long right) {
    return toBits(toDouble(left) * toDouble(right));
  }

  static long divideDoubles(long left, long right) {
    return toBits(toDouble(left) / toDouble(right));
  }

  static long checkFinite(long bits) {
    return equal(bits & EXPONENT_MASK, EXPONENT_MASK);
  }

  static long floor(long bits) {
    return toBits(Math.floor(toDouble(bits)));
  }

  static long convertToDouble(long value) {
    return toBits((double) value);
  }

  static long convertToInteger(long bits) {
    return (long) Math.rint(toDouble(bits));
  }

  static long checkMagnitude(long bits, long largestBits) {
    return (largestBits - (bits & Long.MAX_VALUE)) >>> 63;
  }

  private static double toDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }

  private static long toBits(double value) {
    return Double.doubleToRawLongBits(value + 0.0);
  }
}
