package dev.keelson.connectors.table.format;

import dev.keelson.columnar.Field;
import java.util.List;

/**
 * Identifies a column or a nested field among its siblings in all versions of a table. A rename
 * keeps it, and a column that is dropped and added again gets another one.
 *
 * @param value the field id, or in a format that identifies fields by name, the stored name
 * @param children those of the fields of its type, in their order
 */
public record ColumnId(String value, List<ColumnId> children) {
  public static ColumnId ofStoredNames(Field storedField) {
    return new ColumnId(
        storedField.name(),
        storedField.type().fields().stream().map(ColumnId::ofStoredNames).toList());
  }
}
