package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.List;

/** Conversions between accumulators' arrays and columns. */
final class StateColumns {
  private static final long[] ZEROS = new long[RowBatch.TARGET_ROW_COUNT];

  private static final long[] ONES = createOnesArray(RowBatch.TARGET_ROW_COUNT);

  private StateColumns() {}

  private static long[] createOnesArray(int length) {
    long[] ones = new long[length];
    Arrays.fill(ones, 1);
    return ones;
  }

  static LongColumn createOnes(int rowCount) {
    return new LongColumn(
        rowCount, rowCount <= ONES.length ? ONES : createOnesArray(rowCount), null);
  }

  static LongColumn createZeros(int rowCount) {
    return new LongColumn(rowCount, rowCount <= ZEROS.length ? ZEROS : new long[rowCount], null);
  }

  static long[] gatherLongs(long[] values, int[] groupIndexes, int count, ArrayArena arena) {
    return new LongColumn(values.length, values, null)
        .gather(groupIndexes, 0, count, arena)
        .getValues();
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
