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
 * Decides when the rows of two kinds of change are published.
 *
 * <p>After a blocking snapshot, Debezium streams changes that are older than their key's snapshot
 * row. They would move the result backward until the last one restores the snapshot's row. They
 * cannot be dropped, because a transaction gets its commit time before it becomes visible to a
 * snapshot. So a row that still differs is published once the topic gets no such changes any more.
 *
 * <p>A change that takes an omitted value from a change in another partition is unverified, because
 * that partition may have an unread change of the value, which fails the job. The row is published
 * once the readers have emitted all records that the topic had when the change was read.
 */
final class PendingRowPublisher {
  private static final int MIN_PROTOCOL_VERSION = 7;
  private static final Duration PUBLICATION_DELAY = Duration.ofSeconds(10);

  /** Bounds the cost of the repeated scans of a large state while keys change their partitions. */
  private static final long SCANNED_KEY_COUNT_PER_BARRIER = 200_000;

  private static final long NO_CHECKPOINT = Long.MAX_VALUE;

  private final OperatorState state;
  private final KeyedStateStore store;
  private final List<DataType> keyTypes;
  private final List<DataType> valueTypes;
  private final BatchConsumer output;
  private final ChangeOrder order = new ChangeOrder(false);
  private final KeyRows rows = new KeyRows();
  private boolean canStorePendingRows;
  private Barrier lastBarrier = Barrier.getDefaultInstance();
  private long firstCheckpointId = NO_CHECKPOINT;

  private boolean awaitsSnapshotBacklog;
  private long activityTimeNanos = System.nanoTime();

  /** The first barrier that is at least {@link #PUBLICATION_DELAY} after the last activity. */
  private long quietCheckpointId = NO_CHECKPOINT;

  /** A lower bound of {@link KeyRows#completionCheckpointId} for all keys. */
  private long minCompletionCheckpointId;

  /** Of the last scan, less the allowance of each barrier since then. */
  private long scannedKeyCount;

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
    awaitsSnapshotBacklog = state.hasPendingWork();
    minCompletionCheckpointId = state.hasPendingWork() ? 0 : KeyRows.VERIFIED;
  }

  boolean canStorePendingRows() {
    return canStorePendingRows;
  }

  /** The first barrier publishes such rows if its checkpoint may not have them. */
  boolean canStoreUnverifiedRows() {
    return canStorePendingRows || firstCheckpointId == NO_CHECKPOINT;
  }

  void awaitSnapshotBacklog() {
    awaitsSnapshotBacklog = true;
    state.setHasPendingWork(true);
  }

  void awaitReaders(long completionCheckpointId) {
    minCompletionCheckpointId = Math.min(minCompletionCheckpointId, completionCheckpointId);
    state.setHasPendingWork(true);
  }

  /** Records a snapshot row or a change before one, after which more such changes may follow. */
  void recordActivity() {
    activityTimeNanos = System.nanoTime();
    quietCheckpointId = NO_CHECKPOINT;
  }

  void handleBarrier(Barrier barrier) {
    canStorePendingRows =
        !barrier.getEndsWhenCaughtUp()
            && (canStorePendingRows || barrier.getProtocolVersion() >= MIN_PROTOCOL_VERSION);
    lastBarrier = barrier;
    firstCheckpointId = Math.min(firstCheckpointId, barrier.getCheckpointId());
    scannedKeyCount = Math.max(0, scannedKeyCount - SCANNED_KEY_COUNT_PER_BARRIER);
    if (System.nanoTime() - activityTimeNanos >= PUBLICATION_DELAY.toNanos()) {
      quietCheckpointId = Math.min(quietCheckpointId, barrier.getCheckpointId());
    }
    // A reader that is behind or cut off says nothing about what Debezium has sent.
    boolean endsSnapshotBacklog =
        awaitsSnapshotBacklog
            && (!canStorePendingRows || barrier.getReadThroughCheckpointId() >= quietCheckpointId);
    boolean verifiesRows =
        minCompletionCheckpointId != KeyRows.VERIFIED
            && canVerifyCompletion(minCompletionCheckpointId)
            && (!canStorePendingRows || scannedKeyCount == 0);
    if (endsSnapshotBacklog || verifiesRows) {
      awaitsSnapshotBacklog &= !endsSnapshotBacklog;
      minCompletionCheckpointId = KeyRows.VERIFIED;
      state.setHasPendingWork(awaitsSnapshotBacklog);
      store.scanKeys(
          keys ->
              KeyedBatch.readStoredValues(
                  RowCodec.decodeRows(keyTypes, keys), keyTypes, store, this::publishRows));
    }
  }

  /**
   * A change that was read before the next barrier can be later than another reader's receipt of
   * that barrier, so only the one after it counts. An id above the current one is of an earlier
   * job.
   */
  private boolean canVerifyCompletion(long completionCheckpointId) {
    long readThroughId = lastBarrier.getReadThroughCheckpointId();
    return !canStorePendingRows
        || (readThroughId > firstCheckpointId
            && (readThroughId > completionCheckpointId + 1
                || completionCheckpointId > lastBarrier.getCheckpointId()));
  }

  private void publishRows(KeyedBatch batch) {
    BytesColumn stored = batch.storedValues();
    scannedKeyCount += stored.getRowCount();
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
      if (rows.isUnverified() && !canVerifyCompletion(rows.completionCheckpointId)) {
        awaitReaders(rows.completionCheckpointId);
        continue;
      }
      boolean isPublished =
          rows.isPending() && !(awaitsSnapshotBacklog && order.precedesSnapshot());
      if (!isPublished && !rows.isUnverified()) {
        continue;
      }
      rows.completionCheckpointId = KeyRows.VERIFIED;
      int rowIndex = batch.getRowIndex(batch.rowsByKey().getStart(keyIndex));
      if (isPublished) {
        for (KeyRows.Row row : List.of(rows.published, rows.latest)) {
          if (row.exists) {
            emittedRowIndexes[emittedValues.getRowCount()] = rowIndex;
            weights[emittedValues.getRowCount()] =
                row.equals(rows.latest) ? Changes.INSERTION : Changes.DELETION;
            emittedValues.appendBytes(row.data, row.start, row.end);
          }
        }
        rows.published.copyView(rows.latest);
      }
      ByteWriter value = new ByteWriter(0);
      order.writeState(value);
      rows.writeRows(value);
      keyRowIndexes[newValues.getRowCount()] = rowIndex;
      newValues.appendBytes(value.getArray(), 0, value.getSize());
    }
    if (newValues.getRowCount() == 0) {
      return;
    }
    StateKeys keys =
        StateKeys.encodeKeys(batch.rows().gather(keyRowIndexes, 0, newValues.getRowCount()));
    store.writeValues(keys, newValues.build());
    int rowCount = emittedValues.getRowCount();
    if (rowCount == 0) {
      return;
    }
    RowBatch changedRows =
        RowBatches.appendColumns(
            batch.rows().gather(emittedRowIndexes, 0, rowCount),
            RowCodec.decodeRows(valueTypes, emittedValues.build())
                .getColumns()
                .toArray(Column[]::new));
    output.addBatch(RowBatches.appendColumns(changedRows, new LongColumn(rowCount, weights, null)));
  }
}
