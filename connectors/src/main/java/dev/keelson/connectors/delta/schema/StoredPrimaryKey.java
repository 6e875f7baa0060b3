package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.table.format.TableTarget;
import java.util.List;

/** The primary key with which Keelson created a table. Delta has none, so it is a property. */
public final class StoredPrimaryKey {
  private static final String PROPERTY = "keelson.primaryKey";

  private StoredPrimaryKey() {}

  /**
   * Sets or removes the key in the {@code configuration} of a table with the new {@code schema}.
   */
  static void updateProperty(
      TableTarget target, DeltaSnapshot snapshot, JsonNode schema, ObjectNode configuration) {
    if (!target.keyIndexes().isEmpty()) {
      setProperty(configuration, target.getKeyColumnNames());
    } else if (!target.definition().getKeepsColumnProperties()
        || getStoredKey(snapshot).stream()
            .anyMatch(name -> ColumnProperties.findField(schema, name).isEmpty())) {
      configuration.remove(PROPERTY);
    }
  }

  static void setProperty(ObjectNode configuration, List<String> columnNames) {
    ArrayNode names = configuration.arrayNode();
    columnNames.forEach(names::add);
    configuration.put(PROPERTY, names.toString());
  }

  public static List<String> getStoredKey(DeltaSnapshot snapshot) {
    return getStoredKey(snapshot.getTableUri(), snapshot.getTableMetadata());
  }

  public static List<String> getStoredKey(String tableUri, DeltaMetadata metadata) {
    return DeltaJson.getStrings(
        DeltaJson.parseJson(
            metadata.getProperty(PROPERTY).orElse("[]"),
            "Property %s of %s".formatted(PROPERTY, tableUri)));
  }
}
