package dev.keelson.worker.shuffle;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.protocol.plan.SubPartitioning;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.stream.IntStream;

/** Assigns the rows of the partition of one read to its sub-partitions. Not thread-safe. */
public final class SubPartitioner {
  private final int[] hashColumns;
  private final int totalCount;
  private final int subPartitionCount;
  private final int firstSubPartition;
  private long[] hashes = {};
  private int[] indexes = {};

  public SubPartitioner(SliceRead read) {
    SubPartitioning partitioning = read.getSubPartitioning();
    this.hashColumns = ColumnIndexes.toArray(partitioning.getHashColumnsList());
    this.subPartitionCount = partitioning.getSubPartitionCount();
    this.totalCount = Math.multiplyExact(partitioning.getPartitionCount(), subPartitionCount);
    this.firstSubPartition = getFirstSubPartition(read);
  }

  /** Returns whether {@code read} needs a split of each output that is not ordered for it. */
  static boolean needsSplit(SliceRead read) {
    return !read.getReadsRuns()
        && read.getSubPartitioning().getSubPartitionCount()
            > read.getSubPartitioning().getStoredSubPartitionCount();
  }

  /** Returns the first sub-partition of the partition that contains the range of {@code read}. */
  static int getFirstSubPartition(SliceRead read) {
    return read.getPartitionStart() & -read.getSubPartitioning().getSubPartitionCount();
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
   * call reuses.
   */
  int[] computeIndexes(RowBatch batch) {
    return computeIndexes(batch, hashColumns);
  }

  /** As {@link #computeIndexes(RowBatch)}, for a batch of only the hash columns. */
  public int[] computeKeyIndexes(RowBatch keys) {
    return computeIndexes(keys, IntStream.range(0, hashColumns.length).toArray());
  }

  private int[] computeIndexes(RowBatch batch, int[] keyColumns) {
    int rowCount = batch.getRowCount();
    if (indexes.length < rowCount) {
      indexes = new int[rowCount + rowCount / 8];
      hashes = new long[indexes.length];
    }
    RowHasher.hashRows(batch, keyColumns, hashes);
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

  /** Returns a consumer that passes the rows of {@code subPartition} to {@code output}. */
  BatchConsumer createFilter(int subPartition, BatchConsumer output) {
    ArrayArena arena = ArrayArena.forConsumer(output);
    return BatchConsumer.createNonRetaining(
        batch -> {
          int[] rows = computeIndexes(batch);
          int count = 0;
          for (int row = 0; row < batch.getRowCount(); row++) {
            if (rows[row] == subPartition - firstSubPartition) {
              rows[count++] = row;
            }
          }
          output.addBatch(batch.gather(rows, 0, count, arena));
          arena.releaseArrays();
        });
  }
}
