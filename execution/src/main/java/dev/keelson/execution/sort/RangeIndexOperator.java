package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.Operator;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.SpillableBuffer;
import dev.keelson.protocol.plan.RangeIndexNode;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Appends to each row the index of its key range. Rows with equal keys get the same index. */
public final class RangeIndexOperator implements Operator {
  private final BatchConsumer output;
  private final RangeSample sample;
  private final SortOrder keyOrder;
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
    this.earlyRows = new SpillableBuffer("Range input", inputTypes, context);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    if (inputIndex == RangeSample.INPUT_INDEX) {
      sample.addBatch(batch);
    } else if (boundaries == null) {
      earlyRows.addBatch(batch);
    } else {
      long[] rangeIndexes = keyOrder.findUpperBounds(boundaries, sample.selectKeys(batch));
      output.addBatch(
          RowBatches.appendColumns(batch, new LongColumn(rangeIndexes.length, rangeIndexes, null)));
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
