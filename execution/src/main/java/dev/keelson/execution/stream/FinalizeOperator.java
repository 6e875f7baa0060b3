package dev.keelson.execution.stream;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.OperatorSpecification;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.stream.change.Changes;
import dev.keelson.execution.stream.migration.FinalRowRepair;
import dev.keelson.execution.stream.schema.StoreNames;
import dev.keelson.execution.stream.state.KeyedStateStore;
import dev.keelson.execution.stream.state.RowCodec;
import dev.keelson.execution.stream.state.StateKeys;
import dev.keelson.protocol.plan.StreamSettings;
import dev.keelson.protocol.plan.TimeBound;
import java.util.List;
import java.util.function.LongSupplier;

/**
 * Holds the rows of a changing relation until the effective watermark proves that they cannot
 * change, and then emits them as an append-only relation. Its state maps each row to its count.
 */
final class FinalizeOperator implements Operator {
  private final List<DataType> types;
  private final TimeBound bound;
  private final OperatorState state;
  private final KeyedStateStore store;
  private final LongSupplier effectiveWatermarkMicros;
  private final BatchConsumer output;
  private final OperatorContext context;

  /**
   * No stored row is final at an earlier effective watermark. The restored rows are unknown until a
   * scan.
   */
  private long nextFinalTimeMicros = Long.MIN_VALUE + 1;

  FinalizeOperator(
      OperatorSpecification specification,
      OperatorState state,
      StreamSettings settings,
      LongSupplier effectiveWatermarkMicros) {
    this.types = specification.outputTypes();
    this.bound = specification.node().getStream().getKeyExpiry();
    this.state = state;
    this.store = state.openStore(StoreNames.ROW_COUNTS, types);
    this.context = specification.context();
    this.effectiveWatermarkMicros = effectiveWatermarkMicros;
    this.output = specification.output();
    if (state.getRestoredTimes().hasUnverifiedWatermarkMicros()) {
      new FinalRowRepair(store, types, bound, this::getFinalTimeMicros)
          .findEmittedRows(
              state.getRestoredTimes().getUnverifiedWatermarkMicros(), settings, this::deleteKeys);
    }
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    state.recordInputTimes(inputIndex, batch);
    GroupTable table = new GroupTable(types);
    int[] groupIndexes = new int[batch.getRowCount()];
    table.findOrAddGroups(Changes.removeWeights(batch), groupIndexes);
    RowBatch rows = table.getKeys(0, table.getGroupCount());
    StateKeys keys = StateKeys.encodeKeys(rows);
    long[] counts = RowCounts.readCounts(store, keys);
    long[] weights = Changes.getWeights(batch);
    for (int rowIndex = 0; rowIndex < groupIndexes.length; rowIndex++) {
      counts[groupIndexes[rowIndex]] += weights[rowIndex];
    }
    for (int rowIndex = 0; rowIndex < counts.length; rowIndex++) {
      if (counts[rowIndex] != 0) {
        nextFinalTimeMicros = Math.min(nextFinalTimeMicros, getFinalTimeMicros(rows, rowIndex));
      }
    }
    RowCounts.writeCounts(store, keys, counts);
  }

  @Override
  public void flushOutput() {
    if (effectiveWatermarkMicros.getAsLong() >= nextFinalTimeMicros) {
      nextFinalTimeMicros = Long.MAX_VALUE;
      store.scanKeys(keys -> emitFinalRows(RowCodec.decodeRows(types, keys)));
    }
  }

  private void emitFinalRows(RowBatch rows) {
    int[] finalIndexes = new int[rows.getRowCount()];
    int finalCount = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      long finalTimeMicros = getFinalTimeMicros(rows, rowIndex);
      if (finalTimeMicros <= effectiveWatermarkMicros.getAsLong()) {
        finalIndexes[finalCount++] = rowIndex;
      } else {
        nextFinalTimeMicros = Math.min(nextFinalTimeMicros, finalTimeMicros);
      }
    }
    if (finalCount == 0) {
      return;
    }
    RowBatch finalRows = rows.gather(finalIndexes, 0, finalCount);
    StateKeys keys = StateKeys.encodeKeys(finalRows);
    try (SpillScope scope = new SpillScope(context)) {
      ChangeBuffer result = new ChangeBuffer(types, scope);
      result.addChanges(Changes.addWeights(finalRows, RowCounts.readCounts(store, keys)));
      result.emitRows(Changes.INSERTION, output);
    }
    deleteKeys(keys);
  }

  private void deleteKeys(StateKeys keys) {
    store.writeValues(
        keys, (BytesColumn) RowBatches.createNullColumn(ColumnLayout.BYTES, keys.getKeyCount()));
  }

  private long getFinalTimeMicros(RowBatch rows, int rowIndex) {
    LongColumn times = rows.getLongColumn(bound.getColumnIndex());
    return OperatorState.computeExpiryMicros(bound, times.getLong(rowIndex));
  }
}
