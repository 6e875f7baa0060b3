package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.aggregation.RetractableAccumulator;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Any aggregate function over any frame. Each distinct frame of a chunk becomes a group. A function
 * with mergeable states reads most of a long frame from a {@link SegmentTree}. Another one is a
 * {@link MovingAggregate} if possible, and otherwise reads every row of every frame.
 */
final class FrameAggregate implements WindowFunction {
  /** Balances the cost of a lane's first frame against that of a step. */
  private static final int FRAMES_PER_LANE = 64;

  private static final int MAX_READS_PER_ROW = 64;

  private final FrameArguments arguments;
  private final FrameLocator frames;
  private final SortedRows rows;
  private final List<DataType> types;
  private final OperatorContext context;
  private @Nullable MovingAggregate movingAggregate;

  /** The frame rows to read before the next request for the memory of a {@link RankedAggregate}. */
  private long remainingReadCount;

  private @Nullable SegmentTree tree;

  // The last frame of the previous chunk, which in a large partition is often the next one too.
  private int lastStart;
  private int lastEnd;
  private @Nullable Column lastResult;

  FrameAggregate(
      AggregateCall call,
      FrameLocator frames,
      SortedRows rows,
      List<DataType> types,
      OperatorContext context) {
    this.arguments = new FrameArguments(call);
    this.frames = frames;
    this.rows = rows;
    this.types = types;
    this.context = context;
    this.movingAggregate = createMovingAggregate(false);
    this.remainingReadCount = (long) MAX_READS_PER_ROW * rows.getRowCount();
  }

  private @Nullable MovingAggregate createMovingAggregate(boolean mayExceedShare) {
    if (!frames.hasExclusion() && frames.isWholePartition()) {
      return null;
    }
    if (GrowingUserAggregate.isSupported(arguments.getCall(), frames)) {
      return new GrowingUserAggregate(arguments, rows, context);
    }
    return RankedAggregate.isSupported(arguments.getCall())
        ? RankedAggregate.tryCreate(arguments, rows, types, context, mayExceedShare).orElse(null)
        : null;
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    return frames.hasExclusion()
        ? aggregateFramesWithExclusion(frames.locateFrameParts(chunk))
        : computeFrames(frames.locateFrames(chunk));
  }

  /** Returns the result of each frame. The frames follow those of the previous call. */
  Column computeFrames(Frames located) {
    int rowCount = located.starts().length;
    if (lastResult != null
        && frames.isMonotonic()
        && located.starts()[rowCount - 1] == lastStart
        && located.ends()[rowCount - 1] == lastEnd) {
      return RowBatches.repeatRow(lastResult, 0, rowCount);
    }
    int[] groupIndexes = new int[rowCount];
    Frames groups = findDistinctFrames(located, groupIndexes);
    Column results = aggregateDistinctFrames(groups);
    lastStart = located.starts()[rowCount - 1];
    lastEnd = located.ends()[rowCount - 1];
    lastResult = results.slice(groupIndexes[rowCount - 1], 1);
    return results.gather(groupIndexes, 0, rowCount);
  }

  /**
   * Long frames justify memory beyond the task's share, because reading them takes quadratic time.
   */
  private void countReads(Frames groups) {
    if (movingAggregate != null || AggregateFunctions.isDecomposable(arguments.getCall())) {
      return;
    }
    for (int index = 0; index < groups.starts().length; index++) {
      remainingReadCount -= Math.max(0, groups.ends()[index] - groups.starts()[index]);
    }
    if (remainingReadCount < 0) {
      remainingReadCount = (long) MAX_READS_PER_ROW * rows.getRowCount();
      movingAggregate = createMovingAggregate(true);
    }
  }

  private Column aggregateFramesWithExclusion(List<Frames> parts) {
    parts.forEach(this::countReads);
    return movingAggregate instanceof RankedAggregate ranked
        ? ranked.aggregateParts(parts)
        : aggregateParts(parts);
  }

  private Column aggregateDistinctFrames(Frames groups) {
    countReads(groups);
    if (movingAggregate != null) {
      return movingAggregate.aggregateFrames(groups);
    }
    return isRetractable(arguments.getCall()) && frames.isMonotonic()
        ? slideFrames(groups)
        : aggregateParts(List.of(groups));
  }

  private static Frames findDistinctFrames(Frames located, int[] groupIndexes) {
    int[] starts = located.starts();
    int[] ends = located.ends();
    int[] groupStarts = new int[starts.length];
    int[] groupEnds = new int[starts.length];
    groupStarts[0] = starts[0];
    groupEnds[0] = ends[0];
    int groupIndex = 0;
    for (int index = 1; index < starts.length; index++) {
      int changedBits = (starts[index - 1] ^ starts[index]) | (ends[index - 1] ^ ends[index]);
      groupIndex += -changedBits >>> 31;
      groupStarts[groupIndex] = starts[index];
      groupEnds[groupIndex] = ends[index];
      groupIndexes[index] = groupIndex;
    }
    return new Frames(
        Arrays.copyOf(groupStarts, groupIndex + 1), Arrays.copyOf(groupEnds, groupIndex + 1));
  }

  private static boolean isRetractable(AggregateCall call) {
    return AggregateFunctions.isDecomposable(call) && Accumulators.isRetractable(call);
  }

  /** Creates an accumulator whose states are compatible with those of {@link #slideFrames}. */
  static Accumulator createAccumulator(AggregateCall call) {
    return isRetractable(call)
        ? Accumulators.createRetractable(call)
        : Accumulators.createAccumulator(call);
  }

  /** Aggregates, for each index, the rows at that index of all {@code parts}. */
  private Column aggregateParts(List<Frames> parts) {
    if (!AggregateFunctions.isDecomposable(arguments.getCall())) {
      return new OrderedFrameAggregation(arguments, rows, types, context).aggregateParts(parts);
    }
    int frameCount = parts.getFirst().starts().length;
    Accumulator accumulator = createAccumulator(arguments.getCall());
    parts.forEach(part -> accumulateFrames(part, accumulator));
    return accumulator.gatherResults(GroupTable.createSequence(0, frameCount), frameCount);
  }

  /**
   * Divides the frames into lanes of consecutive ones, each with one state. A step moves all lanes
   * to their next frame, by adding and removing rows in batches.
   */
  private Column slideFrames(Frames frames) {
    int[] starts = frames.starts();
    int[] ends = frames.ends();
    int laneCount = Math.ceilDiv(starts.length, FRAMES_PER_LANE);
    int[] lanes = GroupTable.createSequence(0, laneCount);
    RetractableAccumulator accumulator = Accumulators.createRetractable(arguments.getCall());
    accumulateFrames(
        new Frames(
            Arrays.stream(lanes).map(lane -> starts[lane * FRAMES_PER_LANE]).toArray(),
            Arrays.stream(lanes).map(lane -> ends[lane * FRAMES_PER_LANE]).toArray()),
        accumulator);
    RangeBatcher enteringRows = createRowBatcher(accumulator::addRows);
    RangeBatcher leavingRows = createRowBatcher(accumulator::removeRows);
    ColumnBuilder results = arguments.createResultBuilder(starts.length);
    int[] resultIndexes = new int[starts.length];
    for (int step = 0; step < Math.min(FRAMES_PER_LANE, starts.length); step++) {
      int activeCount = Math.ceilDiv(starts.length - step, FRAMES_PER_LANE);
      for (int lane = 0; lane < activeCount; lane++) {
        int frame = lane * FRAMES_PER_LANE + step;
        resultIndexes[frame] = results.getRowCount() + lane;
        if (step > 0) {
          enteringRows.addRange(lane, Math.max(ends[frame - 1], starts[frame]), ends[frame]);
          leavingRows.addRange(lane, starts[frame - 1], Math.min(starts[frame], ends[frame - 1]));
        }
      }
      enteringRows.flushRanges();
      leavingRows.flushRanges();
      results.appendRange(accumulator.gatherResults(lanes, activeCount), 0, activeCount);
    }
    return results.build().gather(resultIndexes, 0, starts.length);
  }

  private RangeBatcher createRowBatcher(BiConsumer<int[], RowBatch> consumer) {
    return new RangeBatcher(
        rows.getChunkRowCount(),
        (groupIndexes, rowIndexes, count) -> {
          context.checkCancellation();
          RowBatch columns = rows.gatherRows(arguments.getColumnIndexes(), rowIndexes, count);
          consumer.accept(groupIndexes, arguments.selectArguments(columns));
        });
  }

  /** Adds the rows of frame {@code g} to group {@code g}. */
  private void accumulateFrames(Frames groups, Accumulator accumulator) {
    accumulator.ensureCapacity(groups.starts().length);
    RangeBatcher rowBatcher = createRowBatcher(accumulator::addRows);
    if (tree == null) {
      tree = new SegmentTree(arguments, rows, context);
    }
    tree.addFrames(groups, rowBatcher, accumulator);
    rowBatcher.flushRanges();
  }

  @Override
  public void close() {
    if (tree != null) {
      tree.close();
    }
    if (movingAggregate != null) {
      movingAggregate.close();
    }
  }
}
