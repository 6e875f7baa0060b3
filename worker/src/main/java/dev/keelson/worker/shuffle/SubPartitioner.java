package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.stream.IntStream;

/** Assigns the rows of one partition to its sub-partitions. Not thread-safe. */
public final class SubPartitioner {
  private final int[] keyColumns;
  private final int totalCount;
  private final int subPartitionCount;
  private final int firstSubPartition;
  private long[] hashes = {};
  private int[] indexes = {};

  public SubPartitioner(SubPartitioning partitioning, int partition) {
    this.keyColumns = IntStream.range(0, partitioning.getHashColumnsCount()).toArray();
    this.subPartitionCount = partitioning.getSubPartitionCount();
    this.totalCount = Math.multiplyExact(partitioning.getPartitionCount(), subPartitionCount);
    this.firstSubPartition = partition * subPartitionCount;
  }

  /** Returns whether task outputs do not keep the sub-partitions of {@code read} apart. */
  static boolean needsSplit(SliceRead read) {
    return read.getSubPartitioning().getSubPartitionCount()
        > read.getSubPartitioning().getStoredSubPartitionCount();
  }

  /** Returns the read of the whole partitions, or stored outputs, that contain {@code read}. */
  static SliceRead createUnsplitRead(SliceRead read) {
    if (!read.hasSubPartitioning()) {
      return read;
    }
    SubPartitioning partitioning = read.getSubPartitioning();
    int partition =
        partitioning.getStoredSubPartitionCount() > 0
            ? 0
            : read.getPartitionStart() / partitioning.getSubPartitionCount();
    return read.toBuilder()
        .clearSubPartitioning()
        .clearIsDivided()
        .setPartitionStart(partition)
        .setPartitionEnd(partition + 1)
        .build();
  }

  /**
   * Returns the index of each row's sub-partition within the partition, in an array that the next
   * call reuses. {@code keys} has only the hash columns.
   */
  public int[] computeIndexes(RowBatch keys) {
    int rowCount = keys.getRowCount();
    if (indexes.length < rowCount) {
      indexes = new int[rowCount + rowCount / 8];
      hashes = new long[indexes.length];
    }
    RowHasher.hashRows(keys, keyColumns, hashes);
    int indexBits = 0;
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = RowHasher.getPartition(hashes[row], totalCount) - firstSubPartition;
      indexBits |= indexes[row];
    }
    // No task would read such a row.
    if ((indexBits & -subPartitionCount) != 0) {
      throw new KeelsonException(
          ErrorCode.INTERNAL_ERROR,
          "Partition %d has a row whose hash belongs to another partition"
              .formatted(firstSubPartition / subPartitionCount));
    }
    return indexes;
  }
}
