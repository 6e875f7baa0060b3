package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The distinct arguments of each group of one {@link AggregationTable}, in memory. */
final class DistinctValues {
  private static final int CLUSTERING_SAMPLE_ROW_COUNT = 1 << 14;

  /** Its keys are a group index, then the arguments. */
  private final GroupTable pairs;

  /** Takes the place of {@link #pairs} for the groups that it can. */
  private @Nullable FirstRunValues firstRuns;

  private int[] scratchIndexes = new int[0];
  private long inputRowCount;
  private final ArrayArena arena = ArrayArena.createReusing();
  private long rejectedRowCount;

  DistinctValues(List<DataType> argumentTypes) {
    List<DataType> types = new ArrayList<>(argumentTypes);
    types.addFirst(DataType.BIGINT);
    pairs = new GroupTable(types);
    if (argumentTypes.size() == 1 && argumentTypes.getFirst().getLayout() == ColumnLayout.LONG) {
      firstRuns = new FirstRunValues();
    }
  }

  void addRows(int[] groupIndexes, RowBatch arguments) {
    FirstRunValues runs = firstRuns;
    if (runs == null) {
      addPairs(groupIndexes, arguments);
      return;
    }
    scratchIndexes = ArrayGrowth.ensureLength(scratchIndexes, arguments.getRowCount());
    int count = runs.addRows(groupIndexes, arguments.getLongColumn(0), scratchIndexes);
    int[] rejectedGroups = new int[count];
    for (int index = 0; index < count; index++) {
      rejectedGroups[index] = groupIndexes[scratchIndexes[index]];
    }
    addPairs(rejectedGroups, arguments.gather(scratchIndexes, 0, count, arena));
    rejectedRowCount += count;
    inputRowCount += arguments.getRowCount();
    if (rejectedRowCount > inputRowCount / 2 + CLUSTERING_SAMPLE_ROW_COUNT) {
      firstRuns = null;
      runs.emitValues(this::addPairs, this::addPairs);
    }
  }

  private void addPairs(int[] groupIndexes, RowBatch arguments) {
    int rowCount = arguments.getRowCount();
    long[] groups = arena.allocateLongs(rowCount);
    for (int row = 0; row < rowCount; row++) {
      groups[row] = groupIndexes[row];
    }
    List<Column> columns = new ArrayList<>(arguments.getColumns());
    columns.addFirst(new LongColumn(rowCount, groups, null));
    scratchIndexes = ArrayGrowth.ensureLength(scratchIndexes, rowCount);
    if (rowCount > 0) {
      pairs.findOrAddGroups(StateColumns.createBatch(rowCount, columns), scratchIndexes);
    }
    arena.releaseArrays();
  }

  /**
   * Emits each group's distinct arguments with their group indexes. Only {@link #clear} may follow.
   */
  void emitValues(BiConsumer<int[], RowBatch> output) {
    if (firstRuns != null) {
      firstRuns.emitValues(output, this::addPairs);
    }
    int pairCount = pairs.getGroupCount();
    int maxCount =
        BatchSizes.limitRowCount(
            RowBatch.TARGET_ROW_COUNT, pairs.getRetainedBytes() / Math.max(1, pairCount));
    for (int start = 0; start < pairCount; start += maxCount) {
      int[] groupIndexes = GroupTable.createSequence(start, Math.min(maxCount, pairCount - start));
      RowBatch keys = pairs.gatherKeys(groupIndexes, groupIndexes.length, arena);
      long[] groups = keys.getLongColumn(0).getValues();

      for (int row = 0; row < groupIndexes.length; row++) {
        groupIndexes[row] = (int) groups[row];
      }
      output.accept(groupIndexes, StateColumns.sliceColumns(keys, 1, keys.getColumnCount() - 1));
      arena.releaseArrays();
    }
  }

  /** Removes the values that {@link #emitValues} has emitted, and keeps the capacity. */
  void clear() {
    pairs.clear();
  }

  long getRetainedBytes() {
    return pairs.getRetainedBytes() + (firstRuns == null ? 0 : firstRuns.getRetainedBytes());
  }
}
