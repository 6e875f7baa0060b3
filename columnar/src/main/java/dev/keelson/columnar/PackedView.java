package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/**
 * The packed rows behind a {@link RowBatch}, and those of its columns that have been unpacked. It
 * is valid until its arena releases its arrays. Not thread-safe.
 */
final class PackedView {
  private final PackedBatch rows;
  private final @Nullable Column[] columns;
  private final ArrayArena arena;
  private final long arenaGeneration;

  PackedView(PackedBatch rows, @Nullable Column[] columns, ArrayArena arena) {
    this.rows = rows;
    this.columns = columns;
    this.arena = arena;
    this.arenaGeneration = arena.getGeneration();
  }

  PackedBatch getRows() {
    if (arena.getGeneration() != arenaGeneration) {
      throw new IllegalStateException("A batch of packed rows is used after its arena released it");
    }
    return rows;
  }

  /** Returns an element per column, which is null until {@link #unpackColumn} sets it. */
  @Nullable Column[] getUnpackedColumns() {
    return columns;
  }

  Column unpackColumn(int columnIndex) {
    return getRows().unpackColumn(columnIndex, columns, arena);
  }

  /** Returns the column as it is stored, which for a predicted column is its residuals. */
  Column unpackStoredColumn(int columnIndex) {
    return getRows().findOutliers(columnIndex) == null
        ? unpackColumn(columnIndex)
        : rows.unpackStoredColumn(columnIndex, arena);
  }

  PackedView selectColumns(int[] columnIndexes) {
    PackedBatch selectedRows = getRows().selectColumns(columnIndexes, this::unpackColumn);
    @Nullable Column[] selectedColumns = new Column[columnIndexes.length];
    for (int index = 0; index < columnIndexes.length; index++) {
      selectedColumns[index] = columns[columnIndexes[index]];
    }
    return new PackedView(selectedRows, selectedColumns, arena);
  }

  PackedView appendColumns(Column[] newColumns) {
    @Nullable Column[] allColumns = new Column[columns.length + newColumns.length];
    System.arraycopy(columns, 0, allColumns, 0, columns.length);
    return new PackedView(getRows().appendColumns(newColumns), allColumns, arena);
  }

  /** Returns the rows {@code rowIndexes[offset..offset + count)}, unpacked into {@code target}. */
  RowBatch gatherColumns(
      int[] columnIndexes, int[] rowIndexes, int offset, int count, ArrayArena target) {
    PackedBatch gathered =
        getRows()
            .selectColumns(columnIndexes, this::unpackColumn)
            .gatherRows(
                rowIndexes,
                offset,
                count,
                index ->
                    unpackColumn(columnIndexes[index]).gather(rowIndexes, offset, count, target));
    RowBatch batch = gathered.unpackRows(target);
    gathered.releaseArrays();
    return batch;
  }
}
