package dev.keelson.execution.window;

import dev.keelson.columnar.ArrayArena;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Int128Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongRanges;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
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
  private final SortedRows rows;
  private final FrameArguments arguments;
  private final PrefixSums enteringSums = new PrefixSums();
  private final PrefixSums leavingSums = new PrefixSums();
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
    this.arguments = new FrameArguments(call);
    this.rows = rows;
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

  static boolean isSupported(AggregateCall call, SortedRows rows) {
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
      case MIN, MAX ->
          type.getLayout() == ColumnLayout.LONG
              || (type.getLayout() == ColumnLayout.INT128
                  && hasNarrowValues(rows, call.getArgumentColumns(0)));
      default -> false;
    };
  }

  private static boolean hasNarrowValues(SortedRows rows, int column) {
    ArrayArena arena = ArrayArena.createReusing();
    boolean areNarrow = true;
    for (int start = 0; areNarrow && start < rows.getRowCount(); start += rows.getChunkRowCount()) {
      RowBatch batch =
          rows.readRange(
              new int[] {column},
              start,
              Math.min(rows.getChunkRowCount(), rows.getRowCount() - start),
              arena);
      areNarrow = ((Int128Column) batch.getColumn(0)).tryNarrowValues() != null;
      arena.releaseArrays();
    }
    return areNarrow;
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
    if (extrema == null && tryLoadSums(located, chunk.getArena())) {
      return subtractSums(located, chunk.getArena());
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
        highWords[index] = extrema == null ? highSum : values[index] >> 63;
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

  /** Loads the rows that enter and leave the frames, if they are few and every sum fits 64 bits. */
  private boolean tryLoadSums(Frames located, ArrayArena arena) {
    int lastStart = located.starts()[located.starts().length - 1];
    int lastEnd = located.ends()[located.ends().length - 1];
    if (Math.max(lastStart - start, lastEnd - end) > 2 * rows.getChunkRowCount()
        || wrapCount != 0
        || (isWide && highSum != sum >> 63)) {
      return false;
    }
    boolean countsOnly = BuiltInAggregate.getFunction(call) == BuiltInAggregate.COUNT;
    return Math.abs((double) sum)
            + enteringSums.loadRows(rows, arguments, end, lastEnd, countsOnly, arena)
            + leavingSums.loadRows(rows, arguments, start, lastStart, countsOnly, arena)
        <= LongRanges.MAX_SAFE_MAGNITUDE;
  }

  /**
   * Computes each frame as the difference of two prefix sums, and moves the state to the last one.
   */
  private Column subtractSums(Frames located, ArrayArena arena) {
    int[] starts = located.starts();
    int[] ends = located.ends();
    int rowCount = starts.length;
    long[] sums = arena.allocateLongs(rowCount);
    long[] counts = arena.allocateLongs(rowCount);
    long emptyFrameSigns = 0;
    for (int index = 0; index < rowCount; index++) {
      sums[index] = sum + enteringSums.getSum(ends[index]) - leavingSums.getSum(starts[index]);
      counts[index] =
          valueCount + enteringSums.getCount(ends[index]) - leavingSums.getCount(starts[index]);
      emptyFrameSigns |= counts[index] - 1;
    }
    start = starts[rowCount - 1];
    end = ends[rowCount - 1];
    sum = sums[rowCount - 1];
    highSum = sum >> 63;
    valueCount = counts[rowCount - 1];
    boolean[] nulls = emptyFrameSigns < 0 ? new boolean[rowCount] : null;
    for (int index = 0; nulls != null && index < rowCount; index++) {
      nulls[index] = counts[index] == 0;
    }
    return finishSums(
        new LongColumn(rowCount, sums, nulls), new LongColumn(rowCount, counts, null), arena);
  }

  private Column finishSums(LongColumn sums, LongColumn counts, ArrayArena arena) {
    BuiltInAggregate function = BuiltInAggregate.getFunction(call);
    if (function == BuiltInAggregate.COUNT) {
      return counts;
    }
    int rowCount = sums.getRowCount();
    DataType type = TypeCodec.decodeType(call.getResultType());
    boolean isResult =
        function == BuiltInAggregate.SUM
            && type.scale() == TypeCodec.decodeType(call.getArgumentTypes(0)).scale();
    if (isResult && type.equals(DataType.BIGINT)) {
      return sums;
    }
    Column wideSums = Int128Column.widenValues(rowCount, sums.getValues(), sums.getNulls(), arena);
    if (isResult && type.getLayout() == ColumnLayout.INT128) {
      return wideSums;
    }
    RowBatch states =
        new RowBatch(
            rowCount, isWide ? wideSums : sums, new LongColumn(rowCount, new long[rowCount], null));
    return finishStates(
        function == BuiltInAggregate.SUM ? states : RowBatches.appendColumns(states, counts));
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
    RowBatch batch = cursor.getBatch();
    Column column = batch.getColumnCount() == 0 ? null : batch.getColumn(0);
    if (column != null && column.isNull(batchRow)) {
      return;
    }
    valueCount += isEntering ? 1 : -1;
    if (column instanceof Int128Column decimals) {
      long high = decimals.getHighWords()[batchRow];
      long low = decimals.getLowWords()[batchRow];
      if (extrema != null) {
        extrema.addRow(rowIndex, low);
      } else {
        addWideValue(isEntering ? high : ~high + (low == 0 ? 1 : 0), isEntering ? low : -low);
      }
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
