package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.Nulls;

/**
 * REAL and DOUBLE arithmetic. As in PostgreSQL, division by zero and an infinite result of finite
 * operands are errors. Only a batch with a result that is not finite is checked row by row.
 */
public final class FloatArithmeticKernel implements ArenaKernel {
  private static final long EXPONENT_MASK = 0x7FF0_0000_0000_0000L;
  private static final long EXPONENT_UNIT = 0x0010_0000_0000_0000L;

  private final Arithmetic operator;
  private final DataType type;
  private final boolean allowsInfinity;

  FloatArithmeticKernel(Arithmetic operator, DataType type) {
    this(operator, type, false);
  }

  private FloatArithmeticKernel(Arithmetic operator, DataType type, boolean allowsInfinity) {
    this.operator = operator;
    this.type = type;
    this.allowsInfinity = allowsInfinity;
  }

  /** Returns a kernel on the last two arguments that gives IEEE 754's results instead of errors. */
  public static ArenaKernel createUnchecked(String operatorName, DataType type) {
    return new FloatArithmeticKernel(Arithmetic.valueOf(operatorName), type, true);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    long[] left = ((LongColumn) arguments[arguments.length - 2]).getValues();
    long[] right = ((LongColumn) arguments[arguments.length - 1]).getValues();
    long[] values = arena.allocateLongs(rowCount);
    switch (operator) {
      case ADD -> addArrays(left, right, rowCount, values, 1);
      case SUBTRACT -> addArrays(left, right, rowCount, values, -1);
      case MULTIPLY -> multiplyArrays(left, right, rowCount, values);
      case DIVIDE -> divideArrays(left, right, rowCount, values);
      case MODULO -> {
        for (int index = 0; index < rowCount; index++) {
          values[index] = toBits(toDouble(left[index]) % toDouble(right[index]));
        }
      }
    }
    if (type.kind() == TypeKind.REAL) {
      for (int index = 0; index < rowCount; index++) {
        values[index] = toBits((float) toDouble(values[index]));
      }
    }
    boolean[] nulls = Nulls.mergeNulls(arguments, rowCount);
    Nulls.clearNullRows(rowCount, values, nulls);
    if (!isFinite(values, rowCount)) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        values[rowIndex] =
            checkResult(
                toDouble(left[rowIndex]), toDouble(right[rowIndex]), toDouble(values[rowIndex]));
      }
    }
    return new LongColumn(rowCount, values, nulls);
  }

  private static void addArrays(long[] left, long[] right, int count, long[] result, double sign) {
    for (int index = 0; index < count; index++) {
      result[index] = toBits(toDouble(left[index]) + sign * toDouble(right[index]));
    }
  }

  private static void multiplyArrays(long[] left, long[] right, int count, long[] result) {
    for (int index = 0; index < count; index++) {
      result[index] = toBits(toDouble(left[index]) * toDouble(right[index]));
    }
  }

  private static void divideArrays(long[] left, long[] right, int count, long[] result) {
    for (int index = 0; index < count; index++) {
      result[index] = toBits(toDouble(left[index]) / toDouble(right[index]));
    }
  }

  private static boolean isFinite(long[] values, int count) {
    long signs = 0;
    for (int index = 0; index < count; index++) {
      signs |= (values[index] & EXPONENT_MASK) + EXPONENT_UNIT;
    }
    return signs >= 0;
  }

  private long checkResult(double left, double right, double result) {
    if (!allowsInfinity && !Double.isFinite(result)) {
      if (operator.isDivision() && right == 0 && !Double.isNaN(left)) {
        throw operator.createDivisionByZeroError(left);
      }
      if (Double.isFinite(left) && Double.isFinite(right)) {
        throw operator.createOverflowError(left, right, type);
      }
    }
    return LongColumn.encodeDouble(result);
  }

  private static double toDouble(long bits) {
    return Double.longBitsToDouble(bits);
  }

  /** Canonicalizes zero but not NaN, which would prevent vectorization. */
  private static long toBits(double value) {
    return Double.doubleToRawLongBits(value + 0.0);
  }
}
