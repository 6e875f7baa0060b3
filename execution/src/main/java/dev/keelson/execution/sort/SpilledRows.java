package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.SpillFile;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;

/** Sorted rows in a spill file, with a cache of the most recently used batches. */
final class SpilledRows implements SortedRows, BatchConsumer {
  /** Enough for the current row and both frame bounds of several window calls. */
  private static final int CACHED_BATCH_COUNT = 12;

  private final List<DataType> types;
  private final SpillFile file;
  private final int chunkRowCount;
  private final LinkedHashMap<Integer, RowBatch> cache = new LinkedHashMap<>(16, 0.75f, true);

  /** Batch {@code b} has the rows {@code [batchStarts[b], batchStarts[b + 1])}. */
  private int[] batchStarts = new int[16];

  private int batchCount;

  SpilledRows(List<DataType> types, SpillFile file, int chunkRowCount) {
    this.types = types;
    this.file = file;
    this.chunkRowCount = chunkRowCount;
  }

  @Override
  public void addBatch(RowBatch batch) {
    file.addBatch(batch);
    if (file.getRowCount() > Integer.MAX_VALUE - RowBatch.TARGET_ROW_COUNT) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED, "A window partition has more than 2 billion rows");
    }
    batchStarts = ArrayGrowth.ensureLength(batchStarts, batchCount + 2L);
    batchStarts[++batchCount] = (int) file.getRowCount();
  }

  @Override
  public int getRowCount() {
    return batchStarts[batchCount];
  }

  @Override
  public int getChunkRowCount() {
    return chunkRowCount;
  }

  @Override
  public RowBatch readRange(int[] columnIndexes, int offset, int count) {
    RowBatchBuilder builder = createBuilder(columnIndexes, count);
    for (int row = offset; row < offset + count; ) {
      int batchIndex = findBatch(row);
      int end = Math.min(offset + count, batchStarts[batchIndex + 1]);
      builder.appendRange(
          getBatch(batchIndex).selectColumns(columnIndexes),
          row - batchStarts[batchIndex],
          end - row);
      row = end;
    }
    return builder.build();
  }

  @Override
  public RowBatch gatherRows(int[] columnIndexes, int[] rowIndexes, int count) {
    RowBatchBuilder builder = createBuilder(columnIndexes, count);
    int[] batchRows = new int[count];
    for (int start = 0; start < count; ) {
      int batchIndex = findBatch(rowIndexes[start]);
      int end = start;
      while (end < count
          && rowIndexes[end] >= batchStarts[batchIndex]
          && rowIndexes[end] < batchStarts[batchIndex + 1]) {
        batchRows[end] = rowIndexes[end] - batchStarts[batchIndex];
        end++;
      }
      builder.appendRows(
          getBatch(batchIndex).selectColumns(columnIndexes), batchRows, start, end - start);
      start = end;
    }
    return builder.build();
  }

  private RowBatchBuilder createBuilder(int[] columnIndexes, int rowCount) {
    return RowBatchBuilder.forTypes(
        Arrays.stream(columnIndexes).mapToObj(types::get).toList(), rowCount);
  }

  private int findBatch(int rowIndex) {
    int result = Arrays.binarySearch(batchStarts, 0, batchCount, rowIndex);
    return result >= 0 ? result : -result - 2;
  }

  private RowBatch getBatch(int batchIndex) {
    RowBatch batch = cache.computeIfAbsent(batchIndex, file::readBatch);
    if (cache.size() > CACHED_BATCH_COUNT) {
      cache.pollFirstEntry();
    }
    return batch;
  }
}
