package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.NullMasks;
import dev.keelson.execution.hash.ArrayGrowth;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts the rows in which no argument is NULL, or for {@code count_if} those in which it is true.
 */
final class CountAccumulator implements RetractableAccumulator {
  private final boolean countsTrueOnly;
  private long[] counts = new long[0];

  CountAccumulator() {
    this(false);
  }

  CountAccumulator(boolean countsTrueOnly) {
    this.countsTrueOnly = countsTrueOnly;
  }

  long getCount(int groupIndex) {
    return counts[groupIndex];
  }

  @Override
  public void ensureCapacity(int groupCount) {
    counts = ArrayGrowth.ensureLength(counts, groupCount);
  }

  @Override
  public void reserveCapacity(int groupCount) {
    ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    addCounts(groupIndexes, arguments, 1);
  }

  @Override
  public void removeRows(int[] groupIndexes, RowBatch arguments) {
    addCounts(groupIndexes, arguments, -1);
  }

  @Override
  public void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    if (countsTrueOnly || combineNulls(arguments) != null) {
      addRows(totals.getGroupIndexes(), arguments);
    } else {
      totals.addRowCounts(counts);
    }
  }

  private void addCounts(int[] groupIndexes, RowBatch arguments, long increment) {
    long[] target = counts;
    boolean[] nulls = findIgnoredRows(arguments);
    int rowCount = arguments.getRowCount();
    if (nulls == null) {
      for (int row = 0; row < rowCount; row++) {
        target[groupIndexes[row]] += increment;
      }
    } else {
      for (int row = 0; row < rowCount; row++) {
        target[groupIndexes[row]] += increment & ((nulls[row] ? 1L : 0L) - 1);
      }
    }
  }

  private boolean @Nullable [] findIgnoredRows(RowBatch arguments) {
    if (!countsTrueOnly) {
      return combineNulls(arguments);
    }
    LongColumn conditions = arguments.getLongColumn(0);
    return NullMasks.maskRows(conditions, conditions.getValues()).getNulls();
  }

  /** Returns for each row whether any column is NULL, or null if no column has NULL flags. */
  static boolean @Nullable [] combineNulls(RowBatch batch) {
    boolean[] result = null;
    for (int index = 0; index < batch.getColumnCount(); index++) {
      boolean[] nulls = batch.getColumn(index).getNulls();
      if (result == null) {
        result = nulls;
      } else if (nulls != null) {
        result = result.clone();
        for (int row = 0; row < batch.getRowCount(); row++) {
          result[row] |= nulls[row];
        }
      }
    }
    return result;
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    long[] target = counts;
    long[] values = states.getLongColumn(0).getValues();
    for (int row = 0; row < states.getRowCount(); row++) {
      target[groupIndexes[row]] += values[row];
    }
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    return gatherStates(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count, ArrayArena arena) {
    return List.of(gatherResults(groupIndexes, count, arena));
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    boolean[] nulls = findIgnoredRows(arguments);
    if (nulls == null) {
      return List.of(StateColumns.createOnes(arguments.getRowCount()));
    }
    long[] values = new long[arguments.getRowCount()];
    for (int row = 0; row < values.length; row++) {
      values[row] = nulls[row] ? 0 : 1;
    }
    return List.of(new LongColumn(values.length, values, null));
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    return gatherResults(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count, ArrayArena arena) {
    return new LongColumn(
        count, StateColumns.gatherLongs(counts, groupIndexes, count, arena), null);
  }

  @Override
  public boolean tryClear() {
    Arrays.fill(counts, 0);
    return true;
  }

  @Override
  public long getRetainedBytes() {
    return (long) Long.BYTES * counts.length;
  }
}
