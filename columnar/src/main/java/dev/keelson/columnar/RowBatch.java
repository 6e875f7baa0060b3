package dev.keelson.columnar;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable set of columns of equal length. A receiver may keep a batch without copying it,
 * unless its {@link BatchConsumer#retainsBatches} is false.
 *
 * <p>The rows may still be packed; see {@link BatchConsumer#prefersPackedRows}. Only the methods
 * with "Packed" in their names keep them so. The others unpack the columns that they need.
 */
public final class RowBatch {
  /** The row count that producers aim for, so that a batch stays in the L2 cache. Not a limit. */
  public static final int TARGET_ROW_COUNT = 4096;

  /** The size of the byte strings up to which operators combine, repeat or encode rows at once. */
  public static final int TARGET_BYTE_COUNT = 2 << 20;

  private final int rowCount;
  private final @Nullable Column[] columns;

  /** Has the columns that are null in {@link #columns}. */
  private final @Nullable PackedView view;

  /** Takes ownership of {@code columns}, which may be empty. */
  public RowBatch(int rowCount, Column... columns) {
    this.rowCount = rowCount;
    this.columns = columns;
    this.view = null;
  }

  RowBatch(PackedView view) {
    this.rowCount = view.getRows().getRowCount();
    this.columns = view.getUnpackedColumns();
    this.view = view;
  }

  public boolean isPacked() {
    return view != null;
  }

  @Nullable PackedView findPackedView() {
    return view;
  }

  public int getRowCount() {
    return rowCount;
  }

  public int getColumnCount() {
    return columns.length;
  }

  public Column getColumn(int columnIndex) {
    Column column = columns[columnIndex];
    return column != null ? column : requireNonNull(view).unpackColumn(columnIndex);
  }

  public LongColumn getLongColumn(int columnIndex) {
    return (LongColumn) getColumn(columnIndex);
  }

  public BytesColumn getBytesColumn(int columnIndex) {
    return (BytesColumn) getColumn(columnIndex);
  }

  public List<Column> getColumns() {
    return List.of(copyColumns());
  }

  private Column[] copyColumns() {
    Column[] result = new Column[columns.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = getColumn(index);
    }
    return result;
  }

  /** Like {@link #selectColumns}, but packed rows stay packed. */
  public RowBatch selectPackedColumns(int[] columnIndexes) {
    return view == null
        ? selectColumns(columnIndexes)
        : new RowBatch(view.selectColumns(columnIndexes));
  }

  /** Like {@link RowBatches#appendColumns}, but packed rows stay packed. */
  public RowBatch appendPackedColumns(Column... newColumns) {
    return view == null
        ? RowBatches.appendColumns(this, newColumns)
        : new RowBatch(view.appendColumns(newColumns));
  }

  /** Like {@link #gather} of the ascending {@code rowIndexes}, but packed rows stay packed. */
  public RowBatch selectPackedRows(int[] rowIndexes, int count, ArrayArena arena) {
    return view == null
        ? gather(rowIndexes, 0, count, arena)
        : view.getRows().selectRows(rowIndexes, count, arena).createView(arena);
  }

  /** Returns {@code selectColumns(columnIndexes).gather(rowIndexes, offset, count, arena)}. */
  public RowBatch gatherColumns(
      int[] columnIndexes, int[] rowIndexes, int offset, int count, ArrayArena arena) {
    // Gathering a word costs as much as gathering a column.
    return view != null && columnIndexes.length > view.getRows().getWordCount()
        ? view.gatherColumns(columnIndexes, rowIndexes, offset, count, arena)
        : selectColumns(columnIndexes).gather(rowIndexes, offset, count, arena);
  }

  public RowBatch selectColumns(int[] columnIndexes) {
    Column[] result = new Column[columnIndexes.length];
    for (int index = 0; index < result.length; index++) {
      result[index] = getColumn(columnIndexes[index]);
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
      result[index] = getColumn(index).gather(rowIndexes, offset, count, arena);
    }
    return new RowBatch(count, result);
  }

  /** Returns the same rows in arrays that no {@link ArrayArena} reuses. */
  public RowBatch copyReusableArrays() {
    Column[] result = copyColumns();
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
      result[index] = getColumn(index).slice(offset, count);
    }
    return new RowBatch(count, result);
  }

  public long getRetainedBytes() {
    long byteCount = 0;
    for (int index = 0; index < columns.length; index++) {
      byteCount += getColumn(index).getRetainedBytes();
    }
    return byteCount;
  }
}
