package dev.keelson.execution.stream.change;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import java.util.List;

/**
 * A cache of the sort prefix of the last stored row of busy partitions. Without deletions that row
 * only moves forward, so a row with a greater prefix never enters the result.
 */
final class RankCutoffs {
  private static final long MAX_BYTES = 16 << 20;

  private final List<DataType> keyTypes;
  private GroupTable partitions;
  private long[] cutoffs = {};

  RankCutoffs(List<DataType> keyTypes) {
    this.keyTypes = keyTypes;
    partitions = new GroupTable(keyTypes);
  }

  boolean isEmpty() {
    return cutoffs.length == 0;
  }

  void setCutoffs(RowBatch keys, long[] prefixes) {
    if (getRetainedBytes() > MAX_BYTES) {
      clearCutoffs();
    }
    int[] groupIndexes = new int[keys.getRowCount()];
    partitions.findOrAddGroups(keys, groupIndexes);
    cutoffs = ArrayGrowth.ensureLength(cutoffs, partitions.getGroupCount());
    for (int row = 0; row < groupIndexes.length; row++) {
      cutoffs[groupIndexes[row]] = prefixes[row];
    }
  }

  /**
   * Returns those of {@code rows} whose {@code prefixes} do not exceed the cutoff of their keys.
   */
  RowBatch selectRows(RowBatch rows, RowBatch keys, long[] prefixes) {
    int[] indexes = new int[rows.getRowCount()];
    partitions.findGroups(keys, indexes);
    int count = 0;
    for (int row = 0; row < indexes.length; row++) {
      int groupIndex = indexes[row];
      indexes[count] = row;
      count += groupIndex < 0 || prefixes[row] <= cutoffs[groupIndex] ? 1 : 0;
    }
    return count == indexes.length ? rows : rows.gather(indexes, 0, count);
  }

  long getRetainedBytes() {
    return isEmpty() ? 0 : partitions.getRetainedBytes() + (long) Long.BYTES * cutoffs.length;
  }

  void clearCutoffs() {
    partitions = new GroupTable(keyTypes);
    cutoffs = new long[0];
  }
}
