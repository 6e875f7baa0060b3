package dev.keelson.connectors.iceberg.metadata;

import java.util.Map;
import java.util.Optional;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.rest.requests.UpdateTableRequest;

/**
 * One table of a catalog, which orders its commits. Only planning and committers call it.
 * Thread-safe.
 */
public interface CatalogTable {
  /** Returns the name for messages. */
  String getName();

  String getMetadataDirectoryUri();

  /** Returns nothing if the table does not exist. */
  Optional<TableMetadata> loadTable();

  /**
   * Returns the metadata with which a commit may create the table, unless the job has found it
   * existing.
   */
  Optional<TableMetadata> findStagedTable();

  /** Returns the properties with which a commit replaces the table. */
  Map<String, String> getDeclaredProperties();

  /**
   * Sends {@code request} once. Returns the resulting table, or nothing if a requirement does not
   * hold. After {@code SERVICE_UNAVAILABLE} or {@code CANCELLED}, the request may still be applied.
   */
  Optional<TableMetadata> tryCommit(UpdateTableRequest request);
}
