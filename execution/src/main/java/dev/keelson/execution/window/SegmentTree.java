package dev.keelson.execution.window;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.aggregation.Accumulator;
import dev.keelson.execution.sort.SortedRows;
import java.util.ArrayList;
import java.util.List;

/**
 * The aggregate states of aligned ranges of 16, 256, ... rows, so that a frame merges a number of
 * states that is logarithmic in its length. Accumulators are exact, so the result equals that of
 * the rows. If the states exceed memory, the smallest ranges are longer.
 */
final class SegmentTree implements AutoCloseable {
  private static final int FAN_OUT = 16;
  private static final int LEAF_GROWTH_FACTOR = 4;

  private final FrameArguments arguments;
  private final SortedRows rows;
  private final OperatorContext context;
  private final MemoryReservation reservation;
  private final List<Integer> levelOffsets = new ArrayList<>();

  /** One group per node: those of level 0, which cover rows, then those of level 1, and so on. */
  private Accumulator nodes;

  /** The rows that a node of level 0 covers. */
  private int leafRowCount = FAN_OUT;

  SegmentTree(FrameArguments arguments, SortedRows rows, OperatorContext context) {
    this.arguments = arguments;
    this.rows = rows;
    this.context = context;
    this.reservation = context.createReservation("Window frame states");
    this.nodes = FrameAggregate.createAccumulator(arguments.getCall());
    while (!tryBuildLevels()) {
      nodes = FrameAggregate.createAccumulator(arguments.getCall());
      levelOffsets.clear();
      leafRowCount = Math.clamp((long) LEAF_GROWTH_FACTOR * leafRowCount, 0, Integer.MAX_VALUE);
    }
  }

  /** Returns false as soon as the states exceed memory. A tree without nodes needs none. */
  private boolean tryBuildLevels() {
    int nodeCount = rows.getRowCount() / leafRowCount;
    RangeBatcher batcher = new RangeBatcher(rows.getChunkRowCount(), this::addLeafRows);
    int childOffset = 0;
    int childCount = leafRowCount;
    for (int offset = 0; nodeCount > 0; offset += nodeCount, nodeCount /= FAN_OUT) {
      levelOffsets.add(offset);
      int stepNodeCount = Math.max(1, rows.getChunkRowCount() / childCount);
      for (int node = 0; node < nodeCount; node++) {
        if (node % stepNodeCount == 0) {
          nodes.ensureCapacity(offset + Math.min(nodeCount, node + stepNodeCount));
          // The next step may double the arrays.
          if (!reservation.tryResize(2 * nodes.getRetainedBytes())) {
            return false;
          }
        }
        batcher.addRange(
            offset + node, childOffset + node * childCount, childOffset + (node + 1) * childCount);
      }
      batcher.flushRanges();
      batcher = createNodeBatcher(nodes);
      childOffset = offset;
      childCount = FAN_OUT;
    }
    reservation.resize(nodes.getRetainedBytes());
    return true;
  }

  private void addLeafRows(int[] nodeIndexes, int[] rowIndexes, int count) {
    context.checkCancellation();
    RowBatch columns = rows.gatherRows(arguments.getColumnIndexes(), rowIndexes, count);
    nodes.addRows(nodeIndexes, arguments.selectArguments(columns));
  }

  /** Merges the nodes within frame {@code g} into group {@code g}, and passes on the other rows. */
  void addFrames(Frames frames, RangeBatcher rowBatcher, Accumulator accumulator) {
    RangeBatcher nodeBatcher = createNodeBatcher(accumulator);
    for (int groupIndex = 0; groupIndex < frames.starts().length; groupIndex++) {
      int start = frames.starts()[groupIndex];
      int end = frames.ends()[groupIndex];
      RangeBatcher batcher = rowBatcher;
      int offset = 0;
      int childCount = leafRowCount;
      for (int level = 0; Math.ceilDiv(start, childCount) < end / childCount; level++) {
        int parentStart = Math.ceilDiv(start, childCount);
        int parentEnd = end / childCount;
        batcher.addRange(groupIndex, offset + start, offset + parentStart * childCount);
        batcher.addRange(groupIndex, offset + parentEnd * childCount, offset + end);
        start = parentStart;
        end = parentEnd;
        batcher = nodeBatcher;
        offset = levelOffsets.get(level);
        childCount = FAN_OUT;
      }
      batcher.addRange(groupIndex, offset + start, offset + end);
    }
    nodeBatcher.flushRanges();
  }

  private RangeBatcher createNodeBatcher(Accumulator target) {
    return new RangeBatcher(
        rows.getChunkRowCount(),
        (groupIndexes, nodeIndexes, count) ->
            target.mergeStates(
                groupIndexes,
                new RowBatch(
                    count, nodes.gatherStates(nodeIndexes, count).toArray(Column[]::new))));
  }

  @Override
  public void close() {
    reservation.close();
  }
}
