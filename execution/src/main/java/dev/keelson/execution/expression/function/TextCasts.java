package dev.keelson.execution.expression.function;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.ColumnValues;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LongColumnBuilder;
import dev.keelson.columnar.TypeKind;
import dev.keelson.columnar.ValueText;
import java.util.Arrays;

/** Casts to and from VARCHAR. Integers have their own loops; the rest use {@link ValueText}. */
final class TextCasts {
  private static final int MAX_INTEGER_LENGTH = 20;

  private TextCasts() {}

  static Kernel bindParser(DataType target) {
    if (target.kind() == TypeKind.VARBINARY) {
      return Kernel.IDENTITY;
    }
    boolean isInteger = Types.isInteger(target);
    return RowKernels.writeRows(
        target,
        (arguments, rowIndex, output) -> {
          BytesColumn column = (BytesColumn) arguments[0];
          if (!isInteger
              || !tryParseInteger(column, rowIndex, target, (LongColumnBuilder) output)) {
            ColumnValues.appendObject(output, target, column.getString(rowIndex));
          }
        });
  }

  static Kernel bindFormatter(DataType source) {
    if (Types.isInteger(source)) {
      byte[] buffer = new byte[MAX_INTEGER_LENGTH];
      return RowKernels.writeBytes(
          (arguments, rowIndex, output) ->
              formatInteger(RowKernels.getLong(arguments[0], rowIndex), buffer, output));
    }
    if (source.kind() == TypeKind.VARBINARY) {
      return RowKernels.writeBytes(
          (arguments, rowIndex, output) ->
              output.appendBytes(checkUtf8((BytesColumn) arguments[0], rowIndex)));
    }
    return RowKernels.writeBytes(
        (arguments, rowIndex, output) ->
            output.appendString(
                ValueText.formatValue(ColumnValues.getObject(source, arguments[0], rowIndex))));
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

  /** Appends a plain integer of at most 18 digits, and returns false for any other text. */
  private static boolean tryParseInteger(
      BytesColumn column, int rowIndex, DataType type, LongColumnBuilder output) {
    byte[] data = column.getData();
    int start = column.getStart(rowIndex);
    int end = column.getEnd(rowIndex);
    boolean isNegative = start < end && data[start] == '-';
    int position = isNegative ? start + 1 : start;
    if (position == end || end - position > DataType.MAX_LONG_DECIMAL_PRECISION) {
      return false;
    }
    long magnitude = 0;
    for (; position < end; position++) {
      int digit = data[position] - '0';
      if (digit < 0 || digit > 9) {
        return false;
      }
      magnitude = magnitude * 10 + digit;
    }
    if (magnitude > Types.getMaxValue(type)) {
      return false;
    }
    output.appendLong(isNegative ? -magnitude : magnitude);
    return true;
  }

  private static void formatInteger(long value, byte[] buffer, BytesColumnBuilder output) {
    int position = buffer.length;
    // Negative, because MIN_VALUE has no positive counterpart.
    long remainder = value < 0 ? value : -value;
    do {
      buffer[--position] = (byte) ('0' - remainder % 10);
      remainder /= 10;
    } while (remainder != 0);
    if (value < 0) {
      buffer[--position] = '-';
    }
    output.appendBytes(buffer, position, buffer.length);
  }
}
