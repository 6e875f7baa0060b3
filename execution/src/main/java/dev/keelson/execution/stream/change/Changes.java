package dev.keelson.execution.stream.change;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.columnar.ValueOrder;
import dev.keelson.execution.hash.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Adds and removes the trailing weight column of a changing relation; see {@code stream.proto}. */
public final class Changes {
  public static final long INSERTION = 1;
  public static final long DELETION = -1;

  private Changes() {}

  public static RowBatch addWeights(RowBatch rows, long weight) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.fill(weights, weight);
    return addWeights(rows, weights);
  }

  public static RowBatch addWeights(RowBatch rows, long[] weights) {
    List<Column> columns = new ArrayList<>(rows.getColumns());
    columns.add(new LongColumn(weights.length, weights, null));
    return new RowBatch(weights.length, columns.toArray(Column[]::new));
  }

  public static RowBatch removeWeights(RowBatch changes) {
    return changes.selectColumns(GroupTable.createSequence(0, changes.getColumnCount() - 1));
  }

  public static long[] getWeights(RowBatch changes) {
    return changes.getLongColumn(changes.getColumnCount() - 1).getValues();
  }

  public static boolean hasDeletions(RowBatch changes) {
    long[] weights = getWeights(changes);
    long signs = 0;
    for (int row = 0; row < changes.getRowCount(); row++) {
      signs |= weights[row];
    }
    return signs < 0;
  }

  /** Returns the changes that have {@code weight}. */
  public static RowBatch selectRows(RowBatch changes, long weight) {
    long[] weights = getWeights(changes);
    int[] rowIndexes =
        IntStream.range(0, changes.getRowCount()).filter(row -> weights[row] == weight).toArray();
    return changes.gather(rowIndexes, 0, rowIndexes.length);
  }

  /** Returns whether two rows of the same types are equal. NULL equals NULL. */
  public static boolean areRowsEqual(RowBatch left, int leftRow, RowBatch right, int rightRow) {
    for (int index = left.getColumnCount() - 1; index >= 0; index--) {
      Column leftColumn = left.getColumn(index);
      Column rightColumn = right.getColumn(index);
      if (leftColumn.isNull(leftRow) != rightColumn.isNull(rightRow)
          || ValueOrder.compareValues(leftColumn, leftRow, rightColumn, rightRow, 0) != 0) {
        return false;
      }
    }
    return true;
  }

  public static List<DataType> addWeightType(List<DataType> types) {
    List<DataType> result = new ArrayList<>(types);
    result.add(DataType.BIGINT);
    return result;
  }

  public static List<DataType> removeWeightType(List<DataType> types) {
    return types.subList(0, types.size() - 1);
  }
}
