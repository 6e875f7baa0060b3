package dev.keelson.execution.stream;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.stream.body.RowSource;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.change.StoredRows;
import dev.keelson.execution.stream.state.KeyGroupRange;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowListState;
import dev.keelson.execution.stream.state.RowLists;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** The multiset of rows that one input of an {@link IncrementalOperator} holds, by key. */
final class StoredInput {
  /**
   * A set of distinct keys, in the forms that grouping and the state store need.
   *
   * @param parts the rows that the keys were collected from, if those were in memory
   */
  record KeySet(GroupTable table, RowBatch columns, StateKeys encoded, List<KeyedRows> parts) {}

  private final List<DataType> types;
  private final int[] keyColumns;
  private final List<DataType> keyTypes;
  private final List<AggregateCall> mergeCalls;
  private final RowListState state;
  private int previousKeyCount;

  /** Opens the input's state. {@code types} do not include the weight. */
  StoredInput(
      String storeName,
      List<DataType> types,
      int[] keyColumns,
      List<AggregateCall> mergeCalls,
      OperatorState operatorState) {
    this.types = types;
    this.mergeCalls = mergeCalls;
    this.keyColumns = keyColumns;
    this.keyTypes =
        keyColumns.length == 0
            ? List.of(DataType.BIGINT)
            : Arrays.stream(keyColumns).mapToObj(types::get).toList();
    this.state =
        operatorState.openLists(storeName, keyTypes, Changes.addWeightType(types), mergeCalls);
  }

  /** Opens another multiset with the same types and keys. */
  StoredInput openSibling(String storeName, OperatorState operatorState) {
    return new StoredInput(storeName, types, keyColumns, mergeCalls, operatorState);
  }

  List<DataType> getTypes() {
    return types;
  }

  List<DataType> getKeyTypes() {
    return keyTypes;
  }

  /** Returns the keys of {@code batches}, with the key index of each row. */
  KeySet collectKeys(List<RowBatch> batches) {
    int rowCount = batches.stream().mapToInt(RowBatch::getRowCount).sum();
    GroupTable table =
        new GroupTable(keyTypes, Math.min(rowCount, previousKeyCount + previousKeyCount / 4));
    List<KeyedRows> parts = new ArrayList<>();
    for (RowBatch batch : batches) {
      parts.add(new KeyedRows(batch, new int[batch.getRowCount()]));
      table.findOrAddGroups(selectKeys(batch), parts.getLast().keyIndexes());
    }
    previousKeyCount = table.getGroupCount();
    return createKeySet(table, parts);
  }

  /** Returns the keys of {@code rows}. Without key columns, that is always the one key. */
  KeySet collectKeys(RowSource rows) {
    return collectKeys(rows, keyColumns);
  }

  /** Returns the keys of {@code rows}, which have them at {@code columns}. */
  KeySet collectKeys(RowSource rows, int[] columns) {
    return columns.length == 0
        ? createKeySet(output -> output.addBatch(createConstantKeys(1)))
        : createKeySet(
            output -> rows.emitRows(batch -> output.addBatch(batch.selectColumns(columns))));
  }

  private KeySet createKeySet(RowSource keyRows) {
    GroupTable table = new GroupTable(keyTypes);
    keyRows.emitRows(keys -> table.findOrAddGroups(keys, new int[keys.getRowCount()]));
    return createKeySet(table, List.of());
  }

  private static KeySet createKeySet(GroupTable table, List<KeyedRows> parts) {
    RowBatch columns = table.getKeys(0, table.getGroupCount());
    return new KeySet(table, columns, StateKeys.encodeKeys(columns), parts);
  }

  Selection selectLists(KeySet keys, SpillScope scope) {
    return new Selection(keys, state.openLists(keys.encoded()), scope);
  }

  Selection selectLists(RowBatch distinctKeys, SpillScope scope) {
    return selectLists(createKeySet(output -> output.addBatch(distinctKeys)), scope);
  }

  /** Returns nothing if {@code keys} must be divided before their lists can be selected. */
  Optional<Selection> trySelectLists(KeySet keys, SpillScope scope) {
    return state
        .tryOpenLists(keys.encoded(), scope.getMaxBufferBytes())
        .map(lists -> new Selection(keys, lists, scope));
  }

  KeyedStateStore getStore() {
    return state.store();
  }

  /**
   * Passes each key of {@code keyGroups} with a long list to {@code output}, and returns the count
   * of scanned bytes.
   */
  long scanChunkedKeys(KeyGroupRange keyGroups, Consumer<KeySet> output) {
    return state.scanChunkedKeys(
        keyGroups, keyTypes, key -> output.accept(createKeySet(rows -> rows.addBatch(key))));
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

  private void compactRows(RowBatch distinctKeys, SpillScope scope) {
    Selection selection = selectLists(distinctKeys, scope);
    if (!selection.needsSplit()) {
      selection.replaceRows(selection.readRows());
      return;
    }
    int middle = distinctKeys.getRowCount() / 2;
    compactRows(distinctKeys.slice(0, middle), scope);
    compactRows(distinctKeys.slice(middle, distinctKeys.getRowCount() - middle), scope);
  }

  private RowBatch selectKeys(RowBatch rows) {
    return keyColumns.length == 0
        ? createConstantKeys(rows.getRowCount())
        : rows.selectColumns(keyColumns);
  }

  static RowBatch createConstantKeys(int rowCount) {
    return new RowBatch(rowCount, new LongColumn(rowCount, new long[rowCount], null));
  }

  /** The rows of some keys, during one evaluation. */
  final class Selection implements StoredRows {
    private final KeySet keys;
    private final RowLists lists;
    private final SpillScope scope;

    private Selection(KeySet keys, RowLists lists, SpillScope scope) {
      this.keys = keys;
      this.lists = lists;
      this.scope = scope;
    }

    /** Returns whether there are several keys, and together they have too many rows for memory. */
    boolean needsSplit() {
      return isLarge() && keys.encoded().getKeyCount() > 1;
    }

    @Override
    public boolean isLarge() {
      return lists.isLarge(scope.getMaxBufferBytes());
    }

    @Override
    public long[] countNetRows() {
      return lists.countNetRows();
    }

    @Override
    public KeyedRows readKeyedRows(IntPredicate isSelected) {
      if (!lists.hasRetractions()) {
        KeyedRows changes = lists.readRows(isSelected);
        return new KeyedRows(Changes.removeWeights(changes.rows()), changes.keyIndexes());
      }
      List<RowBatch> batches = readRows(isSelected).collectBatches();
      return findKeys(
          batches.isEmpty() ? RowBatches.createEmpty(types) : RowBatches.concatenate(batches));
    }

    @Override
    public void emitKeyedRows(IntPredicate isSelected, Consumer<KeyedRows> output) {
      if (isLarge()) {
        readRows(isSelected).emitRows(rows -> output.accept(findKeys(rows)));
      } else {
        output.accept(readKeyedRows(isSelected));
      }
    }

    private KeyedRows findKeys(RowBatch rows) {
      int[] keyIndexes = new int[rows.getRowCount()];
      if (keyIndexes.length > 0) {
        keys.table().findGroups(selectKeys(rows), keyIndexes);
      }
      return new KeyedRows(rows, keyIndexes);
    }

    long getRowCount() {
      return lists.getRowCount();
    }

    Optional<KeySet> findKeysWithMoreRows(long rowCount) {
      int[] indexes =
          lists.getRowCount() > rowCount ? lists.listKeysWithMoreRows(rowCount) : new int[0];
      return indexes.length == 0
          ? Optional.empty()
          : Optional.of(
              createKeySet(
                  output -> output.addBatch(keys.columns().gather(indexes, 0, indexes.length))));
    }

    /** Unless some rows cancel each other, the result is valid only until the next write. */
    RowSource readRows() {
      return readRows(_ -> true);
    }

    private RowSource readRows(IntPredicate isSelected) {
      if (lists.hasRetractions()) {
        ChangeBuffer buffer = new ChangeBuffer(types, scope);
        lists.emitRows(isSelected, buffer::addChanges);
        return buffer.getRows(Changes.INSERTION);
      }
      RowSource rows =
          output ->
              lists.emitRows(isSelected, batch -> output.addBatch(Changes.removeWeights(batch)));
      return isLarge() ? rows : RowSource.ofBatches(rows.collectBatches());
    }

    /** Makes {@code rows} the only rows of the keys. */
    void replaceRows(RowSource rows) {
      BitSet allKeys = new BitSet();
      allKeys.set(0, keys.encoded().getKeyCount());
      ListWriter writer = new ListWriter(allKeys);
      rows.emitRows(batch -> writer.addRows(findKeys(batch), Changes.INSERTION));
      writer.writeParts();
    }

    /** Applies changes without reading the keys' rows, except to drop deleted ones. */
    void appendChanges(RowSource insertions, List<RowBatch> deletions) {
      ListWriter writer = new ListWriter(new BitSet());
      insertions.emitRows(rows -> writer.addRows(findKeys(rows), Changes.INSERTION));
      finishWrite(writer, deletions.stream().map(this::findKeys).toList());
    }

    @Override
    public void writeRows(
        BitSet replacedKeys, List<KeyedRows> insertions, List<KeyedRows> deletions) {
      ListWriter writer = new ListWriter(replacedKeys);
      insertions.forEach(rows -> writer.addRows(rows, Changes.INSERTION));
      finishWrite(writer, deletions);
    }

    private void finishWrite(ListWriter writer, List<KeyedRows> deletions) {
      deletions.forEach(rows -> writer.addRows(rows, Changes.DELETION));
      writer.writeParts();
      int[] redundantIndexes = deletions.isEmpty() ? new int[0] : lists.listRedundantKeys();
      if (redundantIndexes.length > 0) {
        compactRows(keys.columns().gather(redundantIndexes, 0, redundantIndexes.length), scope);
      }
    }

    /** Writes weighted rows in pieces of bounded size. */
    private final class ListWriter {
      private static final int MAX_PIECE_BYTES = 2 * RowBatch.TARGET_BYTE_COUNT;

      private final List<KeyedRows> parts = new ArrayList<>();
      private long byteCount;
      private BitSet replacedKeys;

      ListWriter(BitSet replacedKeys) {
        this.replacedKeys = replacedKeys;
      }

      void addRows(KeyedRows part, long weight) {
        if (byteCount > MAX_PIECE_BYTES) {
          writeParts();
        }
        parts.add(new KeyedRows(Changes.addWeights(part.rows(), weight), part.keyIndexes()));
        byteCount += BatchSizes.computeCopyBytes(parts.getLast().rows());
      }

      void writeParts() {
        lists.writeRows(parts, replacedKeys);
        parts.clear();
        byteCount = 0;
        replacedKeys = new BitSet();
      }
    }
  }
}
