package dev.keelson.execution.window;

import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.sort.SortedRows;
import java.util.function.UnaryOperator;

/** Reads some columns of sorted rows at an index that rarely decreases, a chunk at a time. */
final class RowCursor {
  private final SortedRows rows;
  private final int[] columnIndexes;
  private final UnaryOperator<RowBatch> transformation;
  private RowBatch batch = new RowBatch(0);
  private int batchStart;

  RowCursor(SortedRows rows, int[] columnIndexes, UnaryOperator<RowBatch> transformation) {
    this.rows = rows;
    this.columnIndexes = columnIndexes;
    this.transformation = transformation;
  }

  /** Returns the index in {@link #getBatch} of the row {@code rowIndex}. */
  int seekRow(int rowIndex) {
    if (rowIndex < batchStart || rowIndex - batchStart >= batch.getRowCount()) {
      // A step back is followed by steps in both directions.
      batchStart =
          rowIndex < batchStart ? Math.max(0, rowIndex - rows.getChunkRowCount() / 2) : rowIndex;
      int count = Math.min(rows.getChunkRowCount(), rows.getRowCount() - batchStart);
      batch = transformation.apply(rows.readRange(columnIndexes, batchStart, count));
    }
    return rowIndex - batchStart;
  }

  RowBatch getBatch() {
    return batch;
  }
}
