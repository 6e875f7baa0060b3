package dev.keelson.execution.memory;

import dev.keelson.columnar.RowBatch;

/**
 * Chooses how many rows to compute at once when the size of their results is unknown. It starts
 * with a few rows, and sizes each later piece from the results of the previous one.
 */
public final class PieceSizer {
  private static final int GROWTH_FACTOR = 16;
  private static final int MAX_ROW_COUNT = 2 * RowBatch.TARGET_ROW_COUNT;

  private int rowCount = 1;

  /** Returns the row count of the next piece, which is at least 1. */
  public int getRowCount() {
    return rowCount;
  }

  /** Records that {@code pieceRowCount} rows had results of {@code byteCount} bytes. */
  public void recordPiece(int pieceRowCount, long byteCount) {
    int grownCount = Math.min(Math.max(rowCount, pieceRowCount * GROWTH_FACTOR), MAX_ROW_COUNT);
    rowCount = BatchSizes.limitRowCount(grownCount, byteCount / pieceRowCount);
  }
}
