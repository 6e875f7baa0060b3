package dev.keelson.connectors.table.format;

import dev.keelson.columnar.Field;

/**
 * A top-level column of a table.
 *
 * @param maxLength {@link Integer#MAX_VALUE} if the length of its values is not limited
 * @param hasNestedNotNull whether a field, an element or a map value must not be NULL
 */
public record TableColumn(
    ColumnId id, Field field, boolean isNullable, int maxLength, boolean hasNestedNotNull) {
  public String getName() {
    return field.name();
  }
}
