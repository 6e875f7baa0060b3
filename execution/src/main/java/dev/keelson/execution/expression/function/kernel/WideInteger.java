package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.Int128ColumnBuilder;
import java.math.BigInteger;

/**
 * A mutable integer of up to 127 bits and a sign, for DECIMAL arithmetic without allocation. An
 * operation whose result or operand is too large makes it invalid until the next load.
 */
public final class WideInteger {
  private static final int MAX_EXPONENT = DataType.MAX_LONG_DECIMAL_PRECISION;

  /** Element {@code p} is the least magnitude that has over {@code p} digits. */
  private static final Int128Column PRECISION_LIMITS = createPrecisionLimits();

  private long high;
  private long low;
  private boolean isNegative;
  private boolean isValid;

  private static Int128Column createPrecisionLimits() {
    Int128ColumnBuilder limits = new Int128ColumnBuilder(DataType.MAX_DECIMAL_PRECISION + 1);
    for (int precision = 0; precision <= DataType.MAX_DECIMAL_PRECISION; precision++) {
      limits.appendBigInteger(BigInteger.TEN.pow(precision));
    }
    return limits.build();
  }

  public WideInteger loadRow(Column column, int row) {
    if (column instanceof Int128Column wide) {
      setSigned(wide.getHighWords()[row], wide.getLowWords()[row]);
    } else {
      long value = RowKernels.getLong(column, row);
      setSigned(value >> 63, value);
    }
    isValid = true;
    return this;
  }

  private void setSigned(long highWord, long lowWord) {
    isNegative = highWord < 0;
    high = highWord;
    low = lowWord;
    applySign();
  }

  /** Converts between the magnitude and two's complement. */
  private void applySign() {
    if (isNegative) {
      low = -low;
      high = ~high + (low == 0 ? 1 : 0);
    }
  }

  public WideInteger negate() {
    isNegative = !isNegative;
    return this;
  }

  /** Changes {@code other}. */
  public WideInteger add(WideInteger other) {
    applySign();
    other.applySign();
    long lowSum = low + other.low;
    long highSum = high + other.high + (Long.compareUnsigned(lowSum, low) < 0 ? 1 : 0);
    isValid &= other.isValid && ((high ^ highSum) & (other.high ^ highSum)) >= 0;
    setSigned(highSum, lowSum);
    isValid &= high >= 0;
    return this;
  }

  /** One of the factors must fit 63 bits. */
  public WideInteger multiply(WideInteger other) {
    isNegative ^= other.isNegative;
    isValid &= other.isValid && (isNarrow() || other.isNarrow());
    long factor = other.low;
    if (!other.isNarrow()) {
      factor = low;
      high = other.high;
      low = other.low;
    }
    multiplyMagnitude(factor);
    return this;
  }

  /** Rounds half away from zero. The divisor must fit 63 bits, and not be zero. */
  public WideInteger divide(WideInteger divisor) {
    isNegative ^= divisor.isNegative;
    isValid &= divisor.isValid && divisor.isNarrow() && divisor.low != 0;
    if (isValid) {
      divideMagnitude(divisor.low, true);
    }
    return this;
  }

  /** Multiplies by {@code 10^scaleChange}, rounding half away from zero. */
  public WideInteger rescale(int scaleChange) {
    for (int remaining = Math.abs(scaleChange);
        remaining > 0 && isValid;
        remaining -= MAX_EXPONENT) {
      long power = Decimals.getPowerOfTen(Math.min(remaining, MAX_EXPONENT));
      if (scaleChange > 0) {
        multiplyMagnitude(power);
      } else {
        divideMagnitude(power, remaining <= MAX_EXPONENT);
      }
    }
    return this;
  }

  /** Appends the value if it is valid and {@code type} is a wide DECIMAL that holds it. */
  public boolean tryAppend(ColumnBuilder output, DataType type) {
    if (!isValid || !(output instanceof Int128ColumnBuilder builder)) {
      return false;
    }
    long limitHigh = PRECISION_LIMITS.getHighWords()[type.precision()];
    long limitLow = PRECISION_LIMITS.getLowWords()[type.precision()];
    if (high > limitHigh || (high == limitHigh && Long.compareUnsigned(low, limitLow) >= 0)) {
      return false;
    }
    applySign();
    builder.appendInt128(high, low);
    return true;
  }

  private boolean isNarrow() {
    return high == 0 && low >= 0;
  }

  private void multiplyMagnitude(long factor) {
    long highProduct = high * factor;
    isValid &= Math.multiplyHigh(high, factor) == 0 && highProduct >= 0;
    high = highProduct + Math.unsignedMultiplyHigh(low, factor);
    low *= factor;
    isValid &= high >= 0;
  }

  /** Long division, in steps of as many bits as fit beside a remainder in 64. */
  private void divideMagnitude(long divisor, boolean isRounding) {
    long remainder = high % divisor;
    high /= divisor;
    int stepBits = Long.numberOfLeadingZeros(divisor);
    for (int remainingBits = Long.SIZE; remainingBits > 0; remainingBits -= stepBits) {
      int bitCount = Math.min(stepBits, remainingBits);
      long dividend = remainder << bitCount | low >>> -bitCount;
      long digit = Long.divideUnsigned(dividend, divisor);
      remainder = dividend - digit * divisor;
      low = low << bitCount | digit;
    }
    if (isRounding && remainder >= divisor - remainder && ++low == 0) {
      high++;
    }
  }
}
