package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Conversions between accumulators' arrays and columns. */
final class StateColumns {
  private static final long[] ZEROS = new long[RowBatch.TARGET_ROW_COUNT];

  private StateColumns() {}

  static LongColumn createZeros(int rowCount) {
    return new LongColumn(rowCount, rowCount <= ZEROS.length ? ZEROS : new long[rowCount], null);
  }

  static long[] gatherLongs(long[] values, int[] groupIndexes, int count) {
    return new LongColumn(values.length, values, null).gather(groupIndexes, 0, count).getValues();
  }

  /** Returns the NULL flags of the groups: the negation of {@code hasValue}, or null for none. */
  static boolean @Nullable [] gatherNulls(boolean[] hasValue, int[] groupIndexes, int count) {
    boolean[] nulls = new boolean[count];
    boolean hasNull = false;
    for (int index = 0; index < count; index++) {
      nulls[index] = !hasValue[groupIndexes[index]];
      hasNull |= nulls[index];
    }
    return hasNull ? nulls : null;
  }

  /** Sets {@code hasValue} for the group of each row of {@code column} that is not NULL. */
  static void markValues(boolean[] hasValue, int[] groupIndexes, Column column) {
    boolean[] nulls = column.getNulls();
    int rowCount = column.getRowCount();
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        hasValue[groupIndexes[row]] = true;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        hasValue[groupIndexes[row]] |= !nulls[row];
      }
    }
  }

  /** Returns the columns {@code [start, start + count)} of {@code batch}. */
  static RowBatch sliceColumns(RowBatch batch, int start, int count) {
    Column[] columns = new Column[count];
    Arrays.setAll(columns, index -> batch.getColumn(start + index));
    return new RowBatch(batch.getRowCount(), columns);
  }

  static RowBatch createBatch(int rowCount, List<Column> columns) {
    return new RowBatch(rowCount, columns.toArray(new Column[0]));
  }
}
