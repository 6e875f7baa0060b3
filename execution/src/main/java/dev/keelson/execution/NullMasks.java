package dev.keelson.execution;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.LongColumn;

/** Replaces selected values of a column by NULL. */
public final class NullMasks {
  private NullMasks() {}

  /** Returns {@code column} with NULL in the rows whose condition is 0 and not 1. */
  public static Column maskRows(Column column, long[] conditions) {
    int rowCount = column.getRowCount();
    if (column instanceof LongColumn longs) {
      long[] values = new long[rowCount];
      boolean[] nulls = new boolean[rowCount];
      for (int row = 0; row < rowCount; row++) {
        values[row] = longs.getLong(row) & -conditions[row];
        nulls[row] = ((int) conditions[row] & (longs.isNull(row) ? 0 : 1)) == 0;
      }
      return new LongColumn(rowCount, values, nulls);
    }
    ColumnBuilder builder = ColumnBuilder.create(column.getLayout(), rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (conditions[row] == 0) {
        builder.appendNull();
      } else {
        builder.appendRow(column, row);
      }
    }
    return builder.build();
  }
}
