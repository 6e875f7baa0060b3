package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import java.math.BigDecimal;

/**
 * Casts between numbers. As in PostgreSQL, a floating-point number rounds half to even when it
 * becomes an integer, and everything else rounds half away from zero.
 */
public final class NumericCasts {
  /** Integers up to this magnitude are exact doubles. */
  private static final long MAX_EXACT_INTEGER = 1L << 53;

  private NumericCasts() {}

  public static Kernel bindCast(DataType source, DataType target) {
    if (source.isFloatingPoint()) {
      if (target.isFloatingPoint()) {
        return target.kind() == TypeKind.REAL
            ? RowKernels.mapLongs(NumericCasts::roundToReal)
            : Kernel.IDENTITY;
      }
      return Types.isInteger(target)
          ? (ArenaKernel)
              (arguments, _, arena) ->
                  convertFloatsToIntegers((LongColumn) arguments[0], target, arena)
          : bindFloatToDecimal(source, target, false);
    }
    return target.isFloatingPoint()
        ? bindExactToFloat(source, target)
        : bindExactToExact(source, target);
  }

  static long roundToReal(long bits) {
    double value = Double.longBitsToDouble(bits);
    if (Float.isInfinite((float) value) && Double.isFinite(value)) {
      throw Decimals.createOverflowError(value, DataType.REAL);
    }
    return LongColumn.encodeDouble((float) value);
  }

  private static Kernel bindExactToExact(DataType source, DataType target) {
    if (source.scale() == target.scale()
        && source.getLayout() == ColumnLayout.LONG
        && target.getLayout() == ColumnLayout.LONG
        && Types.getMaxValue(source) <= Types.getMaxValue(target)) {
      return Kernel.IDENTITY;
    }
    WideInteger value = new WideInteger();
    Kernel exactKernel =
        RowKernels.writeRows(
            target,
            (arguments, rowIndex, output) -> {
              value.loadRow(arguments[0], rowIndex).rescale(target.scale() - source.scale());
              if (!value.tryAppend(output, target)) {
                Decimals.appendDecimal(
                    output, target, Decimals.getDecimal(arguments[0], rowIndex, source.scale()));
              }
            });
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] values =
              Decimals.rescaleValues(
                  Decimals.narrowColumn(arguments[0]),
                  rowCount,
                  target.scale() - source.scale(),
                  arena);
          Column result =
              Decimals.createColumn(target, rowCount, values, arguments[0].getNulls(), arena);
          return result != null ? result : exactKernel.computeColumn(arguments, rowCount);
        };
  }

  /** Both paths round correctly, so a row's result does not depend on the rest of its batch. */
  private static Kernel bindExactToFloat(DataType source, DataType target) {
    int scale = source.scale();
    boolean isReal = target.kind() == TypeKind.REAL;
    if (Types.isInteger(source)) {
      return isReal
          ? RowKernels.mapLongs(value -> LongColumn.encodeDouble((float) value))
          : (SpeculativeKernel)
              (arguments, _, arena) -> convertIntegersToDoubles((LongColumn) arguments[0], arena);
    }
    Kernel exactKernel =
        RowKernels.computeLongs(
            (arguments, rowIndex) -> {
              BigDecimal value = Decimals.getDecimal(arguments[0], rowIndex, scale);
              return LongColumn.encodeDouble(isReal ? value.floatValue() : value.doubleValue());
            });
    if (isReal || scale > DataType.MAX_LONG_DECIMAL_PRECISION) {
      return exactKernel;
    }
    double divisor = (double) Decimals.getPowerOfTen(scale);
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] input = Decimals.narrowColumn(arguments[0]);
          if (input == null
              || !LongArrays.isInRange(input, rowCount, -MAX_EXACT_INTEGER, MAX_EXACT_INTEGER)) {
            return exactKernel.computeColumn(arguments, rowCount);
          }
          long[] values = arena.allocateLongs(rowCount);
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            values[rowIndex] = Double.doubleToRawLongBits(input[rowIndex] / divisor);
          }
          return new LongColumn(rowCount, values, arguments[0].getNulls());
        };
  }

  private static Column convertIntegersToDoubles(LongColumn column, ArrayArena arena) {
    long[] input = column.getValues();
    int rowCount = column.getRowCount();
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = Double.doubleToRawLongBits((double) input[rowIndex]);
    }
    return new LongColumn(rowCount, values, column.getNulls());
  }

  /** Returns the bits of a magnitude up to which every double rounds to a value of {@code type}. */
  private static long getLargestSafeBits(DataType type) {
    return Double.doubleToRawLongBits(Math.nextDown((double) Types.getMaxValue(type)));
  }

  private static Column convertFloatsToIntegers(
      LongColumn column, DataType target, ArrayArena arena) {
    long[] input = column.getValues();
    int rowCount = column.getRowCount();
    long[] values = arena.allocateLongs(rowCount);
    long largestBits = getLargestSafeBits(target);
    long signs = 0;
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = (long) Math.rint(Double.longBitsToDouble(input[rowIndex]));
      signs |= largestBits - (input[rowIndex] & Long.MAX_VALUE);
    }
    for (int rowIndex = 0; signs < 0 && rowIndex < rowCount; rowIndex++) {
      double rounded = Math.rint(column.getDouble(rowIndex));
      double minValue = (double) Types.getMinValue(target);
      if (Double.isNaN(rounded) || rounded < minValue || rounded >= -minValue) {
        throw Decimals.createOverflowError(column.getDouble(rowIndex), target);
      }
    }
    return new LongColumn(rowCount, values, column.getNulls());
  }

  /**
   * Rounds the shortest decimal that denotes the number, so 0.285 becomes 0.29. With {@code
   * keepsIntegers}, a number without a fraction keeps all its digits.
   */
  public static Kernel bindFloatToDecimal(DataType source, DataType target, boolean keepsIntegers) {
    return RowKernels.writeRows(
        target,
        (arguments, rowIndex, output) -> {
          double value = RowKernels.getDouble(arguments[0], rowIndex);
          if (!Double.isFinite(value)) {
            throw Decimals.createOverflowError(value, target);
          }
          BigDecimal decimal =
              source.kind() == TypeKind.REAL
                  ? new BigDecimal(Float.toString((float) value))
                  : BigDecimal.valueOf(value);
          Decimals.appendDecimal(
              output,
              target,
              keepsIntegers && value == Math.rint(value) ? new BigDecimal(value) : decimal);
        });
  }
}
