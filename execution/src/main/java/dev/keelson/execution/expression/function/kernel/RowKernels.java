package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Builds kernels from functions of one row. Unless a method says otherwise, a row with a NULL
 * argument is NULL and the function does not see it.
 */
public final class RowKernels {
  private static final int SIZE_SAMPLE_ROW_COUNT = 128;

  private RowKernels() {}

  /** Computes the stored value of one row. */
  @FunctionalInterface
  public interface LongFunction {
    long computeRow(Column[] arguments, int rowIndex);
  }

  /** Appends exactly one value. */
  @FunctionalInterface
  public interface RowWriter<B extends ColumnBuilder> {
    void writeRow(Column[] arguments, int rowIndex, B output);
  }

  public static long getLong(Column column, int rowIndex) {
    return ((LongColumn) column).getLong(rowIndex);
  }

  public static double getDouble(Column column, int rowIndex) {
    return ((LongColumn) column).getDouble(rowIndex);
  }

  public static String getString(Column column, int rowIndex) {
    reserveCopy(column, rowIndex);
    return ((BytesColumn) column).getString(rowIndex);
  }

  /** Applies {@code function} to the last argument, which follows any constant options. */
  public static Kernel mapLongs(LongUnaryOperator function) {
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] input = ((LongColumn) arguments[arguments.length - 1]).getValues();
          boolean[] nulls = Nulls.mergeNulls(arguments, rowCount);
          long[] values = arena.allocateLongs(rowCount);
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            values[rowIndex] =
                Nulls.isNull(nulls, rowIndex) ? 0 : function.applyAsLong(input[rowIndex]);
          }
          return new LongColumn(rowCount, values, nulls);
        };
  }

  /** Applies {@code function} to the last two arguments. */
  public static Kernel mapLongPairs(LongBinaryOperator function) {
    return (ArenaKernel)
        (arguments, rowCount, arena) -> {
          long[] left = ((LongColumn) arguments[arguments.length - 2]).getValues();
          long[] right = ((LongColumn) arguments[arguments.length - 1]).getValues();
          boolean[] nulls = Nulls.mergeNulls(arguments, rowCount);
          long[] values = arena.allocateLongs(rowCount);
          for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
            values[rowIndex] =
                Nulls.isNull(nulls, rowIndex)
                    ? 0
                    : function.applyAsLong(left[rowIndex], right[rowIndex]);
          }
          return new LongColumn(rowCount, values, nulls);
        };
  }

  public static Kernel computeLongs(LongFunction function) {
    return (ArenaKernel)
        (arguments, rowCount, arena) ->
            computeLongColumn(
                function, arguments, rowCount, Nulls.mergeNulls(arguments, rowCount), arena);
  }

  /** Passes NULL arguments to {@code function}; no result is NULL. */
  public static Kernel computeLongsWithNulls(LongFunction function) {
    return (ArenaKernel)
        (arguments, rowCount, arena) ->
            computeLongColumn(function, arguments, rowCount, null, arena);
  }

  public static Kernel writeRows(DataType type, RowWriter<ColumnBuilder> writer) {
    return (arguments, rowCount) ->
        writeColumn(
            writer,
            arguments,
            rowCount,
            Nulls.mergeNulls(arguments, rowCount),
            ColumnBuilder.create(type.getLayout(), rowCount));
  }

  public static Kernel writeBytes(RowWriter<BytesColumnBuilder> writer) {
    return (arguments, rowCount) ->
        writeColumn(
            writer,
            arguments,
            rowCount,
            Nulls.mergeNulls(arguments, rowCount),
            new BytesColumnBuilder(rowCount));
  }

  /** Passes NULL arguments to {@code writer}. */
  public static Kernel writeBytesWithNulls(RowWriter<BytesColumnBuilder> writer) {
    return (arguments, rowCount) ->
        writeColumn(writer, arguments, rowCount, null, new BytesColumnBuilder(rowCount));
  }

  /** Applies {@code second} to the result of {@code first}. */
  public static Kernel chainKernels(Kernel first, Kernel second) {
    if (first.equals(Kernel.IDENTITY) || second.equals(Kernel.IDENTITY)) {
      return first.equals(Kernel.IDENTITY) ? second : first;
    }
    return (ArenaKernel)
        (arguments, rowCount, arena) ->
            second.computeColumn(
                new Column[] {first.computeColumn(arguments, rowCount, arena)}, rowCount, arena);
  }

  private static Column computeLongColumn(
      LongFunction function,
      Column[] arguments,
      int rowCount,
      boolean @Nullable [] nulls,
      ArrayArena arena) {
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] =
          Nulls.isNull(nulls, rowIndex) ? 0 : function.computeRow(arguments, rowIndex);
    }
    return new LongColumn(rowCount, values, nulls);
  }

  private static <B extends ColumnBuilder> Column writeColumn(
      RowWriter<B> writer, Column[] arguments, int rowCount, boolean @Nullable [] nulls, B output) {
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      if (Nulls.isNull(nulls, rowIndex)) {
        output.appendNull();
      } else {
        writer.writeRow(arguments, rowIndex, output);
      }
      if (rowIndex == SIZE_SAMPLE_ROW_COUNT && output instanceof BytesColumnBuilder strings) {
        strings.expectSimilarRows(rowCount);
      }
    }
    return output.build();
  }

  /** Reserves the Java objects into which a kernel converts one value of a BYTES column. */
  public static void reserveCopy(Column column, int rowIndex) {
    if (column instanceof BytesColumn bytes) {
      ExpressionMemory.reserveRowBuffer(bytes.getLength(rowIndex));
    }
  }
}
