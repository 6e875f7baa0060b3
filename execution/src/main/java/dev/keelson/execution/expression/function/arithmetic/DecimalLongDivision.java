package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;
import org.jspecify.annotations.Nullable;

/**
 * Divides 64-bit decimals whose quotient has so many fractional digits that it needs 128 bits. It
 * computes those digits nine at a time, so every division is one of 64 bits.
 */
final class DecimalLongDivision {
  private static final int STEP_DIGIT_COUNT = 9;
  private static final long MAX_DIVISOR = Long.MAX_VALUE / Decimals.getPowerOfTen(STEP_DIGIT_COUNT);

  private DecimalLongDivision() {}

  /**
   * Returns {@code dividends * 10^scaleChange / divisors}, rounded half away from zero, or null if
   * a divisor is zero or a value is too large.
   */
  static @Nullable Column divideColumns(
      long[] dividends,
      long[] divisors,
      int rowCount,
      boolean @Nullable [] nulls,
      int scaleChange,
      DataType type,
      ArrayArena arena) {
    int integerDigitCount =
        Math.min(type.precision() - scaleChange, DataType.MAX_LONG_DECIMAL_PRECISION);
    if (type.getLayout() != ColumnLayout.INT128
        || scaleChange < 0
        || scaleChange > 2 * STEP_DIGIT_COUNT
        || !LongArrays.isInRange(dividends, rowCount, -Long.MAX_VALUE, Long.MAX_VALUE)
        || !LongArrays.isInRange(divisors, rowCount, -MAX_DIVISOR, MAX_DIVISOR)) {
      return null;
    }
    long factor = Decimals.getPowerOfTen(scaleChange);
    long firstFactor = Decimals.getPowerOfTen(scaleChange / 2);
    long secondFactor = factor / firstFactor;
    // Rounding the fraction may add 1 to the integer part.
    long integerLimit = Decimals.getPowerOfTen(integerDigitCount) - 1;
    long[] highWords = arena.allocateLongs(rowCount);
    long[] lowWords = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      boolean isNull = Nulls.isNull(nulls, row);
      long dividend = isNull ? 0 : Math.abs(dividends[row]);
      long divisor = isNull ? 1 : Math.abs(divisors[row]);
      if (divisor == 0 || dividend / divisor >= integerLimit) {
        return null;
      }
      long integerPart = dividend / divisor;
      long remainder = (dividend - integerPart * divisor) * firstFactor;
      long firstDigits = remainder / divisor;
      long fraction =
          firstDigits * secondFactor
              + Decimals.divideRounded((remainder - firstDigits * divisor) * secondFactor, divisor);
      long sign = ((dividends[row] ^ divisors[row]) >> 63) | 1;
      long product = sign * integerPart * factor;
      long addend = sign * fraction;
      long sum = product + addend;
      long carry = ((product & addend) | ((product | addend) & ~sum)) >>> 63;
      highWords[row] = Math.multiplyHigh(sign * integerPart, factor) + (addend >> 63) + carry;
      lowWords[row] = sum;
    }
    return new Int128Column(rowCount, highWords, lowWords, nulls);
  }
}
