package dev.keelson.execution.window;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.FrameBound;
import dev.keelson.protocol.plan.SortKey;

/**
 * A bound of a RANGE frame with an offset. It advances a cursor to the first row that reaches or,
 * for an end, passes the current key plus the offset.
 */
final class RangeBound implements FrameLocator.Bound {
  private final RangeOffset offset;
  private final RowCursor keys;
  private final int[] keyColumn;

  /** The cursor skips a row whose comparison with the bound is below this. */
  private final int stopOrder;

  private final boolean isMonotonic;

  private int position;

  RangeBound(
      FrameBound bound,
      boolean isEnd,
      SortKey key,
      DataType keyType,
      SortedRows rows,
      boolean isMonotonic) {
    this.isMonotonic = isMonotonic;
    this.offset = new RangeOffset(bound, key, keyType);
    this.keyColumn = new int[] {key.getColumnIndex()};
    this.keys = new RowCursor(rows, keyColumn, offset::widenKeys);
    this.stopOrder = isEnd ? 1 : 0;
  }

  @Override
  public int[] locateBounds(Chunk chunk) {
    RowBatch targets = offset.computeBounds(chunk.getBatch().selectColumns(keyColumn));
    int[] starts = chunk.getPartitionStarts();
    int[] ends = chunk.getPartitionEnds();
    int[] bounds = new int[starts.length];
    for (int index = 0; index < bounds.length; index++) {
      position = Math.max(position, starts[index]);
      while (!isMonotonic
          && position > starts[index]
          && reachesBound(position - 1, targets, index)) {
        position--;
      }
      while (position < ends[index] && !reachesBound(position, targets, index)) {
        position++;
      }
      bounds[index] = position;
    }
    return bounds;
  }

  private boolean reachesBound(int rowIndex, RowBatch targets, int targetIndex) {
    int batchRow = keys.seekRow(rowIndex);
    return offset.getOrder().compareRows(keys.getBatch(), batchRow, targets, targetIndex)
        >= stopOrder;
  }
}
