package dev.keelson.columnar;

/** A batch as {@link RowPacker} has packed it. It is typically a quarter of the batch's size. */
public final class PackedBatch {
  /** The size of the objects that describe one column. */
  private static final int COLUMN_OVERHEAD_BYTES = 64;

  private final int rowCount;
  private final RowWords rows;
  private final PackedColumn[] columns;

  PackedBatch(int rowCount, RowWords rows, PackedColumn[] columns) {
    this.rowCount = rowCount;
    this.rows = rows;
    this.columns = columns;
  }

  public int getRowCount() {
    return rowCount;
  }

  RowWords getRows() {
    return rows;
  }

  PackedColumn getColumn(int columnIndex) {
    return columns[columnIndex];
  }

  int getColumnCount() {
    return columns.length;
  }

  /** Returns the number of columns before the first {@link PackedColumn.Outliers}. */
  int getValueColumnCount() {
    int count = columns.length;
    while (count > 0 && columns[count - 1] instanceof PackedColumn.Outliers) {
      count--;
    }
    return count;
  }

  int getRowBitCount() {
    return getBitOffset(columns.length);
  }

  int getWordCount() {
    return Math.ceilDiv(getRowBitCount(), Long.SIZE);
  }

  private int getBitOffset(int columnIndex) {
    int bitOffset = 0;
    for (int index = 0; index < columnIndex; index++) {
      bitOffset += columns[index].getBitCount();
    }
    return bitOffset;
  }

  public long getRetainedBytes() {
    long byteCount = rows.getRetainedBytes();
    for (PackedColumn column : columns) {
      byteCount += COLUMN_OVERHEAD_BYTES + column.getRetainedBytes();
    }
    return byteCount;
  }

  public RowBatch unpackRows(ArrayArena arena) {
    Column[] result = new Column[columns.length];
    int bitOffset = 0;
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].unpackColumn(rows, bitOffset, rowCount, arena);
      bitOffset += columns[index].getBitCount();
    }
    return new RowBatch(rowCount, result);
  }

  /** Returns only the columns {@code columnIndexes}. */
  public RowBatch unpackColumns(int[] columnIndexes, ArrayArena arena) {
    Column[] result = new Column[columnIndexes.length];
    for (int index = 0; index < result.length; index++) {
      int columnIndex = columnIndexes[index];
      result[index] =
          columns[columnIndex].unpackColumn(rows, getBitOffset(columnIndex), rowCount, arena);
    }
    return new RowBatch(rowCount, result);
  }

  /** Returns a copy of the ascending rows {@code rowIndexes[0..count)}. */
  public PackedBatch selectRows(int[] rowIndexes, int count) {
    PackedColumn[] result = new PackedColumn[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].selectRows(rowIndexes, count);
    }
    return new PackedBatch(count, rows.gatherRows(rowIndexes, count), result);
  }

  /**
   * Returns the rows other than the ascending {@code rowIndexes[0..count)}. The result takes this
   * batch's arrays, so this batch must not be used again.
   */
  public PackedBatch removeRows(int[] rowIndexes, int count) {
    if (count == 0) {
      return this;
    }
    PackedColumn[] result = new PackedColumn[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].removeRows(rowIndexes, count);
    }
    rows.removeRows(rowIndexes, count, rowCount);
    return new PackedBatch(rowCount - count, rows, result);
  }

  /** Returns a copy of the rows {@code [offset, offset + count)}. */
  PackedBatch slice(int offset, int count) {
    PackedColumn[] result = new PackedColumn[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = columns[index].slice(offset, count);
    }
    return new PackedBatch(count, rows.slice(offset, count), result);
  }

  /** Passes the arrays to {@link ArrayPool}. This batch must not be used again. */
  public void releaseArrays() {
    rows.releaseArrays();
  }
}
