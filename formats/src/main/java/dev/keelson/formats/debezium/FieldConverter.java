package dev.keelson.formats.debezium;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnLayout;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.Field;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.JsonScanner;
import dev.keelson.formats.json.FieldEncoding;
import dev.keelson.formats.json.JsonDecoder;
import dev.keelson.formats.json.JsonFormat;
import dev.keelson.formats.json.MemberLocator;
import dev.keelson.formats.text.TextValues;
import dev.keelson.formats.text.ValueParser;
import dev.keelson.formats.value.ValueSink;
import dev.keelson.spi.Changelog;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Arrays;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Converts the JSON values of one field of a Debezium record to its column's type. */
final class FieldConverter {
  /**
   * Debezium's default placeholder for a large value that PostgreSQL has not logged, because it did
   * not change.
   */
  private static final String PLACEHOLDER = "__debezium_unavailable_value";

  /** The JSON text of each form of that placeholder. */
  static final List<String> PLACEHOLDER_TEXTS = listPlaceholders(DataType.VARCHAR);

  private static final byte[] UNCHANGED_VALUE = Changelog.UNCHANGED_VALUE.toByteArray();
  private static final List<String> VARIABLE_SCALE_FIELDS = List.of("scale", "value");

  private final ValueSink sink;
  private final String columnName;
  private final DataType type;
  private final String optionPrefix;
  private final ValueParser parser;
  private final byte[][] placeholders;
  private final ByteWriter text = new ByteWriter(0);
  private final MemberLocator variableScale = new MemberLocator(VARIABLE_SCALE_FIELDS);
  private final @Nullable JsonDecoder nestedDecoder;
  private final @Nullable FieldConverter elementConverter;
  private final Optional<String> binaryMode;

  private FieldEncoding encoding;
  private boolean lacksPlaceholder;

  FieldConverter(Field column, ValueSink sink, DebeziumFormat format) {
    this.sink = sink;
    encoding = format.getDeclaredEncoding(column);
    optionPrefix = format.getOptionPrefix();
    binaryMode = format.findBinaryMode();
    columnName = column.name();
    type = column.type();

    lacksPlaceholder = encoding.lacksPlaceholder(type);
    elementConverter =
        type.kind() == TypeKind.ARRAY
            ? new FieldConverter(
                new Field(column.name(), type.fields().getFirst().type()),
                sink.listChildren().getFirst(),
                format)
            : null;
    parser = new ValueParser(column.name(), type);
    placeholders =
        listPlaceholders(type).stream().map(json -> json.getBytes(UTF_8)).toArray(byte[][]::new);
    List<Field> wrapper = List.of(new Field("value", type));
    nestedDecoder =
        type.fields().isEmpty()
            ? null
            : JsonFormat.createDefaultFormat(
                    format.getDeclaredColumns().declareNestedFields(wrapper))
                .createDecoder(wrapper);
  }

  /**
   * A column may also be the text of an array, a map or Base64, so each form counts for every type.
   */
  private static List<String> listPlaceholders(DataType type) {
    byte[] bytes = PLACEHOLDER.getBytes(UTF_8);
    String string = '"' + PLACEHOLDER + '"';
    String base64 = '"' + Base64.getEncoder().encodeToString(bytes) + '"';
    return type.getLayout() != ColumnLayout.BYTES
        ? List.of()
        : List.of(
            string,
            base64,
            "[" + base64 + "]",
            "[" + string + "]",
            Arrays.toString(bytes).replace(" ", ""),
            "[\"" + UUID.nameUUIDFromBytes(bytes) + "\"]",
            "{%s:%1$s}".formatted(string),
            "\"{\\\"%s\\\":\\\"%1$s\\\"}\"".formatted(PLACEHOLDER));
  }

  void setEncoding(FieldEncoding newEncoding) {
    encoding = newEncoding;
    lacksPlaceholder = encoding.lacksPlaceholder(type);
    if (elementConverter != null) {
      elementConverter.setEncoding(Objects.requireNonNullElse(encoding.element(), encoding));
    }
  }

  /** Returns whether a null in an update may stand for an unchanged value. */
  boolean lacksPlaceholder() {
    return lacksPlaceholder;
  }

  /** Writes a field of the object that {@code object} has scanned. */
  void convertField(byte[] bytes, MemberLocator object, int fieldIndex) {
    int start = object.getStart(fieldIndex);
    int end = object.getEnd(fieldIndex);
    if (!object.hasValue(bytes, fieldIndex)) {
      sink.writeNull();
    } else if (isOmitted(bytes, object, fieldIndex)) {
      sink.writeStoredBytes(UNCHANGED_VALUE, 0, UNCHANGED_VALUE.length);
    } else {
      convertValue(bytes, start, end);
    }
  }

  /** Returns whether the field has the placeholder of an unchanged value. */
  boolean isOmitted(byte[] bytes, MemberLocator object, int fieldIndex) {
    int start = object.getStart(fieldIndex);
    int end = object.getEnd(fieldIndex);
    return end - start > PLACEHOLDER.length() && isPlaceholder(bytes, start, end);
  }

  private void convertValue(byte[] bytes, int start, int end) {
    if (bytes[start] != '"') {
      convertUnquoted(bytes, start, end);
    } else if (ByteSearch.findByte(bytes, start, end, (byte) '\\') == end) {
      convertString(bytes, start + 1, end - 1);
    } else {
      JsonScanner.unescapeString(bytes, start, end, text);
      convertString(text.getArray(), 0, text.getSize());
    }
  }

  private boolean isPlaceholder(byte[] bytes, int start, int end) {
    for (byte[] placeholder : placeholders) {
      if (Arrays.equals(bytes, start, end, placeholder, 0, placeholder.length)) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code text} is one of the placeholders, in any form. */
  static boolean hasPlaceholder(String text) {
    return PLACEHOLDER_TEXTS.contains(text);
  }

  private void convertUnquoted(byte[] bytes, int start, int end) {
    if (type.kind() == TypeKind.VARCHAR) {
      convertToText(bytes, start, end);
    } else if (elementConverter != null && bytes[start] == '[') {
      convertArray(elementConverter, bytes, start);
    } else if (nestedDecoder != null) {
      convertNested(nestedDecoder, bytes, start, end);
    } else if (TextValues.hasDate(type) || type.kind() == TypeKind.TIME) {
      convertTime(bytes, start, end);
    } else if (bytes[start] == '{' && TextValues.isNumber(type)) {
      convertVariableScale(bytes, start);
    } else {
      parseText(bytes, start, end, TextValues::parseJsonNumber);
    }
  }

  private void convertToText(byte[] bytes, int start, int end) {
    if (encoding.element() instanceof FieldEncoding element && element.hasEncodedValue()) {
      throw sink.createError(
          "the value is an array of %s, whose JSON is not its text; declare the column as an ARRAY"
              .formatted(element.schemaName()));
    }
    if (!encoding.hasEncodedValue()) {
      sink.writeStoredBytes(bytes, start, end);
    } else if (encoding.timeUnit() != null) {
      sink.writeObject(encoding.formatTime(columnName, bytes, start, end));
    } else {
      convertVariableScale(bytes, start);
    }
  }

  /** The array has valid syntax. */
  private void convertArray(FieldConverter converter, byte[] bytes, int start) {
    sink.clearComponents();
    int offset = JsonScanner.skipWhitespace(bytes, start + 1);
    while (bytes[offset] != ']') {
      int end = JsonScanner.skipValue(bytes, offset, 0);
      if (bytes[offset] == 'n') {
        converter.sink.writeNull();
      } else {
        converter.convertValue(bytes, offset, end);
      }
      offset = JsonScanner.skipWhitespace(bytes, end);
      if (bytes[offset] == ',') {
        offset = JsonScanner.skipWhitespace(bytes, offset + 1);
      }
    }
    sink.writeComponents();
  }

  private void convertBinary(byte[] bytes, int start, int end) {
    boolean isHexMode = binaryMode.orElse("").equals("hex");
    // The schema has the type string for both hexadecimal digits and Base64.
    boolean isAmbiguous = binaryMode.isEmpty() && encoding.schemaType().equals("string");
    if (!isHexMode && !isAmbiguous) {
      parseText(bytes, start, end, TextValues::parseValue);
      return;
    }
    String digits = new String(bytes, start, end - start, UTF_8);
    boolean isHex = digits.length() % 2 == 0 && digits.chars().allMatch(HexFormat::isHexDigit);
    if (isHex && (isHexMode || digits.isEmpty())) {
      sink.writeObject(HexFormat.of().parseHex(digits));
    } else if (isHex || isHexMode) {
      throw sink.createError(
          "'%s' %s hexadecimal. Set '%s%s' to the connector's binary.handling.mode"
              .formatted(
                  Excerpts.getExcerpt(digits),
                  isHex ? "may be Base64 or" : "is not",
                  optionPrefix,
                  DebeziumFormat.BINARY_MODE));
    } else {
      parseText(bytes, start, end, TextValues::parseValue);
    }
  }

  private void convertString(byte[] bytes, int start, int end) {
    if (type.kind() == TypeKind.VARCHAR
        && encoding.decimalForm() != FieldEncoding.DecimalForm.BASE64) {
      sink.writeStoredBytes(bytes, start, end);
    } else if (type.kind() == TypeKind.VARBINARY) {
      convertBinary(bytes, start, end);
    } else if (nestedDecoder != null) {
      // Debezium writes a JSON column as a string.
      convertNested(nestedDecoder, bytes, start, end);
    } else if (encoding.decimalForm() == FieldEncoding.DecimalForm.BASE64
        && (TextValues.isNumber(type) || type.kind() == TypeKind.VARCHAR)) {
      convertBase64(new String(bytes, start, end - start, UTF_8), encoding.decimalScale());
    } else if (encoding.decimalForm() == FieldEncoding.DecimalForm.UNKNOWN
        && TextValues.isNumber(type)
        && mayBeBase64(bytes, start, end)) {
      throw sink.createError(
          "'%s' may be a number in Base64, and the record has no schema. Set '%s%s' to the connector's decimal.handling.mode, and declare a DECIMAL with the scale of the database's column"
              .formatted(
                  Excerpts.getExcerpt(new String(bytes, start, end - start, UTF_8)),
                  optionPrefix,
                  DebeziumFormat.DECIMAL_MODE));
    } else {
      parseText(bytes, start, end, TextValues::parseValue);
    }
  }

  private static boolean mayBeBase64(byte[] bytes, int start, int end) {
    return (end - start) % 4 == 0
        && bytes[start] != '-'
        && ByteSearch.findByte(bytes, start, end, (byte) '.') == end;
  }

  private void parseText(
      byte[] bytes, int start, int end, BiFunction<DataType, String, Object> generalParser) {
    long value = parser.parseCommonText(bytes, start, end);
    if (value != FastValueParser.FAILED) {
      sink.writeStoredValue(value);
    } else {
      sink.writeRow(
          parser.encodeObject(
              () -> generalParser.apply(type, new String(bytes, start, end - start, UTF_8))));
    }
  }

  private void convertTime(byte[] bytes, int start, int end) {
    long count = MemberLocator.parseInteger(bytes, start, end);
    TimeUnit unit = encoding.timeUnit();
    if (count == FastValueParser.FAILED
        || (type.kind() == TypeKind.DATE && unit != TimeUnit.DAYS)) {
      throw sink.createTypeError(Excerpts.getExcerpt(new String(bytes, start, end - start, UTF_8)));
    }
    if (unit == null) {
      throw sink.createError(
          "the record does not state the unit of %d. Set '%s%s', or declare the column as BIGINT"
              .formatted(count, optionPrefix, DebeziumFormat.TIME_UNIT));
    }
    if (type.kind() == TypeKind.DATE) {
      sink.writeDays(count);
    } else {
      sink.writeTime(count, unit);
    }
  }

  private void convertVariableScale(byte[] bytes, int start) {
    variableScale.scanObject(bytes, start);
    long scale = variableScale.parseInteger(bytes, 0);
    if (scale != (short) scale
        || !variableScale.hasValue(bytes, 1)
        || bytes[variableScale.getStart(1)] != '"') {
      throw sink.createTypeError("an object without a scale and a value");
    }
    convertBase64(
        MemberLocator.decodeString(bytes, variableScale.getStart(1), variableScale.getEnd(1)),
        (int) scale);
  }

  private void convertBase64(String base64, int scale) {
    byte[] unscaled;
    try {
      unscaled = Base64.getDecoder().decode(base64);
    } catch (IllegalArgumentException e) {
      throw sink.createError("'%s' is no number in Base64".formatted(Excerpts.getExcerpt(base64)));
    }
    if (type.kind() == TypeKind.VARCHAR && unscaled.length > 0) {
      sink.writeObject(new BigDecimal(new BigInteger(unscaled), scale).toPlainString());
    } else {
      sink.writeDecimal(unscaled, 0, unscaled.length, scale);
    }
  }

  private void convertNested(JsonDecoder decoder, byte[] bytes, int start, int end) {
    byte[] record =
        Bytes.concat(
            "{\"value\":".getBytes(UTF_8), Arrays.copyOfRange(bytes, start, end), new byte[] {'}'});
    try {
      decoder.decodeRecord(record, 0, record.length);
    } catch (KeelsonException e) {
      throw sink.createError(String.valueOf(e.getMessage()).replaceFirst("^column value: ", ""));
    }
    decoder.flushRows(
        row -> {
          if (row.getColumn(0).isNull(0)) {
            sink.writeNull();
          } else {
            sink.writeRow(row.getColumn(0));
          }
        });
  }
}
