package dev.keelson.execution.fragment;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.Operator;
import dev.keelson.execution.sort.SortOrder;
import java.util.List;
import java.util.function.Supplier;

/**
 * Runs an aggregation or a window on consecutive pieces of an input in which the rows of each group
 * are near each other. A piece fits the CPU cache unless one cluster is larger.
 */
final class ClusteredOperator implements Operator {
  private static final int MIN_PIECE_ROW_COUNT = 3 * RowBatch.TARGET_ROW_COUNT;

  private final SortOrder clusterOrder;
  private final Supplier<Operator> factory;
  private Operator pieceOperator;
  private long pieceRowCount;

  /**
   * Rows that agree on {@code clusterColumns} are adjacent, and no group spans two such clusters.
   */
  ClusteredOperator(
      List<Integer> clusterColumns, List<DataType> types, Supplier<Operator> factory) {
    this.clusterOrder = SortOrder.forPartitions(clusterColumns, List.of(), List.of(), types);
    this.factory = factory;
    this.pieceOperator = factory.get();
  }

  @Override
  public boolean retainsInput(int inputIndex) {
    return pieceOperator.retainsInput(inputIndex);
  }

  @Override
  public void addBatch(int inputIndex, RowBatch batch) {
    int rowCount = batch.getRowCount();
    pieceRowCount += rowCount;
    int lastClusterStart = pieceRowCount < MIN_PIECE_ROW_COUNT ? 0 : findLastClusterStart(batch);
    if (lastClusterStart == 0) {
      pieceOperator.addBatch(0, batch);
      return;
    }
    pieceOperator.addBatch(0, batch.slice(0, lastClusterStart));
    pieceOperator.finishInput(0);
    pieceOperator.close();
    pieceOperator = factory.get();
    pieceRowCount = rowCount - lastClusterStart;
    pieceOperator.addBatch(0, batch.slice(lastClusterStart, rowCount - lastClusterStart));
  }

  private int findLastClusterStart(RowBatch batch) {
    int lastRow = batch.getRowCount() - 1;
    int low = 0;
    int high = lastRow;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (clusterOrder.compareRows(batch, middle, batch, lastRow) == 0) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  @Override
  public void finishInput(int inputIndex) {
    pieceOperator.finishInput(0);
  }

  @Override
  public void close() {
    pieceOperator.close();
  }
}
