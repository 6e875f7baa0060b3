package dev.keelson.execution.join;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.NullMasks;
import dev.keelson.execution.hash.PackedRows;

/**
 * The payload columns of a join's build rows. Immutable. Index {@code rowCount} is the padding row,
 * which is NULL in every column.
 */
final class JoinPayload {
  private final int rowCount;
  private final PackedRows fixedWidthRows;
  private final RowBatch byteStrings;
  private final long maxRowBytes;

  /** Creates a payload whose {@code byteStrings} include the padding row. */
  JoinPayload(int rowCount, PackedRows fixedWidthRows, RowBatch byteStrings) {
    this.rowCount = rowCount;
    this.fixedWidthRows = fixedWidthRows;
    this.byteStrings = byteStrings;
    this.maxRowBytes = RowBatches.computeMaxRowBytes(byteStrings);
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

  Column gatherBytesColumn(int columnIndex, int[] rowIndexes, int count) {
    return byteStrings.getColumn(columnIndex).gather(rowIndexes, 0, count);
  }

  /** Returns an upper bound on the length of one row's byte strings. */
  long getMaxRowBytes() {
    return maxRowBytes;
  }

  long getRetainedBytes() {
    return fixedWidthRows.getRetainedBytes() + byteStrings.getRetainedBytes();
  }
}
