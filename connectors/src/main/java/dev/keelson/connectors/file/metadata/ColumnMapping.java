package dev.keelson.connectors.file.metadata;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The names under which files store a table's columns and their fields, if these differ from the
 * table's own. Values of ROW types are positional, so renaming a column changes no value.
 *
 * @param storedNamesByPath empty if the names do not differ
 */
public record ColumnMapping(Map<String, String> storedNamesByPath) {
  public static final ColumnMapping NONE = new ColumnMapping(Map.of());

  /** Maps {@code columns} to {@code storedColumns}, which differ from them only in names. */
  public static ColumnMapping createMapping(List<Field> columns, List<Field> storedColumns) {
    Map<String, String> names = new TreeMap<>();
    addNames("", TypeKind.ROW, columns, storedColumns, names);
    return new ColumnMapping(names);
  }

  public Field renameColumn(Field column) {
    return storedNamesByPath.isEmpty()
        ? column
        : renameField(getPath("", TypeKind.ROW, 0, column), column);
  }

  /** A field that the table lacks gets its path, which no dropped field has as its name. */
  private Field renameField(String path, Field field) {
    DataType type = field.type();
    List<Field> fields =
        IntStream.range(0, type.fields().size())
            .mapToObj(
                index ->
                    renameField(
                        getPath(path, type.kind(), index, type.fields().get(index)),
                        type.fields().get(index)))
            .toList();
    return new Field(
        storedNamesByPath.getOrDefault(path, path),
        new DataType(type.kind(), type.precision(), type.scale(), fields));
  }

  private static void addNames(
      String parentPath,
      TypeKind parentKind,
      List<Field> fields,
      List<Field> storedFields,
      Map<String, String> names) {
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      String path = getPath(parentPath, parentKind, index, field);
      names.put(path, storedFields.get(index).name());
      addNames(
          path,
          field.type().kind(),
          field.type().fields(),
          storedFields.get(index).type().fields(),
          names);
    }
  }

  private static String getPath(String parentPath, TypeKind parentKind, int index, Field field) {
    return parentPath
        + '\0'
        + (parentKind == TypeKind.ROW ? field.name().toLowerCase(Locale.ROOT) : index);
  }
}
