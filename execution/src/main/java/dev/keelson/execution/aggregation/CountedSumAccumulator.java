package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.RowBatch;
import java.util.ArrayList;
import java.util.List;

/**
 * A sum and the count of its values: an average, or a sum that becomes NULL again when its last
 * value is removed. Its state is that of the sum, then the count.
 */
final class CountedSumAccumulator implements RetractableAccumulator {
  private final SumAccumulator sums;
  private final CountAccumulator counts = new CountAccumulator();
  private final boolean isAverage;

  CountedSumAccumulator(SumAccumulator sums, boolean isAverage) {
    this.sums = sums;
    this.isAverage = isAverage;
  }

  @Override
  public void ensureCapacity(int groupCount) {
    sums.ensureCapacity(groupCount);
    counts.ensureCapacity(groupCount);
  }

  @Override
  public void addRows(int[] groupIndexes, RowBatch arguments) {
    sums.addRows(groupIndexes, arguments);
    counts.addRows(groupIndexes, arguments);
  }

  @Override
  public void addRowsOfFewGroups(GroupTotals totals, RowBatch arguments) {
    sums.addRowsOfFewGroups(totals, arguments);
    counts.addRowsOfFewGroups(totals, arguments);
  }

  @Override
  public void removeRows(int[] groupIndexes, RowBatch arguments) {
    sums.subtractRows(groupIndexes, arguments);
    counts.removeRows(groupIndexes, arguments);
  }

  @Override
  public void mergeStates(int[] groupIndexes, RowBatch states) {
    sums.mergeStates(groupIndexes, states);
    counts.mergeStates(
        groupIndexes, StateColumns.sliceColumns(states, states.getColumnCount() - 1, 1));
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count) {
    return gatherStates(groupIndexes, count, ArrayArena.NO_REUSE);
  }

  @Override
  public List<Column> gatherStates(int[] groupIndexes, int count, ArrayArena arena) {
    List<Column> columns = new ArrayList<>(sums.gatherStates(groupIndexes, count, arena));
    columns.addAll(counts.gatherStates(groupIndexes, count, arena));
    return columns;
  }

  @Override
  public List<Column> createRowStates(RowBatch arguments) {
    List<Column> columns = new ArrayList<>(sums.createRowStates(arguments));
    columns.addAll(counts.createRowStates(arguments));
    return columns;
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    ColumnBuilder results = ColumnBuilder.create(sums.resultType.getLayout(), count);
    for (int index = 0; index < count; index++) {
      long valueCount = counts.getCount(groupIndexes[index]);
      if (valueCount == 0) {
        results.appendNull();
      } else {
        sums.appendQuotient(groupIndexes[index], isAverage ? valueCount : 1, results);
      }
    }
    return results.build();
  }

  @Override
  public boolean tryClear() {
    return sums.tryClear() && counts.tryClear();
  }

  @Override
  public long getRetainedBytes() {
    return sums.getRetainedBytes() + counts.getRetainedBytes();
  }
}
