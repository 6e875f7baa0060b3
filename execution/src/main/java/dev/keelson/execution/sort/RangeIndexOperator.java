package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.BatchSizes;
import dev.keelson.execution.memory.SpillableBuffer;
import dev.keelson.protocol.plan.RangeIndexNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Appends to each row the index of its key range. Rows with equal keys get the same index. A row
 * with end keys is repeated for each range that it overlaps.
 */
public final class RangeIndexOperator implements Operator {
  private final BatchConsumer output;
  private final RangeSample sample;
  private final SortOrder keyOrder;
  private final SortOrder endKeyOrder;
  private final int[] endKeyColumns;
  private final OperatorContext context;
  private final SpillableBuffer earlyRows;

  /** The first key of each range but the first, once the sample is complete. */
  private @Nullable RowBatch boundaries;

  public RangeIndexOperator(
      RangeIndexNode node,
      List<DataType> inputTypes,
      OperatorContext context,
      BatchConsumer output) {
    this.output = output;
    this.sample = new RangeSample(node, inputTypes, context);
    this.keyOrder = sample.createKeyOrder(node.getKeysCount());
    this.endKeyOrder = sample.createKeyOrder(node.getEndKeysList());
    this.endKeyColumns = SortOrder.getColumnIndexes(node.getEndKeysList());
    this.context = context;
    this.earlyRows = new SpillableBuffer("Range input", inputTypes, context);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (inputIndex == RangeSample.INPUT_INDEX) {
      sample.addBatch(batch);
    } else if (boundaries == null) {
      earlyRows.addBatch(batch);
    } else if (endKeyColumns.length > 0) {
      emitIntervals(
          batch,
          keyOrder.findUpperBounds(boundaries, sample.selectKeys(batch)),
          endKeyOrder.findUpperBounds(boundaries, batch.selectColumns(endKeyColumns)));
    } else {
      long[] rangeIndexes = keyOrder.findUpperBounds(boundaries, sample.selectKeys(batch));
      output.addBatch(
          RowBatches.appendColumns(batch, new LongColumn(rangeIndexes.length, rangeIndexes, null)));
    }
  }

  private void emitIntervals(RowBatch batch, long[] firstRanges, long[] lastRanges) {
    int maxCount =
        BatchSizes.limitRowCount(RowBatch.TARGET_ROW_COUNT, RowBatches.computeMaxRowBytes(batch));
    int row = 0;
    long rangeOffset = 0;
    while (row < batch.getRowCount()) {
      context.checkCancellation();
      int[] rows = new int[maxCount];
      long[] isFirst = new long[maxCount];
      long[] ranges = new long[maxCount];
      int count = 0;
      for (; count < maxCount && row < batch.getRowCount(); count++) {
        rows[count] = row;
        isFirst[count] = rangeOffset == 0 ? 1 : 0;
        ranges[count] = firstRanges[row] + rangeOffset++;
        if (ranges[count] >= lastRanges[row]) {
          row++;
          rangeOffset = 0;
        }
      }
      output.addBatch(
          RowBatches.appendColumns(
              batch.gather(rows, 0, count),
              new LongColumn(count, isFirst, null),
              new LongColumn(count, ranges, null)));
    }
  }

  @Override
  public void finishInput(int inputIndex) {
    if (inputIndex == RangeSample.INPUT_INDEX) {
      boundaries = sample.chooseBoundaries();
      earlyRows.drainBatches(batch -> addBatch(0, batch));
    }
  }

  @Override
  public void close() {
    sample.close();
    earlyRows.close();
  }
}
