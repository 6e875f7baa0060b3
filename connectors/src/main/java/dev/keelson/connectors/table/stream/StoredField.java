package dev.keelson.connectors.table.stream;

import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.spi.TableColumns;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * How one version of a table stores a column or a nested field that a job reads.
 *
 * @param path the job's names of the column and of the fields that lead to this one
 * @param type has no fields
 */
record StoredField(String path, String storedName, DataType type) {
  /**
   * Returns the parts of {@code column} that {@code tableColumns} have. {@code storedColumns}
   * differ from those only in names.
   */
  static Set<StoredField> selectFields(
      Field column, List<Field> tableColumns, List<Field> storedColumns) {
    Set<StoredField> result = new HashSet<>();
    addFields("", true, List.of(column), tableColumns, storedColumns, result);
    return result;
  }

  private static void addFields(
      String parentPath,
      boolean isMatchedByName,
      List<Field> readFields,
      List<Field> tableFields,
      List<Field> storedFields,
      Set<StoredField> result) {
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
      Field stored = storedFields.get(tableIndex);
      result.add(
          new StoredField(
              path,
              stored.name(),
              new DataType(type.kind(), type.precision(), type.scale(), List.of())));
      addFields(
          path,
          type.kind() == TypeKind.ROW,
          field.type().fields(),
          type.fields(),
          stored.type().fields(),
          result);
    }
  }
}
