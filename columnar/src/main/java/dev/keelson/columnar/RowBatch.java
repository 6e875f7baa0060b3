package dev.keelson.columnar;

import java.util.List;

/**
 * An immutable set of columns of equal length. A receiver may keep a batch without copying it,
 * unless its {@link BatchConsumer#retainsBatches} is false.
 */
public final class RowBatch {
  /** The row count that producers aim for, so that a batch stays in the L2 cache. Not a limit. */
  public static final int TARGET_ROW_COUNT = 4096;

  /** The size of the byte strings up to which operators combine, repeat or encode rows at once. */
  public static final int TARGET_BYTE_COUNT = 2 << 20;

  private final int rowCount;
  private final Column[] columns;

  /** Takes ownership of {@code columns}, which may be empty. */
  public RowBatch(int rowCount, Column... columns) {
    this.rowCount = rowCount;
    this.columns = columns;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public Column getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  public LongColumn getLongColumn(int columnIndex) {
    return (LongColumn) columns[columnIndex];
  }

  public BytesColumn getBytesColumn(int columnIndex) {
    return (BytesColumn) columns[columnIndex];
  }

  public List<Column> getColumns() {
    return List.of(columns);
  }

  public RowBatch selectColumns(int[] columnIndexes) {
    Column[] result = new Column[columnIndexes.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[columnIndexes[index]];
    }
    return new RowBatch(rowCount, result);
  }

  /** Returns the rows at {@code rowIndexes[offset..offset + count)}, in that order. */
  public RowBatch gather(int[] rowIndexes, int offset, int count) {
    return gather(rowIndexes, offset, count, ArrayArena.NO_REUSE);
  }

  /** Like {@link #gather(int[], int, int)}, with the values allocated in {@code arena}. */
  public RowBatch gather(int[] rowIndexes, int offset, int count, ArrayArena arena) {
    Column[] result = new Column[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].gather(rowIndexes, offset, count, arena);
    }
    return new RowBatch(count, result);
  }

  /** Returns the same rows in arrays that no {@link ArrayArena} reuses. */
  public RowBatch copyReusableArrays() {
    Column[] result = columns.clone();
    for (int index = 0; index < result.length; index++) {
      if (!(result[index] instanceof BytesColumn)) {
        result[index] = result[index].slice(0, rowCount);
      }
    }
    return new RowBatch(rowCount, result);
  }

  /** Returns the rows {@code [offset, offset + count)}. */
  public RowBatch slice(int offset, int count) {
    if (count == rowCount) {
      return this;
    }
    Column[] result = new Column[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].slice(offset, count);
    }
    return new RowBatch(count, result);
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (Column column : columns) {
      byteCount += column.getRetainedBytes();
    }
    return byteCount;
  }
}
