package dev.keelson.connectors.table.stream;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.table.format.ColumnId;
import dev.keelson.connectors.table.format.TableColumn;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.spi.TableColumns;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which column or nested field of one version of a table a job reads under a name.
 *
 * @param path the job's names of the column and of the fields that lead to this one
 * @param type has no fields
 */
record FieldIdentity(String path, String id, DataType type) {
  /** Returns the parts of the job's {@code column} that {@code schema} has. */
  static Set<FieldIdentity> selectFields(Field column, TableSchema schema) {
    Set<FieldIdentity> result = new HashSet<>();
    addFields(
        "",
        true,
        List.of(column),
        schema.getFields(),
        Lists.transform(schema.columns(), TableColumn::id),
        result);
    return result;
  }

  private static void addFields(
      String parentPath,
      boolean isMatchedByName,
      List<Field> readFields,
      List<Field> tableFields,
      List<ColumnId> ids,
      Set<FieldIdentity> result) {
    List<String> tableNames = Lists.transform(tableFields, Field::name);
    for (int index = 0; index < readFields.size(); index++) {
      Field field = readFields.get(index);
      int tableIndex =
          isMatchedByName ? TableColumns.findName(tableNames, field.name()).orElse(-1) : index;
      if (tableIndex < 0 || tableIndex >= tableFields.size()) {
        continue;
      }
      String path = parentPath + '\0' + field.name();
      DataType type = tableFields.get(tableIndex).type();
      ColumnId id = ids.get(tableIndex);
      result.add(
          new FieldIdentity(
              path,
              id.value(),
              new DataType(type.kind(), type.precision(), type.scale(), List.of())));
      addFields(
          path,
          type.kind() == TypeKind.ROW,
          field.type().fields(),
          type.fields(),
          id.children(),
          result);
    }
  }
}
