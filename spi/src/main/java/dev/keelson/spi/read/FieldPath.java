package dev.keelson.spi.read;

import java.util.ArrayList;
import java.util.List;

/**
 * A field inside a ROW column.
 *
 * @param fieldIndexes the index of the field in each enclosing ROW, outermost first
 */
public record FieldPath(String columnName, List<Integer> fieldIndexes) {
  public FieldPath {
    fieldIndexes = List.copyOf(fieldIndexes);
  }

  public static FieldPath ofColumn(String columnName) {
    return new FieldPath(columnName, List.of());
  }

  public FieldPath appendIndex(int fieldIndex) {
    List<Integer> indexes = new ArrayList<>(fieldIndexes);
    indexes.add(fieldIndex);
    return new FieldPath(columnName, indexes);
  }
}
