package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Groups in memory, each with one state per call. A batch of states has the key columns, then the
 * intermediate columns of each call.
 */
final class AggregationTable {
  static final long ALWAYS_REUSED_BYTES = 1 << 20;
  private static final long MAX_REUSED_BYTES = 4 << 20;
  private static final long MAX_REUSED_BYTES_PER_GROUP = 256;

  private final List<AggregateCall> calls;
  private final int keyCount;
  private final int expectedGroupCount;
  private final List<DataType> keyTypes;
  private final Accumulator[] accumulators;
  private final int[] stateColumnCounts;
  private GroupTable groups;

  /** Chosen by the first batch. */
  private @Nullable ConcatenatedKeys concatenatedKeys;

  private int[] groupIndexes = new int[0];

  /**
   * Describes the last batch of {@link #selectGroups}, if that was large and its groups are few.
   */
  private @Nullable GroupTotals totals;

  AggregationTable(List<DataType> keyTypes, List<AggregateCall> calls) {
    this(keyTypes, calls, 0);
  }

  AggregationTable(List<DataType> keyTypes, List<AggregateCall> calls, int expectedGroupCount) {
    this.expectedGroupCount = expectedGroupCount;
    keyCount = keyTypes.size();
    this.keyTypes = keyTypes;
    this.calls = calls;
    groups = new GroupTable(List.of());
    accumulators = new Accumulator[calls.size()];
    stateColumnCounts = new int[calls.size()];
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index] = Accumulators.createAccumulator(calls.get(index));
      stateColumnCounts[index] = AggregateFunctions.getIntermediateTypes(calls.get(index)).size();
    }
  }

  int getGroupCount() {
    return groups.getGroupCount();
  }

  /** Returns the group of each row of {@code keys}, in an array that the next call overwrites. */
  int[] selectGroups(RowBatch keys) {
    groupIndexes = ArrayGrowth.ensureLength(groupIndexes, keys.getRowCount());
    if (concatenatedKeys == null) {
      concatenatedKeys = new ConcatenatedKeys(keyTypes, keys);
      groups = new GroupTable(concatenatedKeys.getTypes(), expectedGroupCount);
      for (Accumulator accumulator : accumulators) {
        accumulator.reserveCapacity(expectedGroupCount);
      }
    }
    if (keyCount > 0 || getGroupCount() == 0) {
      groups.findOrAddGroups(concatenatedKeys.concatenateKeys(keys), groupIndexes);
      for (Accumulator accumulator : accumulators) {
        accumulator.ensureCapacity(getGroupCount());
      }
    }
    if (getGroupCount() <= GroupTotals.MAX_GROUP_COUNT
        && keys.getRowCount() >= GroupTotals.MIN_ROW_COUNT) {
      totals = Objects.requireNonNullElseGet(totals, GroupTotals::new);
      totals.startBatch(groupIndexes, keys.getRowCount(), getGroupCount());
    } else {
      totals = null;
    }
    return groupIndexes;
  }

  int[] getSelectedGroups() {
    return groupIndexes;
  }

  /** Adds one call's {@code arguments} of the rows last passed to {@link #selectGroups}. */
  void addSelectedArguments(int callIndex, RowBatch arguments) {
    if (totals == null) {
      addArguments(callIndex, groupIndexes, arguments);
    } else {
      accumulators[callIndex].addRowsOfFewGroups(totals, arguments);
    }
  }

  void addArguments(int callIndex, int[] argumentGroups, RowBatch arguments) {
    accumulators[callIndex].addRows(argumentGroups, arguments);
  }

  RowBatch gatherKeys(int[] keyGroups, int count, ArrayArena arena) {
    return Objects.requireNonNull(concatenatedKeys)
        .splitKeys(groups.gatherKeys(keyGroups, count, arena));
  }

  void addStates(RowBatch states) {
    selectGroups(StateColumns.sliceColumns(states, 0, keyCount));
    int start = keyCount;
    for (int index = 0; index < accumulators.length; index++) {
      accumulators[index].mergeStates(
          groupIndexes, StateColumns.sliceColumns(states, start, stateColumnCounts[index]));
      start += stateColumnCounts[index];
    }
  }

  /** Returns the state columns of groups that each have one row of {@code arguments}. */
  List<Column> createRowStates(int callIndex, RowBatch arguments) {
    return accumulators[callIndex].createRowStates(arguments);
  }

  /** Emits each group's key, then its results if {@code emitsResults}, or else its states. */
  void emitGroups(boolean emitsResults, int batchRowCount, BatchConsumer output) {
    int groupCount = getGroupCount();
    long bytesPerGroup = getRetainedBytes() / Math.max(1, groupCount);
    int maxCount = BatchSizes.limitRowCount(batchRowCount, bytesPerGroup);
    ArrayArena arena = ArrayArena.forConsumer(output);
    groupIndexes = ArrayGrowth.ensureLength(groupIndexes, Math.min(maxCount, groupCount));
    for (int start = 0; start < groupCount; start += maxCount) {
      int count = Math.min(maxCount, groupCount - start);
      for (int index = 0; index < count; index++) {
        groupIndexes[index] = start + index;
      }
      List<Column> columns = new ArrayList<>(gatherKeys(groupIndexes, count, arena).getColumns());
      for (Accumulator accumulator : accumulators) {
        if (emitsResults) {
          columns.add(accumulator.gatherResults(groupIndexes, count, arena));
        } else {
          columns.addAll(accumulator.gatherStates(groupIndexes, count, arena));
        }
      }
      output.addBatch(StateColumns.createBatch(count, columns));
      arena.releaseArrays();
    }
  }

  /**
   * Removes all groups, unless the table is too large to be in the CPU cache, or far larger than
   * its groups need. A new table is then faster.
   */
  boolean tryClear() {
    if (getRetainedBytes()
        > Math.min(
            MAX_REUSED_BYTES, ALWAYS_REUSED_BYTES + MAX_REUSED_BYTES_PER_GROUP * getGroupCount())) {
      return false;
    }
    groups.clear();
    for (int index = 0; index < accumulators.length; index++) {
      if (!accumulators[index].tryClear()) {
        accumulators[index] = Accumulators.createAccumulator(calls.get(index));
      }
    }
    return true;
  }

  long getRetainedBytes() {
    long byteCount =
        groups.getRetainedBytes()
            + (concatenatedKeys == null ? 0 : concatenatedKeys.getRetainedBytes());
    for (Accumulator accumulator : accumulators) {
      byteCount += accumulator.getRetainedBytes();
    }
    return byteCount;
  }
}
