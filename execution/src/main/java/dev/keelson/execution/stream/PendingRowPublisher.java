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
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.changelog.ChangeOrder;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.control.Barrier;
import java.time.Duration;
import java.util.List;

/**
 * Decides when a changelog's row is published if its change is older than the key's snapshot row.
 * Debezium streams such changes after a blocking snapshot, and they would move the result backward
 * until the last one restores the snapshot's row.
 *
 * <p>They cannot be dropped, because a transaction gets its commit time before it becomes visible
 * to a snapshot. So a row that still differs is published once the topic gets no such changes any
 * more.
 */
final class PendingRowPublisher {

  private static final Duration PUBLICATION_DELAY = Duration.ofSeconds(10);

  private final OperatorState state;
  private final KeyedStateStore store;
  private final List<DataType> keyTypes;
  private final List<DataType> valueTypes;
  private final BatchConsumer output;
  private final ChangeOrder order = new ChangeOrder(false);
  private final KeyRows rows = new KeyRows();
  private boolean canStorePendingRows;
  private long activityTimeNanos = System.nanoTime();

  /** The first barrier that is at least {@link #PUBLICATION_DELAY} after the last activity. */
  private long quietCheckpointId = Long.MAX_VALUE;

  PendingRowPublisher(
      OperatorState state,
      KeyedStateStore store,
      List<DataType> keyTypes,
      List<DataType> valueTypes,
      BatchConsumer output) {
    this.state = state;
    this.store = store;
    this.keyTypes = keyTypes;
    this.valueTypes = valueTypes;
    this.output = output;
    canStorePendingRows = state.hasPendingWork();
  }

  boolean canStorePendingRows() {
    return canStorePendingRows;
  }

  /** Records a snapshot row or a change before one, after which more such changes may follow. */
  void recordActivity() {
    activityTimeNanos = System.nanoTime();
    quietCheckpointId = Long.MAX_VALUE;
  }

  void handleBarrier(Barrier barrier) {
    canStorePendingRows = !barrier.getEndsWhenCaughtUp();
    if (System.nanoTime() - activityTimeNanos >= PUBLICATION_DELAY.toNanos()) {
      quietCheckpointId = Math.min(quietCheckpointId, barrier.getCheckpointId());
    }
    // A reader that is behind or cut off says nothing about what Debezium has sent.
    if (state.hasPendingWork()
        && (barrier.getEndsWhenCaughtUp()
            || barrier.getReadThroughCheckpointId() >= quietCheckpointId)) {
      store.scanKeys(
          keys ->
              KeyedBatch.readStoredValues(
                  RowCodec.decodeRows(keyTypes, keys), keyTypes, store, this::publishRows));
      state.setHasPendingWork(false);
    }
  }

  private void publishRows(KeyedBatch batch) {
    BytesColumn stored = batch.storedValues();
    int[] keyRowIndexes = new int[stored.getRowCount()];
    BytesColumnBuilder newValues = new BytesColumnBuilder(0);
    int[] emittedRowIndexes = new int[2 * stored.getRowCount()];
    long[] weights = new long[emittedRowIndexes.length];
    BytesColumnBuilder emittedValues = new BytesColumnBuilder(0);
    for (int keyIndex = 0; keyIndex < stored.getRowCount(); keyIndex++) {
      ByteReader input =
          new ByteReader(stored.getData(), stored.getStart(keyIndex), stored.getEnd(keyIndex));
      order.readState(input);
      rows.readRows(input, stored.getEnd(keyIndex));
      if (!rows.isPending()) {
        continue;
      }
      int rowIndex = batch.getRowIndex(batch.rowsByKey().getStart(keyIndex));
      for (KeyRows.Row row : List.of(rows.published, rows.latest)) {
        if (row.exists) {
          emittedRowIndexes[emittedValues.getRowCount()] = rowIndex;
          weights[emittedValues.getRowCount()] =
              row.equals(rows.latest) ? Changes.INSERTION : Changes.DELETION;
          emittedValues.appendBytes(row.data, row.start, row.end);
        }
      }
      rows.published.copyView(rows.latest);
      ByteWriter value = new ByteWriter(0);
      order.writeState(value);
      rows.writeRows(value);
      keyRowIndexes[newValues.getRowCount()] = rowIndex;
      newValues.appendBytes(value.getArray(), 0, value.getSize());
    }
    int rowCount = emittedValues.getRowCount();
    if (rowCount == 0) {
      return;
    }
    StateKeys keys =
        StateKeys.encodeKeys(batch.rows().gather(keyRowIndexes, 0, newValues.getRowCount()));
    store.writeValues(keys, newValues.build());
    RowBatch changedRows =
        RowBatches.appendColumns(
            batch.rows().gather(emittedRowIndexes, 0, rowCount),
            RowCodec.decodeRows(valueTypes, emittedValues.build())
                .getColumns()
                .toArray(Column[]::new));
    output.addBatch(RowBatches.appendColumns(changedRows, new LongColumn(rowCount, weights, null)));
  }
}
