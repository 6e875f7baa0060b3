package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.primitives.Longs;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaProtocol;
import dev.keelson.connectors.delta.metadata.DeltaRetention;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.connectors.table.metadata.LayoutResolver;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/** Creates the metadata of a commit that creates, replaces or restores a table. */
public final class MetadataActions {
  private static final String HIGH_WATER_MARK = "delta.identity.highWaterMark";

  private MetadataActions() {}

  /** Keeps the identity and the properties of a table that is replaced. */
  public static DeltaMetadata createMetadata(
      TableTarget target, DeltaRetention retention, DeltaSnapshot snapshot, boolean isStream) {
    MetadataEditor editor = new MetadataEditor(snapshot);
    TablePropertyCheck.getDeclaredProperties(target).forEach(editor::setProperty);
    DeltaMetadata stored = editor.createMetadata();
    ObjectNode metadata = stored.action().deepCopy();
    ObjectNode configuration = metadata.withObjectProperty("configuration");
    JsonNode schema = ColumnProperties.createSchema(target, stored);
    if (!snapshot.exists()) {
      metadata
          .put("id", UUID.randomUUID().toString())
          .put("createdTime", System.currentTimeMillis());
      metadata.putObject("format").put("provider", "parquet").putObject("options");
      retention.addProperties(configuration, isStream);
    }
    if (IndexedColumns.isClustered(snapshot)
        && !LayoutResolver.hasSameLayout(
            ColumnProperties.decodeSchema(snapshot.getTableMetadata()), target.layout())) {
      throw DeltaProtocol.createFeatureError(
          target.getTableUri(), "replace the columns of", List.of("clustering"));
    }
    if (stored.mapsColumns()) {
      DeltaColumnIds.mapNewFields(schema, configuration);
    }
    if (!target.definition().getKeepsColumnProperties()) {
      configuration
          .properties()
          .removeIf(property -> StoredRules.isConstraintKey(property.getKey()));
    }
    String comment = target.definition().getTable().getComment();
    if (!comment.isEmpty()) {
      metadata.put("description", comment);
    }
    StoredPrimaryKey.updateProperty(target, snapshot, schema, configuration);
    ArrayNode partitionColumns = metadata.putArray("partitionColumns");
    target.layout().getPartitionColumns().forEach(column -> partitionColumns.add(column.name()));
    return ColumnNameCheck.checkReservedNames(
        target.getTableUri(), DeltaMetadata.createMetadata(metadata, schema));
  }

  /**
   * Returns {@code restored}, the metadata of an earlier version, with the properties of {@code
   * current} that describe the whole log.
   */
  public static DeltaMetadata restoreMetadata(DeltaMetadata current, DeltaMetadata restored) {
    ObjectNode metadata = restored.action().deepCopy();
    ObjectNode configuration = metadata.withObjectProperty("configuration");
    for (String key :
        List.of(
            DeltaMetadata.IN_COMMIT_TIMESTAMPS,
            "delta.inCommitTimestampEnablementVersion",
            "delta.inCommitTimestampEnablementTimestamp")) {
      current
          .getProperty(key)
          .ifPresentOrElse(value -> configuration.put(key, value), () -> configuration.remove(key));
    }
    long maxId =
        current.getProperty(DeltaColumnIds.MAX_ID_PROPERTY).map(Longs::tryParse).orElse(0L);
    if (maxId > configuration.path(DeltaColumnIds.MAX_ID_PROPERTY).asLong()) {
      configuration.put(DeltaColumnIds.MAX_ID_PROPERTY, Long.toString(maxId));
    }
    JsonNode schema = restored.schema().deepCopy();
    for (JsonNode field : schema.path("fields")) {
      current
          .schema()
          .path("fields")
          .valueStream()
          .filter(
              other ->
                  DeltaSchema.getStoredName(other)
                      .equalsIgnoreCase(DeltaSchema.getStoredName(field)))
          .forEach(other -> keepHighWaterMark(other.path("metadata"), field.path("metadata")));
    }
    return schema.equals(restored.schema())
        ? new DeltaMetadata(metadata, schema)
        : DeltaMetadata.createMetadata(metadata, schema);
  }

  /** An identity column must not issue the values of the later versions again. */
  private static void keepHighWaterMark(JsonNode currentProperties, JsonNode restoredProperties) {
    JsonNode mark = currentProperties.path(HIGH_WATER_MARK);
    JsonNode restoredMark = restoredProperties.path(HIGH_WATER_MARK);
    int direction = Long.signum(restoredProperties.path("delta.identity.step").asLong());
    if (direction != 0
        && mark.isNumber()
        && (!restoredMark.isNumber()
            || (direction > 0) == (mark.asLong() > restoredMark.asLong()))) {
      ((ObjectNode) restoredProperties).set(HIGH_WATER_MARK, mark);
    }
  }

  /** Returns the entry that gives a clustered table the clustering columns of {@code restored}. */
  public static Optional<ObjectNode> restoreClustering(
      DeltaSnapshot current, DeltaSnapshot restored) {
    JsonNode noColumns =
        DeltaJson.createObject()
            .put("domain", IndexedColumns.CLUSTERING_DOMAIN)
            .put("configuration", "{\"clusteringColumns\":[]}")
            .put("removed", false);
    return Optional.ofNullable(current.getDomains().get(IndexedColumns.CLUSTERING_DOMAIN))
        .map(
            _ ->
                DeltaJson.createEntry(
                    "domainMetadata",
                    restored
                        .getDomains()
                        .getOrDefault(IndexedColumns.CLUSTERING_DOMAIN, noColumns)));
  }
}
