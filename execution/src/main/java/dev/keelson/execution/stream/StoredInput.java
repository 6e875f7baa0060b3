package dev.keelson.execution.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowListState;
import dev.keelson.execution.stream.state.StateKeys;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;

/** The multiset of rows that one input of an {@link IncrementalOperator} holds, by key. */
final class StoredInput {
  /** Bounds the memory of one evaluation, except for a single key. */
  static final int MAX_READ_ROW_COUNT = 1 << 17;

  /** A set of distinct keys, in the forms that grouping and the state store need. */
  record KeySet(GroupTable table, RowBatch columns, StateKeys encoded) {}

  private final List<DataType> types;
  private final int[] keyColumns;
  private final List<DataType> keyTypes;
  private final RowListState lists;

  /**
   * Creates the input's state.
   *
   * @param types without the weight
   * @param stores opens the store for the given key types
   */
  StoredInput(
      List<DataType> types, int[] keyColumns, Function<List<DataType>, KeyedStateStore> stores) {
    this.types = types;
    this.keyColumns = keyColumns;
    this.keyTypes =
        keyColumns.length == 0
            ? List.of(DataType.BIGINT)
            : Arrays.stream(keyColumns).mapToObj(types::get).toList();
    this.lists = new RowListState(stores.apply(keyTypes), Changes.addWeightType(types));
  }

  List<DataType> getTypes() {
    return types;
  }

  /** Returns the keys of {@code batches}. Without key columns, that is always the one key. */
  KeySet collectKeys(List<RowBatch> batches) {
    if (keyColumns.length == 0) {
      return createKeySet(List.of(createConstantKeys(1)));
    }
    return createKeySet(batches.stream().map(this::selectKeys).toList());
  }

  private KeySet createKeySet(List<RowBatch> keyBatches) {
    GroupTable table = new GroupTable(keyTypes);
    keyBatches.forEach(keys -> table.findOrAddGroups(keys, new int[keys.getRowCount()]));
    RowBatch columns = table.getKeys(0, table.getGroupCount());
    return new KeySet(table, columns, StateKeys.encodeKeys(columns));
  }

  /** Returns the rows of {@code keys}, or nothing if they are too many to read at once. */
  Optional<List<RowBatch>> readRows(KeySet keys) {
    return lists.readRows(keys.encoded(), MAX_READ_ROW_COUNT).map(this::consolidateChanges);
  }

  /** Returns the rows whose keys are in the first half of {@code keys}, or those in the second. */
  List<RowBatch> selectHalf(KeySet keys, List<RowBatch> batches, boolean isFirstHalf) {
    int middle = keys.encoded().getKeyCount() / 2;
    List<RowBatch> half = new ArrayList<>();
    for (RowBatch rows : batches) {
      int[] keyIndexes = new int[rows.getRowCount()];
      keys.table().findGroups(selectKeys(rows), keyIndexes);
      int[] rowIndexes =
          IntStream.range(0, keyIndexes.length)
              .filter(row -> (keyIndexes[row] < middle) == isFirstHalf)
              .toArray();
      if (rowIndexes.length > 0) {
        half.add(rows.gather(rowIndexes, 0, rowIndexes.length));
      }
    }
    return half;
  }

  private List<RowBatch> consolidateChanges(RowBatch changes) {
    if (changes.getRowCount() == 0) {
      return List.of();
    }
    if (Arrays.stream(Changes.getWeights(changes), 0, changes.getRowCount())
        .allMatch(weight -> weight == Changes.INSERTION)) {
      return List.of(Changes.removeWeights(changes));
    }
    ChangeBuffer buffer = new ChangeBuffer(types);
    buffer.addChanges(changes);
    return buffer.getRows(Changes.INSERTION);
  }

  /** Makes {@code rows} the only rows of {@code keys}. */
  void replaceRows(KeySet keys, List<RowBatch> rows) {
    writeRows(keys, rows, List.of(), true);
  }

  /** Applies changes to {@code keys} without reading their rows, except to drop deleted ones. */
  void appendChanges(KeySet keys, List<RowBatch> insertions, List<RowBatch> deletions) {
    int[] redundantIndexes = writeRows(keys, insertions, deletions, false);
    if (redundantIndexes.length > 0) {
      compactRows(keys.columns().gather(redundantIndexes, 0, redundantIndexes.length));
    }
  }

  private void compactRows(RowBatch distinctKeys) {
    KeySet keys = createKeySet(List.of(distinctKeys));
    Optional<List<RowBatch>> rows = readRows(keys);
    if (rows.isPresent()) {
      replaceRows(keys, rows.get());
      return;
    }
    int middle = distinctKeys.getRowCount() / 2;
    compactRows(distinctKeys.slice(0, middle));
    compactRows(distinctKeys.slice(middle, distinctKeys.getRowCount() - middle));
  }

  private int[] writeRows(
      KeySet keys, List<RowBatch> insertions, List<RowBatch> deletions, boolean replacesRows) {
    List<RowBatch> parts = new ArrayList<>();
    insertions.forEach(rows -> parts.add(Changes.addWeights(rows, Changes.INSERTION)));
    deletions.forEach(rows -> parts.add(Changes.addWeights(rows, Changes.DELETION)));
    RowBatch changes =
        parts.isEmpty()
            ? RowBatches.createEmpty(Changes.addWeightType(types))
            : RowBatches.concatenate(parts);
    int[] keyIndexes = new int[changes.getRowCount()];
    if (keyIndexes.length > 0) {
      keys.table().findGroups(selectKeys(changes), keyIndexes);
    }
    return lists.writeRows(keys.encoded(), changes, keyIndexes, replacesRows);
  }

  private RowBatch selectKeys(RowBatch rows) {
    return keyColumns.length == 0
        ? createConstantKeys(rows.getRowCount())
        : rows.selectColumns(keyColumns);
  }

  static RowBatch createConstantKeys(int rowCount) {
    return new RowBatch(rowCount, new LongColumn(rowCount, new long[rowCount], null));
  }
}
