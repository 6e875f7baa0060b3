package dev.keelson.connectors.delta.schema;

import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.connectors.delta.metadata.FingerprintMap;
import dev.keelson.connectors.encoding.Messages;
import dev.keelson.connectors.file.metadata.ColumnMapping;
import dev.keelson.protocol.connector.DeltaWriteFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Derives a {@link DeltaWriteFormat} from a table's log, so that tasks need not read the log. */
public final class WriteFormats {
  private WriteFormats() {}

  public static DeltaWriteFormat createFormat(DeltaSnapshot snapshot) {
    return createFormat(snapshot, snapshot.getTableMetadata(), snapshot.getCodec());
  }

  /**
   * Returns the format for a commit to {@code snapshot}, after which the table has {@code metadata}
   * and {@code codec}.
   */
  public static DeltaWriteFormat createFormat(
      DeltaSnapshot snapshot, DeltaMetadata metadata, FileActionCodec codec) {
    Map<String, Integer> fieldIds = new TreeMap<>();
    if (metadata.mapsColumns()) {
      ColumnIds.collectIds(metadata.schema(), "", fieldIds);
    }
    return DeltaWriteFormat.newBuilder()
        .putAllStoredNames(codec.getColumnMapping().storedNamesByPath())
        .putAllFieldIds(fieldIds)
        .setHasDeletionVectors(DeltaProtocol.allowsNewDeletionVectors(snapshot))
        .setHasChangeData(metadata.isEnabled(DeltaMetadata.CHANGE_DATA_FEED))
        .addAllUnindexedColumns(IndexedColumns.listUnindexedColumns(snapshot, metadata))
        .build();
  }

  /** Returns the format with which the job of {@code target} was planned. */
  public static DeltaWriteFormat getPlannedFormat(DeltaTarget target) {
    return Messages.parseMessage(
        DeltaWriteFormat.parser(), target.definition().getTable().getWriteFormat());
  }

  /** Returns {@code StagedFile.stored_names_hash} for a file of {@code columns}. */
  public static long hashStoredNames(DeltaWriteFormat format, List<Field> columns) {
    ColumnMapping mapping = new ColumnMapping(format.getStoredNamesMap());
    return columns.stream()
        .mapToLong(column -> hashStoredNames("", column, mapping.renameColumn(column), true))
        .sum();
  }

  private static long hashStoredNames(
      String parentPath, Field field, Field storedField, boolean isNamed) {
    String path = parentPath + '\0' + (isNamed ? field.name() : "");
    long hash =
        isNamed && !field.name().equals(storedField.name())
            ? FingerprintMap.hashText(path + '\0' + storedField.name()).asLong()
            : 0;
    List<Field> children = field.type().fields();
    for (int index = 0; index < children.size(); index++) {
      hash +=
          hashStoredNames(
              path,
              children.get(index),
              storedField.type().fields().get(index),
              field.type().kind() == TypeKind.ROW);
    }
    return hash;
  }
}
