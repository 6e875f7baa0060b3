package dev.keelson.execution.hash;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.ValueBounds;
import java.util.List;

/**
 * Samples the value ranges of an exchange, from which the planner estimates the size of a join
 * table. Rows outside the sample may exceed the ranges, so no result may depend on them.
 */
public final class BoundsSampler {
  /** The bounds of wider rows would make each task's report too large. */
  private static final int MAX_COLUMN_COUNT = 64;

  private static final int FULLY_SAMPLED_ROW_COUNT = 1 << 15;
  private static final int BATCHES_PER_SAMPLE = 32;

  private final RowBounds bounds;
  private long rowCount;
  private long batchCount;

  public BoundsSampler(List<DataType> types) {
    bounds = new RowBounds(types.size() <= MAX_COLUMN_COUNT ? types : List.of());
  }

  /** Adds a batch whose leading columns have the sampler's types. */
  public void addBatch(RowBatch batch) {
    if (rowCount < FULLY_SAMPLED_ROW_COUNT || batchCount % BATCHES_PER_SAMPLE == 0) {
      bounds.addBatch(batch);
    }
    rowCount += batch.getRowCount();
    batchCount++;
  }

  public ValueBounds getBounds() {
    return rowCount == 0 ? ValueBounds.getDefaultInstance() : bounds.encodeBounds();
  }

  /** Returns the union of two samples of one exchange. */
  public static ValueBounds mergeBounds(ValueBounds left, ValueBounds right) {
    if (left.getMinimumsCount() == 0) {
      return right;
    }
    ValueBounds.Builder union = left.toBuilder();
    for (int index = 0; index < right.getMinimumsCount(); index++) {
      union.setMinimums(index, Math.min(left.getMinimums(index), right.getMinimums(index)));
      union.setMaximums(index, Math.max(left.getMaximums(index), right.getMaximums(index)));
    }
    return union.build();
  }
}
