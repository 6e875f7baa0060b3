package dev.keelson.execution.stream;

import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.RowBatch;
import dev.keelson.execution.hash.GroupTable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Adds and removes the trailing weight column of a changing relation; see {@code stream.proto}. */
final class Changes {
  static final long INSERTION = 1;
  static final long DELETION = -1;

  private Changes() {}

  static RowBatch addWeights(RowBatch rows, long weight) {
    long[] weights = new long[rows.getRowCount()];
    Arrays.fill(weights, weight);
    return addWeights(rows, weights);
  }

  static RowBatch addWeights(RowBatch rows, long[] weights) {
    List<Column> columns = new ArrayList<>(rows.getColumns());
    columns.add(new LongColumn(weights.length, weights, null));
    return new RowBatch(weights.length, columns.toArray(Column[]::new));
  }

  static RowBatch removeWeights(RowBatch changes) {
    return changes.selectColumns(GroupTable.createSequence(0, changes.getColumnCount() - 1));
  }

  static long[] getWeights(RowBatch changes) {
    return changes.getLongColumn(changes.getColumnCount() - 1).getValues();
  }

  static List<DataType> addWeightType(List<DataType> types) {
    List<DataType> result = new ArrayList<>(types);
    result.add(DataType.BIGINT);
    return result;
  }

  static List<DataType> removeWeightType(List<DataType> types) {
    return types.subList(0, types.size() - 1);
  }
}
