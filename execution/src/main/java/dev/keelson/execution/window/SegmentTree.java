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
 * the rows.
 */
final class SegmentTree implements AutoCloseable {
  private static final int FAN_OUT = 16;

  private final int chunkRowCount;
  private final MemoryReservation reservation;

  /** One group per node: those of level 0, which cover rows, then those of level 1, and so on. */
  private final Accumulator nodes;

  private final List<Integer> levelOffsets = new ArrayList<>();

  SegmentTree(FrameArguments arguments, SortedRows rows, OperatorContext context) {
    this.chunkRowCount = rows.getChunkRowCount();
    this.reservation = context.createReservation("Window frame states");
    this.nodes = FrameAggregate.createAccumulator(arguments.getCall());
    int nodeCount = rows.getRowCount() / FAN_OUT;
    nodes.ensureCapacity(nodeCount + nodeCount / (FAN_OUT - 1) + 1);
    reservation.resize(nodes.getRetainedBytes());
    RangeBatcher batcher =
        new RangeBatcher(
            chunkRowCount,
            (nodeIndexes, rowIndexes, count) -> {
              context.checkCancellation();
              nodes.addRows(
                  nodeIndexes,
                  arguments.selectArguments(
                      rows.gatherRows(arguments.getColumnIndexes(), rowIndexes, count)));
            });
    int childOffset = 0;
    for (int offset = 0; nodeCount > 0; offset += nodeCount, nodeCount /= FAN_OUT) {
      levelOffsets.add(offset);
      for (int node = 0; node < nodeCount; node++) {
        batcher.addRange(
            offset + node, childOffset + node * FAN_OUT, childOffset + (node + 1) * FAN_OUT);
      }
      batcher.flushRanges();
      batcher = createNodeBatcher(nodes);
      childOffset = offset;
    }
    reservation.resize(nodes.getRetainedBytes());
  }

  /** Merges the nodes within frame {@code g} into group {@code g}, and passes on the other rows. */
  void addFrames(Frames frames, RangeBatcher rowBatcher, Accumulator accumulator) {
    RangeBatcher nodeBatcher = createNodeBatcher(accumulator);
    for (int groupIndex = 0; groupIndex < frames.starts().length; groupIndex++) {
      int start = frames.starts()[groupIndex];
      int end = frames.ends()[groupIndex];
      RangeBatcher batcher = rowBatcher;
      int offset = 0;
      for (int level = 0; Math.ceilDiv(start, FAN_OUT) < end / FAN_OUT; level++) {
        int parentStart = Math.ceilDiv(start, FAN_OUT);
        int parentEnd = end / FAN_OUT;
        batcher.addRange(groupIndex, offset + start, offset + parentStart * FAN_OUT);
        batcher.addRange(groupIndex, offset + parentEnd * FAN_OUT, offset + end);
        start = parentStart;
        end = parentEnd;
        batcher = nodeBatcher;
        offset = levelOffsets.get(level);
      }
      batcher.addRange(groupIndex, offset + start, offset + end);
    }
    nodeBatcher.flushRanges();
  }

  private RangeBatcher createNodeBatcher(Accumulator target) {
    return new RangeBatcher(
        chunkRowCount,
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
