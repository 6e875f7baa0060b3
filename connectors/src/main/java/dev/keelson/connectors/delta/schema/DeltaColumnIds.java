package dev.keelson.connectors.delta.schema;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Streams;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.formats.parquet.ParquetWriteOptions;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/** The ids and stored names that column mapping gives the fields of a schema. */
final class DeltaColumnIds {
  static final String MAX_ID_PROPERTY = "delta.columnMapping.maxColumnId";

  private DeltaColumnIds() {}

  /** Maps the fields of a table that has files, which store each under its present name. */
  static void mapStoredFields(JsonNode schema, ObjectNode configuration) {
    for (ObjectNode field : DeltaSchema.listFields(schema)) {
      field
          .withObjectProperty("metadata")
          .put(DeltaSchema.PHYSICAL_NAME, field.path("name").asText());
    }
    mapNewFields(schema, configuration);
  }

  /**
   * Gives each unmapped field an id and a stored name that no field has had. The name derives from
   * the id, so the planner and the committer of a job choose the same one.
   */
  static void mapNewFields(JsonNode schema, ObjectNode configuration) {
    long maxId = configuration.path(MAX_ID_PROPERTY).asLong();
    for (ObjectNode field : DeltaSchema.listFields(schema)) {
      maxId = Math.max(maxId, field.path("metadata").path(DeltaSchema.FIELD_ID).asLong());
    }
    for (ObjectNode field : DeltaSchema.listFields(schema)) {
      ObjectNode metadata = field.withObjectProperty("metadata");
      if (!metadata.has(DeltaSchema.FIELD_ID)) {
        metadata.put(DeltaSchema.FIELD_ID, ++maxId);
      }
      if (!metadata.has(DeltaSchema.PHYSICAL_NAME)) {
        metadata.put(
            DeltaSchema.PHYSICAL_NAME,
            "col-"
                + UUID.nameUUIDFromBytes(
                    metadata.path(DeltaSchema.FIELD_ID).asText().getBytes(UTF_8)));
      }
    }
    configuration.put(MAX_ID_PROPERTY, Long.toString(maxId));
  }

  /**
   * Makes explicit that a field without a stored name, in a table with column mapping, is stored
   * under its own.
   */
  static void completeStoredNames(JsonNode schema) {
    for (ObjectNode field : DeltaSchema.listFields(schema)) {
      field
          .withObjectProperty("metadata")
          .putIfAbsent(DeltaSchema.PHYSICAL_NAME, field.path("name"));
    }
  }

  /** Copies the mapping of a column and its fields to {@code field}, which has the same type. */
  static void copyMapping(JsonNode storedField, ObjectNode field) {
    copyFieldMapping(storedField, field);
    Streams.forEachPair(
        DeltaSchema.listFields(storedField.path("type")).stream(),
        DeltaSchema.listFields(field.path("type")).stream(),
        DeltaColumnIds::copyFieldMapping);
  }

  private static void copyFieldMapping(JsonNode source, ObjectNode destination) {
    for (String key : List.of(DeltaSchema.FIELD_ID, DeltaSchema.PHYSICAL_NAME)) {
      source
          .path("metadata")
          .optional(key)
          .ifPresent(value -> destination.withObjectProperty("metadata").set(key, value));
    }
  }

  /** Adds the ids of the fields of {@code type}, by the paths of {@link ParquetWriteOptions}. */
  static void collectIds(JsonNode type, String path, Map<String, Integer> idsByPath) {
    for (JsonNode field : type.path("fields")) {
      JsonNode metadata = field.path("metadata");
      String fieldPath =
          ParquetWriteOptions.appendName(
              path, metadata.path(DeltaSchema.PHYSICAL_NAME).asText(field.path("name").asText()));
      metadata.optional(DeltaSchema.FIELD_ID).ifPresent(id -> idsByPath.put(fieldPath, id.asInt()));
      collectIds(field.path("type"), fieldPath, idsByPath);
    }
    for (String child : List.of("element", "key", "value")) {
      type.optional(child + "Type")
          .ifPresent(
              childType ->
                  collectIds(childType, ParquetWriteOptions.appendName(path, child), idsByPath));
    }
  }
}
