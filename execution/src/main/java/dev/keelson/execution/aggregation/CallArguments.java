package dev.keelson.execution.aggregation;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.NullMasks;
import dev.keelson.protocol.plan.AggregateCall;

/**
 * Selects an aggregate call's arguments from an operator's input. It applies a FILTER clause by
 * making the first argument NULL, which every {@link Accumulator} ignores.
 */
public final class CallArguments {
  private static final int NO_FILTER = -1;

  private final int[] columnIndexes;
  private final int filterColumnIndex;

  public CallArguments(AggregateCall call) {
    filterColumnIndex = call.hasFilterColumn() ? call.getFilterColumn() : NO_FILTER;
    columnIndexes =
        call.getArgumentColumnsCount() == 0 && call.hasFilterColumn()
            ? new int[] {filterColumnIndex}
            : ColumnIndexes.toArray(call.getArgumentColumnsList());
  }

  public RowBatch selectArguments(RowBatch input) {
    RowBatch arguments = input.selectColumns(columnIndexes);
    if (filterColumnIndex == NO_FILTER) {
      return arguments;
    }
    Column[] columns = arguments.getColumns().toArray(new Column[0]);
    columns[0] = NullMasks.maskRows(columns[0], input.getLongColumn(filterColumnIndex).getValues());
    return new RowBatch(input.getRowCount(), columns);
  }
}
