package dev.keelson.connectors.table.format;

import dev.keelson.columnar.Field;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.List;

/**
 * The columns of a table. The children of an ARRAY and a MAP have the names element, key and value.
 *
 * @param partitionColumnNames the columns that are constant in each new file. {@link FileCodec}
 *     interprets any other partitioning, such as by a transform or by an earlier specification.
 */
public record TableSchema(List<TableColumn> columns, List<String> partitionColumnNames) {
  public List<Field> getFields() {
    return columns.stream().map(TableColumn::field).toList();
  }

  public List<String> listNotNullColumns() {
    return columns.stream()
        .filter(column -> !column.isNullable())
        .map(TableColumn::getName)
        .toList();
  }

  /** Returns {@code table} with the lengths of this schema that are below the declared ones. */
  public TableDefinition adoptLengths(TableDefinition table) {
    TableDefinition.Builder limited = table.toBuilder();
    for (FieldDescriptor column : table.getColumnsList()) {
      int length = getMaxLength(column.getName());
      if (length < table.getMaxLengthsOrDefault(column.getName(), Integer.MAX_VALUE)) {
        limited.putMaxLengths(column.getName(), length);
      }
    }
    return limited.build();
  }

  /**
   * Returns whether every row that this schema allows satisfies the constraints of {@code table}.
   */
  public boolean impliesConstraints(TableDefinition table) {
    return listNotNullColumns().containsAll(table.getNotNullColumnsList())
        && table.getMaxLengthsMap().entrySet().stream()
            .allMatch(length -> getMaxLength(length.getKey()) <= length.getValue());
  }

  private int getMaxLength(String columnName) {
    return columns.stream()
        .filter(column -> column.getName().equalsIgnoreCase(columnName))
        .mapToInt(TableColumn::maxLength)
        .findFirst()
        .orElse(Integer.MAX_VALUE);
  }
}
