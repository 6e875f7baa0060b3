package dev.keelson.formats.parquet;

import dev.keelson.columnar.Field;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * What a table format asks of the Parquet files that it writes.
 *
 * @param columnRenamer gives a column and its fields the names that the file stores
 * @param fieldIdsByPath by {@link #appendName} of the stored names, from an empty path
 * @param isIndexedColumn selects, by name, the columns of {@code FormatWriter.listStatistics}
 */
public record ParquetWriteOptions(
    UnaryOperator<Field> columnRenamer,
    Map<String, Integer> fieldIdsByPath,
    Predicate<String> isIndexedColumn) {
  static final ParquetWriteOptions DEFAULT =
      new ParquetWriteOptions(UnaryOperator.identity(), Map.of(), _ -> false);

  /** The children of an ARRAY and a MAP have the names element, key and value. */
  public static String appendName(String parentPath, String name) {
    return parentPath + '\0' + name;
  }

  /** Sets the field ids of the descendants of {@code node}. */
  void assignFieldIds(SchemaNode node, String path) {
    for (SchemaNode child : node.children()) {
      if (child.isRepeated()) {
        assignFieldIds(child, path);
        continue;
      }
      String childPath = appendName(path, child.getName());
      if (fieldIdsByPath.get(childPath) instanceof Integer fieldId) {
        child.element().setField_id(fieldId);
      }
      assignFieldIds(child, childPath);
    }
  }
}
