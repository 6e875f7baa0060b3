package dev.keelson.execution.window;

import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.CallArguments;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.SortKey;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An aggregate call that is rebound to a batch of only the columns that it reads. */
final class FrameArguments {
  private final int[] columnIndexes;
  private final AggregateCall call;
  private final CallArguments arguments;
  private @Nullable Accumulator accumulator;

  FrameArguments(AggregateCall inputCall) {
    List<Integer> columns = new ArrayList<>(inputCall.getArgumentColumnsList());
    AggregateCall.Builder builder = inputCall.toBuilder().clearArgumentColumns().clearOrder();
    for (int index = 0; index < columns.size(); index++) {
      builder.addArgumentColumns(index);
    }
    if (inputCall.hasFilterColumn()) {
      builder.setFilterColumn(columns.size());
      columns.add(inputCall.getFilterColumn());
    }
    for (SortKey key : inputCall.getOrderList()) {
      builder.addOrder(key.toBuilder().setColumnIndex(columns.size()));
      columns.add(key.getColumnIndex());
    }
    this.columnIndexes = ColumnIndexes.toArray(columns);
    this.call = builder.build();
    this.arguments = new CallArguments(call);
  }

  /** Returns the input columns to read. */
  int[] getColumnIndexes() {
    return columnIndexes;
  }

  AggregateCall getCall() {
    return call;
  }

  /** Returns an accumulator without groups, which is valid until the next call. */
  Accumulator acquireAccumulator() {
    if (accumulator == null || !accumulator.tryClear()) {
      accumulator = Accumulators.createAccumulator(call);
    }
    return accumulator;
  }

  ColumnBuilder createResultBuilder(int rowCount) {
    return ColumnBuilder.create(TypeCodec.decodeType(call.getResultType()).getLayout(), rowCount);
  }

  /** Turns the columns that were read into an accumulator's arguments. */
  RowBatch selectArguments(RowBatch columns) {
    return arguments.selectArguments(columns);
  }
}
