package dev.keelson.spi.read;

import dev.keelson.columnar.Field;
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

  /** Returns the name of {@code column}, which has this field, and then the field names. */
  public List<String> listNames(Field column) {
    List<String> names = new ArrayList<>(List.of(column.name()));
    Field field = column;
    for (int index : fieldIndexes) {
      field = field.type().fields().get(index);
      names.add(field.name());
    }
    return names;
  }

  public FieldPath appendIndex(int fieldIndex) {
    List<Integer> indexes = new ArrayList<>(fieldIndexes);
    indexes.add(fieldIndex);
    return new FieldPath(columnName, indexes);
  }
}
