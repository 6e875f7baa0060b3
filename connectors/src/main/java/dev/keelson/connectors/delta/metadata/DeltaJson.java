package dev.keelson.connectors.delta.metadata;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.keelson.columnar.Cancellation;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Parses and creates the JSON of a Delta log. */
public final class DeltaJson {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  private DeltaJson() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  /** Returns a log entry, which is an object whose only member is the action. */
  public static ObjectNode createEntry(String actionName, JsonNode action) {
    return createObject().set(actionName, action);
  }

  public static JsonNode parseJson(String text, String sourceUri) {
    try {
      return MAPPER.readTree(text);
    } catch (JacksonException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "%s has invalid JSON: %s".formatted(sourceUri, e.getOriginalMessage()),
          e);
    }
  }

  /** Emits the entries of a commit file. */
  static void parseEntries(InputStream content, String sourceUri, Consumer<JsonNode> output) {
    try (MappingIterator<JsonNode> entries = MAPPER.readerFor(JsonNode.class).readValues(content)) {
      while (entries.hasNextValue()) {
        Cancellation.checkInterrupt();
        output.accept(entries.nextValue());
      }
    } catch (IOException e) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "%s has invalid JSON: %s".formatted(sourceUri, e.getMessage()),
          e);
    }
  }

  public static List<String> getStrings(JsonNode array) {
    return array.valueStream().map(JsonNode::asText).toList();
  }

  /** Converts an object of {@link ColumnValues}, leaving out the NULL fields of a ROW. */
  public static JsonNode toJson(DataType type, @Nullable Object value) {
    if (type.kind() != TypeKind.ROW || !(value instanceof List<?> values)) {
      return convertValue(value);
    }
    ObjectNode object = createObject();
    for (int index = 0; index < values.size(); index++) {
      Field field = type.fields().get(index);
      if (values.get(index) != null) {
        object.set(field.name(), toJson(field.type(), values.get(index)));
      }
    }
    return object;
  }

  /**
   * The mapper's conversion sets up a serializer for each value, which a large checkpoint cannot
   * afford.
   */
  private static JsonNode convertValue(@Nullable Object value) {
    return switch (value) {
      case null -> MAPPER.nullNode();
      case String text -> MAPPER.getNodeFactory().textNode(text);
      case Long number -> MAPPER.getNodeFactory().numberNode(number);
      case Boolean flag -> MAPPER.getNodeFactory().booleanNode(flag);
      default -> MAPPER.valueToTree(value);
    };
  }

  /** The inverse of {@link #toJson}. */
  public static @Nullable Object toValue(DataType type, JsonNode node) {
    if (node.isMissingNode() || node.isNull()) {
      return null;
    }
    if (type.kind() != TypeKind.ROW) {
      return MAPPER.convertValue(node, Object.class);
    }
    List<@Nullable Object> values = new ArrayList<>();
    type.fields().forEach(field -> values.add(toValue(field.type(), node.path(field.name()))));
    return values;
  }
}
