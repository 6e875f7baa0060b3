package dev.keelson.connectors.table.metadata;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.List;

/** Detects that a column was renamed or replaced after a file was staged. */
public final class StoredNameHashes {
  private StoredNameHashes() {}

  /** Returns {@code StagedFile.stored_names_hash} for a file of {@code columns}. */
  public static long computeHash(TableWriteFormat format, List<Field> columns) {
    ColumnMapping mapping = new ColumnMapping(format.getStoredNamesMap());
    return columns.stream()
            .mapToLong(column -> computeHash("", column, mapping.renameColumn(column), true))
            .sum()
        + (format.getMatchesFieldIds() ? computeIdHash(format, columns) : 0);
  }

  /** Covers the ids of {@code columns} and of their fields, and the partitioning. */
  private static long computeIdHash(TableWriteFormat format, List<Field> columns) {
    return columns.stream()
            .mapToLong(column -> computeIdHash(format, "", column.name(), column.type()))
            .sum()
        + FingerprintMap.hashText(
                format.getPartitionFieldsList().stream()
                    .map(field -> field.getId() + field.getTransform() + field.getColumn())
                    .toList()
                    .toString())
            .asLong();
  }

  private static long computeIdHash(
      TableWriteFormat format, String parentPath, String name, DataType type) {
    String path = ParquetWriteOptions.appendName(parentPath, name);
    long hash = FingerprintMap.hashText(format.getFieldIdsOrDefault(path, 0) + path).asLong();
    for (int index = 0; index < type.fields().size(); index++) {
      Field child = type.fields().get(index);
      String childName =
          switch (type.kind()) {
            case ARRAY -> "element";
            case MAP -> index == 0 ? "key" : "value";
            default -> child.name();
          };
      hash += computeIdHash(format, path, childName, child.type());
    }
    return hash;
  }

  private static long computeHash(
      String parentPath, Field field, Field storedField, boolean isNamed) {
    String path = parentPath + '\0' + (isNamed ? field.name() : "");
    long hash =
        isNamed && !field.name().equals(storedField.name())
            ? FingerprintMap.hashText(path + '\0' + storedField.name()).asLong()
            : 0;
    List<Field> children = field.type().fields();
    for (int index = 0; index < children.size(); index++) {
      hash +=
          computeHash(
              path,
              children.get(index),
              storedField.type().fields().get(index),
              field.type().kind() == TypeKind.ROW);
    }
    return hash;
  }
}
