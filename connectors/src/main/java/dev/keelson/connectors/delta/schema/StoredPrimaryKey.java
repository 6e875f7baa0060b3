package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaJson;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaSnapshot;
import dev.keelson.connectors.delta.metadata.DeltaTarget;
import dev.keelson.spi.SinkModes;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** The primary key with which Keelson created a table. Delta has none, so it is a property. */
public final class StoredPrimaryKey {
  private static final String PROPERTY = "keelson.primaryKey";

  private StoredPrimaryKey() {}

  /**
   * Refuses a write with another key than the table's, and one without a key that keeps stored
   * rows.
   */
  public static void checkDeclaredKey(DeltaTarget target, DeltaSnapshot snapshot) {
    List<String> storedKey = getStoredKey(snapshot);
    List<String> declaredKey = getDeclaredKey(target);
    boolean replacesAllRows =
        SinkModes.replacesRows(target.mode()) && target.layout().partitionIndexes().isEmpty();
    if (storedKey.isEmpty() || (declaredKey.isEmpty() && replacesAllRows)) {
      return;
    }
    if (!toNameSet(storedKey).equals(toNameSet(declaredKey))) {
      throw new KeelsonException(
          ErrorCode.SCHEMA_MISMATCH,
          "%s has the primary key %s, but the job declares %s. Declare PRIMARY KEY (%s) NOT ENFORCED, or change the key with CREATE OR REPLACE TABLE and a column list"
              .formatted(
                  target.getDisplayName(),
                  storedKey,
                  declaredKey.isEmpty() ? "none" : declaredKey,
                  String.join(", ", storedKey)));
    }
  }

  /**
   * Sets or removes the key in the {@code configuration} of a table with the new {@code schema}.
   */
  static void updateProperty(
      DeltaTarget target, DeltaSnapshot snapshot, JsonNode schema, ObjectNode configuration) {
    if (!target.keyIndexes().isEmpty()) {
      setProperty(configuration, getDeclaredKey(target));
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

  static List<String> getStoredKey(String tableUri, DeltaMetadata metadata) {
    return DeltaJson.getStrings(
        DeltaJson.parseJson(
            metadata.getProperty(PROPERTY).orElse("[]"),
            "Property %s of %s".formatted(PROPERTY, tableUri)));
  }

  private static List<String> getDeclaredKey(DeltaTarget target) {
    return target.keyIndexes().stream()
        .map(index -> target.layout().columns().get(index).name())
        .toList();
  }

  private static Set<String> toNameSet(List<String> names) {
    Set<String> nameSet = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    nameSet.addAll(names);
    return nameSet;
  }
}
