package dev.keelson.columnar;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Buffers packed rows and orders them by partition with a counting sort. Not thread-safe. */
public final class RowScatterer {
  // The rows of a group stay in the L2 cache, unless its partitions' ranges would then be too
  // short.
  private static final int MIN_GROUP_ROW_COUNT = 3 << 10;
  private static final int MAX_CACHED_GROUP_ROW_COUNT = 15 << 10;
  private static final int TARGET_RANGE_LENGTH = 60;
  private static final int MIN_RANGE_LENGTH = 24;

  /** With more partitions, a run is one group. */
  private static final int MAX_GROUPED_PARTITION_COUNT = 4096;

  private final RowPacker packer;
  private final int partitionCount;
  private final int groupRowCount;
  private final List<SortedGroup> groups = new ArrayList<>();

  // The batches after the last group, each row's partition, and the row count of each partition.
  private List<PackedBatch> openBatches = new ArrayList<>();
  private List<int[]> openPartitions = new ArrayList<>();
  private final int[] openRowCounts;
  private int openRowCount;

  private int rowCount;
  private int wordCount;

  /** The size of the batches, and of the sorted copies of the values beside their rows. */
  private long bufferedBytes;

  public RowScatterer(RowPacker packer, int partitionCount) {
    this.packer = packer;
    this.partitionCount = partitionCount;
    this.openRowCounts = new int[partitionCount];
    this.groupRowCount =
        partitionCount > MAX_GROUPED_PARTITION_COUNT
            ? Integer.MAX_VALUE
            : Math.max(
                MIN_RANGE_LENGTH * partitionCount,
                Math.clamp(
                    (long) TARGET_RANGE_LENGTH * partitionCount,
                    MIN_GROUP_ROW_COUNT,
                    MAX_CACHED_GROUP_ROW_COUNT));
  }

  public int getRowCount() {
    return rowCount;
  }

  /**
   * Returns the memory that the buffered rows need, including for {@link #sortRows}. It is at least
   * their unpacked size, because the next batch may widen the layout of all rows.
   */
  public long getRetainedBytes() {
    long rowBytes = (long) Long.BYTES * wordCount;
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
    PackedBatch packed = packer.packBatch(batch);
    int[] rowPartitions = ArrayPool.INTS.acquireArray(count);
    System.arraycopy(partitions, 0, rowPartitions, 0, count);
    if (partitionCount == 1) {
      openRowCounts[0] += count;
    } else {
      countRows(partitions, count, openRowCounts);
    }
    openBatches.add(packed);
    openPartitions.add(rowPartitions);
    openRowCount += count;
    rowCount += count;
    wordCount = packed.getWordCount();
    bufferedBytes += packed.getRetainedBytes() + (long) Integer.BYTES * rowPartitions.length;
    for (int index = 0; index < packed.getColumnCount(); index++) {
      bufferedBytes += computeSortedBytes(packed.getColumn(index));
    }
    if (openRowCount >= groupRowCount && partitionCount > 1) {
      finishGroup();
    }
  }

  private void finishGroup() {
    packer.unifyLayouts(openBatches, openBatches.getLast());
    groups.add(new SortedGroup(openBatches, openPartitions, openRowCounts));
    openBatches = new ArrayList<>();
    openPartitions = new ArrayList<>();
    Arrays.fill(openRowCounts, 0);
    openRowCount = 0;
    bufferedBytes += (long) Integer.BYTES * partitionCount;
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
    PartitionedRows rows;
    if (partitionCount == 1 && openBatches.size() == 1) {
      rows = PartitionedRows.fromBatch(new int[] {0, rowCount}, openBatches.removeLast());
    } else {
      rows = joinGroups();
    }
    removeRows();
    return rows;
  }

  private PartitionedRows joinGroups() {
    if (openRowCount > 0) {
      finishGroup();
    }
    PackedBatch last = groups.getLast().getBatches().getLast();
    int[] startRows = new int[partitionCount + 1];
    for (SortedGroup group : groups) {
      group.unifyLayout(packer, last);
      int[] startOffsets = group.getStartOffsets();
      for (int partition = 0; partition <= partitionCount; partition++) {
        startRows[partition] += startOffsets[partition];
      }
    }
    PartitionedRows rows =
        new PartitionedRows(
            startRows,
            new PartitionedWords(groups, startRows, last.getWordCount()),
            new RunPermutation(groups, startRows).permuteColumns());
    groups.forEach(SortedGroup::releaseOffsets);
    groups.clear();
    return rows;
  }

  /** Discards the buffered rows. */
  public void removeRows() {
    if (rowCount == 0) {
      return;
    }
    for (SortedGroup group : groups) {
      group.releaseOffsets();
      group.getWords().releaseArrays();
    }
    groups.clear();
    openBatches.forEach(PackedBatch::releaseArrays);
    openBatches.clear();
    openPartitions.forEach(ArrayPool.INTS::releaseArray);
    openPartitions.clear();
    Arrays.fill(openRowCounts, 0);
    openRowCount = 0;
    rowCount = 0;
    bufferedBytes = 0;
    packer.startRun();
  }
}
