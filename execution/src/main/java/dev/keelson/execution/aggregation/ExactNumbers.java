package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.TypeKind;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.Objects;

/** Converts between the numbers that accumulators hold and the values of SQL types. */
final class ExactNumbers {
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private ExactNumbers() {}

  /** Appends {@code unscaledValue / 10^scale / divisor}. */
  static void appendQuotient(
      long unscaledValue, int scale, long divisor, DataType type, ColumnBuilder results) {
    if (type.kind() == TypeKind.DOUBLE && scale == 0 && isExactDouble(unscaledValue)) {
      ((LongColumnBuilder) results).appendDouble((double) unscaledValue / divisor);
    } else if (divisor == 1 && scale == type.scale() && holdsValue(type, unscaledValue)) {
      if (results instanceof Int128ColumnBuilder decimals) {
        decimals.appendInt128(unscaledValue >> 63, unscaledValue);
      } else {
        ((LongColumnBuilder) results).appendLong(unscaledValue);
      }
    } else {
      appendQuotient(BigDecimal.valueOf(unscaledValue, scale), divisor, type, results);
    }
  }

  /** Appends {@code value / divisor}; an exact type rounds half away from zero. */
  static void appendQuotient(BigDecimal value, long divisor, DataType type, ColumnBuilder results) {
    BigDecimal exactDivisor = BigDecimal.valueOf(divisor);
    if (type.isFloatingPoint()) {
      BigDecimal quotient =
          divisor == 1 ? value : value.divide(exactDivisor, MathContext.DECIMAL128);
      appendFinite(quotient.doubleValue(), type, results);
      return;
    }
    BigDecimal quotient = value.divide(exactDivisor, type.scale(), RoundingMode.HALF_UP);
    BigInteger unscaled = quotient.unscaledValue();
    if (results instanceof Int128ColumnBuilder decimals) {
      if (quotient.precision() > type.precision()) {
        throw createOverflow(quotient.toPlainString(), type);
      }
      decimals.appendBigInteger(unscaled);
    } else if (unscaled.bitLength() < Long.SIZE && holdsValue(type, unscaled.longValue())) {
      ((LongColumnBuilder) results).appendLong(unscaled.longValue());
    } else {
      throw createOverflow(quotient.toPlainString(), type);
    }
  }

  /** Appends the result of finite inputs to a floating-point column; infinity is an overflow. */
  static void appendFinite(double value, DataType type, ColumnBuilder results) {
    double rounded = type.kind() == TypeKind.REAL ? (double) (float) value : value;
    if (!Double.isFinite(rounded)) {
      throw createOverflow(Double.toString(value), type);
    }
    ((LongColumnBuilder) results).appendDouble(rounded);
  }

  /** Returns a value of any numeric type as a double. */
  static double getDouble(DataType type, Column column, int rowIndex) {
    double unscaledValue = getUnscaledDouble(type.isFloatingPoint(), column, rowIndex);
    return type.scale() == 0 ? unscaledValue : unscaledValue / Math.pow(10, type.scale());
  }

  /** Returns a finite value of any numeric type exactly. */
  static BigDecimal getDecimal(DataType type, Column column, int rowIndex) {
    Number value = (Number) Objects.requireNonNull(ColumnValues.getObject(type, column, rowIndex));
    if (value instanceof BigDecimal decimal) {
      return decimal;
    }
    return type.isFloatingPoint()
        ? new BigDecimal(value.doubleValue())
        : BigDecimal.valueOf(value.longValue());
  }

  static double getUnscaledDouble(boolean isFloatingPoint, Column column, int rowIndex) {
    if (column instanceof Int128Column decimals) {
      long low = decimals.getLowWords()[rowIndex];
      return (double) (decimals.getHighWords()[rowIndex] - (low >> 63)) * 0x1p64 + (double) low;
    }
    LongColumn longs = (LongColumn) column;
    return isFloatingPoint ? longs.getDouble(rowIndex) : (double) longs.getLong(rowIndex);
  }

  private static boolean isExactDouble(long value) {
    return value >= -MAX_EXACT_DOUBLE && value <= MAX_EXACT_DOUBLE;
  }

  /** Returns whether {@code unscaledValue} is the stored form of a value of {@code type}. */
  private static boolean holdsValue(DataType type, long unscaledValue) {
    return switch (type.kind()) {
      case TINYINT -> unscaledValue == (byte) unscaledValue;
      case SMALLINT -> unscaledValue == (short) unscaledValue;
      case INTEGER, INTERVAL_MONTH -> unscaledValue == (int) unscaledValue;
      case BIGINT, INTERVAL_DAY -> true;
      case DECIMAL ->
          type.getLayout() == ColumnLayout.INT128
              || Math.abs(unscaledValue / Math.powExact(10L, type.precision())) == 0;
      default -> false;
    };
  }

  static KeelsonException createOverflow(String value, DataType type) {
    return new KeelsonException(
        ErrorCode.NUMERIC_OVERFLOW,
        "The aggregate result %s is out of range for %s".formatted(value, type));
  }
}
