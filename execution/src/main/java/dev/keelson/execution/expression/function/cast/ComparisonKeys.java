package dev.keelson.execution.expression.function.cast;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import java.math.BigDecimal;
import java.math.BigInteger;

/** Maps numbers that have no common type to keys that compare exactly as the numbers do. */
final class ComparisonKeys {
  /** The magnitude of every exact number but zero is strictly between these two DOUBLEs. */
  private static final long MIN_MAGNITUDE_BITS = Double.doubleToLongBits(1e-39);

  private static final long MAX_MAGNITUDE_BITS = Double.doubleToLongBits(1e39);

  private ComparisonKeys() {}

  /**
   * The key of a DOUBLE is even. That of an exact number is the key of the nearest DOUBLE, plus or
   * minus one if the number is greater or less. Two keys are comparable only if one is of an exact
   * number and the other of a floating-point number.
   */
  static Kernel bindNumberKey(CallSignature call) {
    call.checkArguments("n");
    DataType type = call.getType(0);
    if (type.isFloatingPoint()) {
      return RowKernels.mapLongs(ComparisonKeys::computeDoubleKey);
    }
    Kernel toDouble = CastFunctions.bindCast(type, DataType.DOUBLE);
    return (arguments, rowCount) -> {
      LongColumn nearest = (LongColumn) toDouble.computeColumn(arguments, rowCount);
      long[] keys = new long[rowCount];
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        keys[rowIndex] =
            computeDoubleKey(nearest.getLong(rowIndex))
                + ExactCasts.compareWithNearest(
                    arguments[0], rowIndex, type.scale(), nearest.getDouble(rowIndex));
      }
      return Nulls.createMaskedColumn(rowCount, keys, nearest.getNulls());
    };
  }

  private static long computeDoubleKey(long bits) {
    if (bits == 0) {
      return 0;
    }
    long magnitude = Math.clamp(bits & Long.MAX_VALUE, MIN_MAGNITUDE_BITS, MAX_MAGNITUDE_BITS);
    return Long.signum(bits) * 2L * (magnitude - MIN_MAGNITUDE_BITS + 1);
  }

  /** The result has 38 digits, and the other operand of the comparison is within its range. */
  static Kernel bindSaturatingCast(CallSignature call) {
    DataType target = call.resultType();
    int scale = call.getType(0).scale();
    BigInteger limit = BigInteger.TEN.pow(DataType.MAX_DECIMAL_PRECISION);
    Kernel cast = CastFunctions.bindCast(call.getType(0), target);
    Kernel rowKernel =
        RowKernels.writeRows(
            target,
            (arguments, rowIndex, output) -> {
              BigDecimal value = Decimals.getDecimal(arguments[0], rowIndex, scale);
              if (!Decimals.tryAppend(output, target, value)) {
                ((Int128ColumnBuilder) output)
                    .appendBigInteger(value.signum() < 0 ? limit.negate() : limit);
              }
            });
    return (arguments, rowCount) -> {
      try {
        return cast.computeColumn(arguments, rowCount);
      } catch (KeelsonException _) {
        return rowKernel.computeColumn(arguments, rowCount);
      }
    };
  }
}
