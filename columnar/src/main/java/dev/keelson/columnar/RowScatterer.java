package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers packed rows and orders them by partition with a counting sort. Not thread-safe. */
public final class RowScatterer {
  private final RowPacker packer;
  private final int partitionCount;

  /** Consecutive batches that {@link WordScatterer} moves together. */
  @SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
  private record Group(int endBatch, int endRow, int[] partitionRowCounts) {}

  private final List<Group> finishedGroups = new ArrayList<>();
  // Those of the open group.
  private final int[] partitionRowCounts;
  private final List<PackedBatch> batches = new ArrayList<>();

  // For each batch, each row's partition, and during sortRows its position in the result.
  // With one partition, they are unset until then.
  private final List<int[]> destinations = new ArrayList<>();
  private int rowCount;

  /** The size of the batches, and of the sorted copies of the values beside their rows. */
  private long bufferedBytes;

  public RowScatterer(RowPacker packer, int partitionCount) {
    this.packer = packer;
    this.partitionCount = partitionCount;
    this.partitionRowCounts = new int[partitionCount];
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the memory that the buffered rows need, including for {@link #sortRows}. It is at least
   * their unpacked size, because the next batch may widen the layout of all rows.
   */
  public long getRetainedBytes() {
    long rowBytes = rowCount == 0 ? 0 : (long) Long.BYTES * batches.getLast().getWordCount();
    long packedBytes = Math.max(bufferedBytes, rowBytes * rowCount) + rowBytes * rowCount;
    return Math.max(packedBytes, (long) packer.getUnpackedRowBytes() * rowCount);
  }

  /**
   * Buffers the leading columns of {@code batch}, whose row r belongs to {@code partitions[r]}. It
   * does not retain the batch in the sense of {@link BatchConsumer#retainsBatches}.
   */
  public void addRows(RowBatch batch, int[] partitions) {
    int count = batch.getRowCount();
    if (count == 0) {
      return;
    }
    finishFullGroup();
    PackedBatch packed = packer.packBatch(batch);
    int[] rowPartitions = ArrayPool.INTS.acquireArray(count);
    if (partitionCount == 1) {
      partitionRowCounts[0] += count;
    } else {
      System.arraycopy(partitions, 0, rowPartitions, 0, count);
      countRows(partitions, count, partitionRowCounts);
    }
    batches.add(packed);
    destinations.add(rowPartitions);
    rowCount += count;
    bufferedBytes += packed.getRetainedBytes() + (long) Integer.BYTES * rowPartitions.length;
    for (int index = 0; index < packed.getColumnCount(); index++) {
      bufferedBytes += computeSortedBytes(packed.getColumn(index));
    }
  }

  private void finishFullGroup() {
    int startRow = finishedGroups.isEmpty() ? 0 : finishedGroups.getLast().endRow();
    if (rowCount - startRow >= WordScatterer.getGroupRowCount(partitionCount)) {
      finishedGroups.add(new Group(batches.size(), rowCount, partitionRowCounts.clone()));
      Arrays.fill(partitionRowCounts, 0);
      bufferedBytes += (long) Integer.BYTES * partitionCount;
    }
  }

  private static void countRows(int[] partitions, int count, int[] rowCounts) {
    for (int row = 0; row < count; row++) {
      rowCounts[partitions[row]]++;
    }
  }

  /** Rows may share a string until it is copied. */
  private static long computeSortedBytes(PackedColumn column) {
    return column instanceof PackedColumn.Separate separate
            && separate.values() instanceof BytesColumn strings
        ? strings.computeValueBytes() + 3L * Integer.BYTES * strings.getRowCount()
        : column.getRetainedBytes();
  }

  /**
   * Removes the buffered rows and returns them ordered by partition, and within a partition in the
   * order of their arrival.
   */
  public PartitionedRows sortRows() {
    if (rowCount == 0) {
      return PartitionedRows.createEmpty(partitionCount);
    }
    int[] startRows = new int[partitionCount + 1];
    finishedGroups.add(new Group(batches.size(), rowCount, partitionRowCounts));
    for (Group group : finishedGroups) {
      int[] rowCounts = group.partitionRowCounts();
      for (int partition = 0, endRow = 0; partition < partitionCount; partition++) {
        endRow += rowCounts[partition];
        startRows[partition + 1] += endRow;
      }
    }
    PackedBatch sortedRows =
        partitionCount == 1 && batches.size() == 1
            ? batches.removeLast()
            : scatterBatches(startRows);
    removeRows();
    return new PartitionedRows(startRows, sortedRows);
  }

  private PackedBatch scatterBatches(int[] startRows) {
    packer.unifyLayouts(batches);
    if (partitionCount == 1) {
      destinations.forEach(partitions -> Arrays.fill(partitions, 0));
    }
    WordScatterer words = new WordScatterer(startRows, batches.getLast().getWordCount());
    int startBatch = 0;
    for (Group group : finishedGroups) {
      words.addGroup(
          batches.subList(startBatch, group.endBatch()),
          destinations.subList(startBatch, group.endBatch()),
          group.partitionRowCounts());
      startBatch = group.endBatch();
    }
    return new RunPermutation(batches, destinations, rowCount).permuteColumns(words.getRows());
  }

  /** Discards the buffered rows. */
  public void removeRows() {
    if (rowCount == 0) {
      return;
    }
    batches.forEach(PackedBatch::releaseArrays);
    batches.clear();
    finishedGroups.clear();
    while (!destinations.isEmpty()) {
      ArrayPool.INTS.releaseArray(destinations.removeLast());
    }
    Arrays.fill(partitionRowCounts, 0);
    rowCount = 0;
    bufferedBytes = 0;
    packer.startRun();
  }
}
