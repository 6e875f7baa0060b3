package dev.keelson.execution.expression.function.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.execution.expression.function.kernel.ArgumentCache;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.spi.function.Release;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Functions of JSON text. As in the SQL standard, text that is not valid JSON gives NULL or false.
 */
public final class JsonFunctions {
  private JsonFunctions() {}

  /** Delays loading Jackson until TO_JSON is called. */
  private static final class FactoryHolder {
    static final JsonFactory FACTORY = new JsonFactory();
  }

  /** Appends the result for the valid value {@code bytes[start..end)}. */
  @FunctionalInterface
  private interface ValueWriter {
    void writeValue(byte[] bytes, int start, int end, ColumnBuilder output);
  }

  public static @Nullable Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case JSON_VALUE -> bindExtraction(call, true, false);
      case JSON_QUERY -> bindExtraction(call, false, true);
      case GET_JSON_OBJECT -> bindExtraction(call, true, true);
      case JSON_ARRAY_LENGTH -> bindReader(call, JsonFunctions::writeLength);
      case JSON_EXISTS, IS_JSON_VALUE -> bindTest(call, _ -> true);
      case IS_JSON_OBJECT -> bindTest(call, first -> first == '{');
      case IS_JSON_ARRAY -> bindTest(call, first -> first == '[');
      case IS_JSON_SCALAR -> bindTest(call, first -> !isStructure(first));
      case TO_JSON ->
          call.bindBytes(
              "a",
              (arguments, row, output) -> {
                RowKernels.reserveCopy(arguments[0], row);
                output.appendString(formatJson(call.getType(0), arguments[0], row));
              });
      default -> null;
    };
  }

  private static boolean isStructure(int firstByte) {
    return firstByte == '{' || firstByte == '[';
  }

  private static Kernel bindTest(CallSignature call, IntPredicate firstByteTest) {
    return bindReader(
        call,
        (bytes, start, _, output) ->
            ((LongColumnBuilder) output).appendLong(firstByteTest.test(bytes[start]) ? 1 : 0));
  }

  /** A string loses its quotes and escapes. Any other value is returned as it is written. */
  private static Kernel bindExtraction(
      CallSignature call, boolean acceptsScalars, boolean acceptsStructures) {
    ByteWriter content = new ByteWriter(64);
    return bindReader(
        call,
        (bytes, start, end, output) -> {
          if (bytes[start] == 'n'
              || !(isStructure(bytes[start]) ? acceptsStructures : acceptsScalars)) {
            output.appendNull();
          } else if (bytes[start] == '"') {
            JsonScanner.unescapeString(bytes, start, end, content);
            Slice.flushBuffer(content, (BytesColumnBuilder) output);
          } else {
            ((BytesColumnBuilder) output).appendBytes(bytes, start, end);
          }
        });
  }

  private static void writeLength(byte[] bytes, int start, int end, ColumnBuilder output) {
    if (bytes[start] != '[') {
      output.appendNull();
      return;
    }
    long count = 0;
    for (int offset = JsonScanner.skipWhitespace(bytes, start + 1); offset < end - 1; count++) {
      offset = JsonPath.skipEntry(bytes, offset);
    }
    ((LongColumnBuilder) output).appendLong(count);
  }

  /** Binds a call with a text and an optional path. */
  private static Kernel bindReader(CallSignature call, ValueWriter writer) {
    call.checkArguments("s[s");
    ArgumentCache<JsonPath> paths =
        new ArgumentCache<>(call, 1, path -> new JsonPath(path, call.isBefore(Release.THIRD)));
    JsonPath root = new JsonPath("$", false);
    Slice text = new Slice();
    ByteWriter document = new ByteWriter(64);
    return RowKernels.writeRows(
        call.resultType(),
        (arguments, row, output) -> {
          JsonPath path = arguments.length > 1 ? paths.getValue(arguments, row) : root;
          document.setSize(0);
          text.readRow(arguments[0], row).writeTo(document);
          byte[] bytes = document.reserve(JsonScanner.PADDING_BYTES);
          bytes[text.getLength()] = 0;
          int start = isValid(bytes, text.getLength()) ? path.findValue(bytes) : -1;
          if (start >= 0) {
            writer.writeValue(bytes, start, JsonScanner.skipValue(bytes, start, 0), output);
          } else if (call.resultType().kind() == TypeKind.BOOLEAN) {
            ((LongColumnBuilder) output).appendLong(0);
          } else {
            output.appendNull();
          }
        });
  }

  private static boolean isValid(byte[] bytes, int length) {
    try {
      int end = JsonScanner.skipValue(bytes, JsonScanner.skipWhitespace(bytes, 0), 0);
      return JsonScanner.skipWhitespace(bytes, end) == length;
    } catch (KeelsonException _) {
      return false;
    }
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
