package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.AggregateCall;
import dev.keelson.spi.function.BuiltInAggregate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * COUNT, exact SUM and AVG, and MIN and MAX of 64-bit values, over a moving frame. Each row enters
 * and leaves the state once. The states become results through the function's {@link Accumulator}.
 */
final class SlidingAggregate implements WindowFunction {
  private final AggregateCall call;
  private final boolean isWide;
  private final FrameLocator frames;
  private final RowCursor enteringRows;
  private final RowCursor leavingRows;

  /** For MIN and MAX; otherwise the state is the sum. */
  private @Nullable ExtremumQueue extrema;

  private final MemoryReservation reservation;

  /** Computes all later frames once {@link #extrema} may exceed memory. */
  private final FrameAggregate fallback;

  private boolean usesFallback;

  // The state covers the rows [start, end). The sum is sum + wrapCount * 2^64, or for
  // 128-bit values the two's complement words highSum and sum, plus wrapCount * 2^128.
  private int start;
  private int end;
  private long valueCount;
  private long sum;
  private long highSum;
  private long wrapCount;

  SlidingAggregate(
      AggregateCall call,
      FrameLocator frames,
      SortedRows rows,
      List<DataType> types,
      OperatorContext context) {
    FrameArguments arguments = new FrameArguments(call);
    this.call = call;
    this.isWide =
        TypeCodec.decodeTypes(call.getArgumentTypesList()).stream()
            .anyMatch(type -> type.getLayout() == ColumnLayout.INT128);
    this.frames = frames;
    this.reservation = context.createReservation("Window frame extrema");
    this.fallback = new FrameAggregate(call, frames, rows, types, context);
    this.enteringRows =
        new RowCursor(rows, arguments.getColumnIndexes(), arguments::selectArguments);
    this.leavingRows =
        new RowCursor(rows, arguments.getColumnIndexes(), arguments::selectArguments);
    boolean isMaximum = BuiltInAggregate.getFunction(call) == BuiltInAggregate.MAX;
    this.extrema =
        isMaximum || BuiltInAggregate.getFunction(call) == BuiltInAggregate.MIN
            ? new ExtremumQueue(
                isMaximum, TypeCodec.decodeType(call.getArgumentTypes(0)), frames.hasFixedStart())
            : null;
  }

  static boolean isSupported(AggregateCall call) {
    if (!AggregateFunctions.isDecomposable(call) || call.getArgumentTypesCount() > 1) {
      return false;
    }
    DataType type =
        call.getArgumentTypesCount() == 0
            ? DataType.BIGINT
            : TypeCodec.decodeType(call.getArgumentTypes(0));
    return switch (BuiltInAggregate.getFunction(call)) {
      case COUNT -> true;
      case SUM, AVG -> !type.isFloatingPoint();
      case MIN, MAX -> type.getLayout() == ColumnLayout.LONG;
      default -> false;
    };
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    Frames located = frames.locateFrames(chunk);
    int rowCount = chunk.getRowCount();
    if (extrema != null
        && !reservation.tryResize(
            extrema.computeMaxBytes(
                located.ends()[rowCount - 1] - Math.max(end, located.starts()[0])))) {
      extrema = null;
      usesFallback = true;
      reservation.resize(0);
    }
    if (usesFallback) {
      return fallback.computeFrames(located);
    }
    long[] values = new long[rowCount];
    long[] highWords = isWide ? new long[rowCount] : null;
    long[] wrapCounts = new long[rowCount];
    long[] valueCounts = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    for (int index = 0; index < rowCount; index++) {
      moveFrame(located.starts()[index], located.ends()[index]);
      values[index] = extrema == null ? sum : extrema.getExtremum();
      nulls[index] = extrema == null ? valueCount == 0 : extrema.isEmpty();
      wrapCounts[index] = wrapCount;
      valueCounts[index] = valueCount;
      if (highWords != null) {
        highWords[index] = highSum;
      }
    }
    Column counts = new LongColumn(rowCount, valueCounts, null);
    Column results =
        highWords == null
            ? new LongColumn(rowCount, values, nulls)
            : new Int128Column(rowCount, highWords, values, nulls);
    Column wraps = new LongColumn(rowCount, wrapCounts, null);
    return switch (BuiltInAggregate.getFunction(call)) {
      case COUNT -> counts;
      case SUM -> finishStates(new RowBatch(rowCount, results, wraps));
      case AVG -> finishStates(new RowBatch(rowCount, results, wraps, counts));
      default -> results;
    };
  }

  private Column finishStates(RowBatch states) {
    int[] groupIndexes = GroupTable.createSequence(0, states.getRowCount());
    Accumulator accumulator = Accumulators.createAccumulator(call);
    accumulator.ensureCapacity(groupIndexes.length);
    accumulator.mergeStates(groupIndexes, states);
    return accumulator.gatherResults(groupIndexes, groupIndexes.length);
  }

  private void moveFrame(int newStart, int newEnd) {
    if (newStart >= end) {
      start = newStart;
      end = newStart;
      valueCount = 0;
      sum = 0;
      highSum = 0;
      wrapCount = 0;
    }
    if (extrema != null) {
      extrema.removeRowsBefore(newStart);
      start = newStart;
    }
    for (; start < newStart; start++) {
      updateState(leavingRows, start, false);
    }
    for (; end < newEnd; end++) {
      updateState(enteringRows, end, true);
    }
  }

  private void updateState(RowCursor cursor, int rowIndex, boolean isEntering) {
    int batchRow = cursor.seekRow(rowIndex);
    RowBatch arguments = cursor.getBatch();
    Column column = arguments.getColumnCount() == 0 ? null : arguments.getColumn(0);
    if (column != null && column.isNull(batchRow)) {
      return;
    }
    valueCount += isEntering ? 1 : -1;
    if (column instanceof Int128Column decimals) {
      long high = decimals.getHighWords()[batchRow];
      long low = decimals.getLowWords()[batchRow];
      addWideValue(isEntering ? high : ~high + (low == 0 ? 1 : 0), isEntering ? low : -low);
      return;
    }
    long value = column instanceof LongColumn longs ? longs.getLong(batchRow) : 0;
    if (extrema != null) {
      extrema.addRow(rowIndex, value);
      return;
    }
    long newSum = isEntering ? sum + value : sum - value;
    boolean shouldIncrease = (value > 0) == isEntering;
    if (newSum != sum && (newSum > sum) != shouldIncrease) {
      wrapCount += shouldIncrease ? 1 : -1;
    }
    sum = newSum;
  }

  private void addWideValue(long high, long low) {
    sum += low;
    long newHigh = highSum + high + (Long.compareUnsigned(sum, low) < 0 ? 1 : 0);
    if (((highSum ^ newHigh) & (high ^ newHigh)) < 0) {
      wrapCount += high < 0 ? -1 : 1;
    }
    highSum = newHigh;
  }

  @Override
  public void close() {
    reservation.close();
    fallback.close();
  }
}
