package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.columnar.text.Excerpts;
import dev.keelson.formats.IntegerTypes;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.Base64;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts values to and from their text in CSV and JSON, one at a time. */
public final class TextValues {
  private static final Pattern FLOATING_POINT =
      Pattern.compile("[+-]?(\\d+\\.?\\d*|\\.\\d+)([eE][+-]?\\d+)?");
  private static final Pattern THREE_FRACTION_DIGITS = Pattern.compile(".*\\.\\d{3}");
  private static final int MAX_SCALAR_LENGTH = 2000;

  private TextValues() {}

  /** Returns the object, for {@link ColumnValues}, of a scalar {@code type}. */
  public static Object parseValue(DataType type, String text) {
    if (type.kind() == TypeKind.VARCHAR) {
      return text;
    }
    String stripped = text.strip();
    try {
      if (type.kind() == TypeKind.VARBINARY) {
        return Base64.getDecoder().decode(stripped);
      }
      if (stripped.length() > MAX_SCALAR_LENGTH) {
        throw createValueError(type, text);
      }
      if (isNumber(type)) {
        stripped = ValueSpellings.normalizeNumber(stripped);
      } else if (hasDate(type)) {
        stripped = ValueSpellings.normalizeDate(stripped);
      }
      if (type.isFloatingPoint()) {
        return parseFloatingPoint(type, stripped);
      }
      // JSON has one number type, so producers write integers as 1e6 or 5.0. In "1.000", the point
      // could be a thousands separator.
      if (IntegerTypes.getBitWidth(type) > 0
          && !THREE_FRACTION_DIGITS.matcher(stripped).matches()) {
        return new BigDecimal(stripped).longValueExact();
      }
      if (type.kind() == TypeKind.DATE && stripped.indexOf(':') >= 0) {
        LocalDateTime timestamp = (LocalDateTime) parseValue(DataType.TIMESTAMP, stripped);
        if (!timestamp.toLocalTime().equals(LocalTime.MIDNIGHT)) {
          throw createValueError(type, text);
        }
        return timestamp.toLocalDate();
      }
      if (type.kind() == TypeKind.TIMESTAMP) {
        return LocalDateTime.ofInstant(
            (Instant) ValueText.parseValue(DataType.TIMESTAMP_TZ, stripped), ZoneOffset.UTC);
      }
      return ValueText.parseValue(type, stripped);
    } catch (IllegalArgumentException | ArithmeticException | KeelsonException e) {
      throw createValueError(type, text);
    }
  }

  /** Like {@link #parseValue} for an unquoted JSON number, whose point always starts a fraction. */
  public static Object parseJsonNumber(DataType type, String text) {
    return parseValue(
        type, IntegerTypes.getBitWidth(type) > 0 && text.endsWith(".000") ? text + "0" : text);
  }

  public static boolean isNumber(DataType type) {
    return type.isFloatingPoint()
        || type.kind() == TypeKind.DECIMAL
        || IntegerTypes.getBitWidth(type) > 0;
  }

  public static boolean hasDate(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMP_TZ;
  }

  public static String formatObject(@Nullable Object value) {
    return value instanceof byte[] bytes
        ? Base64.getEncoder().encodeToString(bytes)
        : ValueText.formatValue(value);
  }

  public static void writeUtf8(String text, ByteWriter output) {
    byte[] bytes = text.getBytes(UTF_8);
    output.writeBytes(bytes, 0, bytes.length);
  }

  /** Returns an error that the reader prefixes with the record's location. */
  public static KeelsonException createRecordError(String reason) {
    return new KeelsonException(ErrorCode.MALFORMED_INPUT, reason);
  }

  public static KeelsonException createColumnError(String columnName, @Nullable String reason) {
    return createRecordError("column %s: %s".formatted(columnName, reason));
  }

  public static KeelsonException createValueError(DataType type, String text) {
    String example =
        switch (type.kind()) {
          case BOOLEAN -> "true or false";
          case TINYINT, SMALLINT, INTEGER, BIGINT ->
              "digits such as -1234, within the type's range";
          case REAL, DOUBLE, DECIMAL -> "a number such as -1234.5, within the type's range";
          case DATE -> text.contains(":") ? "no time other than midnight in UTC" : "YYYY-MM-DD";
          case TIME -> "HH:MM:SS";
          case TIMESTAMP, TIMESTAMP_TZ -> "YYYY-MM-DD HH:MM:SS";
          case VARBINARY -> "Base64";
          case ARRAY -> "a JSON array";
          case MAP, ROW -> "a JSON object";
          default -> "ISO 8601";
        };
    String advice =
        hasDate(type) && text.matches("-?\\d+")
            ? "To convert a count since 1970, whose unit the file does not state, declare the column as BIGINT"
            : text.matches("\\\\N|NULL|null|NA|N/A|NaT")
                ? "If it means NULL in a CSV file, set 'csv.null-literal'"
                : "To convert other forms in SQL, declare the column as VARCHAR";
    return createRecordError(
        "'%s' is not a valid %s; expected %s. %s"
            .formatted(Excerpts.getExcerpt(text), type, example, advice));
  }

  private static double parseFloatingPoint(DataType type, String text) {
    return switch (text.toLowerCase(Locale.ROOT)) {
      case "nan" -> Double.NaN;
      case "inf", "infinity" -> Double.POSITIVE_INFINITY;
      case "-inf", "-infinity" -> Double.NEGATIVE_INFINITY;
      default -> {
        double value =
            type.kind() == TypeKind.REAL ? Float.parseFloat(text) : Double.parseDouble(text);
        if (Double.isInfinite(value) || !FLOATING_POINT.matcher(text).matches()) {
          throw createValueError(type, text);
        }
        yield value;
      }
    };
  }
}
