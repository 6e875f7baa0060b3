package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.StateKeys;

/** Emits the first occurrence of each row. Its state is the rows as keys, with no values. */
final class DistinctOperator implements Operator {
  private final KeyedStateStore store;
  private final OperatorState state;
  private final BatchConsumer output;

  DistinctOperator(OperatorSpecification specification, OperatorState state) {
    this.state = state;
    this.store = state.openStore(StoreNames.SEEN_ROWS, specification.outputTypes());
    this.output = specification.output();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    state.recordInputTimes(inputIndex, batch);
    int[] newRowIndexes = new int[batch.getRowCount()];
    int newRowCount = store.addAbsentKeys(StateKeys.encodeKeys(batch), newRowIndexes);
    output.addBatch(
        newRowCount == batch.getRowCount() ? batch : batch.gather(newRowIndexes, 0, newRowCount));
  }
}
