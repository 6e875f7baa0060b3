package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.Types;

/**
 * Integer arithmetic. The loops compute every row, NULL or not, and accumulate overflow in a flag,
 * so they have no branch. Only a flagged batch is checked row by row.
 */
public final class IntegerArithmeticKernel implements ArenaKernel {
  private final Arithmetic operator;
  private final DataType type;
  private final long minValue;
  private final long maxValue;

  public IntegerArithmeticKernel(Arithmetic operator, DataType type) {
    this.operator = operator;
    this.type = type;
    this.minValue = Types.getMinValue(type);
    this.maxValue = Types.getMaxValue(type);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    long[] left = ((LongColumn) arguments[0]).getValues();
    long[] right = ((LongColumn) arguments[1]).getValues();
    boolean[] nulls = Nulls.mergeNulls(arguments, rowCount);
    long[] values = arena.allocateLongs(rowCount);
    boolean isExact =
        switch (operator) {
          case ADD -> LongArrays.addArrays(left, right, rowCount, values);
          case SUBTRACT -> LongArrays.subtractArrays(left, right, rowCount, values);
          case MULTIPLY -> LongArrays.multiplyArrays(left, right, rowCount, values);
          case DIVIDE -> LongArrays.divideArrays(left, right, rowCount, values);
          case MODULO -> LongArrays.computeRemainders(left, right, rowCount, values);
        };
    if (!isExact || !LongArrays.isInRange(values, rowCount, minValue, maxValue)) {
      for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
        if (!Nulls.isNull(nulls, rowIndex)) {
          checkOperands(left[rowIndex], right[rowIndex]);
        }
      }
    }
    return Nulls.createMaskedColumn(rowCount, values, nulls);
  }

  private void checkOperands(long left, long right) {
    if (operator.isDivision() && right == 0) {
      throw operator.createDivisionByZeroError(left);
    }
    long result;
    try {
      result =
          switch (operator) {
            case ADD -> Math.addExact(left, right);
            case SUBTRACT -> Math.subtractExact(left, right);
            case MULTIPLY -> Math.multiplyExact(left, right);
            case DIVIDE -> Math.divideExact(left, right);
            case MODULO -> left % right;
          };
    } catch (ArithmeticException _) {
      throw operator.createOverflowError(left, right, type);
    }
    if (result < minValue || result > maxValue) {
      throw operator.createOverflowError(left, right, type);
    }
  }
}
