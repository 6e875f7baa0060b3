package dev.keelson.execution.stream;

import com.google.common.primitives.Ints;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** The store with the total weight of each row that waits for the end of a source's version. */
final class HeldChanges {
  private final List<DataType> keyTypes;
  private final int routingColumnCount;

  // A key is a row with its routing columns first.
  private final int[] keyColumns;
  private final int[] rowColumns;

  private final OperatorState state;
  private KeyedStateStore store;
  private boolean mayHaveRows = true;

  /** {@code types} omit the weight. The hash of {@code routingColumns} selects a row's task. */
  HeldChanges(List<DataType> types, List<Integer> routingColumns, OperatorState state) {
    this.state = state;
    List<Integer> columns = new ArrayList<>(routingColumns);
    routingColumnCount = columns.size();
    columns.addAll(
        IntStream.range(0, types.size())
            .filter(column -> !columns.contains(column))
            .boxed()
            .toList());
    keyColumns = Ints.toArray(columns);
    rowColumns = IntStream.range(0, types.size()).map(columns::indexOf).toArray();
    keyTypes = columns.stream().map(types::get).toList();
    store = state.openStore(StoreNames.HELD_CHANGES, keyTypes);
  }

  void addChanges(ChangeBuffer changes) {
    changes.emitTotals(this::addTotals);
  }

  private void addTotals(RowBatch allTotals) {
    long[] allWeights = Changes.getWeights(allTotals);
    int[] rowIndexes =
        IntStream.range(0, allTotals.getRowCount())
            .filter(index -> allWeights[index] != 0)
            .toArray();
    if (rowIndexes.length == 0) {
      return;
    }
    RowBatch totals = allTotals.gather(rowIndexes, 0, rowIndexes.length);
    StateKeys keys =
        StateKeys.encodeRoutedKeys(totals.selectColumns(keyColumns), routingColumnCount);
    long[] counts = RowCounts.readCounts(store, keys);
    long[] weights = Changes.getWeights(totals);
    Arrays.setAll(counts, index -> counts[index] + weights[index]);
    RowCounts.writeCounts(store, keys, counts);
    mayHaveRows = true;
  }

  /** Adds all stored changes to {@code changes}, and empties the store. */
  void moveChanges(ChangeBuffer changes) {
    if (mayHaveRows) {
      store.scanKeys(keys -> changes.addChanges(readTotals(RowCodec.decodeRows(keyTypes, keys))));
      store = state.clearStore(store);
      mayHaveRows = false;
    }
  }

  private RowBatch readTotals(RowBatch keys) {
    long[] counts =
        RowCounts.readCounts(store, StateKeys.encodeRoutedKeys(keys, routingColumnCount));
    return Changes.addWeights(keys.selectColumns(rowColumns), counts);
  }

  /** Omits the store from later checkpoints. No other call may follow. */
  void removeStore() {
    state.removeStore(store);
  }
}
