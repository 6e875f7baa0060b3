package dev.keelson.execution.aggregation;

import dev.keelson.columnar.LongColumn;
import dev.keelson.execution.hash.ArrayGrowth;

/**
 * For each group, how often its two's complement sum wrapped upward, minus how often downward.
 * Takes no memory until a sum wraps.
 */
final class WrapCounts {
  private long[] counts = new long[0];

  boolean isEmpty() {
    return counts.length == 0;
  }

  void clear() {
    counts = new long[0];
  }

  long getCount(int groupIndex) {
    return groupIndex < counts.length ? counts[groupIndex] : 0;
  }

  void addCount(int groupIndex, long count) {
    counts = ArrayGrowth.ensureLength(counts, groupIndex + 1L);
    counts[groupIndex] += count;
  }

  void mergeCounts(int[] groupIndexes, LongColumn column) {
    long[] values = column.getValues();
    for (int row = 0; row < column.getRowCount(); row++) {
      if (values[row] != 0) {
        addCount(groupIndexes[row], values[row]);
      }
    }
  }

  LongColumn gatherCounts(int[] groupIndexes, int count) {
    if (isEmpty()) {
      return StateColumns.createZeros(count);
    }
    long[] values = new long[count];
    for (int index = 0; index < count; index++) {
      values[index] = getCount(groupIndexes[index]);
    }
    return new LongColumn(count, values, null);
  }

  long getRetainedBytes() {
    return (long) Long.BYTES * counts.length;
  }
}
