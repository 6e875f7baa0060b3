package dev.keelson.execution.memory;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.columnar.RowHasher;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.SpillFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;

/**
 * Rows divided among spill files by the hash of their keys. Each level of recursion uses other low
 * bits of the hash; exchanges use the high bits.
 */
public final class PartitionedSpill implements BatchConsumer, AutoCloseable {
  private static final int PARTITION_BITS = 4;
  public static final int PARTITION_COUNT = 1 << PARTITION_BITS;

  /** Levels are below this bound. */
  public static final int LEVEL_COUNT = Integer.SIZE / PARTITION_BITS;

  private final int[] keyColumns;
  private final int shift;
  private final List<SpillFile> files = new ArrayList<>();

  public PartitionedSpill(
      List<DataType> types, int[] keyColumns, int level, OperatorContext context) {
    this.keyColumns = keyColumns;
    this.shift = level * PARTITION_BITS;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      files.add(context.createSpillFile(types));
    }
  }

  @Override
  public void addBatch(RowBatch batch) {
    int rowCount = batch.getRowCount();
    long[] hashes = RowHasher.hashRows(batch, keyColumns);
    int[] positions = new int[PARTITION_COUNT + 1];
    for (int row = 0; row < rowCount; row++) {
      positions[getPartition(hashes[row]) + 1]++;
    }
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      positions[partition + 1] += positions[partition];
    }
    int[] rowIndexes = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      rowIndexes[positions[getPartition(hashes[row])]++] = row;
    }
    int start = 0;
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      files.get(partition).addBatch(batch.gather(rowIndexes, start, positions[partition] - start));
      start = positions[partition];
    }
  }

  private int getPartition(long hash) {
    return (int) (hash >>> shift) & (PARTITION_COUNT - 1);
  }

  public SpillFile getFile(int partition) {
    return files.get(partition);
  }

  public long getRowCount() {
    return files.stream().mapToLong(SpillFile::getRowCount).sum();
  }

  /** Returns the rows of {@code file} with small batches combined, the same way on every call. */
  public static Iterator<RowBatch> readCombinedBatches(SpillFile file, OperatorContext context) {
    Iterator<RowBatch> batches = file.readBatches();
    return new Iterator<>() {
      @Override
      public boolean hasNext() {
        return batches.hasNext();
      }

      @Override
      public RowBatch next() {
        context.checkCancellation();
        List<RowBatch> pieces = new ArrayList<>();
        long rowCount = 0;
        long byteCount = 0;
        do {
          pieces.add(batches.next());
          rowCount += pieces.getLast().getRowCount();
          byteCount += BatchSizes.computeCopyBytes(pieces.getLast());
        } while (rowCount < RowBatch.TARGET_ROW_COUNT * 3 / 4
            && byteCount < RowBatch.TARGET_BYTE_COUNT / 2
            && batches.hasNext());
        return RowBatches.concatenate(pieces);
      }
    };
  }

  @Override
  public void close() {
    files.forEach(SpillFile::close);
  }
}
