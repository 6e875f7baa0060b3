package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.common.collect.Lists;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.SchemaUnion;
import dev.keelson.formats.text.TextValues;
import dev.keelson.spi.TableColumns;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Decodes records with Jackson and the general value parser, one Java object per value. */
final class JacksonOracle {
  private final JsonParser parser;
  private final byte[] bytes;
  private final int start;

  private JacksonOracle(JsonParser parser, byte[] bytes, int start) {
    this.parser = parser;
    this.bytes = bytes;
    this.start = start;
  }

  /** Returns the values of {@code columns}, or throws if {@code record} is malformed. */
  static List<@Nullable Object> parseRecord(List<Field> columns, byte[] record) throws IOException {
    try (JsonParser parser = JsonDocumentReader.FACTORY.createParser(record)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        throw new IOException("The record is no object");
      }
      List<@Nullable Object> values = new JacksonOracle(parser, record, 0).readRow(columns, true);
      if (parser.nextToken() != null) {
        throw new IOException("Text follows the object");
      }
      return values;
    }
  }

  private static @Nullable Object parseValue(DataType type, byte[] bytes, int start, int end) {
    try (JsonParser parser = JsonDocumentReader.FACTORY.createParser(bytes, start, end - start)) {
      parser.nextToken();
      return new JacksonOracle(parser, bytes, start).readValue(type);
    } catch (IOException e) {
      throw TextValues.createValueError(type, new String(bytes, start, end - start, UTF_8));
    }
  }

  /** Converts the value that starts at the current token. */
  private @Nullable Object readValue(DataType type) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.VALUE_NULL) {
      return null;
    }
    if (type.fields().isEmpty()) {
      String text = readText();
      if (token.isNumeric()
          && !type.isFloatingPoint()
          && !Character.isDigit(text.charAt(text.length() - 1))) {
        throw TextValues.createRecordError(
            "unquoted %s is valid only for REAL and DOUBLE".formatted(text));
      }
      Object value =
          token.isNumeric()
              ? TextValues.parseJsonNumber(type, text)
              : TextValues.parseValue(type, text);
      // The range is checked even if a repeated member replaces the value.
      var _ = ColumnValues.createConstant(type, value, 1);
      return value;
    }
    if (token != (type.kind() == TypeKind.ARRAY ? JsonToken.START_ARRAY : JsonToken.START_OBJECT)) {
      throw TextValues.createValueError(type, readText());
    }
    return switch (type.kind()) {
      case ARRAY -> readArray(type.fields().getFirst().type());
      case MAP -> readMap(type.fields().getFirst().type(), type.fields().getLast().type());
      default -> readRow(type.fields(), false);
    };
  }

  /** Returns the value of a string, or the text of another value as the record spells it. */
  private String readText() throws IOException {
    return parser.currentToken().isScalarValue()
        ? parser.getText()
        : new String(readSource(), UTF_8);
  }

  private byte[] readSource() throws IOException {
    int valueStart = start + (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    return Arrays.copyOfRange(
        bytes, valueStart, start + (int) parser.currentLocation().getByteOffset());
  }

  private List<@Nullable Object> readArray(DataType elementType) throws IOException {
    List<@Nullable Object> elements = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      elements.add(readValue(elementType));
    }
    return elements;
  }

  private Map<Object, @Nullable Object> readMap(DataType keyType, DataType valueType)
      throws IOException {
    Map<Object, @Nullable Object> map = new LinkedHashMap<>();
    Set<String> names = new HashSet<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      map.put(TextValues.parseValue(keyType, name), readValue(valueType));
      if (names.add(name) && names.size() > map.size()) {
        throw TextValues.createRecordError(
            "the key '%s' equals an earlier one as %s; declare the keys as VARCHAR"
                .formatted(Excerpts.getExcerpt(name), keyType));
      }
    }
    return map;
  }

  /** A member in another letter case counts only for a field that no member names exactly. */
  private List<@Nullable Object> readRow(List<Field> fields, boolean isRecord) throws IOException {
    List<String> fieldNames = Lists.transform(fields, Field::name);
    List<@Nullable Object> values = Arrays.asList(new Object[fields.size()]);
    BitSet exactFields = new BitSet();
    Set<String> undeclaredSpellings = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    Map<String, byte[]> inexactMembers = new LinkedHashMap<>();
    for (String name; (name = parser.nextFieldName()) != null; ) {
      parser.nextToken();
      int index = fieldNames.indexOf(name);
      if (index >= 0) {
        exactFields.set(index);
        values.set(index, readValue(fields.get(index).type()));

      } else if ((isRecord || parser.currentToken() != JsonToken.VALUE_NULL)
          && SchemaUnion.hasOtherSpelling(fieldNames, name)) {
        inexactMembers.put(name, readSource());
      } else {
        if (parser.currentToken() != JsonToken.VALUE_NULL) {
          undeclaredSpellings.add(removeSeparators(name));
        }
        parser.skipChildren();
      }
    }
    List<String> inexactNames = List.copyOf(inexactMembers.keySet());
    for (int index = exactFields.nextClearBit(0);
        index < fields.size();
        index = exactFields.nextClearBit(index + 1)) {
      OptionalInt member = TableColumns.findName(inexactNames, fieldNames.get(index));
      if (member.isPresent()) {
        byte[] source = requireNonNull(inexactMembers.get(inexactNames.get(member.getAsInt())));
        values.set(index, parseValue(fields.get(index).type(), source, 0, source.length));
      } else if (undeclaredSpellings.contains(removeSeparators(fieldNames.get(index)))) {
        throw new IOException("a field has a similar name");
      }
    }
    return values;
  }

  private static String removeSeparators(String name) {
    return name.replaceAll("[-_. ]", "");
  }
}
