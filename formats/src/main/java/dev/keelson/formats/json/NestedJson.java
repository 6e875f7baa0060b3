package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Lists;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import org.jspecify.annotations.Nullable;

/** Converts JSON arrays and objects to the Java objects of ARRAY, MAP and ROW values. */
final class NestedJson {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private NestedJson() {}

  static Object parseValue(DataType type, byte[] bytes, int start, int end) {
    try {
      return requireNonNull(convertNode(type, MAPPER.readTree(bytes, start, end - start)));
    } catch (IOException | NumberFormatException e) {
      throw TextValues.createValueError(type, new String(bytes, start, end - start, UTF_8));
    }
  }

  private static @Nullable Object convertNode(DataType type, JsonNode node) {
    if (node.isNull() || node.isMissingNode()) {
      return null;
    }
    if (type.fields().isEmpty()) {
      return TextValues.parseValue(type, node.isContainerNode() ? node.toString() : node.asText());
    }
    if (type.kind() == TypeKind.ARRAY ? !node.isArray() : !node.isObject()) {
      throw TextValues.createValueError(type, node.toString());
    }
    DataType lastType = type.fields().getLast().type();
    if (type.kind() == TypeKind.MAP) {
      Map<Object, @Nullable Object> map = new LinkedHashMap<>();
      node.forEachEntry(
          (key, value) ->
              map.put(
                  TextValues.parseValue(type.fields().getFirst().type(), key),
                  convertNode(lastType, value)));
      return map;
    }
    List<@Nullable Object> components = new ArrayList<>();
    if (type.kind() == TypeKind.ARRAY) {
      node.forEach(element -> components.add(convertNode(lastType, element)));
      return components;
    }
    List<String> names = Lists.newArrayList(node.fieldNames());
    for (Field field : type.fields()) {
      OptionalInt index = TableColumns.findName(names, field.name());
      components.add(
          index.isPresent()
              ? convertNode(field.type(), node.path(names.get(index.getAsInt())))
              : null);
    }
    return components;
  }
}
