package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import java.util.List;

/** An accumulator whose state is its result, which it merges like an argument. */
interface SingleValueAccumulator extends Accumulator {
  @Override
  default void mergeStates(int[] groupIndexes, RowBatch states) {
    addRows(groupIndexes, states);
  }

  @Override
  default List<Column> gatherStates(int[] groupIndexes, int count) {
    return List.of(gatherResults(groupIndexes, count));
  }

  @Override
  default List<Column> createRowStates(RowBatch arguments) {
    return List.of(arguments.getColumn(0));
  }
}
