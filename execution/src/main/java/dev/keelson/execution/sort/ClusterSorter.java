package dev.keelson.execution.sort;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.WindowNode;
import java.util.List;
import java.util.function.Consumer;

/**
 * A sorter for a few clusters of another window's output. They need no hash buckets, and often have
 * the required order already.
 */
public final class ClusterSorter implements BucketSorter {
  private final int[] partitionColumns;
  private final boolean arePartitionsAdjacent;
  private final SortOrder orderInPartition;
  private final ExternalSorter sorter;

  public ClusterSorter(
      WindowNode window,
      List<Integer> clusterColumns,
      List<DataType> types,
      SortOrder order,
      OperatorContext context) {
    this.partitionColumns = ColumnIndexes.toArray(window.getPartitionColumnsList());
    this.arePartitionsAdjacent = clusterColumns.containsAll(window.getPartitionColumnsList());
    this.orderInPartition =
        SortOrder.forPartitions(
            List.of(), window.getOrderList(), window.getTieBreakersList(), types);
    this.sorter = new ExternalSorter("Window", types, order, context);
    sorter.expectRows(4L * RowBatch.TARGET_ROW_COUNT);
  }

  @Override
  public void addBatch(RowBatch batch) {
    sorter.addBatch(batch);
  }

  @Override
  public void drainBuckets(Consumer<SortedRows> reader) {
    sorter.drainRows(batch -> arePartitionsAdjacent && isEachPartitionSorted(batch), reader);
  }

  private boolean isEachPartitionSorted(RowBatch batch) {
    return orderInPartition.isEachRangeSorted(
        batch, RowSet.findChanges(PermutedRows.keepOrder(batch), partitionColumns));
  }

  @Override
  public void close() {
    sorter.close();
  }
}
