package dev.keelson.formats.text;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.fasterxml.jackson.core.io.NumberInput;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.formats.IntegerTypes;
import dev.keelson.formats.RoundingWarnings;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Converts the texts of one column, or of one component of it, to stored values. */
public final class ValueParser {
  private static final int MAX_OFFSET_HOURS = 17;

  private final String columnName;
  private final DataType type;
  private final int integerBitWidth;
  private boolean hasReportedRounding;

  public ValueParser(String columnName, DataType type) {
    this.columnName = columnName;
    this.type = type;
    integerBitWidth = IntegerTypes.getBitWidth(type);
  }

  /**
   * Returns the 64-bit value of {@code bytes[start..end)}, or {@link FastValueParser#FAILED} unless
   * it has the usual spelling. The array is padded.
   */
  public long parseCommonText(byte[] bytes, int start, int end) {
    if (integerBitWidth > 0) {
      long value = FastValueParser.parseInteger(bytes, start, end);
      return IntegerTypes.fitsBitWidth(value, integerBitWidth) ? value : FastValueParser.FAILED;
    }
    long value = FastValueParser.parseValue(type, bytes, start, end);
    if (value != FastValueParser.FAILED || start == end) {
      return value;
    }
    return switch (type.kind()) {
      case DOUBLE -> parseLongDouble(bytes, start, end);
      case REAL -> parseFloatingPoint(bytes, start, end, true);
      case TIMESTAMP, TIMESTAMP_TZ -> parseOffsetTimestamp(bytes, start, end);
      default -> FastValueParser.FAILED;
    };
  }

  /** Parses a timestamp that ends with an offset such as {@code +01:00}, and converts it to UTC. */
  private static long parseOffsetTimestamp(byte[] bytes, int start, int end) {
    int sign = end - "+01:00".length();
    if (sign <= start
        || (bytes[sign] != '+' && bytes[sign] != '-')
        || bytes[sign - 1] == 'Z'
        || bytes[sign + 3] != ':') {
      return FastValueParser.FAILED;
    }
    long micros = FastValueParser.parseTimestamp(bytes, start, sign);
    long hours = FastValueParser.parseDigits(bytes, sign + 1, sign + 3);
    long minutes = FastValueParser.parseDigits(bytes, sign + 4, end);
    if (micros == FastValueParser.FAILED
        || (hours | minutes) < 0
        || hours > MAX_OFFSET_HOURS
        || minutes > 59) {
      return FastValueParser.FAILED;
    }
    long offsetMicros = TimeUnit.MINUTES.toMicros(60 * hours + minutes);
    return bytes[sign] == '+' ? micros - offsetMicros : micros + offsetMicros;
  }

  /**
   * Returns a column whose only row is an object of {@link ColumnValues}. An error of {@code value}
   * names the column.
   */
  public Column encodeObject(Supplier<Object> value) {
    try {
      Object object = value.get();
      Column column = ColumnValues.createConstant(type, object, 1);
      if (!hasReportedRounding) {
        hasReportedRounding = RoundingWarnings.reportIfRounded(columnName, type, object);
      }
      return column;
    } catch (KeelsonException e) {
      throw TextValues.createColumnError(columnName, e.getMessage());
    }
  }

  /** Parses plain or scientific notation with any digit count. This allocates a string. */
  static long parseLongDouble(byte[] bytes, int start, int end) {
    return parseFloatingPoint(bytes, start, end, false);
  }

  private static long parseFloatingPoint(byte[] bytes, int start, int end, boolean isReal) {
    for (int offset = start; offset < end; offset++) {
      if ((bytes[offset] < '+' || bytes[offset] > '9') && (bytes[offset] | 0x20) != 'e') {
        return FastValueParser.FAILED;
      }
    }
    try {
      String text = new String(bytes, start, end - start, US_ASCII);
      double value =
          isReal ? NumberInput.parseFloat(text, true) : NumberInput.parseDouble(text, true);
      return Double.isInfinite(value) ? FastValueParser.FAILED : LongColumn.encodeDouble(value);
    } catch (NumberFormatException e) {
      return FastValueParser.FAILED;
    }
  }
}
