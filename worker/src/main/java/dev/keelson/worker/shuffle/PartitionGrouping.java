package dev.keelson.worker.shuffle;

import dev.keelson.columnar.BatchEncoder;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Writes a small output with many partitions as a grouped segment: a block holds an aligned range
 * of partitions, and ends with a column of partition indexes. A block of a few rows would cost far
 * more to encode, index and serve than its rows do. {@link PartitionMerger} separates the rows
 * again.
 */
final class PartitionGrouping {
  private static final int MIN_PARTITION_COUNT = 32;
  private static final int MAX_MEAN_PARTITION_ROW_COUNT = 64;
  private static final int MAX_MEAN_ROW_BYTES = 1024;
  private static final int MAX_MEAN_BLOCK_ROW_COUNT = 256;

  /** A partition this large keeps its own block, which bounds the memory for merging. */
  private static final int HOT_PARTITION_ROW_COUNT = 256;

  private PartitionGrouping() {}

  static boolean isWorthGrouping(int partitionCount, int rowCount, long byteCount) {
    return partitionCount >= MIN_PARTITION_COUNT
        && rowCount < (long) partitionCount * MAX_MEAN_PARTITION_ROW_COUNT
        && byteCount <= (rowCount + (long) RowBatch.TARGET_ROW_COUNT) * MAX_MEAN_ROW_BYTES;
  }

  /** Returns the partitions per block, a power of two, for a map with {@code rowCount} rows. */
  static int computeGroupWidth(int partitionCount, long rowCount) {
    long width = (long) MAX_MEAN_BLOCK_ROW_COUNT * partitionCount / Math.max(1, rowCount);
    return Integer.highestOneBit(Math.clamp(width, 1, 2 * partitionCount));
  }

  /**
   * Writes {@code rows}, in which partition p ends before row {@code partitionEnds[p]}, and returns
   * the size of the segment.
   */
  static int writeSegment(
      int nodeIndex, RowBatch rows, int[] partitionEnds, OutputFileWriter file) {
    int partitionCount = partitionEnds.length;
    int width = computeGroupWidth(partitionCount, rows.getRowCount());
    RowBatch labelledRows = addPartitionColumn(rows, partitionEnds);
    IntStream.Builder partitionStarts = IntStream.builder().add(0);
    IntStream.Builder byteOffsets = IntStream.builder().add(0);
    IntStream.Builder rowOffsets = IntStream.builder().add(0);
    BatchEncoder encoder = new BatchEncoder();
    ByteWriter bytes = new ByteWriter(2 * rows.getRowCount() * labelledRows.getColumnCount());
    int startPartition = 0;
    int startRow = 0;
    for (int end = 1; end <= partitionCount; end++) {
      if (end == partitionCount
          || (end & (width - 1)) == 0
          || isHot(partitionEnds, end - 1)
          || isHot(partitionEnds, end)) {
        int count = partitionEnds[end - 1] - startRow;

        encoder.writeBlocks(end - startPartition > 1 ? labelledRows : rows, startRow, count, bytes);

        startPartition = end;
        startRow += count;
        partitionStarts.add(end);
        byteOffsets.add(bytes.getSize());
        rowOffsets.add(startRow);
      }
    }
    file.appendBytes(bytes.getArray(), 0, bytes.getSize());
    file.finishSegment(
        nodeIndex,
        new SegmentIndex(
            partitionStarts.build().toArray(),
            byteOffsets.build().toArray(),
            rowOffsets.build().toArray()));
    return bytes.getSize();
  }

  private static boolean isHot(int[] partitionEnds, int partition) {
    int start = partition == 0 ? 0 : partitionEnds[partition - 1];
    return partitionEnds[partition] - start >= HOT_PARTITION_ROW_COUNT;
  }

  private static RowBatch addPartitionColumn(RowBatch rows, int[] partitionEnds) {
    long[] partitions = new long[rows.getRowCount()];
    int row = 0;
    for (int partition = 0; partition < partitionEnds.length; partition++) {
      Arrays.fill(partitions, row, partitionEnds[partition], partition);
      row = partitionEnds[partition];
    }
    Column[] columns =
        Arrays.copyOf(rows.getColumns().toArray(Column[]::new), rows.getColumnCount() + 1);
    columns[rows.getColumnCount()] = new LongColumn(row, partitions, null);
    return new RowBatch(row, columns);
  }
}
