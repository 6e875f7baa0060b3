package dev.keelson.execution.aggregation;

import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import java.util.BitSet;
import java.util.function.BiConsumer;

/**
 * The distinct 64-bit values in the first run of adjacent rows of each group, found by a linear
 * search. When the input is clustered by its keys, that is all of a group's values, and they need
 * no hash table. A group that has a later run, or too many values, is <em>incomplete</em>.
 */
final class FirstRunValues {
  private static final int MAX_RUN_VALUE_COUNT = 16;

  private final BitSet incompleteGroups = new BitSet();
  private int[] groups = new int[0];
  private long[] values = new long[0];
  private int valueCount;
  private int runGroup = -1;
  private int runStart;

  /**
   * Adds the rows of first runs, which have the highest group index so far, and skips NULL.
   *
   * @return the count of the other rows, whose indexes it writes to {@code rejectedRows}
   */
  int addRows(int[] groupIndexes, LongColumn column, int[] rejectedRows) {
    int rowCount = column.getRowCount();
    long[] input = column.getValues();
    groups = ArrayGrowth.ensureLength(groups, (long) valueCount + rowCount);
    values = ArrayGrowth.ensureLength(values, (long) valueCount + rowCount);
    int rejectedCount = 0;
    for (int row = 0; row < rowCount; row++) {
      int groupIndex = groupIndexes[row];
      if (column.isNull(row)) {
        continue;
      }
      if (groupIndex > runGroup) {
        runGroup = groupIndex;
        runStart = valueCount;
      } else if (groupIndex < runGroup || valueCount - runStart == MAX_RUN_VALUE_COUNT) {
        incompleteGroups.set(groupIndex);
        rejectedRows[rejectedCount++] = row;
        continue;
      }
      // The appended value ends the search, and stays only if it is the one that is found.
      long value = input[row];
      groups[valueCount] = groupIndex;
      values[valueCount] = value;
      int position = runStart;
      while (values[position] != value) {
        position++;
      }
      valueCount += position == valueCount ? 1 : 0;
    }
    return rejectedCount;
  }

  /** Emits the values of the complete groups and those of the incomplete groups. */
  void emitValues(
      BiConsumer<int[], RowBatch> completeOutput, BiConsumer<int[], RowBatch> incompleteOutput) {
    for (int start = 0; start < valueCount; start += RowBatch.TARGET_ROW_COUNT) {
      int end = Math.min(valueCount, start + RowBatch.TARGET_ROW_COUNT);
      int firstIncomplete = incompleteGroups.nextSetBit(groups[start]);
      if (firstIncomplete < 0 || firstIncomplete > groups[end - 1]) {
        completeOutput.accept(
            Arrays.copyOfRange(groups, start, end),
            createBatch(Arrays.copyOfRange(values, start, end), end - start));
      } else {
        emitSelectedValues(start, end, false, completeOutput);
        emitSelectedValues(start, end, true, incompleteOutput);
      }
    }
  }

  private void emitSelectedValues(
      int start, int end, boolean isIncomplete, BiConsumer<int[], RowBatch> output) {
    int[] selectedGroups = new int[end - start];
    long[] selectedValues = new long[end - start];
    int count = 0;
    for (int position = start; position < end; position++) {
      if (incompleteGroups.get(groups[position]) == isIncomplete) {
        selectedGroups[count] = groups[position];
        selectedValues[count++] = values[position];
      }
    }
    if (count > 0) {
      output.accept(selectedGroups, createBatch(selectedValues, count));
    }
  }

  private static RowBatch createBatch(long[] batchValues, int rowCount) {
    return new RowBatch(rowCount, new LongColumn(rowCount, batchValues, null));
  }

  void clear() {
    incompleteGroups.clear();
    valueCount = 0;
    runGroup = -1;
    runStart = 0;
  }

  long getRetainedBytes() {
    return (long) (Integer.BYTES + Long.BYTES) * values.length;
  }
}
