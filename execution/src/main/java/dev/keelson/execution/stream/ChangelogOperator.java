package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.changelog.ChangeOrder;
import dev.keelson.execution.changelog.ChangeRows;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.plan.ChangelogNode;
import dev.keelson.spi.Changelog;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Supplier;

/**
 * Applies the changes of a keyed changelog; see {@code ChangelogNode} in {@code changelog.proto}.
 * The stored value of a key is the state of its {@link ChangeOrder}, and its {@link KeyRows}. Rows
 * stay encoded until they are emitted.
 *
 * <p>A deleted key stays in the store, because another partition may have an unread, older row.
 */
final class ChangelogOperator implements Operator {
  private final ChangelogNode node;
  private final List<DataType> inputTypes;
  private final List<DataType> keyTypes;
  private final List<DataType> valueTypes;
  private final int[] keyColumns;
  private final int[] valueColumns;
  private final KeyedStateStore store;
  private final DeadLetterWriter deadLetters;
  private final BatchConsumer output;
  private final ChangeOrder order;
  private final OperatorState state;
  private final Supplier<Barrier> lastBarrier;
  private final PendingRowPublisher pendingRows;

  // Of the current key.
  private final KeyRows rows = new KeyRows();
  private final KeyRows.Row oldRow = new KeyRows.Row();

  ChangelogOperator(
      OperatorSpecification specification,
      OperatorState state,
      DeadLetterWriter deadLetters,
      Supplier<Barrier> lastBarrier) {
    this.state = state;
    this.lastBarrier = lastBarrier;
    this.deadLetters = deadLetters;
    node = specification.node().getStream().getChangelog();
    inputTypes = specification.inputTypes().getFirst();
    keyTypes = inputTypes.subList(0, node.getKeyCount());
    valueTypes =
        inputTypes.subList(node.getKeyCount(), inputTypes.size() - Changelog.COLUMNS.size());
    keyColumns = GroupTable.createSequence(0, keyTypes.size());
    valueColumns = GroupTable.createSequence(keyTypes.size(), valueTypes.size());
    store = state.restoreStore(StoreNames.LATEST_CHANGES, keyTypes, valueTypes, List.of());
    output = specification.output();
    order = new ChangeOrder(node.getEmitsVersions());
    pendingRows = new PendingRowPublisher(state, store, keyTypes, valueTypes, output);
  }

  @Override
  public void flushOutput() {
    pendingRows.handleBarrier(lastBarrier.get());
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    KeyedBatch.readStoredValues(batch, keyTypes, store, part -> new Update(part).applyChanges());
  }

  /** Applies the changes of one batch. */
  private final class Update {
    private final KeyedBatch batch;
    private final ChangeRows changes;
    private final long[] partitionHashes;
    private final RowBatch values;
    private final BytesColumn encodedValues;
    private final BitSet incompleteRows = new BitSet();

    private final ByteWriter newValues;
    private final int[] newValueOffsets;

    /** The emitted rows without their keys. A key's net change has at most two. */
    private final BytesColumnBuilder emittedValues;

    /** By emitted row, the input row that has its key. */
    private final int[] emittedRowIndexes;

    private final long[] emittedWeights;

    private boolean hasSnapshotActivity;

    Update(KeyedBatch batch) {
      this.batch = batch;
      changes = ChangeRows.selectColumns(batch.rows());
      partitionHashes = changes.hashPartitions();
      values = batch.rows().selectColumns(valueColumns);
      encodedValues = RowCodec.encodeRows(values);
      values.getColumns().forEach(this::findIncompleteRows);
      int keyCount = batch.keys().getKeyCount();
      newValues = new ByteWriter((int) batch.storedValues().computeValueBytes() + keyCount);
      newValueOffsets = new int[keyCount + 1];
      emittedRowIndexes = new int[node.getEmitsVersions() ? values.getRowCount() : 2 * keyCount];
      emittedWeights = new long[emittedRowIndexes.length];
      emittedValues = new BytesColumnBuilder(emittedRowIndexes.length);
    }

    private void findIncompleteRows(Column column) {
      if (column instanceof BytesColumn strings) {
        for (int rowIndex = 0; rowIndex < strings.getRowCount(); rowIndex++) {
          if (Changelog.isUnchangedValue(strings, rowIndex)) {
            incompleteRows.set(rowIndex);
          }
        }
      }
    }

    void applyChanges() {
      int keyCount = batch.keys().getKeyCount();
      for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
        applyKeyChanges(keyIndex);
        newValueOffsets[keyIndex + 1] = newValues.getSize();
      }
      if (hasSnapshotActivity) {
        pendingRows.recordActivity();
      }
      store.writeValues(
          batch.keys(), new BytesColumn(keyCount, newValues.getArray(), newValueOffsets, null));
      if (emittedValues.getRowCount() > 0) {
        output.addBatch(buildOutput());
      }
    }

    private void applyKeyChanges(int keyIndex) {
      restoreKey(keyIndex);
      oldRow.copyView(rows.published);
      int rowIndex = 0;
      for (int position = batch.rowsByKey().getStart(keyIndex);
          position < batch.rowsByKey().getEnd(keyIndex);
          position++) {
        rowIndex = batch.getRowIndex(position);
        if (applyChange(rowIndex) && node.getEmitsVersions()) {
          emitRow(rowIndex, rows.latest, Changes.INSERTION);
        }
      }
      order.writeState(newValues);
      // The flag also lets a restored task store pending rows before its first barrier.
      if (rows.writeRows(newValues)
          || (order.followsBlockingSnapshot() && pendingRows.canStorePendingRows())) {
        state.setHasPendingWork(true);
      }
      if (node.getEmitsVersions() || oldRow.equalsRow(rows.published)) {
        return;
      }
      if (oldRow.exists) {
        emitRow(rowIndex, oldRow, Changes.DELETION);
      }
      if (rows.published.exists) {
        emitRow(rowIndex, rows.published, Changes.INSERTION);
      }
    }

    private void restoreKey(int keyIndex) {
      BytesColumn stored = batch.storedValues();
      if (stored.isNull(keyIndex)) {
        order.clearState();
        rows.clearRows();
        return;
      }
      ByteReader input =
          new ByteReader(stored.getData(), stored.getStart(keyIndex), stored.getEnd(keyIndex));
      order.readState(input);
      rows.readRows(input, stored.getEnd(keyIndex));
    }

    /** Returns whether the change has become the key's current row, or has deleted it. */
    private boolean applyChange(int rowIndex) {
      ChangeOrder.Verdict verdict = order.addChange(changes, rowIndex, partitionHashes[rowIndex]);
      if (verdict.isRejection()) {
        throw changes.createRowError(rowIndex, verdict.getRejectionReason());
      }
      if (verdict != ChangeOrder.Verdict.APPLY) {
        return false;
      }
      order.recordCompletion(incompleteRows.get(rowIndex));
      if (!incompleteRows.get(rowIndex)) {
        rows.latest.setValue(!changes.isDeletion(rowIndex), encodedValues, rowIndex);
      } else if (rows.latest.exists) {
        rows.latest.setValue(true, completeRow(rowIndex), 0);
      } else {
        rejectChange(rowIndex, ChangeRows.NO_PREVIOUS_VALUE);
        return false;
      }
      // A temporal join needs the versions before a snapshot too.
      boolean isPending =
          !node.getEmitsVersions() && pendingRows.canStorePendingRows() && order.precedesSnapshot();
      if (!isPending) {
        rows.published.copyView(rows.latest);
      }
      hasSnapshotActivity |= isPending || changes.isSnapshotRow(rowIndex);
      return true;
    }

    /** Returns the encoded row, with the current row's values in place of the omitted ones. */
    private BytesColumn completeRow(int rowIndex) {
      RowBatch previous =
          RowCodec.decodeRows(
              valueTypes,
              new BytesColumn(
                  1, rows.latest.data, new int[] {rows.latest.start, rows.latest.end}, null));
      Column[] columns = new Column[valueTypes.size()];
      Arrays.setAll(
          columns,
          index ->
              values.getColumn(index) instanceof BytesColumn strings
                      && Changelog.isUnchangedValue(strings, rowIndex)
                  ? previous.getColumn(index)
                  : values.getColumn(index).slice(rowIndex, 1));
      return RowCodec.encodeRows(new RowBatch(1, columns));
    }

    private void rejectChange(int rowIndex, String reason) {
      deadLetters.addChange(
          node.getTableName(), "malformed", inputTypes, batch.rows(), rowIndex, reason);
    }

    private void emitRow(int rowIndex, KeyRows.Row row, long weight) {
      emittedRowIndexes[emittedValues.getRowCount()] = rowIndex;
      emittedWeights[emittedValues.getRowCount()] = weight;
      emittedValues.appendBytes(row.data, row.start, row.end);
    }

    private RowBatch buildOutput() {
      int rowCount = emittedValues.getRowCount();
      List<Column> columns =
          new ArrayList<>(
              batch
                  .rows()
                  .selectColumns(keyColumns)
                  .gather(emittedRowIndexes, 0, rowCount)
                  .getColumns());
      columns.addAll(RowCodec.decodeRows(valueTypes, emittedValues.build()).getColumns());
      if (node.getEmitsVersions()) {
        for (int index = columns.size(); index < inputTypes.size(); index++) {
          columns.add(batch.rows().getColumn(index).gather(emittedRowIndexes, 0, rowCount));
        }
      } else {
        columns.add(new LongColumn(rowCount, emittedWeights, null));
      }
      return new RowBatch(rowCount, columns.toArray(Column[]::new));
    }
  }
}
