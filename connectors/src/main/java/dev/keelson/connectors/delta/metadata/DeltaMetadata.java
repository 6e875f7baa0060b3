package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.Field;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** A {@code metaData} action with its parsed schema. Nobody modifies either node. */
public record DeltaMetadata(JsonNode action, JsonNode schema) {
  public static final String APPEND_ONLY = "delta.appendOnly";
  public static final String CHANGE_DATA_FEED = "delta.enableChangeDataFeed";
  public static final String COLUMN_MAPPING_MODE = "delta.columnMapping.mode";
  public static final String DELETION_VECTORS = "delta.enableDeletionVectors";
  public static final String IN_COMMIT_TIMESTAMPS = "delta.enableInCommitTimestamps";

  /** That of a table that does not exist. */
  public static final DeltaMetadata NONE =
      new DeltaMetadata(DeltaJson.createObject(), DeltaJson.createObject());

  /** Stores {@code schema} in {@code action}. */
  public static DeltaMetadata createMetadata(ObjectNode action, JsonNode schema) {
    return new DeltaMetadata(action.put("schemaString", schema.toString()), schema);
  }

  public List<Field> getColumns() {
    return DeltaSchema.decodeColumns(schema);
  }

  public List<String> getPartitionColumnNames() {
    return DeltaJson.getStrings(action.path("partitionColumns"));
  }

  public Map<String, String> getProperties() {
    return action
        .path("configuration")
        .propertyStream()
        .filter(property -> property.getValue().isTextual())
        .collect(Collectors.toMap(Map.Entry::getKey, property -> property.getValue().asText()));
  }

  public Optional<String> getProperty(String key) {
    return Optional.ofNullable(action.path("configuration").path(key).textValue());
  }

  public boolean isEnabled(String key) {
    return getProperty(key).filter(Boolean::parseBoolean).isPresent();
  }

  public boolean mapsColumns() {
    return !getColumnMappingMode().equals("none");
  }

  boolean mapsColumnsById() {
    return getColumnMappingMode().equals("id");
  }

  String getColumnMappingMode() {
    return getProperty(COLUMN_MAPPING_MODE).orElse("none").toLowerCase(Locale.ROOT);
  }

  public ObjectNode createEntry() {
    return DeltaJson.createEntry("metaData", action);
  }
}
