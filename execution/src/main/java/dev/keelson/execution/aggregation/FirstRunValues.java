package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayPool;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * The distinct 64-bit values in the first run of adjacent rows of each group, found by a linear
 * search. When the input is clustered by its keys, that is all of a group's values, and they need
 * no hash table. A group that has a later run, or too many values, is <em>incomplete</em>.
 */
final class FirstRunValues {
  private static final int MAX_RUN_VALUE_COUNT = 16;
  private static final int CHUNK_LENGTH = RowBatch.TARGET_ROW_COUNT;

  /** Consecutive values with their groups. The values of one run are in one chunk. */
  private static final class Chunk {
    final int[] groups = ArrayPool.INTS.acquireArray(CHUNK_LENGTH);
    final long[] values = ArrayPool.LONGS.acquireArray(CHUNK_LENGTH);
    int count;
  }

  private final BitSet incompleteGroups = new BitSet();
  private final List<Chunk> chunks = new ArrayList<>();

  private int runGroup = -1;
  private int runStart;
  private int rejectedCount;

  /**
   * Adds the rows of first runs, which have the highest group index so far, and skips NULL.
   *
   * @return the count of the other rows, whose indexes it writes to {@code rejectedRows}
   */
  int addRows(int[] groupIndexes, LongColumn column, int[] rejectedRows) {
    rejectedCount = 0;
    for (int start = 0, end; start < column.getRowCount(); start = end) {
      Chunk chunk = prepareChunk();
      end = Math.min(column.getRowCount(), start + CHUNK_LENGTH - chunk.count);
      addRange(groupIndexes, column, start, end, chunk, rejectedRows);
    }
    return rejectedCount;
  }

  /** Returns a chunk with free elements. A new one takes the values of the current run. */
  private Chunk prepareChunk() {
    Chunk last = chunks.isEmpty() ? null : chunks.getLast();
    if (last != null && last.count < CHUNK_LENGTH - CHUNK_LENGTH / 16) {
      return last;
    }
    Chunk chunk = new Chunk();
    if (last != null) {
      chunk.count = last.count - runStart;
      System.arraycopy(last.groups, runStart, chunk.groups, 0, chunk.count);
      System.arraycopy(last.values, runStart, chunk.values, 0, chunk.count);
      last.count = runStart;
      runStart = 0;
    }
    chunks.add(chunk);
    return chunk;
  }

  private void addRange(
      int[] groupIndexes, LongColumn column, int start, int end, Chunk chunk, int[] rejectedRows) {
    long[] input = column.getValues();
    int[] groups = chunk.groups;
    long[] values = chunk.values;
    int count = chunk.count;
    for (int row = start; row < end; row++) {
      int groupIndex = groupIndexes[row];
      if (column.isNull(row)) {
        continue;
      }
      if (groupIndex > runGroup) {
        runGroup = groupIndex;
        runStart = count;
      } else if (groupIndex < runGroup || count - runStart == MAX_RUN_VALUE_COUNT) {
        incompleteGroups.set(groupIndex);
        rejectedRows[rejectedCount++] = row;
        continue;
      }
      // The appended value ends the search, and stays only if it is the one that is found.
      long value = input[row];
      groups[count] = groupIndex;
      values[count] = value;
      int position = runStart;
      while (values[position] != value) {
        position++;
      }
      count += position == count ? 1 : 0;
    }
    chunk.count = count;
  }

  /**
   * Removes and emits the values of the complete groups and those of the incomplete groups. The
   * consumers must not retain the arrays.
   */
  void emitValues(
      BiConsumer<int[], RowBatch> completeOutput, BiConsumer<int[], RowBatch> incompleteOutput) {
    for (Chunk chunk : chunks) {
      if (chunk.count == 0) {
        continue;
      }
      int firstIncomplete = incompleteGroups.nextSetBit(chunk.groups[0]);
      if (firstIncomplete < 0 || firstIncomplete > chunk.groups[chunk.count - 1]) {
        completeOutput.accept(chunk.groups, createBatch(chunk.values, chunk.count));
      } else {
        emitSelectedValues(chunk, false, completeOutput);
        emitSelectedValues(chunk, true, incompleteOutput);
      }
    }
    clear();
  }

  private void emitSelectedValues(
      Chunk chunk, boolean isIncomplete, BiConsumer<int[], RowBatch> output) {
    int[] selectedGroups = ArrayPool.INTS.acquireArray(CHUNK_LENGTH);
    long[] selectedValues = ArrayPool.LONGS.acquireArray(CHUNK_LENGTH);
    int count = 0;
    for (int position = 0; position < chunk.count; position++) {
      if (incompleteGroups.get(chunk.groups[position]) == isIncomplete) {
        selectedGroups[count] = chunk.groups[position];
        selectedValues[count++] = chunk.values[position];
      }
    }
    if (count > 0) {
      output.accept(selectedGroups, createBatch(selectedValues, count));
    }
    ArrayPool.INTS.releaseArray(selectedGroups);
    ArrayPool.LONGS.releaseArray(selectedValues);
  }

  private static RowBatch createBatch(long[] batchValues, int rowCount) {
    return new RowBatch(rowCount, new LongColumn(rowCount, batchValues, null));
  }

  private void clear() {
    for (Chunk chunk : chunks) {
      ArrayPool.INTS.releaseArray(chunk.groups);
      ArrayPool.LONGS.releaseArray(chunk.values);
    }
    chunks.clear();
    incompleteGroups.clear();
    runGroup = -1;
    runStart = 0;
  }

  long getRetainedBytes() {
    return (long) (Integer.BYTES + Long.BYTES) * CHUNK_LENGTH * chunks.size();
  }
}
