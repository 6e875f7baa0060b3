package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.RowBatch;

/** An aggregate function that receives one group at a time, row by row. */
interface RowAggregator {
  void addRow(RowBatch arguments, int rowIndex);

  /** Appends the result of the rows since the last call, of which there is at least one. */
  void finishGroup(ColumnBuilder results);

  /** Returns whether the caller must reserve {@link #getRetainedBytes} before the next row. */
  default boolean needsReservation() {
    return false;
  }

  default long getRetainedBytes() {
    return 0;
  }
}
