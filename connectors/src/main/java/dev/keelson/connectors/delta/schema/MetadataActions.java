package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import java.util.UUID;

/** Creates the {@code metaData} action of a commit that creates or replaces a table. */
public final class MetadataActions {
  private MetadataActions() {}

  /** Keeps the identity and the properties of a table that is replaced. */
  public static ObjectNode createMetadata(
      DeltaTarget target, DeltaSnapshot snapshot, JsonNode schema, boolean isStream) {
    ObjectNode metadata = snapshot.getMetadata().deepCopy();
    ObjectNode configuration = metadata.withObjectProperty("configuration");
    if (!snapshot.exists()) {
      metadata
          .put("id", UUID.randomUUID().toString())
          .put("createdTime", System.currentTimeMillis());
      metadata.putObject("format").put("provider", "parquet").putObject("options");
      target.retention().addProperties(configuration, isStream);
    }
    String comment = target.definition().getTable().getComment();
    if (!comment.isEmpty()) {
      metadata.put("description", comment);
    }
    StoredPrimaryKey.updateProperty(target, snapshot, schema, configuration);
    metadata.put("schemaString", schema.toString());
    ArrayNode partitionColumns = metadata.putArray("partitionColumns");
    target.layout().getPartitionColumns().forEach(column -> partitionColumns.add(column.name()));
    return metadata;
  }
}
