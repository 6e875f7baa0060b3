package dev.keelson.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Functions of JSON text. As in the SQL standard, text that is not valid JSON gives NULL or false.
 */
final class JsonFunctions {
  private JsonFunctions() {}

  /** Delays loading Jackson until a JSON function is called. */
  private static final class FactoryHolder {
    static final JsonFactory FACTORY =
        JsonFactory.builder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();
  }

  /** Returns a result for the value at the parser's current token, or null for NULL. */
  @FunctionalInterface
  private interface ValueReader {
    @Nullable Object readValue(JsonParser parser, Slice text) throws IOException;
  }

  static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.functionName()) {
      case "json_value" ->
          bindReader(
              call,
              null,
              (parser, _) -> parser.currentToken().isStructStart() ? null : readScalar(parser));
      case "json_query" ->
          bindReader(
              call,
              null,
              (parser, text) ->
                  parser.currentToken().isStructStart() ? readStructure(parser, text) : null);
      case "get_json_object", "json_extract_string" ->
          bindReader(
              call,
              null,
              (parser, text) ->
                  parser.currentToken().isStructStart()
                      ? readStructure(parser, text)
                      : readScalar(parser));
      case "json_array_length" -> bindReader(call, null, (parser, _) -> countElements(parser));
      case "json_exists", "is json value" -> bindReader(call, false, (_, _) -> true);
      case "is json object" ->
          bindReader(call, false, (parser, _) -> parser.isExpectedStartObjectToken());
      case "is json array" ->
          bindReader(call, false, (parser, _) -> parser.isExpectedStartArrayToken());
      case "is json scalar" ->
          bindReader(call, false, (parser, _) -> parser.currentToken().isScalarValue());
      case "to_json" ->
          call.bindBytes(
              "a",
              (arguments, row, output) ->
                  output.appendString(formatJson(call.getType(0), arguments[0], row)));
      default -> null;
    };
  }

  /** Binds a call with a text and an optional path. */
  private static Kernel bindReader(
      CallSignature call, @Nullable Object missingResult, ValueReader reader) {
    call.checkArguments("s[s");
    ArgumentCache<JsonPath> paths = new ArgumentCache<>(call, 1, JsonPath::new);
    JsonPath root = new JsonPath("$");
    Slice text = new Slice();
    return RowKernels.writeRows(
        call.resultType(),
        (arguments, row, output) -> {
          JsonPath path = arguments.length > 1 ? paths.getValue(arguments, row) : root;
          text.readRow(arguments[0], row);
          Object result;
          try (JsonParser parser =
              FactoryHolder.FACTORY.createParser(text.data, text.start, text.getLength())) {
            result = path.seekValue(parser) ? reader.readValue(parser, text) : missingResult;
            // Reads the rest, so that the result does not depend on where the text is malformed.
            while (!parser.getParsingContext().inRoot()) {
              parser.nextToken();
            }
            result = parser.nextToken() == null ? result : missingResult;
          } catch (IOException _) {
            result = missingResult;
          }
          ColumnValues.appendObject(output, call.resultType(), result);
        });
  }

  private static @Nullable String readScalar(JsonParser parser) throws IOException {
    return parser.currentToken() == JsonToken.VALUE_NULL ? null : parser.getText();
  }

  /** Returns an object or an array as it is written. */
  private static String readStructure(JsonParser parser, Slice text) throws IOException {
    int start = (int) parser.currentTokenLocation().getByteOffset();
    int end = (int) parser.skipChildren().currentTokenLocation().getByteOffset() + 1;
    return new String(text.data, text.start + start, end - start, UTF_8);
  }

  private static @Nullable Long countElements(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartArrayToken()) {
      return null;
    }
    long count = 0;
    for (; parser.nextToken() != JsonToken.END_ARRAY; count++) {
      parser.skipChildren();
    }
    return count;
  }

  private static String formatJson(DataType type, Column column, int row) {
    StringWriter text = new StringWriter();
    try (JsonGenerator generator = FactoryHolder.FACTORY.createGenerator(text)) {
      writeJson(type, ColumnValues.getObject(type, column, row), generator);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return text.toString();
  }

  private static void writeJson(DataType type, @Nullable Object value, JsonGenerator generator)
      throws IOException {
    switch (value) {
      case null -> generator.writeNull();
      case Boolean flag -> generator.writeBoolean(flag);
      case Number number when Double.isFinite(number.doubleValue()) ->
          generator.writeNumber(ValueText.formatValue(number));
      case Map<?, ?> map -> {
        generator.writeStartObject();
        for (Map.Entry<?, ?> entry : map.entrySet()) {
          generator.writeFieldName(ValueText.formatValue(entry.getKey()));
          writeJson(NestedValues.getComponentType(type, 1), entry.getValue(), generator);
        }
        generator.writeEndObject();
      }
      case List<?> fields when type.kind() == TypeKind.ROW -> {
        generator.writeStartObject();
        for (int index = 0; index < fields.size(); index++) {
          generator.writeFieldName(type.fields().get(index).name());
          writeJson(NestedValues.getComponentType(type, index), fields.get(index), generator);
        }
        generator.writeEndObject();
      }
      case List<?> elements -> {
        generator.writeStartArray();
        for (Object element : elements) {
          writeJson(NestedValues.getComponentType(type, 0), element, generator);
        }
        generator.writeEndArray();
      }
      default -> generator.writeString(ValueText.formatValue(value));
    }
  }
}
