package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import java.util.List;

/**
 * Sorts batches of whole partitions. The order of the partitions does not matter, so it replaces
 * wide partition keys by the partition's index in a hash table. That leaves most bits of a {@link
 * RowSorter}'s prefix to the other keys.
 */
final class BucketSorter {

  /** Sorting by a key of up to this many bits takes no longer than looking it up. */
  private static final int MAX_NARROW_KEY_BITS = 28;

  /** A larger bucket consists mostly of hot partitions, and its table could need much memory. */
  private static final int MAX_INDEXED_ROW_COUNT = 1 << 16;

  private final int[] partitionColumns;
  private final RowSorter keySorter;
  private final RowSorter indexSorter;
  private final GroupTable partitions;
  private int[] groupIndexes = {};
  private long[] partitionIndexes = {};

  BucketSorter(List<DataType> types, int[] partitionColumns, SortOrder order) {
    this.partitionColumns = partitionColumns;
    this.keySorter = new RowSorter(order);
    this.indexSorter =
        new RowSorter(order.replaceLeadingKeys(partitionColumns.length, types.size()));
    this.partitions = new GroupTable(ColumnIndexes.selectTypes(types, partitionColumns));
  }

  /** Returns the sorted rows, which are valid until the next call. */
  SortedRows sortRows(RowBatch batch) {
    int rowCount = batch.getRowCount();
    RowBatch keys = batch.selectColumns(partitionColumns);
    if (rowCount > MAX_INDEXED_ROW_COUNT
        || areNarrow(keys)
        || BatchSizes.computeCopyBytes(keys) > RowBatch.TARGET_BYTE_COUNT) {
      return keySorter.sortRows(batch);
    }
    groupIndexes = ArrayGrowth.ensureLength(groupIndexes, rowCount);
    partitionIndexes = ArrayGrowth.ensureLength(partitionIndexes, rowCount);
    partitions.clear();
    partitions.findOrAddGroups(keys, groupIndexes);
    for (int row = 0; row < rowCount; row++) {
      partitionIndexes[row] = groupIndexes[row];
    }
    PermutedRows rows =
        indexSorter.sortRows(
            batch.appendPackedColumns(new LongColumn(rowCount, partitionIndexes, null)));
    rows.setPartitionIndexColumn(batch.getColumnCount());
    return rows;
  }

  private static boolean areNarrow(RowBatch keys) {
    int bitCount = 0;
    for (Column column : keys.getColumns()) {
      if (!(column instanceof LongColumn longs)) {
        return false;
      }
      long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};
      LongRanges.extendRange(longs.getValues(), 0, keys.getRowCount(), range);
      bitCount += Long.SIZE - Long.numberOfLeadingZeros(range[1] - range[0]);
    }
    return bitCount <= MAX_NARROW_KEY_BITS;
  }
}
