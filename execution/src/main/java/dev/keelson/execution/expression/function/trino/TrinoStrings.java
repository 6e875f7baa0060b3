package dev.keelson.execution.expression.function.trino;

import static dev.keelson.execution.expression.function.kernel.RowKernels.getLong;
import static dev.keelson.execution.expression.function.kernel.RowKernels.getString;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.NestedValues;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.NestedKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Utf8;
import java.util.Arrays;

/** The string functions of Trino that no other kernel computes. */
final class TrinoStrings {
  private final Slice text = new Slice();
  private final Slice delimiter = new Slice();

  private TrinoStrings() {}

  static Kernel bindFunction(CallSignature call) {
    return switch (call.function()) {
      case SIGNED_SUBSTR -> {
        TrinoStrings strings = new TrinoStrings();
        boolean countsBytes = call.getKind(0) == TypeKind.VARBINARY;
        yield call.bindBytes(
            "si[i",
            (arguments, row, output) ->
                strings.writeSubstring(countsBytes, arguments, row, output));
      }
      case SPLIT_FIELD -> call.bindBytes("ssi", new TrinoStrings()::writeField);
      case SPLIT_LIMITED ->
          call.bindBytes("ssi", NestedKernels.toRowWriter(new TrinoStrings()::writeFields));
      case DECODE_UTF8 ->
          call.bindBytes(
              "s",
              (arguments, row, output) ->
                  output.appendString(decodeBytes((BytesColumn) arguments[0], row)));
      case TO_RADIX ->
          call.bindBytes(
              "ii",
              (arguments, row, output) ->
                  output.appendString(
                      Long.toString(getLong(arguments[0], row), getRadix(arguments[1], row))));
      default ->
          call.bindLongs(
              "si",
              (arguments, row) ->
                  parseNumber(getString(arguments[0], row), getRadix(arguments[1], row)));
    };
  }

  /** A negative start counts from the end, and one outside the string gives an empty one. */
  private void writeSubstring(
      boolean countsBytes, Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long position = Math.toIntExact(getLong(arguments[1], row));
    long length =
        arguments.length > 2
            ? Math.clamp(getLong(arguments[2], row), 0, text.getLength())
            : text.getLength();
    long skippedCount =
        position >= 0
            ? position - 1
            : position + (countsBytes ? text.getLength() : text.countCodePoints());
    int start = skippedCount < 0 ? text.end : skipUnits(countsBytes, text.start, skippedCount);
    output.appendBytes(text.data, start, skipUnits(countsBytes, start, length));
  }

  private int skipUnits(boolean countsBytes, int start, long count) {
    return countsBytes
        ? (int) Math.min(text.end, start + count)
        : Utf8.skipCodePoints(text.data, start, text.end, count);
  }

  /** An empty delimiter separates all code points. A field that does not exist is NULL. */
  private void writeField(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    delimiter.readRow(arguments[1], row);
    long fieldNumber = getLong(arguments[2], row);
    requirePositive("The index of split_part", fieldNumber);
    int start = text.start;
    for (long number = 1;
        start < text.end || (start == text.end && delimiter.getLength() > 0);
        number++) {
      int end =
          delimiter.getLength() == 0
              ? Utf8.skipCodePoint(text.data, start, text.end)
              : findFieldEnd(start);
      if (number == fieldNumber) {
        output.appendBytes(text.data, start, end);
        return;
      }
      start = end + delimiter.getLength();
    }
    output.appendNull();
  }

  private void writeFields(Column[] arguments, int row, ByteWriter output) {
    text.readRow(arguments[0], row);
    delimiter.readRow(arguments[1], row);
    long remainingCount = getLong(arguments[2], row);
    requirePositive("The limit of split", remainingCount);
    requirePositive("The length of the delimiter of split", delimiter.getLength());
    for (int start = text.start; start <= text.end; ) {
      int end = --remainingCount == 0 ? text.end : findFieldEnd(start);
      NestedValues.writeBytesComponent(text.data, start, end - start, output);
      start = end + delimiter.getLength();
    }
  }

  private int findFieldEnd(int start) {
    int end = text.findSlice(delimiter, start);
    return end < 0 ? text.end : end;
  }

  /** Trino and Java replace an invalid sequence by different numbers of characters. */
  private static String decodeBytes(BytesColumn column, int row) {
    String decoded = getString(column, row);
    if (decoded.indexOf(0xFFFD) >= 0
        && !Arrays.equals(decoded.getBytes(UTF_8), column.getBytes(row))) {
      throw new KeelsonException(
          ErrorCode.UNSUPPORTED, "from_utf8 of bytes that are not valid UTF-8 is not supported");
    }
    return decoded;
  }

  private static int getRadix(Column column, int row) {
    long radix = getLong(column, row);
    if (radix < Character.MIN_RADIX || radix > Character.MAX_RADIX) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "The radix is %d; expected 2 to 36".formatted(radix));
    }
    return (int) radix;
  }

  private static long parseNumber(String digits, int radix) {
    try {
      return Long.parseLong(digits, radix);
    } catch (NumberFormatException _) {
      throw StrictCasts.createCastError(digits, "number of radix " + radix);
    }
  }

  private static void requirePositive(String subject, long value) {
    if (value < 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "%s is %d; expected at least 1".formatted(subject, value));
    }
  }
}
