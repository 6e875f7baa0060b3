package dev.keelson.execution;

import dev.keelson.columnar.DataType;
import java.util.ArrayList;
import java.util.List;

/** Conversions of the lists of column indexes in plan nodes. */
public final class ColumnIndexes {
  private ColumnIndexes() {}

  public static int[] toArray(List<Integer> columnIndexes) {
    int[] result = new int[columnIndexes.size()];
    for (int index = 0; index < result.length; index++) {
      result[index] = columnIndexes.get(index);
    }
    return result;
  }

  public static List<DataType> selectTypes(List<DataType> types, int[] columnIndexes) {
    List<DataType> result = new ArrayList<>();
    for (int columnIndex : columnIndexes) {
      result.add(types.get(columnIndex));
    }
    return result;
  }
}
