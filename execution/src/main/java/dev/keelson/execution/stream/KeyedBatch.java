package dev.keelson.execution.stream;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowsByKey;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Rows whose first columns are a key, with the stored value of each distinct key.
 *
 * @param storedValues by key index; NULL for an absent key
 */
record KeyedBatch(RowBatch rows, RowsByKey rowsByKey, StateKeys keys, BytesColumn storedValues) {
  private static final long MAX_STORED_BYTES = 4 << 20;

  /**
   * Passes {@code rows} to {@code consumer} in parts that have no key in common, and whose values
   * fit in memory.
   */
  static void readStoredValues(
      RowBatch rows,
      List<DataType> keyTypes,
      KeyedStateStore store,
      Consumer<KeyedBatch> consumer) {
    GroupTable table = new GroupTable(keyTypes, rows.getRowCount());
    KeyedRows keyedRows = new KeyedRows(rows, new int[rows.getRowCount()]);
    table.findOrAddGroups(
        rows.selectColumns(GroupTable.createSequence(0, keyTypes.size())), keyedRows.keyIndexes());
    int keyCount = table.getGroupCount();
    StateKeys keys = StateKeys.encodeKeys(table.getKeys(0, keyCount));
    Optional<BytesColumn> values =
        store.tryReadValues(keys, keyCount > 1 ? MAX_STORED_BYTES : Long.MAX_VALUE);
    if (values.isPresent()) {
      consumer.accept(
          new KeyedBatch(rows, new RowsByKey(List.of(keyedRows), keyCount), keys, values.get()));
    } else {
      readStoredValues(
          keyedRows.selectKeys(key -> key < keyCount / 2).rows(), keyTypes, store, consumer);
      readStoredValues(
          keyedRows.selectKeys(key -> key >= keyCount / 2).rows(), keyTypes, store, consumer);
    }
  }

  /** Returns the row at {@code position} of {@code rowsByKey}. */
  int getRowIndex(int position) {
    return RowsByKey.getRowIndex(rowsByKey.getReference(position));
  }
}
