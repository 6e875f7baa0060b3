package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.ArrayGrowth;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Removes the repeated arguments of each group. It spills by the hash of the keys and the
 * arguments, so the distinct values of one group may exceed memory.
 */
final class DistinctStage implements CallStage {
  private static final int CLUSTERING_SAMPLE_ROW_COUNT = 1 << 14;

  private final int[] keyColumns;
  private final CallArguments arguments;
  private final SpillingAggregation distinctRows;
  private final MemoryReservation reservation;

  /** Takes the place of {@link #distinctRows} for the groups that it can. */
  private @Nullable FirstRunValues firstRuns;

  private int[] rejectedRows = new int[0];
  private long inputRowCount;
  private long rejectedRowCount;

  DistinctStage(
      int[] keyColumns, AggregateCall call, List<DataType> inputTypes, OperatorContext context) {
    this.keyColumns = keyColumns;
    this.arguments = new CallArguments(call);
    List<DataType> types = new ArrayList<>(ColumnIndexes.selectTypes(inputTypes, keyColumns));
    call.getArgumentColumnsList().forEach(column -> types.add(inputTypes.get(column)));
    this.distinctRows = new SpillingAggregation(types, List.of(), context, _ -> {});
    this.reservation = context.createReservation("Distinct aggregation");
    if (call.getArgumentColumnsCount() == 1 && types.getLast().getLayout() == ColumnLayout.LONG) {
      firstRuns = new FirstRunValues();
    }
  }

  @Override
  public void addBatch(RowBatch input, AggregationTable table) {
    RowBatch keys = input.selectColumns(keyColumns);
    RowBatch values = arguments.selectArguments(input);
    if (firstRuns == null) {
      addRows(keys, values);
      return;
    }
    rejectedRows = ArrayGrowth.ensureLength(rejectedRows, input.getRowCount());
    int count = firstRuns.addRows(table.getSelectedGroups(), values.getLongColumn(0), rejectedRows);
    addRows(keys.gather(rejectedRows, 0, count), values.gather(rejectedRows, 0, count));
    rejectedRowCount += count;
    inputRowCount += input.getRowCount();
    boolean isClustered = rejectedRowCount <= inputRowCount / 2 + CLUSTERING_SAMPLE_ROW_COUNT;
    if (!isClustered || !reservation.tryResize(2 * firstRuns.getRetainedBytes())) {
      detachTable(table);
    }
  }

  private void addRows(RowBatch keys, RowBatch values) {
    if (keys.getRowCount() > 0) {
      List<Column> columns = new ArrayList<>(keys.getColumns());
      columns.addAll(values.getColumns());
      distinctRows
          .prepareTable()
          .selectGroups(StateColumns.createBatch(keys.getRowCount(), columns));
    }
  }

  @Override
  public void detachTable(AggregationTable table) {
    releaseFirstRuns(table, (groupIndexes, values) -> hashValues(table, groupIndexes, values));
  }

  @Override
  public void finishTable(AggregationTable table, List<Integer> callIndexes) {
    releaseFirstRuns(
        table,
        (groupIndexes, values) -> {
          for (int callIndex : callIndexes) {
            table.addArguments(callIndex, groupIndexes, new RowBatch(values.getRowCount(), values));
          }
        });
  }

  private void releaseFirstRuns(
      AggregationTable table, FirstRunValues.ValueConsumer completeOutput) {
    if (firstRuns != null) {
      firstRuns.emitValues(
          completeOutput, (groupIndexes, values) -> hashValues(table, groupIndexes, values));
      firstRuns = null;
      reservation.resize(0);
    }
  }

  private void hashValues(AggregationTable table, int[] groupIndexes, LongColumn values) {
    int rowCount = values.getRowCount();
    addRows(table.gatherKeys(groupIndexes, rowCount), new RowBatch(rowCount, values));
  }

  @Override
  public void emitArguments(BatchConsumer output) {
    distinctRows.emitGroups(true, output);
  }

  @Override
  public void close() {
    reservation.close();
    distinctRows.close();
  }
}
