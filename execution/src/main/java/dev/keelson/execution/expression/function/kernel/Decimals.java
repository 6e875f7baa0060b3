package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** Conversions of exact numbers: DECIMAL values, and integers as decimals of scale 0. */
public final class Decimals {
  private static final long[] POWERS_OF_TEN = new long[DataType.MAX_LONG_DECIMAL_PRECISION + 1];

  static {
    POWERS_OF_TEN[0] = 1;
    for (int exponent = 1; exponent < POWERS_OF_TEN.length; exponent++) {
      POWERS_OF_TEN[exponent] = POWERS_OF_TEN[exponent - 1] * 10;
    }
  }

  private Decimals() {}

  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  /** Returns the unscaled values if each fits 64 bits, which nearly all real data does. */
  public static long @Nullable [] narrowColumn(Column column) {
    if (column instanceof LongColumn longs) {
      return longs.getValues();
    }
    return ((Int128Column) column).tryNarrowValues();
  }

  /**
   * Multiplies by {@code 10^scaleChange}, rounding half away from zero.
   *
   * @return null if {@code values} is, or if a result does not fit 64 bits
   */
  public static long @Nullable [] rescaleValues(
      long @Nullable [] values, int rowCount, int scaleChange, ArrayArena arena) {
    if (values == null || scaleChange == 0) {
      return values;
    }
    if (Math.abs(scaleChange) >= POWERS_OF_TEN.length) {
      return null;
    }
    long[] result = arena.allocateLongs(rowCount);
    long factor = POWERS_OF_TEN[Math.abs(scaleChange)];
    if (scaleChange > 0) {
      return LongArrays.multiplyByConstant(values, factor, rowCount, result) ? result : null;
    }
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      result[rowIndex] = divideRounded(values[rowIndex], factor);
    }
    return result;
  }

  /** Divides, rounding half away from zero. {@code divisor} is neither 0 nor MIN_VALUE. */
  public static long divideRounded(long dividend, long divisor) {
    long quotient = dividend / divisor;
    long remainder = Math.abs(dividend - quotient * divisor);
    long sign = ((dividend ^ divisor) >> 63) | 1;
    // A branch would be mispredicted for every other value.
    long roundsDownMask = (remainder - (Math.abs(divisor) - remainder)) >> 63;
    return quotient + (sign & ~roundsDownMask);
  }

  /**
   * Wraps unscaled values whose NULL rows are zero.
   *
   * @return null if {@code values} is, or if a value is out of range for {@code type}
   */
  public static @Nullable Column createColumn(
      DataType type,
      int rowCount,
      long @Nullable [] values,
      boolean @Nullable [] nulls,
      ArrayArena arena) {
    if (values == null) {
      return null;
    }
    if (type.getLayout() == ColumnLayout.LONG) {
      return LongArrays.isInRange(
              values, rowCount, Types.getMinValue(type), Types.getMaxValue(type))
          ? new LongColumn(rowCount, values, nulls)
          : null;
    }
    return Int128Column.widenValues(rowCount, values, nulls, arena);
  }

  public static BigDecimal getDecimal(Column column, int rowIndex, int scale) {
    return column instanceof LongColumn longs
        ? BigDecimal.valueOf(longs.getLong(rowIndex), scale)
        : new BigDecimal(((Int128Column) column).getBigInteger(rowIndex), scale);
  }

  /**
   * Appends {@code value}, rounded half away from zero to the scale of {@code type}.
   *
   * @return false, having appended nothing, if the value is out of range
   */
  public static boolean tryAppend(ColumnBuilder builder, DataType type, BigDecimal value) {
    // Bounds the cost of setScale for text such as 1e-999999999.
    long integerDigitCount = (long) value.precision() - value.scale();
    boolean isZero = value.signum() == 0 || integerDigitCount < -DataType.MAX_DECIMAL_PRECISION;
    if (!isZero && integerDigitCount > DataType.MAX_DECIMAL_PRECISION) {
      return false;
    }
    BigDecimal rounded =
        (isZero ? BigDecimal.ZERO : value).setScale(type.scale(), RoundingMode.HALF_UP);
    BigInteger unscaled = rounded.unscaledValue();
    if (type.getLayout() == ColumnLayout.INT128) {
      if (rounded.precision() > type.precision()) {
        return false;
      }
      ((Int128ColumnBuilder) builder).appendBigInteger(unscaled);
      return true;
    }
    if (unscaled.bitLength() >= Long.SIZE
        || unscaled.longValue() < Types.getMinValue(type)
        || unscaled.longValue() > Types.getMaxValue(type)) {
      return false;
    }
    ((LongColumnBuilder) builder).appendLong(unscaled.longValue());
    return true;
  }

  public static void appendDecimal(ColumnBuilder builder, DataType type, BigDecimal value) {
    if (!tryAppend(builder, type, value)) {
      throw createOverflowError(value, type);
    }
  }

  public static KeelsonException createOverflowError(Object value, DataType type) {
    return new KeelsonException(
        ErrorCode.NUMERIC_OVERFLOW, "%s is out of range for %s".formatted(value, type));
  }
}
