package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.BiMap;
import com.google.common.collect.ImmutableBiMap;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.protocol.connector.FieldIdMapping;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Converts between columns and the {@code schemaString} of a Delta table. */
public final class DeltaSchema {
  /** The key of a field's metadata that has its stored name under column mapping. */
  public static final String PHYSICAL_NAME = "delta.columnMapping.physicalName";

  public static final String FIELD_ID = "delta.columnMapping.id";

  private static final Pattern DECIMAL = Pattern.compile("decimal\\((\\d{1,2}), ?(\\d{1,2})\\)");
  private static final BiMap<String, DataType> PRIMITIVE_TYPES =
      ImmutableBiMap.<String, DataType>builder()
          .put("boolean", DataType.BOOLEAN)
          .put("byte", DataType.TINYINT)
          .put("short", DataType.SMALLINT)
          .put("integer", DataType.INTEGER)
          .put("long", DataType.BIGINT)
          .put("float", DataType.REAL)
          .put("double", DataType.DOUBLE)
          .put("string", DataType.VARCHAR)
          .put("binary", DataType.VARBINARY)
          .put("date", DataType.DATE)
          .put("timestamp_ntz", DataType.TIMESTAMP)
          .put("timestamp", DataType.TIMESTAMP_TZ)
          .buildOrThrow();

  private DeltaSchema() {}

  public static ObjectNode encodeColumns(List<Field> columns) {
    ObjectNode struct = DeltaJson.createObject().put("type", "struct");
    ArrayNode fields = struct.putArray("fields");
    for (Field column : columns) {
      ObjectNode field = fields.addObject().put("name", column.name());
      field.set("type", encodeType(column));
      field.put("nullable", true).putObject("metadata");
    }
    return struct;
  }

  public static List<Field> decodeColumns(JsonNode struct) {
    return decodeFields(struct, field -> field.path("name").asText());
  }

  public static DataType decodeFieldType(JsonNode field) {
    return decodeType(field.path("type"), nested -> nested.path("name").asText());
  }

  /** Returns the columns with the names that files have under column mapping. */
  public static List<Field> decodeStoredColumns(JsonNode struct) {
    return decodeFields(struct, DeltaSchema::getStoredName);
  }

  /** Spark stores no values for a column of only NULL literals, and omits it from reads. */
  public static List<JsonNode> listColumnFields(JsonNode struct) {
    return struct
        .path("fields")
        .valueStream()
        .filter(field -> !field.path("type").asText().equals("void"))
        .toList();
  }

  /** Returns the fields of {@code type} at all depths. */
  public static List<ObjectNode> listFields(JsonNode type) {
    List<ObjectNode> fields = new ArrayList<>();
    for (JsonNode field : type.path("fields")) {
      fields.add((ObjectNode) field);
      fields.addAll(listFields(field.path("type")));
    }
    for (String child : List.of("elementType", "keyType", "valueType")) {
      type.optional(child).ifPresent(childType -> fields.addAll(listFields(childType)));
    }
    return fields;
  }

  /** Returns the stored names of the fields of {@code struct}, at all depths, by their ids. */
  static FieldIdMapping decodeFieldIds(JsonNode struct) {
    FieldIdMapping.Builder mapping = FieldIdMapping.newBuilder();
    for (JsonNode field : listFields(struct)) {
      if (!field.path("metadata").path(FIELD_ID).canConvertToInt()) {
        throw new KeelsonException(
            ErrorCode.MALFORMED_INPUT,
            "The Delta field %s has no %s, which column mapping by id requires"
                .formatted(field.path("name"), FIELD_ID));
      }
      mapping
          .addEntriesBuilder()
          .setId(field.path("metadata").path(FIELD_ID).asInt())
          .setName(getStoredName(field));
    }
    return mapping.build();
  }

  public static String getStoredName(JsonNode field) {
    return field.path("metadata").path(PHYSICAL_NAME).asText(field.path("name").asText());
  }

  private static List<Field> decodeFields(JsonNode struct, Function<JsonNode, String> getName) {
    return listColumnFields(struct).stream()
        .map(field -> new Field(getName.apply(field), decodeType(field.path("type"), getName)))
        .toList();
  }

  public static boolean hasNestedNotNull(JsonNode field) {
    return Stream.of("nullable", "containsNull", "valueContainsNull")
        .flatMap(key -> field.path("type").findValues(key).stream())
        .anyMatch(flag -> !flag.asBoolean(true));
  }

  public static List<String> listNotNullColumns(JsonNode schema) {
    return schema
        .path("fields")
        .valueStream()
        .filter(field -> !field.path("nullable").asBoolean(true))
        .map(field -> field.path("name").asText())
        .toList();
  }

  public static boolean containsKind(List<Field> columns, TypeKind kind) {
    return columns.stream()
        .anyMatch(
            column -> column.type().kind() == kind || containsKind(column.type().fields(), kind));
  }

  public static DataType createArrayType(DataType element) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", element)));
  }

  public static DataType createMapType(DataType key, DataType value) {
    return new DataType(
        TypeKind.MAP, 0, 0, List.of(new Field("key", key), new Field("value", value)));
  }

  private static JsonNode encodeType(Field column) {
    DataType type = column.type();
    ObjectNode node = DeltaJson.createObject();
    return switch (type.kind()) {
      case ROW -> encodeColumns(type.fields());
      case ARRAY ->
          node.put("type", "array")
              .put("containsNull", true)
              .set("elementType", encodeType(type.fields().getFirst()));
      case MAP -> {
        node.put("type", "map")
            .put("valueContainsNull", true)
            .set("keyType", encodeType(type.fields().getFirst()));
        yield node.set("valueType", encodeType(type.fields().getLast()));
      }
      case DECIMAL -> node.textNode("decimal(%d,%d)".formatted(type.precision(), type.scale()));
      default -> {
        if (!PRIMITIVE_TYPES.containsValue(type)) {
          throw new KeelsonException(
              ErrorCode.UNSUPPORTED,
              "Column %s has type %s, which Delta cannot store%s"
                  .formatted(
                      column.name(),
                      type,
                      IntegerTypes.isInterval(type)
                          ? "; cast it to VARCHAR, or declare it as BIGINT in a Parquet source to copy the stored count"
                          : ""));
        }
        yield node.textNode(PRIMITIVE_TYPES.inverse().get(type));
      }
    };
  }

  private static DataType decodeType(JsonNode type, Function<JsonNode, String> getName) {
    String name = type.isObject() ? type.path("type").asText() : type.asText();
    Matcher decimal = DECIMAL.matcher(name);
    if (decimal.matches()) {
      return DataType.ofDecimal(
          Integer.parseInt(decimal.group(1)), Integer.parseInt(decimal.group(2)));
    }
    return switch (name) {
      case "struct" -> new DataType(TypeKind.ROW, 0, 0, decodeFields(type, getName));
      case "array" -> createArrayType(decodeType(type.path("elementType"), getName));
      case "map" ->
          createMapType(
              decodeType(type.path("keyType"), getName),
              decodeType(type.path("valueType"), getName));
      default ->
          Optional.ofNullable(PRIMITIVE_TYPES.get(name))
              .orElseThrow(
                  () ->
                      new KeelsonException(
                          ErrorCode.UNSUPPORTED,
                          "Delta type '%s' is not supported".formatted(name)));
    };
  }
}
