package dev.keelson.columnar;

import org.jspecify.annotations.Nullable;

/**
 * Merges encoded blocks and orders their rows by partition, as the second pass of a shuffle does.
 * All blocks must have the same columns. Within a partition, rows keep the order of their blocks.
 * Not thread-safe.
 */
public final class BlockScatterer implements AutoCloseable {
  /** The partition of a row that is discarded. */
  public static final int NO_PARTITION = -1;

  /** Assigns rows to partitions. It sees each row once, in the order of the blocks. */
  @FunctionalInterface
  public interface Partitioner {
    /**
     * Returns each row's partition or {@link #NO_PARTITION}, in an array that the caller may
     * overwrite. {@code keys} has only the key columns, and is valid only during the call.
     */
    int[] computePartitions(RowBatch keys);
  }

  private final int[] keyColumns;
  private final int partitionCount;
  private final Partitioner partitioner;
  private final BatchConsumer consumer = BatchConsumer.createPacking(this::addBatch);
  private final BatchDecoder decoder =
      BatchDecoder.forConsumer(RowBatch.TARGET_ROW_COUNT, consumer);
  private final ArrayArena arena = ArrayArena.createReusing();
  private @Nullable RowScatterer scatterer;
  private int[] keptRows = {};

  public BlockScatterer(int[] keyColumns, int partitionCount, Partitioner partitioner) {
    this.keyColumns = keyColumns;
    this.partitionCount = partitionCount;
    this.partitioner = partitioner;
  }

  /**
   * Copies the next block of {@code input}, and returns its row count. The partitioner may see the
   * rows only in a later call.
   *
   * @throws KeelsonException with {@code CORRUPT_DATA} if the block is invalid; this object must
   *     then be closed
   */
  public int addBlock(ByteReader input) {
    return decoder.readBlock(input, consumer);
  }

  /** Passes all rows so far to the partitioner, for example to count them at the end of a map. */
  public void flushBlocks() {
    decoder.flush(consumer);
  }

  /** Returns the number of buffered rows that the partitioner has seen and kept. */
  public int getRowCount() {
    return scatterer == null ? 0 : scatterer.getRowCount();
  }

  /** Returns the memory that the buffered rows need, including for {@link #sortRows}. */
  public long getRetainedBytes() {
    return scatterer == null ? 0 : scatterer.getRetainedBytes();
  }

  /**
   * Removes all rows and returns them ordered by partition. {@link PackedBlockEncoder} encodes the
   * result, which the caller must close.
   */
  public PartitionedRows sortRows() {
    flushBlocks();
    return scatterer == null ? PartitionedRows.createEmpty(partitionCount) : scatterer.sortRows();
  }

  private void addBatch(RowBatch batch) {
    int[] partitions = partitioner.computePartitions(batch.selectColumns(keyColumns));
    int keptCount = listKeptRows(partitions, batch.getRowCount());
    if (scatterer == null) {
      scatterer =
          new RowScatterer(
              RowPacker.forBlocks(batch.getColumns().stream().map(Column::getLayout).toList()),
              partitionCount);
    }
    scatterer.addRows(
        keptCount == batch.getRowCount()
            ? batch
            : batch.selectPackedRows(keptRows, keptCount, arena),
        partitions);
    arena.releaseArrays();
  }

  /** Returns the number of rows with a partition. If some have none, moves the others forward. */
  private int listKeptRows(int[] partitions, int rowCount) {
    int partitionBits = 0;
    for (int row = 0; row < rowCount; row++) {
      partitionBits |= partitions[row];
    }
    if (partitionBits >= 0) {
      return rowCount;
    }
    if (keptRows.length < rowCount) {
      keptRows = new int[rowCount];
    }
    int keptCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int partition = partitions[row];
      keptRows[keptCount] = row;
      partitions[keptCount] = partition;
      keptCount += ~partition >>> (Integer.SIZE - 1);
    }
    return keptCount;
  }

  @Override
  public void close() {
    if (scatterer != null) {
      scatterer.removeRows();
    }
  }
}
