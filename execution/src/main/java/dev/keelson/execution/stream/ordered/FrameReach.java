package dev.keelson.execution.stream.ordered;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.window.FrameLocator;
import dev.keelson.execution.window.RangeOffset;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.protocol.plan.WindowNode;
import dev.keelson.spi.function.BuiltInAggregate;
import dev.keelson.spi.function.FunctionProperty;
import java.util.ArrayList;
import java.util.List;

/**
 * Finds the rows of a partition that a window needs to compute the effect of a change: those whose
 * frames contain a changed row, and those in their frames. Of a frame that starts with the
 * partition, only the end counts here.
 */
final class FrameReach {
  /** The positions {@code [start, end)} of a tree. */
  record Range(long start, long end) {}

  private final SortOrder peerOrder;
  private final int[] orderColumn;
  private final List<RangeOffset> precedingOffsets = new ArrayList<>();
  private final List<RangeOffset> followingOffsets = new ArrayList<>();
  private long precedingRowCount;
  private long followingRowCount;
  private boolean includesPeers;

  FrameReach(WindowNode node, List<DataType> types) {
    peerOrder = new SortOrder(node.getOrderList(), types);
    SortKey key = node.getOrder(0);
    orderColumn = new int[] {key.getColumnIndex()};
    for (WindowCall call : node.getCallsList()) {
      BuiltInAggregate function = BuiltInAggregate.getFunction(call.getFunction());
      if (function.hasProperty(FunctionProperty.FRAMELESS)) {
        includesPeers |= function == BuiltInAggregate.RANK;
        continue;
      }
      boolean isRange = call.getFrameUnit() == WindowCall.FrameUnit.RANGE;
      includesPeers |= isRange;
      for (FrameBound bound : List.of(call.getFrameStart(), call.getFrameEnd())) {
        boolean isPreceding = bound.getKind() == FrameBound.Kind.PRECEDING;
        if (!isPreceding && bound.getKind() != FrameBound.Kind.FOLLOWING) {
          continue;
        }
        if (isRange) {
          (isPreceding ? precedingOffsets : followingOffsets)
              .add(new RangeOffset(bound, key, types.get(key.getColumnIndex())));
        } else {
          precedingRowCount = Math.max(precedingRowCount, -FrameLocator.getDistance(bound));
          followingRowCount = Math.max(followingRowCount, FrameLocator.getDistance(bound));
        }
      }
    }
  }

  /**
   * Returns the rows that changes from {@code firstRow} to {@code lastRow} need, whether or not the
   * tree has these two.
   *
   * @param distance the greatest distance of a LAG or LEAD, in either direction
   */
  Range findRange(RowTree tree, RowBatch firstRow, RowBatch lastRow, long distance) {
    SortOrder order = tree.getLayout().getOrder();
    long preceding = Math.max(precedingRowCount, distance);
    long following = Math.max(followingRowCount, distance);
    long changeStart =
        tree.findPosition((rows, index) -> order.compareRows(rows, index, firstRow, 0) >= 0);
    long affectedStart =
        extendStart(tree, changeStart - following, firstRow, followingOffsets, true);
    RowBatch firstAffected =
        affectedStart < changeStart ? tree.readRows(affectedStart, affectedStart + 1) : firstRow;
    long changeEnd =
        tree.findPosition((rows, index) -> order.compareRows(rows, index, lastRow, 0) > 0);
    long affectedEnd = extendEnd(tree, changeEnd + preceding, lastRow, precedingOffsets, true);
    RowBatch lastAffected =
        affectedEnd > changeEnd ? tree.readRows(affectedEnd - 1, affectedEnd) : lastRow;
    return new Range(
        extendStart(tree, affectedStart - preceding, firstAffected, precedingOffsets, false),
        extendEnd(tree, affectedEnd + following, lastAffected, followingOffsets, false));
  }

  /**
   * Includes the earlier rows that are peers of {@code anchor}, or whose frames reach it, or that
   * its frame reaches.
   */
  private long extendStart(
      RowTree tree,
      long start,
      RowBatch anchor,
      List<RangeOffset> offsets,
      boolean usesFramesOfRows) {
    long position = Math.max(0, start);
    if (includesPeers) {
      position =
          Math.min(
              position,
              tree.findPosition(
                  (rows, index) -> peerOrder.compareRows(rows, index, anchor, 0) >= 0));
    }
    for (RangeOffset offset : offsets) {
      position =
          Math.min(
              position,
              tree.findPosition(
                  (rows, index) ->
                      compareWithAnchor(offset, rows.slice(index, 1), anchor, usesFramesOfRows)
                          >= 0));
    }
    return position;
  }

  /** As {@link #extendStart}, for later rows. */
  private long extendEnd(
      RowTree tree,
      long end,
      RowBatch anchor,
      List<RangeOffset> offsets,
      boolean usesFramesOfRows) {
    long position = Math.min(tree.getRowCount(), end);
    if (includesPeers) {
      position =
          Math.max(
              position,
              tree.findPosition(
                  (rows, index) -> peerOrder.compareRows(rows, index, anchor, 0) > 0));
    }
    for (RangeOffset offset : offsets) {
      position =
          Math.max(
              position,
              tree.findPosition(
                  (rows, index) ->
                      compareWithAnchor(offset, rows.slice(index, 1), anchor, usesFramesOfRows)
                          > 0));
    }
    return position;
  }

  /**
   * Adds the offset to the key of {@code row} if {@code usesFrameOfRow}, and otherwise to that of
   * {@code anchor}.
   */
  private int compareWithAnchor(
      RangeOffset offset, RowBatch row, RowBatch anchor, boolean usesFrameOfRow) {
    RowBatch rowKey = row.selectColumns(orderColumn);
    RowBatch anchorKey = anchor.selectColumns(orderColumn);
    return usesFrameOfRow
        ? offset
            .getOrder()
            .compareRows(offset.computeBounds(rowKey), 0, offset.widenKeys(anchorKey), 0)
        : offset
            .getOrder()
            .compareRows(offset.widenKeys(rowKey), 0, offset.computeBounds(anchorKey), 0);
  }
}
