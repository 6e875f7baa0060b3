package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.aggregation.Accumulators;
import dev.keelson.execution.aggregation.AggregateFunctions;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.AggregateCall;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Any aggregate function over any frame. Each distinct frame of a chunk becomes a group. A function
 * with mergeable states reads most of a long frame from a {@link SegmentTree}.
 */
final class FrameAggregate implements WindowFunction {
  private final FrameArguments arguments;
  private final FrameLocator frames;
  private final SortedRows rows;
  private final List<DataType> types;
  private final OperatorContext context;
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
  }

  @Override
  public Column computeChunk(Chunk chunk) {
    Frames located = frames.locateFrames(chunk);
    int rowCount = chunk.getRowCount();
    if (lastResult != null
        && located.starts()[rowCount - 1] == lastStart
        && located.ends()[rowCount - 1] == lastEnd) {
      return RowBatches.repeatRow(lastResult, 0, rowCount);
    }
    int[] groupIndexes = new int[rowCount];
    Frames groups = findDistinctFrames(located, groupIndexes);
    Column results =
        AggregateFunctions.isDecomposable(arguments.getCall())
            ? accumulateFrames(groups)
            : new OrderedFrameAggregation(arguments, rows, types, context).aggregateFrames(groups);
    lastStart = located.starts()[rowCount - 1];
    lastEnd = located.ends()[rowCount - 1];
    lastResult = results.slice(groupIndexes[rowCount - 1], 1);
    return results.gather(groupIndexes, 0, rowCount);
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
      groupIndex += ((starts[index - 1] - starts[index]) | (ends[index - 1] - ends[index])) >>> 31;
      groupStarts[groupIndex] = starts[index];
      groupEnds[groupIndex] = ends[index];
      groupIndexes[index] = groupIndex;
    }
    return new Frames(
        Arrays.copyOf(groupStarts, groupIndex + 1), Arrays.copyOf(groupEnds, groupIndex + 1));
  }

  private Column accumulateFrames(Frames groups) {
    int groupCount = groups.starts().length;
    Accumulator accumulator = Accumulators.createAccumulator(arguments.getCall());
    accumulator.ensureCapacity(groupCount);
    RangeBatcher rowBatcher =
        new RangeBatcher(
            rows.getChunkRowCount(),
            (groupIndexes, rowIndexes, count) -> {
              context.checkCancellation();
              RowBatch columns = rows.gatherRows(arguments.getColumnIndexes(), rowIndexes, count);
              accumulator.addRows(groupIndexes, arguments.selectArguments(columns));
            });
    if (tree == null) {
      tree = new SegmentTree(arguments, rows, context);
    }
    tree.addFrames(groups, rowBatcher, accumulator);
    rowBatcher.flushRanges();
    return accumulator.gatherResults(GroupTable.createSequence(0, groupCount), groupCount);
  }

  @Override
  public void close() {
    if (tree != null) {
      tree.close();
    }
  }
}
