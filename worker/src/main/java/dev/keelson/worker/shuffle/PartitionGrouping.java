package dev.keelson.worker.shuffle;

import dev.keelson.columnar.PackedBlockEncoder;
import dev.keelson.columnar.PartitionedRows;
import dev.keelson.columnar.RowBatch;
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

  /** Writes {@code rows} and returns the size of the segment. */
  static int writeSegment(int nodeIndex, PartitionedRows rows, OutputFileWriter file) {
    int partitionCount = rows.getPartitionCount();
    int width = computeGroupWidth(partitionCount, rows.getRowCount());
    IntStream.Builder partitionStarts = IntStream.builder().add(0);
    IntStream.Builder byteOffsets = IntStream.builder().add(0);
    IntStream.Builder rowOffsets = IntStream.builder().add(0);
    PackedBlockEncoder encoder = new PackedBlockEncoder();
    PackedBlockEncoder.BlockConsumer output = (bytes, length) -> file.appendBytes(bytes, 0, length);
    int byteCount = 0;
    int start = 0;
    for (int end = 1; end <= partitionCount; end++) {
      if (end == partitionCount
          || (end & (width - 1)) == 0
          || rows.getRowCount(end - 1) >= HOT_PARTITION_ROW_COUNT
          || rows.getRowCount(end) >= HOT_PARTITION_ROW_COUNT) {
        byteCount += Math.toIntExact(encoder.writeBlocks(rows, start, end, output));
        start = end;
        partitionStarts.add(end);
        byteOffsets.add(byteCount);
        rowOffsets.add(rows.getStartRow(end));
      }
    }
    file.finishSegment(
        nodeIndex,
        new SegmentIndex(
            partitionStarts.build().toArray(),
            byteOffsets.build().toArray(),
            rowOffsets.build().toArray()));
    return byteCount;
  }
}
