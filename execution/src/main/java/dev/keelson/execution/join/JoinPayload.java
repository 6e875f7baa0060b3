package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.NullMasks;
import dev.keelson.execution.hash.PackedRows;
import java.util.Arrays;

/**
 * The payload columns of a join's build rows. Immutable. Index {@code rowCount} is the padding row,
 * which is NULL in every column.
 */
final class JoinPayload {
  /** Has the contract of {@link PackedRows#gatherColumns}. */
  @FunctionalInterface
  interface FixedWidthRows {
    Column[] gatherColumns(int[] columnIndexes, int[] rowIndexes, int count, ArrayArena arena);
  }

  private final int rowCount;
  private final FixedWidthRows fixedWidthRows;
  private final RowBatch byteStrings;

  /** The same strings without the padding row, so most columns have no NULL flags to gather. */
  private final Column[] unpaddedStrings;

  private final long maxRowBytes;

  /** Creates a payload whose {@code byteStrings} include the padding row. */
  JoinPayload(int rowCount, FixedWidthRows fixedWidthRows, RowBatch byteStrings) {
    this.rowCount = rowCount;
    this.fixedWidthRows = fixedWidthRows;
    this.byteStrings = byteStrings;
    this.maxRowBytes = RowBatches.computeMaxRowBytes(byteStrings);
    this.unpaddedStrings = new Column[byteStrings.getColumnCount()];
    Arrays.setAll(unpaddedStrings, index -> removePadding(byteStrings.getBytesColumn(index)));
  }

  /** Returns {@code column} itself if a build row is NULL. */
  private static BytesColumn removePadding(BytesColumn column) {
    int count = column.getRowCount() - 1;
    for (int row = 0; row < count; row++) {
      if (column.isNull(row)) {
        return column;
      }
    }
    BytesColumn unpadded =
        new BytesColumn(
            count,
            column.getData(),
            column.getOffsets(),
            column.getEntryCount(),
            column.getEntryIndexes(),
            null);
    // Gathered columns inherit the cached length.
    var _ = unpadded.getMaxLength();
    return unpadded;
  }

  /**
   * Returns fixed-width columns of the rows {@code rowIndexes[0..count)}.
   *
   * @param hasPadding whether the padding row may be among them
   */
  Column[] gatherFixedWidthColumns(
      int[] columnIndexes, int[] rowIndexes, int count, boolean hasPadding, ArrayArena arena) {
    Column[] columns = fixedWidthRows.gatherColumns(columnIndexes, rowIndexes, count, arena);
    if (hasPadding && columns.length > 0) {
      long[] isBuildRow = arena.allocateLongs(count);
      for (int index = 0; index < count; index++) {
        isBuildRow[index] = ((long) rowIndexes[index] - rowCount) >>> 63;
      }
      for (int index = 0; index < columns.length; index++) {
        columns[index] = NullMasks.maskRows(columns[index], isBuildRow, arena);
      }
    }
    return columns;
  }

  Column gatherBytesColumn(int columnIndex, int[] rowIndexes, int count, boolean hasPadding) {
    Column column = hasPadding ? byteStrings.getColumn(columnIndex) : unpaddedStrings[columnIndex];
    return column.gather(rowIndexes, 0, count);
  }

  /** Returns an upper bound on the length of one row's byte strings. */
  long getMaxRowBytes() {
    return maxRowBytes;
  }

  long getStringBytes() {
    return byteStrings.getRetainedBytes();
  }
}
