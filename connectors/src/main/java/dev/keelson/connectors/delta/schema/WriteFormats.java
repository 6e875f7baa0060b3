package dev.keelson.connectors.delta.schema;

import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.FileActionCodec;
import dev.keelson.protocol.connector.TableWriteFormat;
import java.util.Map;
import java.util.TreeMap;

/** Derives a {@link TableWriteFormat} from a table's log, so that tasks need not read the log. */
public final class WriteFormats {
  private WriteFormats() {}

  /**
   * Returns the format for a commit to {@code snapshot}, after which the table has {@code metadata}
   * and {@code codec}.
   */
  public static TableWriteFormat createFormat(
      DeltaSnapshot snapshot, DeltaMetadata metadata, FileActionCodec codec) {
    Map<String, Integer> fieldIds = new TreeMap<>();
    if (metadata.mapsColumns()) {
      DeltaColumnIds.collectIds(metadata.schema(), "", fieldIds);
    }
    return TableWriteFormat.newBuilder()
        .putAllStoredNames(codec.getColumnMapping().storedNamesByPath())
        .putAllFieldIds(fieldIds)
        .setHasDeletionVectors(DeltaProtocol.allowsNewDeletionVectors(snapshot))
        .setHasChangeData(metadata.isEnabled(DeltaMetadata.CHANGE_DATA_FEED))
        .addAllUnindexedColumns(IndexedColumns.listUnindexedColumns(snapshot, metadata))
        .build();
  }
}
