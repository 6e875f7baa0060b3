package dev.keelson.connectors.delta.schema;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.connectors.delta.metadata.DeltaMetadata;
import dev.keelson.connectors.delta.metadata.DeltaSchema;
import dev.keelson.connectors.table.format.ColumnId;
import dev.keelson.connectors.table.format.TableColumn;
import dev.keelson.connectors.table.format.TableSchema;
import dev.keelson.connectors.table.format.TableTarget;
import dev.keelson.protocol.TypeCodec;
import dev.keelson.protocol.plan.FieldDescriptor;
import dev.keelson.protocol.plan.TableDefinition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Stores the NOT NULL constraints, lengths and comments of columns in a Delta schema. */
public final class ColumnProperties {
  private static final String COMMENT = "comment";
  private static final String SPARK_STRING_TYPE = "__CHAR_VARCHAR_TYPE_STRING";

  /** Delta has no binary type with a length, so only Keelson enforces this one. */
  private static final String BINARY_LENGTH = "keelson.maxLength";

  private static final Pattern LIMITED_STRING = Pattern.compile("(?:var)?char\\((\\d{1,9})\\)");

  private ColumnProperties() {}

  /** Returns the schema with which {@code target} creates a table or replaces its schema. */
  static JsonNode createSchema(TableTarget target, DeltaMetadata stored) {
    JsonNode schema = DeltaSchema.encodeColumns(target.layout().columns());
    for (JsonNode field : schema.path("fields")) {
      addDeclaredProperties(target.definition().getTable(), (ObjectNode) field);
      JsonNode storedField = findField(stored.schema(), field.path("name").asText()).orElse(null);
      if (storedField != null && target.definition().getKeepsColumnProperties()) {
        copyProperties(storedField, (ObjectNode) field);
      }
      // The commit may keep files that were appended concurrently.
      if (storedField != null && stored.mapsColumns() && hasSameType(storedField, field)) {
        DeltaColumnIds.copyMapping(storedField, (ObjectNode) field);
      }
    }
    return schema;
  }

  /** Returns a definition with the columns of {@code metadata} and their properties. */
  public static TableDefinition.Builder describeColumns(DeltaMetadata metadata) {
    JsonNode schema = metadata.schema();
    TableDefinition.Builder table =
        TableDefinition.newBuilder()
            .addAllColumns(TypeCodec.encodeFields(DeltaSchema.decodeColumns(schema)))
            .addAllNotNullColumns(DeltaSchema.listNotNullColumns(schema));
    for (JsonNode field : schema.path("fields")) {
      if (field.path("metadata").hasNonNull(COMMENT)) {
        table.putColumnComments(
            field.path("name").asText(), field.path("metadata").path(COMMENT).asText());
      }
    }
    return decodeSchema(metadata).adoptLengths(table.build()).toBuilder();
  }

  public static TableSchema decodeSchema(DeltaMetadata metadata) {
    List<JsonNode> nodes = DeltaSchema.listColumnFields(metadata.schema());
    List<Field> fields = metadata.getColumns();
    List<Field> storedFields =
        metadata.mapsColumns() ? DeltaSchema.decodeStoredColumns(metadata.schema()) : fields;
    List<TableColumn> columns = new ArrayList<>();
    for (int index = 0; index < nodes.size(); index++) {
      JsonNode node = nodes.get(index);
      columns.add(
          new TableColumn(
              ColumnId.ofStoredNames(storedFields.get(index)),
              fields.get(index),
              node.path("nullable").asBoolean(true),
              getMaxLength(node.path("metadata")),
              DeltaSchema.hasNestedNotNull(node)));
    }
    return new TableSchema(List.copyOf(columns), metadata.getPartitionColumnNames());
  }

  /** Refuses to write a column with a constraint inside a ROW, ARRAY or MAP: none is checked. */
  public static void checkNestedConstraints(JsonNode schema, TableTarget target) {
    for (FieldDescriptor column : target.definition().getTable().getColumnsList()) {
      if (findField(schema, column.getName())
          .filter(ColumnProperties::hasNestedConstraint)
          .isPresent()) {
        throw new KeelsonException(
            ErrorCode.UNSUPPORTED,
            "Cannot write %s: column %s has a nested NOT NULL constraint or length. To drop it, use CREATE OR REPLACE TABLE with a column list"
                .formatted(target.getDisplayName(), column.getName()));
      }
    }
  }

  private static boolean hasNestedConstraint(JsonNode field) {
    return DeltaSchema.hasNestedNotNull(field)
        || (field.path("type").isObject() && field.path("metadata").has(SPARK_STRING_TYPE));
  }

  static void addDeclaredProperties(TableDefinition table, ObjectNode field) {
    String name = field.path("name").asText();
    ObjectNode metadata = field.withObjectProperty("metadata");
    field.put("nullable", !table.getNotNullColumnsList().contains(name));
    int length = table.getMaxLengthsOrDefault(name, Integer.MAX_VALUE);
    if (length < Integer.MAX_VALUE && field.path("type").asText().equals("string")) {
      metadata.put(SPARK_STRING_TYPE, "varchar(" + length + ")");
    } else if (length < Integer.MAX_VALUE) {
      metadata.put(BINARY_LENGTH, length);
    }
    if (table.containsColumnComments(name)) {
      metadata.put(COMMENT, table.getColumnCommentsOrThrow(name));
    }
  }

  /** A column with another type keeps only its comment and its NOT NULL constraint. */
  private static void copyProperties(JsonNode storedField, ObjectNode field) {
    field.put("nullable", storedField.path("nullable").asBoolean(true));
    ObjectNode metadata = storedField.<ObjectNode>deepCopy().withObjectProperty("metadata");
    if (hasSameType(storedField, field)) {
      field.set("type", storedField.get("type"));
    } else {
      metadata.retain(COMMENT);
    }
    field.set("metadata", metadata);
  }

  private static boolean hasSameType(JsonNode storedField, JsonNode field) {
    try {
      return DeltaSchema.decodeFieldType(storedField).equals(DeltaSchema.decodeFieldType(field));
    } catch (KeelsonException _) {
      // The stored type is unsupported, unlike that of `field`.
      return false;
    }
  }

  private static int getMaxLength(JsonNode metadata) {
    Matcher type = LIMITED_STRING.matcher(metadata.path(SPARK_STRING_TYPE).asText());
    return type.matches()
        ? Integer.parseInt(type.group(1))
        : metadata.path(BINARY_LENGTH).asInt(Integer.MAX_VALUE);
  }

  static Optional<JsonNode> findField(JsonNode schema, String name) {
    return schema
        .path("fields")
        .valueStream()
        .filter(field -> field.path("name").asText().equalsIgnoreCase(name))
        .findFirst();
  }
}
