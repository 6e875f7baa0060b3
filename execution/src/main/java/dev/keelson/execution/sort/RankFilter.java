package dev.keelson.execution.sort;

import dev.keelson.columnar.BatchConsumer;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatches;
import dev.keelson.execution.ColumnIndexes;
import dev.keelson.execution.OperatorContext;
import dev.keelson.protocol.plan.TopRankNode;
import java.util.Arrays;
import java.util.stream.IntStream;

/** Ranks sorted rows and emits those within the limit, with their rank as a last column. */
final class RankFilter {
  private final TopRankNode node;
  private final int[] allColumns;
  private final int[] partitionColumns;
  private final int[] peerColumns;
  private final OperatorContext context;

  RankFilter(TopRankNode node, int columnCount, OperatorContext context) {
    this.node = node;
    this.allColumns = IntStream.range(0, columnCount).toArray();
    this.partitionColumns = ColumnIndexes.toArray(node.getPartitionColumnsList());
    this.peerColumns = SortOrder.getColumnIndexes(node.getOrderList());
    this.context = context;
  }

  void emitTopRows(SortedRows rows, BatchConsumer output) {
    RowSet partitions = RowSet.findPartitionStarts(rows, partitionColumns);
    boolean isRowNumber = node.getFunction() == TopRankNode.Function.ROW_NUMBER;
    boolean isDense = node.getFunction() == TopRankNode.Function.DENSE_RANK;
    RowSet peers = isRowNumber ? partitions : partitions.addChanges(rows, peerColumns);
    int[] rowIndexes = new int[Math.min(rows.getChunkRowCount(), rows.getRowCount())];
    long[] ranks = new long[rowIndexes.length];
    int count = 0;
    long rowNumber = 0;
    long rank = 0;
    for (int rowIndex = 0; rowIndex < rows.getRowCount(); rowIndex++) {
      if (partitions.containsRow(rowIndex)) {
        rowNumber = 0;
        rank = 0;
      }
      rowNumber++;
      if (isRowNumber || peers.containsRow(rowIndex)) {
        rank = isDense ? rank + 1 : rowNumber;
      }
      rowIndexes[count] = rowIndex;
      ranks[count] = rank;
      count += rank <= node.getLimit() ? 1 : 0;
      if (count == rowIndexes.length || (count > 0 && rowIndex == rows.getRowCount() - 1)) {
        context.checkCancellation();
        Column rankColumn = new LongColumn(count, Arrays.copyOf(ranks, count), null);
        output.addBatch(
            RowBatches.appendColumns(rows.gatherRows(allColumns, rowIndexes, count), rankColumn));
        count = 0;
      }
    }
  }
}
