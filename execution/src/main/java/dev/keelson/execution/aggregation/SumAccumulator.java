package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;

/** An exact sum. The first column of its state is NULL for a group without values. */
abstract sealed class SumAccumulator implements Accumulator
    permits LongSumAccumulator, Int128SumAccumulator, DoubleSumAccumulator {
  final DataType resultType;

  /** Whether a group has ever received a value. Removing rows does not reset it. */
  final ValueFlags valueFlags = new ValueFlags();

  SumAccumulator(DataType resultType) {
    this.resultType = resultType;
  }

  /** Subtracts the values of {@code column}. */
  abstract void subtractValues(int[] groupIndexes, Column column);

  abstract void addValues(int[] groupIndexes, Column column);

  /** Appends a group's sum divided by {@code divisor}, as a value of the result type. */
  abstract void appendQuotient(int groupIndex, long divisor, ColumnBuilder results);

  @Override
  public void ensureCapacity(int groupCount) {
    valueFlags.ensureCapacity(groupCount);
  }

  @Override
  public final void addRows(int[] groupIndexes, RowBatch arguments) {
    addValues(groupIndexes, arguments.getColumn(0));
    valueFlags.markValues(groupIndexes, arguments.getColumn(0));
  }

  final void subtractRows(int[] groupIndexes, RowBatch arguments) {
    subtractValues(groupIndexes, arguments.getColumn(0));
    valueFlags.markValues(groupIndexes, arguments.getColumn(0));
  }

  @Override
  public Column gatherResults(int[] groupIndexes, int count) {
    ColumnBuilder results = ColumnBuilder.create(resultType.getLayout(), count);
    for (int index = 0; index < count; index++) {
      if (valueFlags.hasValue(groupIndexes[index])) {
        appendQuotient(groupIndexes[index], 1, results);
      } else {
        results.appendNull();
      }
    }
    return results.build();
  }
}
