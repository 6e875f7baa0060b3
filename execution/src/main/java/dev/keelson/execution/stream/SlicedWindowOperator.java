package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.fragment.FragmentRunner;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.body.BodyFragment;
import dev.keelson.execution.stream.change.StateMerger;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedRows;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.IncrementalNode;
import dev.keelson.protocol.plan.SlicedWindows;
import dev.keelson.protocol.plan.TimeBound;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Aggregates overlapping windows, and emits each once it is final; see {@code SlicedWindows} in
 * {@code stream.proto}. An input row updates one slice, however many windows contain it.
 *
 * <p>The value of a slice is its aggregate states and the count of its windows that have been
 * emitted. That count is stored, because a reset can lower the effective watermark.
 */
final class SlicedWindowOperator implements Operator {
  private final SlicedWindows windows;
  private final TimeBound lastWindowBound;
  private final int[] keyColumns;
  private final List<DataType> keyTypes;
  private final List<DataType> valueTypes;
  private final int[] inputColumns;
  private final List<AggregateCall> mergeCalls;
  private final BodyFragment body;
  private final OperatorState state;
  private final KeyedStateStore store;
  private final LongSupplier effectiveWatermarkMicros;
  private final BatchConsumer output;

  /** No window is final at an earlier watermark. The restored slices are unknown until a scan. */
  private long nextFinalTimeMicros = Long.MIN_VALUE + 1;

  SlicedWindowOperator(
      OperatorSpecification specification,
      OperatorState state,
      LongSupplier effectiveWatermarkMicros) {
    this.state = state;
    this.effectiveWatermarkMicros = effectiveWatermarkMicros;
    IncrementalNode node = specification.node().getStream().getIncremental();
    windows = node.getSlicedWindows();
    lastWindowBound = specification.node().getStream().getKeyExpiry();
    keyColumns = ColumnIndexes.toArray(node.getInputs(0).getKeyColumnsList());
    List<DataType> types = specification.inputTypes().getFirst();
    inputColumns = GroupTable.createSequence(0, types.size());
    keyTypes = types.subList(0, keyColumns.length);
    valueTypes = new ArrayList<>(types.subList(keyColumns.length, types.size()));
    valueTypes.add(DataType.BIGINT);
    mergeCalls = new BodyFragment(node.getReducer(), specification.context()).listAggregateCalls();
    body = new BodyFragment(node.getBody(), specification.context());
    store = state.restoreStore(StoreNames.SLICES, keyTypes, valueTypes, mergeCalls);
    output = specification.output();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    state.recordInputTimes(inputIndex, batch);
    GroupTable table = new GroupTable(keyTypes, batch.getRowCount());
    int[] keyIndexes = new int[batch.getRowCount()];
    table.findOrAddGroups(batch.selectColumns(keyColumns), keyIndexes);
    RowBatch keys = table.getKeys(0, table.getGroupCount());
    StateKeys encodedKeys = encodeKeys(keys);
    KeyedRows slices = readSlices(keys, encodedKeys);
    StateMerger merger = new StateMerger(mergeCalls, keys.getRowCount());
    merger.addStates(slices);
    merger.addStates(new KeyedRows(batch, keyIndexes));
    long[] emittedCounts = new long[keys.getRowCount()];
    for (int row = 0; row < slices.getRowCount(); row++) {
      emittedCounts[slices.keyIndexes()[row]] = getEmittedCount(slices.rows(), row);
    }
    for (int row = 0; row < emittedCounts.length; row++) {
      recordOpenWindow(keys, row, emittedCounts[row]);
    }
    RowBatch states = new RowBatch(keys.getRowCount(), merger.gatherStates());
    store.writeValues(encodedKeys, encodeValues(states, emittedCounts));
  }

  @Override
  public void flushOutput() {
    if (effectiveWatermarkMicros.getAsLong() < nextFinalTimeMicros) {
      return;
    }
    nextFinalTimeMicros = Long.MAX_VALUE;
    try (FragmentRunner runner = body.createRunner(output)) {
      store.scanKeys(
          keys ->
              emitFinalWindows(
                  RowCodec.decodeRows(keyTypes, keys), rows -> runner.addBatch(0, rows)));
      runner.finishLeaf(0);
    }
  }

  /**
   * Passes each of the slices {@code keys} to {@code bodyInput} once per window that is now final.
   */
  private void emitFinalWindows(RowBatch keys, BatchConsumer bodyInput) {
    RowBatch dueKeys = selectSlicesWithFinalWindow(keys);
    RowBatch slices = readSlices(dueKeys, encodeKeys(dueKeys)).rows();
    WindowRows windowRows = new WindowRows(slices.selectColumns(inputColumns), bodyInput);
    int[] openIndexes = new int[slices.getRowCount()];
    long[] emittedCounts = new long[openIndexes.length];
    int[] closedIndexes = new int[openIndexes.length];
    int openCount = 0;
    int closedCount = 0;
    for (int row = 0; row < slices.getRowCount(); row++) {
      long windowCount = countWindows(slices, row);
      long windowIndex = getEmittedCount(slices, row);
      for (; windowIndex < windowCount && isFinal(slices, row, windowIndex); windowIndex++) {
        windowRows.addRow(row, getWindowTime(slices, row, windowIndex));
      }
      if (windowIndex == windowCount) {
        closedIndexes[closedCount++] = row;
        continue;
      }
      recordOpenWindow(slices, row, windowIndex);
      if (windowIndex > getEmittedCount(slices, row)) {
        emittedCounts[openCount] = windowIndex;
        openIndexes[openCount++] = row;
      }
    }
    windowRows.flushRows();
    RowBatch openSlices = slices.gather(openIndexes, 0, openCount);
    int[] stateColumns = Arrays.copyOfRange(inputColumns, keyColumns.length, inputColumns.length);
    store.writeValues(
        encodeKeys(openSlices),
        encodeValues(openSlices.selectColumns(stateColumns), emittedCounts));
    store.writeValues(
        encodeKeys(slices.gather(closedIndexes, 0, closedCount)),
        (BytesColumn) RowBatches.createNullColumn(ColumnLayout.BYTES, closedCount));
  }

  private RowBatch selectSlicesWithFinalWindow(RowBatch keys) {
    int[] rowIndexes = new int[keys.getRowCount()];
    int count = 0;
    for (int row = 0; row < rowIndexes.length; row++) {
      if (isFinal(keys, row, 0)) {
        rowIndexes[count++] = row;
      } else {
        recordOpenWindow(keys, row, 0);
      }
    }
    return keys.gather(rowIndexes, 0, count);
  }

  private StateKeys encodeKeys(RowBatch slices) {
    return StateKeys.encodeRoutedKeys(slices.selectColumns(keyColumns), windows.getGroupKeyCount());
  }

  private static BytesColumn encodeValues(RowBatch states, long[] emittedCounts) {
    return RowCodec.encodeRows(
        RowBatches.appendColumns(
            states, new LongColumn(states.getRowCount(), emittedCounts, null)));
  }

  /** Returns the key and value columns of those of {@code keys} that are stored. */
  private KeyedRows readSlices(RowBatch keys, StateKeys encodedKeys) {
    BytesColumn values = store.readValues(encodedKeys);
    KeyedRows storedKeys =
        new KeyedRows(keys, GroupTable.createSequence(0, keys.getRowCount()))
            .selectKeys(key -> !values.isNull(key));
    Column[] columns = RowCodec.decodeRows(valueTypes, values).getColumns().toArray(Column[]::new);
    return new KeyedRows(
        RowBatches.appendColumns(storedKeys.rows(), columns), storedKeys.keyIndexes());
  }

  private long getEmittedCount(RowBatch slices, int row) {
    return slices.getLongColumn(inputColumns.length).getLong(row);
  }

  private long getWindowTime(RowBatch slices, int row, long windowIndex) {
    return slices.getLongColumn(windows.getGroupKeyCount()).getLong(row)
        + windowIndex * windows.getSlideMicros();
  }

  private long countWindows(RowBatch slices, int row) {
    if (!windows.getHasTimeLimit()) {
      return windows.getWindowCount();
    }
    long limit = slices.getLongColumn(windows.getGroupKeyCount() + 1).getLong(row);
    long distance = LongMath.saturatedSubtract(limit, getWindowTime(slices, row, 0));
    return Math.min(windows.getWindowCount() - 1, distance / windows.getSlideMicros()) + 1;
  }

  private long getFinalTimeMicros(RowBatch slices, int row, long windowIndex) {
    // The bound is that of the last window, given the time of the first.
    long laterWindowCount = windows.getWindowCount() - 1 - windowIndex;
    return OperatorState.computeExpiryMicros(
        lastWindowBound, getWindowTime(slices, row, -laterWindowCount));
  }

  private boolean isFinal(RowBatch slices, int row, long windowIndex) {
    return getFinalTimeMicros(slices, row, windowIndex) <= effectiveWatermarkMicros.getAsLong();
  }

  private void recordOpenWindow(RowBatch slices, int row, long windowIndex) {
    nextFinalTimeMicros =
        Math.min(nextFinalTimeMicros, getFinalTimeMicros(slices, row, windowIndex));
  }

  /** Batches copies of slices in which the time is that of one of their windows. */
  private final class WindowRows {
    private final RowBatch slices;
    private final BatchConsumer consumer;
    private final int[] rowIndexes = new int[RowBatch.TARGET_ROW_COUNT];
    private final long[] times = new long[rowIndexes.length];
    private int count;

    WindowRows(RowBatch slices, BatchConsumer consumer) {
      this.slices = slices;
      this.consumer = consumer;
    }

    void addRow(int row, long time) {
      rowIndexes[count] = row;
      times[count++] = time;
      if (count == rowIndexes.length) {
        flushRows();
      }
    }

    void flushRows() {
      Column[] columns = slices.gather(rowIndexes, 0, count).getColumns().toArray(Column[]::new);
      columns[windows.getGroupKeyCount()] =
          new LongColumn(count, Arrays.copyOf(times, count), null);
      consumer.addBatch(new RowBatch(count, columns));
      count = 0;
    }
  }
}
