package dev.keelson.execution.expression.function.trino;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.FunctionLimitException;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Types;
import dev.keelson.spi.function.BuiltInScalar;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.text.DecimalFormat;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Converts between Trino's JSON type, which is stored as its text, and other types. */
final class JsonCasts {
  static final JsonFactory JSON = new JsonFactory();

  private final DecimalFormat doubleFormat = StrictCasts.createNumberFormat(TypeKind.DOUBLE);

  interface JsonWriter {
    void writeValue(JsonGenerator json) throws IOException;
  }

  /** Whether the strings in a cast's result, other than keys, have the JSON type. */
  private final boolean keepsJson;

  private JsonCasts(boolean keepsJson) {
    this.keepsJson = keepsJson;
  }

  static Kernel bindFunction(CallSignature call) {
    JsonCasts casts = new JsonCasts(call.getArgumentCount() > 1);
    DataType type = call.resultType();
    return RowKernels.writeRows(
        type,
        (arguments, row, output) -> {
          RowKernels.reserveCopy(arguments[0], row);
          Object input =
              Objects.requireNonNull(ColumnValues.getObject(call.getType(0), arguments[0], row));
          try {
            Object value =
                call.function() == BuiltInScalar.VALUE_TO_JSON
                    ? convertToTree(call.getType(0), input)
                    : parseTree((String) input, !casts.keepsJson);
            ColumnValues.appendObject(
                output,
                type,
                call.function() == BuiltInScalar.JSON_TO_VALUE
                    ? casts.convertTree(value, type)
                    : generateText(json -> writeTree(json, value)));
          } catch (StreamConstraintsException e) {
            throw new FunctionLimitException(
                "A JSON text exceeds a limit: " + e.getOriginalMessage(), e);
          } catch (IOException _) {
            throw StrictCasts.createCastError(input.toString(), "JSON text");
          }
        });
  }

  /** A number with a fraction or an exponent. */
  private record FloatToken(String text) {}

  static String generateText(JsonWriter writer) throws IOException {
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      writer.writeValue(json);
    }
    return output.toString(UTF_8);
  }

  private static @Nullable Object parseTree(String text, boolean sortsMembers) throws IOException {
    try (JsonParser parser = JSON.createParser(text)) {
      if (parser.nextToken() != null) {
        Object tree = readTree(parser, sortsMembers);
        if (parser.nextToken() == null) {
          return tree;
        }
      }
      throw new IOException("expected exactly one JSON value");
    }
  }

  /** Of the members of an object that have one name, the last counts. */
  private static @Nullable Object readTree(JsonParser parser, boolean sortsMembers)
      throws IOException {
    return switch (parser.currentToken()) {
      case START_ARRAY -> {
        List<@Nullable Object> elements = new ArrayList<>();
        while (parser.nextToken() != JsonToken.END_ARRAY) {
          elements.add(readTree(parser, sortsMembers));
        }
        yield elements;
      }
      case START_OBJECT -> {
        Map<String, @Nullable Object> members =
            sortsMembers ? new TreeMap<>() : new LinkedHashMap<>();
        while (parser.nextFieldName() instanceof String name) {
          parser.nextToken();
          members.put(name, readTree(parser, sortsMembers));
        }
        yield members;
      }
      case VALUE_NUMBER_INT -> new BigDecimal(parser.getBigIntegerValue());
      case VALUE_NUMBER_FLOAT -> new FloatToken(parser.getText());
      case VALUE_TRUE, VALUE_FALSE -> parser.getBooleanValue();
      case VALUE_STRING -> parser.getText();
      default -> null;
    };
  }

  private static void writeTree(JsonGenerator json, @Nullable Object tree) throws IOException {
    switch (tree) {
      case List<?> elements -> {
        json.writeStartArray();
        for (Object element : elements) {
          writeTree(json, element);
        }
        json.writeEndArray();
      }
      case Map<?, ?> members -> {
        json.writeStartObject();
        for (Map.Entry<?, ?> member : members.entrySet()) {
          json.writeFieldName(String.valueOf(member.getKey()));
          writeTree(json, member.getValue());
        }
        json.writeEndObject();
      }
      case FloatToken(String text) -> json.writeNumber(Double.parseDouble(text));
      case LocalDate date -> json.writeString(date.toString());
      case null, default -> json.writeObject(tree);
    }
  }

  private static @Nullable Object convertToTree(DataType type, @Nullable Object value) {
    List<Field> fields = type.fields();
    if (value == null || fields.isEmpty()) {
      return value;
    }
    if (type.kind() == TypeKind.ARRAY) {
      List<@Nullable Object> elements = new ArrayList<>();
      ((List<?>) value)
          .forEach(element -> elements.add(convertToTree(fields.getFirst().type(), element)));
      return elements;
    }
    Map<String, @Nullable Object> members =
        value instanceof Map ? new TreeMap<>() : new LinkedHashMap<>();
    if (value instanceof Map<?, ?> entries) {
      entries.forEach(
          (key, mapped) ->
              members.put(
                  ValueText.formatValue(key), convertToTree(fields.getLast().type(), mapped)));
    } else {
      // The unused entry of a dictionary can lack its fields.
      for (int index = 0; index < ((List<?>) value).size(); index++) {
        members.put(
            fields.get(index).name(),
            convertToTree(fields.get(index).type(), ((List<?>) value).get(index)));
      }
    }
    return members;
  }

  private @Nullable Object convertTree(@Nullable Object tree, DataType type) {
    if (keepsJson && type.kind() == TypeKind.VARCHAR) {
      return formatComponent(tree);
    }
    if (tree == null) {
      return null;
    }
    List<Field> fields = type.fields();
    List<@Nullable Object> components = new ArrayList<>();
    switch (tree) {
      case List<?> elements
          when type.kind() == TypeKind.ARRAY
              || (type.kind() == TypeKind.ROW && elements.size() == fields.size()) ->
          elements.forEach(
              element ->
                  components.add(
                      convertTree(
                          element, NestedValues.getComponentType(type, components.size()))));
      case Map<?, ?> members when type.kind() == TypeKind.ROW ->
          fields.forEach(
              field ->
                  components.add(convertTree(findMember(members, field.name()), field.type())));
      case Map<?, ?> members when type.kind() == TypeKind.MAP -> {
        Map<@Nullable Object, @Nullable Object> entries = new HashMap<>();
        members.forEach(
            (name, value) ->
                entries.put(
                    convertScalar(String.valueOf(name), fields.getFirst().type()),
                    convertTree(value, fields.getLast().type())));
        if (entries.size() < members.size()) {
          throw new KeelsonException(
              ErrorCode.INVALID_CAST, "A JSON object has two members for one key of " + type);
        }
        return entries;
      }
      default -> {
        if (!fields.isEmpty() || tree instanceof List || tree instanceof Map) {
          throw new KeelsonException(
              ErrorCode.INVALID_CAST, "A JSON value does not have the structure of " + type);
        }
        return convertScalar(tree, type);
      }
    }
    return components;
  }

  /** Unlike {@link #generateText}, does not escape supplementary characters. */
  private static String formatComponent(@Nullable Object tree) {
    StringWriter output = new StringWriter();
    try (JsonGenerator json = JSON.createGenerator(output)) {
      writeTree(json, tree);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  private static @Nullable Object findMember(Map<?, ?> members, String fieldName) {
    List<?> names =
        members.keySet().stream()
            .filter(name -> String.valueOf(name).toLowerCase(Locale.ROOT).equals(fieldName))
            .toList();
    if (names.size() > 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_CAST,
          "A JSON object has the members %s for one field".formatted(names));
    }
    return names.isEmpty() ? null : members.get(names.getFirst());
  }

  private Object convertScalar(Object scalar, DataType type) {
    if (type.kind() == TypeKind.VARCHAR) {
      return scalar instanceof FloatToken(String text)
          ? StrictCasts.formatNumber(doubleFormat, Double.parseDouble(text))
          : scalar.toString();
    }
    if (scalar instanceof String text) {
      return StrictCasts.parseValue(type.kind(), text, 0, TimeZones.UTC);
    }
    BigDecimal number =
        switch (scalar) {
          case Boolean flag -> flag ? BigDecimal.ONE : BigDecimal.ZERO;
          case FloatToken(String text) -> new BigDecimal(text);
          default -> (BigDecimal) scalar;
        };
    if (type.kind() == TypeKind.BOOLEAN) {
      return number.signum() != 0;
    }
    return Types.isInteger(type) && scalar instanceof FloatToken
        ? new BigDecimal(number.doubleValue()).setScale(0, RoundingMode.HALF_UP)
        : number;
  }
}
