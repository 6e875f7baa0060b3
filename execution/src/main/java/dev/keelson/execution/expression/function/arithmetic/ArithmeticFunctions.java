package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Types;
import org.jspecify.annotations.Nullable;

/** Chooses the kernel of an arithmetic operator from its operand types. */
public final class ArithmeticFunctions {
  private ArithmeticFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case ADD -> bindOperator(call, Arithmetic.ADD);
      case SUBTRACT -> bindOperator(call, Arithmetic.SUBTRACT);
      case MULTIPLY -> bindOperator(call, Arithmetic.MULTIPLY);
      case DIVIDE -> bindOperator(call, Arithmetic.DIVIDE);
      case MOD -> bindOperator(call, Arithmetic.MODULO);
      case NEGATE -> bindSignChange(call, false);
      case ABS -> bindSignChange(call, true);
      default -> null;
    };
  }

  private static Kernel bindOperator(CallSignature call, Arithmetic operator) {
    call.checkArguments("aa");
    DataType type = call.resultType();
    DataType left = call.getType(0);
    DataType right = call.getType(1);
    if (!Types.isNumeric(left) || !Types.isNumeric(right)) {
      return DateTimeArithmetic.bindOperator(call, operator);
    }
    if (type.isFloatingPoint()) {
      return CastFunctions.castArguments(call, type, new FloatArithmeticKernel(operator, type));
    }
    if (Types.isInteger(type) && Types.isInteger(left) && Types.isInteger(right)) {
      return operator.isDivision()
              && Types.getMaxValue(type) >= Types.getMaxValue(left)
              && call.findConstant(1) instanceof LongColumn divisor
              && divisor.getValues()[0] > 0
          ? new ConstantDivisorKernel(operator, divisor.getValues()[0])
          : new IntegerArithmeticKernel(operator, type);
    }
    if (Types.isExactNumeric(type) && Types.isExactNumeric(left) && Types.isExactNumeric(right)) {
      return new DecimalArithmeticKernel(operator, call);
    }
    throw call.createUnsupportedError();
  }

  private static Kernel bindSignChange(CallSignature call, boolean isAbsolute) {
    call.checkArguments("a");
    DataType type = call.resultType();
    if (!Types.isNumeric(type) && !Types.isInterval(type)) {
      throw call.createUnsupportedError();
    }
    return CastFunctions.castArguments(call, type, createSignKernel(type, isAbsolute));
  }

  private static Kernel createSignKernel(DataType type, boolean isAbsolute) {
    if (type.isFloatingPoint()) {
      return RowKernels.mapLongs(
          bits ->
              isAbsolute
                  ? bits & Long.MAX_VALUE
                  : LongColumn.encodeDouble(-Double.longBitsToDouble(bits)));
    }
    if (type.getLayout() == ColumnLayout.INT128) {
      return RowKernels.writeRows(
          type,
          (arguments, rowIndex, output) -> {
            Int128Column column = (Int128Column) arguments[0];
            long high = column.getHighWords()[rowIndex];
            long low = column.getLowWords()[rowIndex];
            boolean isNegated = high < 0 || !isAbsolute;
            ((Int128ColumnBuilder) output)
                .appendInt128(
                    isNegated ? ~high + (low == 0 ? 1 : 0) : high, isNegated ? -low : low);
          });
    }
    long maxValue = Types.getMaxValue(type);
    long forcedMask = isAbsolute ? 0 : -1;
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] input = ((LongColumn) arguments[0]).getValues();
          if (!LongArrays.isInRange(input, rowCount, -maxValue, maxValue)) {
            throw Decimals.createOverflowError("The negation of " + Types.getMinValue(type), type);
          }
          long[] values = arena.allocateLongs(rowCount);
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            long mask = (input[rowIndex] >> 63) | forcedMask;
            values[rowIndex] = (input[rowIndex] ^ mask) - mask;
          }
          return new LongColumn(rowCount, values, arguments[0].getNulls());
        };
  }
}
