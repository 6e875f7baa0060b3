package dev.keelson.execution.expression.function.math;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.SpeculativeKernel;
import dev.keelson.spi.function.BuiltInScalar;
import dev.keelson.spi.function.Release;
import java.math.BigDecimal;
import java.math.RoundingMode;

/** FLOOR, CEIL, ROUND and TRUNCATE of numbers. */
final class RoundingFunctions {
  /** Rounding to more digits than this changes no DOUBLE or DECIMAL. */
  private static final int MAX_DIGIT_COUNT = 400;

  private RoundingFunctions() {}

  /** Binds a call whose optional second argument is the number of fractional digits to keep. */
  static Kernel bindRounding(CallSignature call, RoundingMode mode) {
    call.checkArguments("n[i");
    DataType source = call.getType(0);
    DataType target = call.resultType();
    if (!source.isFloatingPoint()) {
      return target.isFloatingPoint()
          ? RowKernels.chainKernels(
              bindExact(call, source, mode), CastFunctions.bindCast(source, target))
          : bindExact(call, target, mode);
    }
    Kernel kernel =
        call.getArgumentCount() == 1
            ? (SpeculativeKernel)
                (arguments, _, arena) -> roundFloats((LongColumn) arguments[0], mode, arena)
            : RowKernels.mapLongPairs(
                (bits, digitCount) -> roundFloat(call, bits, digitCount, mode));
    DataType kernelType = call.getArgumentCount() == 1 ? source : DataType.DOUBLE;
    return RowKernels.chainKernels(kernel, CastFunctions.bindCast(kernelType, target));
  }

  private static Column roundFloats(LongColumn column, RoundingMode mode, ArrayArena arena) {
    long[] input = column.getValues();
    int rowCount = column.getRowCount();
    long[] values = arena.allocateLongs(rowCount);
    if (mode == RoundingMode.FLOOR) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        // The floor of a canonical double is canonical.
        values[rowIndex] =
            Double.doubleToRawLongBits(Math.floor(Double.longBitsToDouble(input[rowIndex])));
      }
    } else {
      boolean isNearest = mode == RoundingMode.HALF_UP || mode == RoundingMode.HALF_EVEN;
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        double value = Double.longBitsToDouble(input[rowIndex]);
        boolean isCeiling = mode == RoundingMode.CEILING || value < 0;
        double directed = isCeiling ? Math.ceil(value) : Math.floor(value);
        // PostgreSQL rounds a floating-point tie to even.
        values[rowIndex] = LongColumn.encodeDouble(isNearest ? Math.rint(value) : directed);
      }
    }
    return new LongColumn(rowCount, values, column.getNulls());
  }

  private static long roundFloat(
      CallSignature call, long bits, long digitCount, RoundingMode mode) {
    double value = Double.longBitsToDouble(bits);
    if (!Double.isFinite(value)) {
      return bits;
    }
    if (digitCount == 0
        && mode == RoundingMode.HALF_UP
        && call.function() != BuiltInScalar.ROUND_V0) {
      // The same as ROUND without a digit count.
      return LongColumn.encodeDouble(Math.rint(value));
    }
    // A value stands for the shortest decimal text of its own type.
    BigDecimal decimal =
        call.getKind(0) == TypeKind.REAL
                && !call.isBefore(Release.THIRD)
                && value != Math.rint(value)
            ? new BigDecimal(Float.toString((float) value))
            : BigDecimal.valueOf(value);
    double result = roundDecimal(decimal, digitCount, mode).doubleValue();
    if (Double.isInfinite(result)) {
      throw Decimals.createOverflowError("Rounded " + value, DataType.DOUBLE);
    }
    return LongColumn.encodeDouble(result);
  }

  private static BigDecimal roundDecimal(BigDecimal value, long digitCount, RoundingMode mode) {
    return digitCount >= value.scale()
        ? value
        : value.setScale(Math.clamp(digitCount, -MAX_DIGIT_COUNT, MAX_DIGIT_COUNT), mode);
  }

  private static Kernel bindExact(CallSignature call, DataType target, RoundingMode mode) {
    int scale = call.getType(0).scale();
    Kernel exactKernel =
        RowKernels.writeRows(
            target,
            (arguments, rowIndex, output) -> {
              long digitCount =
                  arguments.length == 1 ? 0 : RowKernels.getLong(arguments[1], rowIndex);
              BigDecimal value = Decimals.getDecimal(arguments[0], rowIndex, scale);
              Decimals.appendDecimal(output, target, roundDecimal(value, digitCount, mode));
            });
    long digitCount = 0;
    if (call.getArgumentCount() == 2) {
      if (!(call.findConstant(1) instanceof LongColumn constant)) {
        return exactKernel;
      }
      digitCount = Math.min(scale, constant.getLong(0));
    }
    if (mode == RoundingMode.HALF_EVEN
        || digitCount < scale - DataType.MAX_LONG_DECIMAL_PRECISION) {
      return exactKernel;
    }
    long divisor = Decimals.getPowerOfTen((int) (scale - digitCount));
    int scaleChange = (int) (target.scale() - digitCount);
    return (arguments, rowCount) -> {
      long[] input = Decimals.narrowColumn(arguments[0]);
      long[] quotients = input == null ? null : divideValues(input, rowCount, divisor, mode);
      Column result =
          Decimals.createColumn(
              target,
              rowCount,
              Decimals.rescaleValues(quotients, rowCount, scaleChange, ArrayArena.NO_REUSE),
              arguments[0].getNulls(),
              ArrayArena.NO_REUSE);
      return result != null ? result : exactKernel.computeColumn(arguments, rowCount);
    };
  }

  private static long[] divideValues(long[] input, int rowCount, long divisor, RoundingMode mode) {
    long[] quotients = new long[rowCount];
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      long value = input[rowIndex];
      quotients[rowIndex] =
          switch (mode) {
            case FLOOR -> Math.floorDiv(value, divisor);
            case CEILING -> Math.ceilDiv(value, divisor);
            case DOWN -> value / divisor;
            default -> Decimals.divideRounded(value, divisor);
          };
    }
    return quotients;
  }
}
