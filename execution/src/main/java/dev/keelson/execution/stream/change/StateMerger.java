package dev.keelson.execution.stream.change;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.List;

/** Merges rows of aggregate states by key index. */
public final class StateMerger {
  private final List<Accumulator> accumulators;
  private final List<int[]> stateColumns;
  private final int[] keyIndexes;

  /** The argument columns of each of {@code mergeCalls} are its state columns. */
  public StateMerger(List<AggregateCall> mergeCalls, int keyCount) {
    accumulators = mergeCalls.stream().map(Accumulators::createAccumulator).toList();
    accumulators.forEach(accumulator -> accumulator.ensureCapacity(keyCount));
    stateColumns =
        mergeCalls.stream()
            .map(call -> ColumnIndexes.toArray(call.getArgumentColumnsList()))
            .toList();
    keyIndexes = GroupTable.createSequence(0, keyCount);
  }

  public void addStates(KeyedRows states) {
    for (int index = 0; index < accumulators.size() && states.getRowCount() > 0; index++) {
      accumulators
          .get(index)
          .mergeStates(states.keyIndexes(), states.rows().selectColumns(stateColumns.get(index)));
    }
  }

  /** Returns the state columns of all calls, with one row per key. */
  public Column[] gatherStates() {
    return accumulators.stream()
        .flatMap(accumulator -> accumulator.gatherStates(keyIndexes, keyIndexes.length).stream())
        .toArray(Column[]::new);
  }

  /** Returns the results of {@code finalCalls} for each row of {@code states} by itself. */
  static Column[] computeResults(List<AggregateCall> finalCalls, RowBatch states) {
    StateMerger merger = new StateMerger(finalCalls, states.getRowCount());
    merger.addStates(new KeyedRows(states, merger.keyIndexes));
    return merger.accumulators.stream()
        .map(accumulator -> accumulator.gatherResults(merger.keyIndexes, states.getRowCount()))
        .toArray(Column[]::new);
  }

  /** Returns one row with the result of {@code mergeCall} for a group that has no state for it. */
  public static RowBatch computeInitialResult(AggregateCall mergeCall) {
    StateMerger merger = new StateMerger(List.of(mergeCall), 1);
    return new RowBatch(1, merger.accumulators.getFirst().gatherResults(merger.keyIndexes, 1));
  }
}
