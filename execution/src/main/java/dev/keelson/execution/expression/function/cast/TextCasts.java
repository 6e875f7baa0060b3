package dev.keelson.execution.expression.function.cast;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.Int128ColumnBuilder;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumn;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import dev.keelson.columnar.text.FastValueParser;
import dev.keelson.columnar.text.FastValueWriter;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Types;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.Temporal;
import java.util.Arrays;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Casts to and from VARCHAR. Any type or spelling without a fast path goes through {@link
 * ValueText}.
 */
final class TextCasts {
  private static final int MAX_FAST_LENGTH = 32;

  /** The end of a time with an offset such as +0100. */
  private static final Pattern COMPACT_OFFSET =
      Pattern.compile("(:[\\d.]++ ?[+-]\\d\\d)(\\d\\d)\\s*$");

  /** The end of a time with any offset. */
  private static final Pattern ANY_OFFSET = Pattern.compile(":[\\d.]++\\s*+[-+Zz]");

  /** Group 1 is a time or timestamp up to its microseconds. The remaining digits round it up. */
  private static final Pattern ROUNDED_UP_TIME =
      Pattern.compile("([^.]+:\\d\\d\\.\\d{6})[5-9]\\d{0,2}(?!\\d)");

  private static final LocalDateTime YEAR_10000 = LocalDateTime.of(10_000, 1, 1, 0, 0);

  private TextCasts() {}

  static Kernel bindParser(DataType target) {
    return bindParser(target, text -> text);
  }

  static Kernel bindDateTimeParser(DataType target) {
    // The column drops the digits below a microsecond.
    return bindParser(target, text -> COMPACT_OFFSET.matcher(text).replaceFirst("$1:$2"));
  }

  static Kernel bindOffsetCheck(CallSignature call) {
    call.checkArguments("s");
    return RowKernels.writeBytes(
        (arguments, rowIndex, output) -> {
          String text = ((BytesColumn) arguments[0]).getString(rowIndex);
          if (ANY_OFFSET.matcher(text).find()) {
            throw new KeelsonException(
                ErrorCode.INVALID_CAST,
                "'%.100s' has a time zone offset, but AT TIME ZONE reads text as a local time; cast it to TIMESTAMP_LTZ"
                    .formatted(text));
          }
          output.appendString(text);
        });
  }

  static Kernel bindTimeRounding(CallSignature call) {
    call.checkArguments("s");
    return RowKernels.writeBytes(
        (arguments, rowIndex, output) ->
            output.appendString(roundTimeText(((BytesColumn) arguments[0]).getString(rowIndex))));
  }

  /** Does not round up the maximum TIME, or the maximum TIMESTAMP of the year 9999. */
  private static String roundTimeText(String text) {
    Matcher matcher = ROUNDED_UP_TIME.matcher(text);
    if (!matcher.lookingAt()) {
      return text;
    }
    String truncated = text.substring(0, matcher.end(1)).strip();
    DataType type = truncated.indexOf(':') <= 2 ? DataType.TIME : DataType.TIMESTAMP;
    try {
      Temporal rounded =
          ((Temporal) ValueText.parseValue(type, truncated)).plus(1, ChronoUnit.MICROS);
      return rounded.equals(LocalTime.MIDNIGHT) || rounded.equals(YEAR_10000)
          ? text
          : ValueText.formatValue(rounded) + text.substring(matcher.end());
    } catch (KeelsonException _) {
      // The enclosing cast fails or returns NULL for invalid text.
      return text;
    }
  }

  /** {@code convertText} receives each text that has no fast path. */
  private static Kernel bindParser(DataType target, Function<String, Object> convertText) {
    if (target.kind() == TypeKind.VARBINARY) {
      return Kernel.IDENTITY;
    }
    // The fast parser reads whole words beyond the end of its text.
    byte[] padded = new byte[2 * MAX_FAST_LENGTH];
    long maxMagnitude = Types.isInteger(target) ? Types.getMaxValue(target) : Long.MAX_VALUE;
    return RowKernels.writeRows(
        target,
        (arguments, rowIndex, output) -> {
          BytesColumn column = (BytesColumn) arguments[0];
          int length = column.getLength(rowIndex);
          long value = FastValueParser.FAILED;
          if (length > 0 && length <= MAX_FAST_LENGTH) {
            System.arraycopy(column.getData(), column.getStart(rowIndex), padded, 0, length);
            value = FastValueParser.parseValue(target, padded, 0, length);
          }
          if (value == FastValueParser.FAILED || Math.abs(value) > maxMagnitude) {
            ColumnValues.appendObject(
                output, target, convertText.apply(column.getString(rowIndex)));
          } else if (output instanceof Int128ColumnBuilder wide) {
            wide.appendInt128(value >> 63, value);
          } else {
            ((LongColumnBuilder) output).appendLong(value);
          }
        });
  }

  static Kernel bindFormatter(DataType source) {
    if (source.kind() == TypeKind.VARBINARY) {
      return RowKernels.writeBytes(
          (arguments, rowIndex, output) ->
              output.appendBytes(checkUtf8((BytesColumn) arguments[0], rowIndex)));
    }
    ByteWriter buffer = new ByteWriter(MAX_FAST_LENGTH);
    return RowKernels.writeBytes(
        (arguments, rowIndex, output) -> {
          if (arguments[0] instanceof LongColumn longs
              && FastValueWriter.tryWriteLong(source, longs.getLong(rowIndex), buffer)) {
            Slice.flushBuffer(buffer, output);
          } else {
            output.appendString(
                ValueText.formatValue(ColumnValues.getObject(source, arguments[0], rowIndex)));
          }
        });
  }

  private static byte[] checkUtf8(BytesColumn column, int rowIndex) {
    byte[] bytes = column.getBytes(rowIndex);
    if (!Arrays.equals(bytes, column.getString(rowIndex).getBytes(UTF_8))) {
      throw new KeelsonException(
          ErrorCode.INVALID_CAST,
          "A VARBINARY of %d bytes is not valid UTF-8".formatted(bytes.length));
    }
    return bytes;
  }
}
