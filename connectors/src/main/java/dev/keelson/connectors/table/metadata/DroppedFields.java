package dev.keelson.connectors.table.metadata;

import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.connector.FileSplit;
import dev.keelson.protocol.plan.TableCommand;
import dev.keelson.spi.TableCommands;
import dev.keelson.storage.ObjectMetadata;
import java.util.List;
import java.util.stream.IntStream;

/** Finds the data files that still store a dropped column, or a dropped field of a ROW type. */
public final class DroppedFields {
  private DroppedFields() {}

  /**
   * Returns whether {@code commands} must rewrite such files. That can copy the whole table, so
   * only {@code VACUUM RETAIN 0 HOURS} does it. A table without column mapping can have them too,
   * because delta-rs can overwrite the schema with only a part of the rows.
   */
  public static boolean needsErasure(List<TableCommand> commands) {
    return TableCommands.findVacuum(commands)
        .filter(vacuum -> vacuum.hasRetentionMillis() && vacuum.getRetentionMillis() == 0)
        .isPresent();
  }

  /** Reads the footer of {@code file}, and returns whether it has a field that the table lacks. */
  public static boolean hasDroppedField(TableTarget target, FileSplit file) {
    ColumnMapping mapping = new ColumnMapping(target.getPlannedFormat().getStoredNamesMap());
    try {
      ObjectMetadata object =
          TableFileList.resolveFiles(target.format(), List.of(file)).getFirst().object();
      return !containsFields(
          target.layout().columns().stream().map(mapping::renameColumn).toList(),
          target.format().getFileFormat().inferColumns(List.of(object)));
    } catch (KeelsonException e) {
      // A concurrent VACUUM can delete a file that another writer has replaced.
      if (target.getStore().getMetadata(file.getUri()).isEmpty()) {
        return false;
      }
      // A dropped column can have a type that no query could read.
      if (e.getErrorCode() != ErrorCode.SCHEMA_MISMATCH
          && e.getErrorCode() != ErrorCode.UNSUPPORTED) {
        throw e;
      }
      return true;
    }
  }

  private static boolean containsFields(List<Field> tableFields, List<Field> fileFields) {
    return fileFields.stream()
        .allMatch(
            fileField ->
                tableFields.stream()
                    .anyMatch(
                        field ->
                            field.name().equalsIgnoreCase(fileField.name())
                                && containsType(field.type(), fileField.type())));
  }

  private static boolean containsType(DataType tableType, DataType fileType) {
    List<Field> fileFields = fileType.fields();
    if (fileFields.isEmpty() || tableType.kind() != fileType.kind()) {
      return fileFields.isEmpty();
    }
    return fileType.kind() == TypeKind.ROW
        ? containsFields(tableType.fields(), fileFields)
        : IntStream.range(0, fileFields.size())
            .allMatch(
                index ->
                    containsType(
                        tableType.fields().get(index).type(), fileFields.get(index).type()));
  }
}
