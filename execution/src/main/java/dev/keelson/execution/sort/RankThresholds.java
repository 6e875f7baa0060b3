package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.RowBatchBuilder;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.hash.GroupTable;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * For each partition that has reached the rank limit, a row at the limit. No later row can follow
 * it.
 */
final class RankThresholds implements BatchConsumer {
  private final long limit;
  private final int[] partitionColumns;
  private final SortOrder order;
  private final GroupTable partitions;
  private final RowBatchBuilder builder;

  /** Row {@code g} is the threshold of group {@code g}. */
  private @Nullable RowBatch thresholds;

  RankThresholds(TopRankNode node, List<DataType> types) {
    this.limit = node.getLimit();
    this.partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    this.order = new SortOrder(node.getOrderList(), types);
    this.partitions = new GroupTable(ColumnIndexes.selectTypes(types, partitionColumns));
    this.builder = RowBatchBuilder.forTypes(types, 0);
  }

  /** Adds rows whose last column is their rank. All calls precede {@link #selectRows}. */
  @Override
  public void addBatch(RowBatch rankedRows) {
    LongColumn ranks = rankedRows.getLongColumn(rankedRows.getColumnCount() - 1);
    int[] rowIndexes =
        IntStream.range(0, ranks.getRowCount())
            .filter(row -> ranks.getLong(row) == limit)
            .toArray();
    if (rowIndexes.length == 0) {
      return;
    }
    int[] groupIndexes = new int[rowIndexes.length];
    partitions.findOrAddGroups(
        rankedRows.selectColumns(partitionColumns).gather(rowIndexes, 0, rowIndexes.length),
        groupIndexes);
    int count = 0;
    for (int index = 0; index < rowIndexes.length; index++) {
      if (groupIndexes[index] == builder.getRowCount() + count) {
        rowIndexes[count++] = rowIndexes[index];
      }
    }
    builder.appendRows(rankedRows, rowIndexes, 0, count);
  }

  /** Returns the rows that do not follow their partition's threshold. */
  RowBatch selectRows(RowBatch batch) {
    if (thresholds == null) {
      thresholds = builder.build();
    }
    int[] rowIndexes = new int[batch.getRowCount()];
    partitions.findGroups(batch.selectColumns(partitionColumns), rowIndexes);
    int count = 0;
    for (int rowIndex = 0; rowIndex < rowIndexes.length; rowIndex++) {
      int groupIndex = rowIndexes[rowIndex];
      if (groupIndex < 0 || order.compareRows(batch, rowIndex, thresholds, groupIndex) <= 0) {
        rowIndexes[count++] = rowIndex;
      }
    }
    return count == rowIndexes.length ? batch : batch.gather(rowIndexes, 0, count);
  }
}
