package dev.keelson.execution.sort;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.memory.BatchSizes;
import java.util.OptionalInt;

/** Rows of an unsorted batch, and the permutation that sorts them. */
final class PermutedRows implements SortedRows {
  private final RowBatch batch;
  private final int[] permutation;

  private final int rowCount;
  private OptionalInt partitionIndexColumn = OptionalInt.empty();

  PermutedRows(RowBatch batch, int[] permutation, int rowCount) {
    this.rowCount = rowCount;
    this.batch = batch;
    this.permutation = permutation;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  void setPartitionIndexColumn(int columnIndex) {
    partitionIndexColumn = OptionalInt.of(columnIndex);
  }

  @Override
  public OptionalInt findPartitionIndexColumn() {
    return partitionIndexColumn;
  }

  /** Returns the index in the batch of the row at {@code position} in the order. */
  int getBatchRow(int position) {
    return permutation[position];
  }

  @Override
  public int getChunkRowCount() {
    return BatchSizes.limitRowCount(
        RowBatch.TARGET_ROW_COUNT, RowBatches.computeMaxRowBytes(batch));
  }

  @Override
  public RowBatch readRange(int[] columnIndexes, int offset, int count) {
    return readRange(columnIndexes, offset, count, ArrayArena.NO_REUSE);
  }

  @Override
  public RowBatch readRange(int[] columnIndexes, int offset, int count, ArrayArena arena) {
    return batch.gatherColumns(columnIndexes, permutation, offset, count, arena);
  }

  @Override
  public RowBatch gatherRows(int[] columnIndexes, int[] rowIndexes, int count) {
    int[] batchRows = new int[count];
    for (int index = 0; index < count; index++) {
      batchRows[index] = permutation[rowIndexes[index]];
    }
    return batch.gatherColumns(columnIndexes, batchRows, 0, count, ArrayArena.NO_REUSE);
  }

  /** Returns all columns of the rows {@code [offset, offset + count)}. */
  RowBatch readRows(int offset, int count, ArrayArena arena) {
    return batch.gather(permutation, offset, count, arena);
  }
}
