package dev.keelson.execution.window;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.AggregateOperator;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.protocol.plan.AggregateNode;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Aggregates frames with a function that has no mergeable state, such as STRING_AGG or one with
 * DISTINCT, by passing every row of every frame to an {@link AggregateOperator}, ordered as in the
 * frame.
 */
final class OrderedFrameAggregation {
  private final FrameArguments arguments;
  private final SortedRows rows;
  private final OperatorContext context;

  /** The call's columns, then the frame's index and the row's index. */
  private final List<DataType> inputTypes = new ArrayList<>();

  private final AggregateCall call;

  OrderedFrameAggregation(
      FrameArguments arguments, SortedRows rows, List<DataType> types, OperatorContext context) {
    this.arguments = arguments;
    this.rows = rows;
    this.context = context;
    for (int columnIndex : arguments.getColumnIndexes()) {
      inputTypes.add(types.get(columnIndex));
    }
    inputTypes.addAll(List.of(DataType.BIGINT, DataType.BIGINT));
    AggregateCall unordered = arguments.getCall();
    // Without an order, the aggregate sorts by its arguments, which a percentile requires.
    this.call =
        unordered.getIsDistinct()
                || RankedAggregate.PERCENTILES.contains(BuiltInAggregate.getFunction(unordered))
            ? unordered
            : unordered.toBuilder()
                .addOrder(SortKey.newBuilder().setColumnIndex(inputTypes.size() - 1))
                .build();
  }

  Column aggregateParts(List<Frames> parts) {
    DataType resultType = TypeCodec.decodeType(call.getResultType());
    ColumnBuilder results = ColumnBuilder.create(resultType.getLayout(), 0);
    // Result 0 is that of an empty frame.
    ColumnValues.appendObject(results, resultType, AggregateFunctions.isCount(call) ? 0L : null);
    int[] resultIndexes = new int[parts.getFirst().starts().length];
    BatchConsumer collector =
        batch -> {
          for (int index = 0; index < batch.getRowCount(); index++) {
            resultIndexes[(int) batch.getLongColumn(0).getLong(index)] =
                results.getRowCount() + index;
          }
          results.appendRange(batch.getColumn(1), 0, batch.getRowCount());
        };
    AggregateNode node =
        AggregateNode.newBuilder().addKeyColumns(inputTypes.size() - 2).addCalls(call).build();
    try (Operator operator = AggregateOperator.create(node, inputTypes, context, collector)) {
      RangeBatcher batcher =
          new RangeBatcher(
              rows.getChunkRowCount(),
              (frameIndexes, rowIndexes, count) -> {
                context.checkCancellation();
                RowBatch columns = rows.gatherRows(arguments.getColumnIndexes(), rowIndexes, count);
                operator.addBatch(
                    0,
                    RowBatches.appendColumns(
                        columns, toColumn(frameIndexes, count), toColumn(rowIndexes, count)));
              });
      parts.forEach(batcher::addFrames);
      batcher.flushRanges();
      operator.finishInput(0);
    }
    return results.build().gather(resultIndexes, 0, resultIndexes.length);
  }

  private static Column toColumn(int[] values, int count) {
    return new LongColumn(count, Arrays.stream(values, 0, count).asLongStream().toArray(), null);
  }
}
