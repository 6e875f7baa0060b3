package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.UserAggregator;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;

/** A Java aggregate over frames that start with their partition: one instance per partition. */
final class GrowingUserAggregate implements MovingAggregate {
  private final FrameArguments arguments;
  private final UserAggregator aggregator;
  private final RowCursor enteringRows;
  private final MemoryReservation reservation;

  // The instance has received the rows [start, end).
  private int start;
  private int end;

  GrowingUserAggregate(FrameArguments arguments, SortedRows rows, OperatorContext context) {
    this.arguments = arguments;
    this.aggregator = new UserAggregator(arguments.getCall(), context.getUserClassLoader());
    this.enteringRows =
        new RowCursor(rows, arguments.getColumnIndexes(), arguments::selectArguments);
    this.reservation = context.createReservation(arguments.getCall().getFunctionName());
  }

  static boolean isSupported(AggregateCall call, FrameLocator frames) {
    return !call.getClassName().isEmpty()
        && frames.hasFixedStart()
        && !frames.hasExclusion()
        && !call.getIsDistinct()
        && !call.hasFilterColumn()
        && call.getOrderCount() == 0;
  }

  @Override
  public Column aggregateFrames(Frames frames) {
    ColumnBuilder results = arguments.createResultBuilder(frames.starts().length);
    for (int index = 0; index < frames.starts().length; index++) {
      if (frames.starts()[index] != start || frames.ends()[index] < end) {
        aggregator.discardRows();
        start = frames.starts()[index];
        end = start;
      }
      for (; end < frames.ends()[index]; end++) {
        int batchRow = enteringRows.seekRow(end);
        aggregator.addRow(enteringRows.getBatch(), batchRow);
        if (batchRow == 0 || aggregator.needsReservation()) {
          reservation.resize(aggregator.getRetainedBytes());
        }
      }
      aggregator.appendResult(results);
    }
    return results.build();
  }

  @Override
  public void close() {
    reservation.close();
  }
}
