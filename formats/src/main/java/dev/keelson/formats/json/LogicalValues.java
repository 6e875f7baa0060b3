package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.OptionalInt;

/**
 * Replaces the values of Kafka Connect's and Debezium's logical types by their text: decimals in
 * Base64, and times that are counts. A time that is declared as a number keeps its count.
 */
final class LogicalValues {
  /** Appends the JSON for the valid value {@code bytes[start..end)} to {@code output}. */
  @FunctionalInterface
  interface Rewriter {
    void writeValue(byte[] bytes, int start, int end, ByteWriter output);
  }

  static final Rewriter COPIER =
      (bytes, start, end, output) -> output.writeBytes(bytes, start, end - start);

  /** The limit of PostgreSQL, whose unconstrained numbers have a scale in each value. */
  private static final int MAX_SCALE = 16383;

  private LogicalValues() {}

  /** Returns {@link #COPIER} if {@code field} reads no value of a logical type. */
  static Rewriter createRewriter(JsonNode schema, Field field) {
    DataType type = field.type();
    FieldEncoding encoding = FieldEncoding.parseSchema(schema);
    boolean isText = type.kind() == TypeKind.VARCHAR;
    if (encoding.timeUnit() != null) {
      return TextValues.isNumber(type) ? COPIER : createTimeRewriter(field, encoding);
    }
    if (encoding.hasEncodedValue()) {
      return TextValues.isNumber(type) || isText ? createDecimalRewriter(field, encoding) : COPIER;
    }
    return switch (type.kind()) {
      case ROW -> createRowRewriter(schema.path("fields"), type.fields());
      case ARRAY -> createCollectionRewriter(schema.path("items"), field, '[');
      case MAP -> createCollectionRewriter(schema.path("values"), field, '{');
      default -> COPIER;
    };
  }

  private static Rewriter createTimeRewriter(Field field, FieldEncoding encoding) {
    return (bytes, start, end, output) -> {
      if (bytes[start] == 'n') {
        COPIER.writeValue(bytes, start, end, output);
      } else {
        TextValues.writeUtf8(
            '"' + encoding.formatTime(field.name(), bytes, start, end) + '"', output);
      }
    };
  }

  /** With {@code decimal.format=NUMERIC}, a decimal is already a number. */
  private static Rewriter createDecimalRewriter(Field field, FieldEncoding encoding) {
    MemberLocator variableScale = new MemberLocator(List.of("scale", "value"));
    return (bytes, start, end, output) -> {
      if (bytes[start] == '"') {
        writeDecimal(field, bytes, start, end, encoding.decimalScale(), output);
        return;
      }
      if (bytes[start] == '{') {
        variableScale.scanObject(bytes, start);
        if (variableScale.hasValue(bytes, 1) && bytes[variableScale.getStart(1)] == '"') {
          long scale = variableScale.parseInteger(bytes, 0);
          writeDecimal(
              field, bytes, variableScale.getStart(1), variableScale.getEnd(1), scale, output);
          return;
        }
      }
      COPIER.writeValue(bytes, start, end, output);
    };
  }

  private static void writeDecimal(
      Field field, byte[] bytes, int start, int end, long scale, ByteWriter output) {
    if (scale < -MAX_SCALE || scale > MAX_SCALE || end - start > MAX_SCALE) {
      throw TextValues.createColumnError(
          field.name(),
          "expected a decimal whose scale and length are at most %d".formatted(MAX_SCALE));
    }
    String base64 = MemberLocator.decodeString(bytes, start, end);
    try {
      BigInteger unscaled = new BigInteger(Base64.getDecoder().decode(base64.getBytes(UTF_8)));
      TextValues.writeUtf8(new BigDecimal(unscaled, (int) scale).toPlainString(), output);
    } catch (IllegalArgumentException _) {
      throw TextValues.createColumnError(
          field.name(), "'%s' is no number in Base64".formatted(Excerpts.getExcerpt(base64)));
    }
  }

  private static Rewriter createRowRewriter(JsonNode schemas, List<Field> fields) {
    List<JsonNode> fieldSchemas = Lists.newArrayList(schemas);
    List<String> schemaNames =
        fieldSchemas.stream().map(schema -> schema.path("field").asText()).toList();
    List<String> names = new ArrayList<>();
    List<Rewriter> rewriters = new ArrayList<>();
    for (Field field : fields) {
      OptionalInt index = TableColumns.findName(schemaNames, field.name());
      Rewriter rewriter =
          index.isEmpty() ? COPIER : createRewriter(fieldSchemas.get(index.getAsInt()), field);
      if (rewriter != COPIER) {
        names.add(schemaNames.get(index.getAsInt()));
        rewriters.add(rewriter);
      }
    }
    if (rewriters.isEmpty()) {
      return COPIER;
    }
    MemberLocator members = new MemberLocator(names);
    members.allowNonFiniteNumbers();
    return (bytes, start, end, output) -> {
      int offset = start;
      if (bytes[start] == '{') {
        members.scanObject(bytes, start);
        for (int index; (index = members.findNextField(offset)) >= 0; ) {
          COPIER.writeValue(bytes, offset, members.getStart(index), output);
          offset = members.getEnd(index);
          rewriters.get(index).writeValue(bytes, members.getStart(index), offset, output);
        }
      }
      COPIER.writeValue(bytes, offset, end, output);
    };
  }

  private static Rewriter createCollectionRewriter(JsonNode schema, Field field, char bracket) {
    Rewriter rewriter =
        createRewriter(schema, new Field(field.name(), field.type().fields().getLast().type()));
    if (rewriter == COPIER) {
      return COPIER;
    }
    return (bytes, start, end, output) -> {
      int copiedEnd = start;
      int offset = bytes[start] == bracket ? JsonScanner.skipWhitespace(bytes, start + 1) : end;
      while (offset < end - 1) {
        if (bracket == '{') {
          offset =
              JsonScanner.skipSymbol(bytes, JsonScanner.skipString(bytes, offset), ':', "a colon");
        }
        COPIER.writeValue(bytes, copiedEnd, offset, output);
        copiedEnd = JsonScanner.skipValue(bytes, offset, 0, true);
        rewriter.writeValue(bytes, offset, copiedEnd, output);
        offset = JsonScanner.skipWhitespace(bytes, copiedEnd);
        offset = bytes[offset] == ',' ? JsonScanner.skipWhitespace(bytes, offset + 1) : offset;
      }
      COPIER.writeValue(bytes, copiedEnd, end, output);
    };
  }
}
