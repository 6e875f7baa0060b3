package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A partial step of an aggregation. It emits its states whenever its table is full, or passes rows
 * through as one state each, as its {@link PartialAggregationPolicy} decides.
 */
public final class PartialAggregateOperator implements Operator {
  /** A table of over this fraction of the task's memory could make the next pass spill. */
  private static final int RETAINED_TABLE_DIVISOR = 4;

  private final AggregateNode node;
  private final PartialAggregationPolicy policy;
  private final boolean mergesStates;
  private final int[] keyColumns;
  private final List<DataType> keyTypes;
  private final List<AggregateCall> calls;
  private final List<CallArguments> arguments = new ArrayList<>();
  private final MemoryReservation reservation;
  private final OperatorContext context;
  private final BatchConsumer output;
  private AggregationTable table;

  /** If it exists, it has all rows of the current table, and {@link #table} has none. */
  private @Nullable PackedSumAggregation packedSums;

  private long tableRowCount;

  public PartialAggregateOperator(
      AggregateNode node,
      List<DataType> inputTypes,
      OperatorContext context,
      BatchConsumer output) {
    this.node = node;
    this.mergesStates = node.getStep() == AggregateNode.Step.PARTIAL_MERGE;
    this.keyColumns = ColumnIndexes.toArray(node.getKeyColumnsList());
    this.keyTypes = ColumnIndexes.selectTypes(inputTypes, keyColumns);
    this.calls = node.getCallsList();
    this.reservation = context.createReservation("Partial aggregation");
    this.policy = new PartialAggregationPolicy(node, reservation);
    if (!PackedSumAggregation.isSupported(node, keyTypes)) {
      policy.rejectPackedSums();
    }
    this.table = new AggregationTable(keyTypes, calls, policy.getExpectedGroupCount());
    this.context = context;
    this.output = output;
    for (AggregateCall call : calls) {
      arguments.add(new CallArguments(call));
    }
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return output.retainsBatches();
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    RowBatch keys = batch.selectColumns(keyColumns);
    if (policy.passesThrough(batch.getRowCount())) {
      output.addBatch(mergesStates ? batch : createRowStates(keys, batch));
      return;
    }
    if (!tryAddPackedSums(batch)) {
      addToTable(keys, batch);
    }
    tableRowCount += batch.getRowCount();
    long byteCount = getTableBytes();
    boolean exceedsMemory = !reservation.tryResize(byteCount);
    if (policy.shouldEmitTable(tableRowCount, getGroupCount(), byteCount, exceedsMemory)) {
      emitTable(!exceedsMemory && policy.usesSmallTables());
    }
  }

  private boolean tryAddPackedSums(RowBatch batch) {
    if (tableRowCount == 0 && policy.prefersPackedSums()) {
      packedSums = new PackedSumAggregation(node, keyTypes, policy.getExpectedGroupCount(), output);
    }
    if (packedSums == null) {
      return false;
    }
    if (packedSums.tryAddBatch(batch)) {
      return true;
    }
    policy.rejectPackedSums();
    emitTable(false);
    return false;
  }

  private void addToTable(RowBatch keys, RowBatch batch) {
    if (mergesStates) {
      table.addStates(batch);
    } else {
      table.selectGroups(keys);
      for (int index = 0; index < arguments.size(); index++) {
        table.addSelectedArguments(index, arguments.get(index).selectArguments(batch));
      }
    }
    policy.observeGroups(table.getSelectedGroups(), batch.getRowCount(), table.getGroupCount());
  }

  private int getGroupCount() {
    return packedSums == null ? table.getGroupCount() : packedSums.getGroupCount();
  }

  private long getTableBytes() {
    return packedSums == null ? table.getRetainedBytes() : packedSums.getRetainedBytes();
  }

  private RowBatch createRowStates(RowBatch keys, RowBatch batch) {
    List<Column> columns = new ArrayList<>(keys.getColumns());
    for (int index = 0; index < arguments.size(); index++) {
      columns.addAll(table.createRowStates(index, arguments.get(index).selectArguments(batch)));
    }
    return StateColumns.createBatch(batch.getRowCount(), columns);
  }

  @Override
  public void finishInput(int inputIndex) {
    policy.finishTask(tableRowCount, getGroupCount(), getTableBytes());
    flushOutput();
  }

  @Override
  public void finishPass() {
    if (reservation.getReservedBytes() > context.getMemoryShareBytes() / RETAINED_TABLE_DIVISOR) {
      flushOutput();
    }
  }

  @Override
  public void flushOutput() {
    if (tableRowCount > 0 || reservation.getReservedBytes() > 0) {
      emitTable(false);
    }
  }

  private void emitTable(boolean keepsCapacity) {
    PackedSumAggregation sums = packedSums;
    packedSums = null;
    if (sums == null) {
      table.emitGroups(false, RowBatch.TARGET_ROW_COUNT, output);
    } else {
      sums.emitGroups();
    }
    tableRowCount = 0;
    if (!keepsCapacity || sums != null || !table.tryClear()) {
      table = new AggregationTable(keyTypes, calls, policy.getExpectedGroupCount());
      reservation.resize(0);
    }
  }

  @Override
  public void close() {
    reservation.close();
  }
}
