package dev.keelson.execution.sort;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.protocol.plan.SortKey;
import java.util.List;

/** Maps values of any type to their ranks in a sample, which keep their order. Immutable. */
public final class SampleRanks {
  private final SortOrder order;
  private final RowBatch sortedSample;

  public SampleRanks(DataType type, Column sample) {
    order = new SortOrder(List.of(SortKey.getDefaultInstance()), List.of(type));
    RowBatch rows = new RowBatch(sample.getRowCount(), sample);
    sortedSample = rows.gather(RowSorter.computePermutation(order, rows), 0, rows.getRowCount());
  }

  /** Returns for each of {@code values} the number of sampled values that do not exceed it. */
  public long[] computeRanks(Column values) {
    return order.findUpperBounds(sortedSample, new RowBatch(values.getRowCount(), values));
  }

  public long getRetainedBytes() {
    return sortedSample.getRetainedBytes();
  }
}
