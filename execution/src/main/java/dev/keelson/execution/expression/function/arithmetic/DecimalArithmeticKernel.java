package dev.keelson.execution.expression.function.arithmetic;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Decimals;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.LongArrays;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.WideInteger;
import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on exact numbers of any scales, rounded half away from zero to the result's scale. A
 * batch is computed in 64 bits if its values allow, whatever their declared precision. Otherwise
 * each row is computed in 128 bits, or failing that with {@link BigDecimal}.
 */
final class DecimalArithmeticKernel implements ArenaKernel {
  private final Arithmetic operator;
  private final DataType type;
  private final int leftScale;
  private final int rightScale;
  private final Kernel exactKernel;
  private final WideInteger leftValue = new WideInteger();
  private final WideInteger rightValue = new WideInteger();

  DecimalArithmeticKernel(Arithmetic operator, CallSignature call) {
    this.operator = operator;
    this.type = call.resultType();
    this.leftScale = call.getType(0).scale();
    this.rightScale = call.getType(1).scale();
    this.exactKernel = RowKernels.writeRows(type, this::writeRow);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    long[] left = Decimals.narrowColumn(arguments[0]);
    long[] right = Decimals.narrowColumn(arguments[1]);
    Column result = null;
    if (left != null && right != null) {
      boolean[] nulls = Nulls.mergeNulls(arguments, rowCount);
      result =
          switch (operator) {
            case ADD, SUBTRACT, MODULO -> computeAtCommonScale(left, right, rowCount, nulls, arena);
            case MULTIPLY -> multiplyValues(left, right, rowCount, nulls, arena);
            case DIVIDE -> divideValues(left, right, rowCount, nulls, arena);
          };
    }
    return result != null ? result : exactKernel.computeColumn(arguments, rowCount);
  }

  private @Nullable Column computeAtCommonScale(
      long[] left, long[] right, int rowCount, boolean @Nullable [] nulls, ArrayArena arena) {
    int scale = Math.max(leftScale, rightScale);
    long[] first = Decimals.rescaleValues(left, rowCount, scale - leftScale, arena);
    long[] second = Decimals.rescaleValues(right, rowCount, scale - rightScale, arena);
    if (first == null || second == null) {
      return null;
    }
    long[] values = arena.allocateLongs(rowCount);
    boolean isExact =
        switch (operator) {
          case ADD -> LongArrays.addArrays(first, second, rowCount, values);
          case SUBTRACT -> LongArrays.subtractArrays(first, second, rowCount, values);
          default -> LongArrays.computeRemainders(first, second, rowCount, values);
        };
    return isExact ? createColumn(values, rowCount, scale, nulls, arena) : null;
  }

  private @Nullable Column multiplyValues(
      long[] left, long[] right, int rowCount, boolean @Nullable [] nulls, ArrayArena arena) {
    long[] values = arena.allocateLongs(rowCount);
    if (LongArrays.multiplyArrays(left, right, rowCount, values)) {
      return createColumn(values, rowCount, leftScale + rightScale, nulls, arena);
    }
    if (type.precision() < DataType.MAX_DECIMAL_PRECISION
        || type.scale() != leftScale + rightScale) {
      return null;
    }
    // A product is at most 2^126, which is below 10^38, and is zero if an operand is NULL.
    long[] highWords = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      highWords[rowIndex] = Math.multiplyHigh(left[rowIndex], right[rowIndex]);
    }
    return new Int128Column(rowCount, highWords, values, nulls);
  }

  private @Nullable Column divideValues(
      long[] left, long[] right, int rowCount, boolean @Nullable [] nulls, ArrayArena arena) {
    int scaleChange = type.scale() + rightScale - leftScale;
    long[] dividends = Decimals.rescaleValues(left, rowCount, Math.max(scaleChange, 0), arena);
    long[] divisors = Decimals.rescaleValues(right, rowCount, Math.max(-scaleChange, 0), arena);
    if (dividends == null || divisors == null) {
      return DecimalLongDivision.divideColumns(
          left, right, rowCount, nulls, scaleChange, type, arena);
    }
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = 0;
      if (!Nulls.isNull(nulls, rowIndex)) {
        long dividend = dividends[rowIndex];
        long divisor = divisors[rowIndex];
        if (divisor == 0 || divisor == Long.MIN_VALUE || dividend == Long.MIN_VALUE) {
          return null;
        }
        values[rowIndex] = Decimals.divideRounded(dividend, divisor);
      }
    }
    return Decimals.createColumn(type, rowCount, values, nulls, arena);
  }

  private @Nullable Column createColumn(
      long[] values, int rowCount, int scale, boolean @Nullable [] nulls, ArrayArena arena) {

    Nulls.clearNullRows(rowCount, values, nulls);
    return Decimals.createColumn(
        type,
        rowCount,
        Decimals.rescaleValues(values, rowCount, type.scale() - scale, arena),
        nulls,
        arena);
  }

  private WideInteger computeWide(Column[] arguments, int rowIndex) {
    WideInteger left = leftValue.loadRow(arguments[0], rowIndex);
    WideInteger right = rightValue.loadRow(arguments[1], rowIndex);
    if (operator == Arithmetic.MULTIPLY) {
      return left.multiply(right).rescale(type.scale() - leftScale - rightScale);
    }
    if (operator == Arithmetic.DIVIDE) {
      int scaleChange = type.scale() + rightScale - leftScale;
      return left.rescale(Math.max(scaleChange, 0))
          .divide(right.rescale(Math.max(-scaleChange, 0)));
    }
    int scale = Math.max(leftScale, rightScale);
    return left.rescale(scale - leftScale)
        .add((operator == Arithmetic.ADD ? right : right.negate()).rescale(scale - rightScale))
        .rescale(type.scale() - scale);
  }

  private void writeRow(Column[] arguments, int rowIndex, ColumnBuilder output) {
    if (operator != Arithmetic.MODULO && computeWide(arguments, rowIndex).tryAppend(output, type)) {
      return;
    }
    BigDecimal left = Decimals.getDecimal(arguments[0], rowIndex, leftScale);
    BigDecimal right = Decimals.getDecimal(arguments[1], rowIndex, rightScale);
    if (operator.isDivision() && right.signum() == 0) {
      throw operator.createDivisionByZeroError(left.toPlainString());
    }
    BigDecimal result =
        switch (operator) {
          case ADD -> left.add(right);
          case SUBTRACT -> left.subtract(right);
          case MULTIPLY -> left.multiply(right);
          case DIVIDE -> left.divide(right, type.scale(), RoundingMode.HALF_UP);
          case MODULO -> left.remainder(right);
        };
    if (!Decimals.tryAppend(output, type, result)) {
      throw operator.createOverflowError(left.toPlainString(), right.toPlainString(), type);
    }
  }
}
