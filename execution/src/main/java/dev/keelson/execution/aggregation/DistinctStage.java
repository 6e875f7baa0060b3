package dev.keelson.execution.aggregation;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the repeated arguments of each group. While everything fits in memory, it identifies a
 * group by its index. After that it spills by the hash of the keys and the arguments, so the
 * distinct values of one group may exceed memory.
 */
final class DistinctStage implements CallStage {
  private final int[] keyColumns;
  private final CallArguments arguments;
  private final MemoryReservation reservation;
  private final SpillingAggregation spillableRows;

  /** Null once the rows have moved to {@link #spillableRows}. */
  private @Nullable DistinctValues valuesByGroup;

  /** The table whose group indexes {@link #valuesByGroup} uses. */
  private @Nullable AggregationTable groupTable;

  DistinctStage(
      int[] keyColumns, AggregateCall call, List<DataType> inputTypes, OperatorContext context) {
    this.keyColumns = keyColumns;
    this.arguments = new CallArguments(call);
    List<DataType> argumentTypes =
        ColumnIndexes.selectTypes(inputTypes, ColumnIndexes.toArray(call.getArgumentColumnsList()));
    List<DataType> types = new ArrayList<>(ColumnIndexes.selectTypes(inputTypes, keyColumns));
    types.addAll(argumentTypes);
    this.reservation = context.createReservation("Distinct aggregation");
    this.spillableRows = new SpillingAggregation(types, List.of(), context, _ -> {});
    this.valuesByGroup = new DistinctValues(argumentTypes);
    reservation.setRevocationHandler(
        () -> {
          if (groupTable != null) {
            detachTable(groupTable);
          }
        });
  }

  @Override
  public void addBatch(RowBatch input, AggregationTable table) {
    if (valuesByGroup == null) {
      addSpillableRows(input.selectColumns(keyColumns), arguments.selectArguments(input));
      return;
    }
    groupTable = table;
    valuesByGroup.addRows(table.getSelectedGroups(), arguments.selectArguments(input));
    long byteCount = valuesByGroup.getRetainedBytes();
    if (byteCount > GroupTable.MAX_RETAINED_BYTES || !reservation.tryResize(2 * byteCount)) {
      detachTable(table);
    }
  }

  private void addSpillableRows(RowBatch keys, RowBatch values) {
    List<Column> columns = new ArrayList<>(keys.getColumns());
    columns.addAll(values.getColumns());
    spillableRows
        .prepareTable()
        .selectGroups(StateColumns.createBatch(keys.getRowCount(), columns));
  }

  @Override
  public void detachTable(AggregationTable table) {
    if (valuesByGroup != null) {
      reservation.resize(reservation.getReservedBytes() / 2);
      valuesByGroup.emitValues(
          (groupIndexes, values) ->
              addSpillableRows(
                  table.gatherKeys(groupIndexes, values.getRowCount(), ArrayArena.NO_REUSE),
                  values));
      releaseValues();
    }
  }

  @Override
  public void finishTable(AggregationTable table, List<Integer> callIndexes) {
    if (valuesByGroup != null) {
      valuesByGroup.emitValues(
          (groupIndexes, values) ->
              callIndexes.forEach(
                  callIndex -> table.addArguments(callIndex, groupIndexes, values)));
      if (valuesByGroup.getRetainedBytes() <= 2 * AggregationTable.ALWAYS_REUSED_BYTES) {
        valuesByGroup.clear();
        reservation.resize(
            Math.min(reservation.getReservedBytes(), 2 * valuesByGroup.getRetainedBytes()));
        groupTable = null;
      } else {
        releaseValues();
      }
    }
  }

  @Override
  public boolean tryRestart() {
    return valuesByGroup != null;
  }

  private void releaseValues() {
    valuesByGroup = null;
    groupTable = null;
    reservation.resize(0);
  }

  @Override
  public void emitArguments(BatchConsumer output) {
    spillableRows.emitGroups(true, output);
  }

  @Override
  public void close() {
    reservation.close();
    spillableRows.close();
  }
}
