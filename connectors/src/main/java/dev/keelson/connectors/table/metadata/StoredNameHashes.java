package dev.keelson.connectors.table.metadata;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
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
        .sum();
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
