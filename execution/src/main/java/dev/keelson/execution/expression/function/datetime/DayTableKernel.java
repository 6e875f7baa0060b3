package dev.keelson.execution.expression.function.datetime;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.Nulls;
import java.time.DateTimeException;
import java.util.Arrays;

/**
 * Computes a function of a date once per day and looks the results up, because calendar arithmetic
 * is slow and a column has far fewer days than rows. Not thread-safe.
 */
public final class DayTableKernel implements Kernel {
  /** About 90 years. It bounds the memory of the table, which is not reserved. */
  private static final int MAX_DAY_COUNT = 1 << 15;

  private final Kernel kernel;
  private final int dayArgumentIndex;

  /** The least and the greatest day of all batches so far. A NULL row holds day 0. */
  private final long[] dayRange = {Long.MAX_VALUE, Long.MIN_VALUE};

  /** The results of {@code tableDayCount} days from {@code firstDay}, none of which is NULL. */
  private long[] results = {};

  private long firstDay;
  private int tableDayCount;

  /** The number of rows that {@code kernel} has computed since the table was last built. */
  private long computedRowCount;

  private boolean isTableUsable = true;

  /**
   * Wraps a deterministic {@code kernel} with a 64-bit result. All of its arguments but the one at
   * {@code dayArgumentIndex} are constants.
   */
  public DayTableKernel(Kernel kernel, int dayArgumentIndex) {
    this.kernel = kernel;
    this.dayArgumentIndex = dayArgumentIndex;
  }

  @Override
  public boolean readsArgument(int argumentIndex) {
    return argumentIndex == dayArgumentIndex || kernel.readsArgument(argumentIndex);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount) {
    return computeColumn(arguments, rowCount, ArrayArena.NO_REUSE);
  }

  @Override
  public Column computeColumn(Column[] arguments, int rowCount, ArrayArena arena) {
    if (!isTableUsable || rowCount == 0 || !tryCoverDays(arguments, rowCount)) {
      return kernel.computeColumn(arguments, rowCount, arena);
    }
    LongColumn column = (LongColumn) arguments[dayArgumentIndex];
    long[] days = column.getValues();
    long[] values = arena.allocateLongs(rowCount);
    for (int rowIndex = 0; rowIndex < rowCount; rowIndex++) {
      values[rowIndex] = results[(int) (days[rowIndex] - firstDay)];
    }
    return Nulls.createMaskedColumn(rowCount, values, column.getNulls());
  }

  /** Rebuilds the table after as many rows as it has days, which at most doubles the work. */
  private boolean tryCoverDays(Column[] arguments, int rowCount) {
    LongRanges.extendRange(
        ((LongColumn) arguments[dayArgumentIndex]).getValues(), 0, rowCount, dayRange);
    long span = dayRange[1] - dayRange[0];
    if (Long.compareUnsigned(span, MAX_DAY_COUNT) >= 0) {
      isTableUsable = false;
    } else if (span >= tableDayCount) {
      computedRowCount += rowCount;
      if (computedRowCount <= span + 1) {
        return false;
      }
      isTableUsable = tryBuildTable(arguments, (int) span + 1);
    }
    return isTableUsable;
  }

  private boolean tryBuildTable(Column[] arguments, int dayCount) {
    firstDay = dayRange[0];
    tableDayCount = dayCount;
    computedRowCount = 0;
    // An additional NULL row verifies that the result is NULL exactly if the day is.
    int rowCount = dayCount + 1;
    long[] days = new long[rowCount];
    Arrays.setAll(days, index -> index == dayCount ? 0 : firstDay + index);
    boolean[] nulls = new boolean[rowCount];
    nulls[dayCount] = true;
    Column[] tableArguments = new Column[arguments.length];
    for (int index = 0; index < arguments.length; index++) {
      if (index == dayArgumentIndex) {
        tableArguments[index] = new LongColumn(rowCount, days, nulls);
      } else if (kernel.readsArgument(index)) {
        tableArguments[index] = arguments[index].gather(new int[rowCount], 0, rowCount);
      }
    }
    try {
      LongColumn table = (LongColumn) kernel.computeColumn(tableArguments, rowCount);
      results = table.getValues();
      return Arrays.equals(table.getNulls(), nulls);
    } catch (KeelsonException | ArithmeticException | DateTimeException _) {
      // The failing day may be in no row, so only evaluation per row can decide.
      return false;
    }
  }
}
