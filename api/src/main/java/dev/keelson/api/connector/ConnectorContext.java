package dev.keelson.api.connector;

import dev.keelson.storage.ObjectStore;
import java.util.Map;

/**
 * What a node provides to connectors.
 *
 * @param objectStore serves every supported URI scheme
 * @param storageUri the cluster's directory in durable storage
 * @param environment the variables that the operator allows {@code ${env:NAME}} to read
 */
public record ConnectorContext(
    ObjectStore objectStore, String storageUri, Map<String, String> environment, TablePins pins) {
  public ConnectorContext(
      ObjectStore objectStore, String storageUri, Map<String, String> environment) {
    this(objectStore, storageUri, environment, TablePins.NONE);
  }

  public ConnectorContext withPins(TablePins newPins) {
    return new ConnectorContext(objectStore, storageUri, environment, newPins);
  }

  /** Returns the directory for a job's data, which is deleted once nothing needs the job. */
  public String getJobDirectory(String jobId) {
    return storageUri + "/jobs/" + jobId;
  }

  @Override
  public String toString() {
    return "ConnectorContext[storageUri=" + storageUri + "]";
  }
}
