package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.ArrayList;
import java.util.List;

/**
 * Removes the repeated arguments of each group. It spills by the hash of the keys and the
 * arguments, so the distinct values of one group may exceed memory.
 */
final class DistinctStage implements CallStage {
  private final int[] keyColumns;
  private final CallArguments arguments;
  private final SpillingAggregation distinctRows;

  DistinctStage(
      int[] keyColumns, AggregateCall call, List<DataType> inputTypes, OperatorContext context) {
    this.keyColumns = keyColumns;
    this.arguments = new CallArguments(call);
    List<DataType> types = new ArrayList<>(ColumnIndexes.selectTypes(inputTypes, keyColumns));
    call.getArgumentColumnsList().forEach(column -> types.add(inputTypes.get(column)));
    this.distinctRows = new SpillingAggregation(types, List.of(), context);
  }

  @Override
  public void addBatch(RowBatch input) {
    List<Column> columns = new ArrayList<>(input.selectColumns(keyColumns).getColumns());
    columns.addAll(arguments.selectArguments(input).getColumns());
    distinctRows
        .prepareTable()
        .selectGroups(StateColumns.createBatch(input.getRowCount(), columns));
  }

  @Override
  public void emitArguments(BatchConsumer output) {
    distinctRows.emitGroups(true, output);
  }

  @Override
  public void close() {
    distinctRows.close();
  }
}
