package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;

/**
 * The quotient or the remainder of an integer and a positive constant. It multiplies by the
 * reciprocal, and cannot fail.
 */
record ConstantDivisorKernel(Arithmetic operator, long divisor) implements ArenaKernel {
  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    long[] dividends = ((LongColumn) arguments[0]).getValues();
    long[] values = arena.allocateLongs(rowCount);
    if (operator == Arithmetic.DIVIDE) {
      LongArrays.divideByConstant(dividends, divisor, rowCount, values);
    } else {
      LongArrays.computeRemaindersByConstant(dividends, divisor, rowCount, values);
    }
    return Nulls.createMaskedColumn(rowCount, values, arguments[0].getNulls());
  }

  @Override
  public boolean readsArgument(int argumentIndex) {
    return argumentIndex == 0;
  }
}
