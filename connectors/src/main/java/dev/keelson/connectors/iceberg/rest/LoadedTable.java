package dev.keelson.connectors.iceberg.rest;

import com.fasterxml.jackson.databind.JsonNode;
import dev.keelson.connectors.iceberg.metadata.IcebergErrors;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.catalog.TableIdentifier;

/**
 * A catalog's response about a table.
 *
 * @param storageProperties has the credentials for the table's files, if the catalog vends them
 */
public record LoadedTable(TableMetadata metadata, Map<String, String> storageProperties) {
  /** {@code catalogProperties} are the server's configuration. */
  static LoadedTable parseResponse(
      TableIdentifier name, JsonNode response, Map<String, String> catalogProperties) {
    Map<String, String> properties = new HashMap<>(catalogProperties);
    addProperties(response.path("config"), properties);
    if (response
        .path("read-restrictions")
        .valueStream()
        .anyMatch(part -> part.isContainerNode() ? !part.isEmpty() : !part.isNull())) {
      throw IcebergErrors.createFeatureError(
          name.toString(), "read-restrictions (row filters or column masks)");
    }
    if ("server".equalsIgnoreCase(properties.get("scan-planning-mode"))) {
      throw IcebergErrors.createFeatureError(name.toString(), "scan planning by the server");
    }
    TableMetadata metadata =
        IcebergErrors.parseFile(
            "of " + name,
            () ->
                TableMetadataParser.fromJson(
                    response.path("metadata-location").textValue(), response.path("metadata")));
    response
        .path("storage-credentials")
        .valueStream()
        .filter(
            credential ->
                (metadata.location() + "/").startsWith(credential.path("prefix").asText()))
        .max(Comparator.comparingInt(credential -> credential.path("prefix").asText().length()))
        .or(() -> response.path("storage-credentials").valueStream().findFirst())
        .ifPresent(credential -> addProperties(credential.path("config"), properties));
    return new LoadedTable(metadata, properties);
  }

  static void addProperties(JsonNode object, Map<String, String> properties) {
    object.forEachEntry(
        (key, value) -> {
          if (!value.isNull()) {
            properties.put(key, value.asText());
          }
        });
  }

  /** Omits the credentials. */
  @Override
  public String toString() {
    return "LoadedTable[" + metadata.location() + "]";
  }
}
