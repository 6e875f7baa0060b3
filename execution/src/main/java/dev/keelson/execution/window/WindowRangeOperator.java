package dev.keelson.execution.window;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.execution.sort.ExternalSorter;
import dev.keelson.execution.sort.RangeSample;
import dev.keelson.execution.sort.SortOrder;
import dev.keelson.execution.sort.SortedRows;
import dev.keelson.protocol.plan.RangeIndexNode;
import dev.keelson.protocol.plan.WindowContext;
import java.util.Arrays;
import java.util.List;

/**
 * Divides the rows of a window into key ranges, and adds the rows of a {@link WindowContext}, with
 * which each range can be computed by itself. It sorts its input, so a range, and the rows of a
 * partition beyond a boundary, are consecutive.
 */
public final class WindowRangeOperator implements Operator {
  private final RangeIndexNode node;
  private final List<DataType> types;
  private final OperatorContext context;
  private final BatchConsumer output;
  private final RangeSample sample;
  private final ExternalSorter sorter;
  private RowBatch boundaries = new RowBatch(0);
  private int openInputCount = 2;

  public WindowRangeOperator(
      RangeIndexNode node, List<DataType> types, OperatorContext context, BatchConsumer output) {
    this.node = node;
    this.types = types;
    this.context = context;
    this.output = output;
    this.sample = new RangeSample(node, types, context);
    SortOrder order =
        SortOrder.forPartitions(
            List.of(), node.getKeysList(), node.getWindowContext().getTieBreakersList(), types);
    this.sorter = new ExternalSorter("Window ranges", types, order, context);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    (inputIndex == RangeSample.INPUT_INDEX ? sample : sorter).addBatch(batch);
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return false;
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == RangeSample.INPUT_INDEX) {
      boundaries = sample.chooseBoundaries();
    }
    if (--openInputCount == 0) {
      sorter.drainRows(this::emitRows);
      close();
    }
  }

  private void emitRows(SortedRows rows) {
    SortOrder partitionOrder =
        sample.createKeyOrder(node.getWindowContext().getPartitionKeyCount());
    int rowCount = rows.getRowCount();
    var rangeStarts =
        new BoundarySearch(sample.createKeyOrder(node.getKeysCount()), false, rowCount);
    var partitionStarts = new BoundarySearch(partitionOrder, false, rowCount);
    var partitionEnds = new BoundarySearch(partitionOrder, true, rowCount);
    int[] allColumns = GroupTable.createSequence(0, types.size());
    int chunkRowCount = rows.getChunkRowCount();
    for (int offset = 0; offset < rowCount; ) {
      context.checkCancellation();
      int count = Math.min(chunkRowCount, rowCount - offset);
      RowBatch chunk = rows.readRange(allColumns, offset, count);
      int firstRange = rangeStarts.foundCount;
      for (BoundarySearch search : List.of(rangeStarts, partitionStarts, partitionEnds)) {
        search.searchChunk(sample.selectKeys(chunk), offset);
      }
      long[] rangeIndexes = new long[count];
      for (int range = firstRange, start = 0; range <= rangeStarts.foundCount; range++) {
        int end = range < rangeStarts.foundCount ? rangeStarts.rowIndexes[range] - offset : count;
        Arrays.fill(rangeIndexes, start, end, range);
        start = end;
      }
      output.addBatch(
          RowBatches.appendColumns(
              chunk,
              new LongColumn(count, new long[count], null),
              new LongColumn(count, rangeIndexes, null)));
      offset += count;
    }
    ContextRows contextRows = new ContextRows(node.getWindowContext(), types, rows, output);
    contextRows.emitSide(
        ContextRows.PRECEDING_SIDE, rangeStarts.rowIndexes, partitionStarts.rowIndexes);
    contextRows.emitSide(
        ContextRows.FOLLOWING_SIDE, rangeStarts.rowIndexes, partitionEnds.rowIndexes);
  }

  @Override
  public void close() {
    sample.close();
    sorter.close();
  }

  /** Finds the index of each boundary among the sorted rows, in one pass over their chunks. */
  private final class BoundarySearch {
    private final SortOrder order;
    private final boolean skipsEqualRows;
    private final int[] rowIndexes = new int[boundaries.getRowCount()];
    private int foundCount;

    BoundarySearch(SortOrder order, boolean skipsEqualRows, int rowCount) {
      this.order = order;
      this.skipsEqualRows = skipsEqualRows;
      Arrays.fill(rowIndexes, rowCount);
    }

    void searchChunk(RowBatch keys, int offset) {
      for (int row = 0; foundCount < rowIndexes.length; ) {
        row = order.findBound(keys, row, boundaries, foundCount, skipsEqualRows);
        if (row == keys.getRowCount()) {
          return;
        }
        rowIndexes[foundCount++] = offset + row;
      }
    }
  }
}
