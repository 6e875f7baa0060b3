package dev.keelson.execution.aggregation;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.sort.ExternalSorter;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Computes a call that depends on the order of its rows. It sorts them by the keys, the call's
 * order and the arguments, so the result depends only on their multiset, and emits one result per
 * group.
 */
public final class OrderedStage implements CallStage {
  private final AggregateCall call;
  private final int keyCount;

  /** The keys, the arguments, then the columns that only the order reads. */
  private final int[] inputColumns;

  private final SortOrder keyOrder;
  private final SortOrder rowOrder;
  private final RowAggregator aggregator;
  private final RowBatchBuilder results;
  private final ExternalSorter sorter;
  private final MemoryReservation reservation;

  /** Its last row precedes the batch that is being aggregated. */
  private @Nullable RowBatch previousRows;

  OrderedStage(
      int[] keyColumns, AggregateCall call, List<DataType> inputTypes, OperatorContext context) {
    this.call = call;
    this.keyCount = keyColumns.length;
    List<Integer> columns = new ArrayList<>(IntStream.of(keyColumns).boxed().toList());
    columns.addAll(call.getArgumentColumnsList());
    List<SortKey> sortKeys = new ArrayList<>(createSortKeys(0, keyCount));
    for (SortKey key : getOrder(call)) {
      if (!columns.contains(key.getColumnIndex())) {
        columns.add(key.getColumnIndex());
      }
      sortKeys.add(key.toBuilder().setColumnIndex(columns.indexOf(key.getColumnIndex())).build());
    }
    sortKeys.addAll(createSortKeys(keyCount, keyCount + call.getArgumentColumnsCount()));
    this.inputColumns = ColumnIndexes.toArray(columns);
    List<DataType> types = ColumnIndexes.selectTypes(inputTypes, inputColumns);
    this.keyOrder = new SortOrder(sortKeys.subList(0, keyCount), types);
    this.rowOrder = new SortOrder(sortKeys, types);
    this.aggregator = createAggregator(call, context);
    List<DataType> resultTypes = new ArrayList<>(types.subList(0, keyCount));
    resultTypes.add(TypeCodec.decodeType(call.getResultType()));
    this.results = RowBatchBuilder.forTypes(resultTypes, 0);
    this.sorter = new ExternalSorter(call.getFunctionName(), types, rowOrder, context);
    this.reservation = context.createReservation(call.getFunctionName());
  }

  private static RowAggregator createAggregator(AggregateCall call, OperatorContext context) {
    if (!call.getClassName().isEmpty()) {
      return new UserAggregator(call, context.getUserClassLoader());
    }
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    List<DataType> argumentTypes = TypeCodec.decodeTypes(call.getArgumentTypesList());
    return switch (function) {
      case STRING_AGG, ARRAY_AGG -> new ConcatenatingAggregator(function);
      case MODE, MAX_BY, MIN_BY ->
          new SelectingAggregator(function == BuiltInAggregate.MODE, argumentTypes);
      default -> new PercentileAggregator(new Percentile(call), context);
    };
  }

  /** Returns the call's order, unless its function defines one. */
  public static List<SortKey> getOrder(AggregateCall call) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    return switch (function) {
      case MEDIAN, MODE, MAX_BY, MIN_BY ->
          List.of(
              SortKey.newBuilder()
                  .setColumnIndex(call.getArgumentColumnsList().getLast())
                  .setIsDescending(function == BuiltInAggregate.MAX_BY)
                  .build());
      default -> call.getOrderList();
    };
  }

  private static List<SortKey> createSortKeys(int startColumn, int endColumn) {
    return IntStream.range(startColumn, endColumn)
        .mapToObj(column -> SortKey.newBuilder().setColumnIndex(column).build())
        .toList();
  }

  /** Returns the call that keeps the one result per group of {@code call}. */
  static AggregateCall createResultCall(AggregateCall call) {
    return AggregateCall.newBuilder()
        .setFunctionName(BuiltInAggregate.ANY_VALUE.getPlanName())
        .addArgumentTypes(call.getResultType())
        .setResultType(call.getResultType())
        .build();
  }

  @Override
  public void addBatch(RowBatch input, AggregationTable table) {
    RowBatch rows = input.selectColumns(inputColumns);
    if (call.hasFilterColumn()) {
      long[] conditions = input.getLongColumn(call.getFilterColumn()).getValues();
      int[] rowIndexes =
          IntStream.range(0, rows.getRowCount()).filter(row -> conditions[row] != 0).toArray();
      rows = rows.gather(rowIndexes, 0, rowIndexes.length);
    }
    if (rows.getRowCount() > 0) {
      sorter.addBatch(rows);
    }
  }

  @Override
  public void emitArguments(BatchConsumer output) {
    sorter.drainRows(Long.MAX_VALUE, rows -> aggregateRows(rows, output));
    if (previousRows != null) {
      finishGroup(previousRows, previousRows.getRowCount() - 1);
      output.addBatch(results.build());
    }
  }

  private void aggregateRows(RowBatch rows, BatchConsumer output) {
    RowBatch arguments = StateColumns.sliceColumns(rows, keyCount, call.getArgumentColumnsCount());
    boolean isOneGroup = keyOrder.compareRows(rows, 0, rows, rows.getRowCount() - 1) == 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      RowBatch previous = row > 0 ? rows : previousRows;
      if (previous != null) {
        int previousRow = (row > 0 ? row : previous.getRowCount()) - 1;
        if ((row == 0 || !isOneGroup)
            && keyOrder.compareRows(previous, previousRow, rows, row) != 0) {
          finishGroup(previous, previousRow);
        } else if (call.getIsDistinct()
            && rowOrder.compareRows(previous, previousRow, rows, row) == 0) {
          continue;
        }
      }
      aggregator.addRow(arguments, row);
      if (aggregator.needsReservation()) {
        updateReservation();
      }
    }
    previousRows = rows;
    updateReservation();
    if (results.isFull() || results.getRetainedBytes() > RowBatch.TARGET_BYTE_COUNT) {
      output.addBatch(results.build());
    }
  }

  private void updateReservation() {
    reservation.resize(aggregator.getRetainedBytes() + results.getRetainedBytes());
  }

  private void finishGroup(RowBatch rows, int rowIndex) {
    for (int column = 0; column < keyCount; column++) {
      results.getColumnBuilder(column).appendRow(rows.getColumn(column), rowIndex);
    }
    aggregator.finishGroup(results.getColumnBuilder(keyCount));
    results.finishRow();
  }

  @Override
  public void close() {
    reservation.close();
    sorter.close();
  }
}
