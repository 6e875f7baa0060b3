package dev.keelson.execution.expression.function.text;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.TypeKind;
import dev.keelson.execution.expression.function.cast.CastFunctions;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.ExpressionMemory;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.Nulls;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Utf8;
import dev.keelson.spi.function.Release;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** The functions that build a new string. */
public final class StringFunctions {
  private final Slice text = new Slice();
  private final Slice other = new Slice();
  private final Slice replacement = new Slice();
  private final ByteWriter buffer = new ByteWriter(64);

  private StringFunctions() {}

  public static @Nullable Kernel bindFunction(CallSignature call) {
    StringFunctions functions = new StringFunctions();
    return switch (call.function()) {
      case CONCATENATE ->
          castToText(
              call,
              (arguments, rowCount) ->
                  concatenateColumns(arguments, rowCount, Nulls.mergeNulls(arguments, rowCount)));
      case CONCAT ->
          castToText(call, (arguments, rowCount) -> concatenateColumns(arguments, rowCount, null));
      case CONCAT_WS -> castToText(call, RowKernels.writeBytesWithNulls(functions::writeSeparated));
      case UPPER -> bindCase(call, true);
      case LOWER -> bindCase(call, false);
      case LPAD ->
          call.bindBytes(
              "si[s",
              (arguments, row, output) -> functions.writePadded(arguments, row, true, output));
      case RPAD ->
          call.bindBytes(
              "si[s",
              (arguments, row, output) -> functions.writePadded(arguments, row, false, output));
      case REPLACE -> call.bindBytes("sss", functions::writeReplaced);
      case REPEAT -> call.bindBytes("si", functions::writeRepeated);
      case OVERLAY ->
          call.bindBytes(
              "ssi[i",
              (arguments, row, output) -> functions.writeOverlay(call, arguments, row, output));
      case TRANSLATE3 -> call.bindBytes("sss", StringFunctions::writeTranslated);
      case INITCAP -> bindText(call, StringFunctions::capitalizeWords);
      case REVERSE -> bindText(call, value -> new StringBuilder(value).reverse().toString());
      case ASCII ->
          call.bindLongs(
              "s",
              (arguments, row) ->
                  RowKernels.getString(arguments[0], row).codePoints().findFirst().orElse(0));
      case CHR -> call.bindBytes("i", StringFunctions::writeCodePoint);
      default -> null;
    };
  }

  private static Kernel castToText(CallSignature call, Kernel kernel) {
    return CastFunctions.castArguments(call, call.resultType(), kernel);
  }

  private static Kernel bindText(CallSignature call, UnaryOperator<String> function) {
    return call.bindBytes(
        "s",
        (arguments, row, output) ->
            output.appendString(function.apply(RowKernels.getString(arguments[0], row))));
  }

  /** Measures the rows first, so that each byte is copied once. */
  private static BytesColumn concatenateColumns(
      Column[] arguments, int rowCount, boolean @Nullable [] nulls) {
    int[] offsets = new int[rowCount + 1];
    for (int row = 0; row < rowCount; row++) {
      long length = 0;
      for (int index = 0; index < arguments.length && !Nulls.isNull(nulls, row); index++) {
        length += ((BytesColumn) arguments[index]).getLength(row);
      }
      Slice.checkResultLength(length);
      offsets[row + 1] = Math.addExact(offsets[row], (int) length);
    }
    ExpressionMemory.reserveBytes(offsets[rowCount]);
    byte[] data = new byte[offsets[rowCount]];
    int position = 0;
    for (int row = 0; row < rowCount; row++) {
      for (int index = 0; position < offsets[row + 1]; index++) {
        BytesColumn column = (BytesColumn) arguments[index];
        int length = column.getLength(row);
        System.arraycopy(column.getData(), column.getStart(row), data, position, length);
        position += length;
      }
    }
    return new BytesColumn(rowCount, data, offsets, nulls);
  }

  private void writeSeparated(Column[] arguments, int row, BytesColumnBuilder output) {
    if (arguments[0].isNull(row)) {
      output.appendNull();
      return;
    }
    buffer.setSize(0);
    boolean isFirst = true;
    for (int index = 1; index < arguments.length; index++) {
      if (!arguments[index].isNull(row)) {
        if (!isFirst) {
          other.readRow(arguments[0], row).writeTo(buffer);
        }
        text.readRow(arguments[index], row).writeTo(buffer);
        isFirst = false;
      }
    }
    Slice.flushBuffer(buffer, output);
  }

  /** Maps each code point by itself, as PostgreSQL does, so the length in characters is kept. */
  static String changeCase(String value, boolean isUpper) {
    StringBuilder result = new StringBuilder(value.length());
    for (int index = 0; index < value.length(); index = value.offsetByCodePoints(index, 1)) {
      int codePoint = value.codePointAt(index);
      result.appendCodePoint(
          isUpper ? Character.toUpperCase(codePoint) : Character.toLowerCase(codePoint));
    }
    return result.toString();
  }

  /** Converts the ASCII letters of the whole column at once, then any row with other characters. */
  private static Kernel bindCase(CallSignature call, boolean isUpper) {
    Slice text = new Slice();
    byte[] caseTable = createCaseTable(isUpper);
    Kernel unicodeKernel =
        call.bindBytes(
            "s",
            (arguments, row, output) -> {
              text.readRow(arguments[0], row);
              if (Utf8.isAscii(text.data, text.start, text.end)) {
                output.appendBytes(text.data, text.start, text.end);
              } else {
                output.appendString(changeCase(RowKernels.getString(arguments[0], row), isUpper));
              }
            });
    return (arguments, rowCount) -> {
      BytesColumn copy = concatenateColumns(arguments, rowCount, arguments[0].getNulls());
      byte[] data = copy.getData();
      translateBytes(data, caseTable);
      return Utf8.isAscii(data, 0, data.length)
          ? copy
          : unicodeKernel.computeColumn(new Column[] {copy}, rowCount);
    };
  }

  private static byte[] createCaseTable(boolean isUpper) {
    byte[] table = new byte[1 << Byte.SIZE];
    for (int value = 0; value < table.length; value++) {
      int converted = isUpper ? Character.toUpperCase(value) : Character.toLowerCase(value);
      table[value] = (byte) (value <= Byte.MAX_VALUE ? converted : value);
    }
    return table;
  }

  private static void translateBytes(byte[] data, byte[] table) {
    for (int index = 0; index < data.length; index++) {
      data[index] = table[data[index] & 0xFF];
    }
  }

  private void writePadded(Column[] arguments, int row, boolean isLeft, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long length = Math.max(0, RowKernels.getLong(arguments[1], row));
    Slice.checkResultLength(length);
    long missingCount = length - text.countCodePoints();
    if (missingCount <= 0) {
      output.appendBytes(
          text.data, text.start, Utf8.skipCodePoints(text.data, text.start, text.end, length));
      return;
    }
    buffer.setSize(0);
    if (!isLeft) {
      text.writeTo(buffer);
    }
    if (arguments.length > 2) {
      writePadding(other.readRow(arguments[2], row), missingCount);
    } else {
      for (long index = 0; index < missingCount; index++) {
        buffer.writeByte(' ');
      }
    }
    if (isLeft) {
      text.writeTo(buffer);
    }
    Slice.flushBuffer(buffer, output);
  }

  private void writePadding(Slice padding, long count) {
    int paddingCount = padding.countCodePoints();
    for (long remaining = count; remaining > 0 && paddingCount > 0; remaining -= paddingCount) {
      padding.end = Utf8.skipCodePoints(padding.data, padding.start, padding.end, remaining);
      padding.writeTo(buffer);
    }
  }

  private void writeReplaced(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    other.readRow(arguments[1], row);
    replacement.readRow(arguments[2], row);
    buffer.setSize(0);
    int position = other.getLength() == 0 ? -1 : text.findSlice(other, text.start);
    for (; position >= 0; position = text.findSlice(other, text.start)) {
      buffer.writeBytes(text.data, text.start, position - text.start);
      replacement.writeTo(buffer);
      text.start = position + other.getLength();
    }
    text.writeTo(buffer);
    Slice.flushBuffer(buffer, output);
  }

  private void writeRepeated(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long count =
        text.getLength() == 0
            ? 0
            : Math.clamp(RowKernels.getLong(arguments[1], row), 0, Integer.MAX_VALUE);
    Slice.checkResultLength(count * text.getLength());
    buffer.setSize(0);
    for (long index = 0; index < count; index++) {
      text.writeTo(buffer);
    }
    Slice.flushBuffer(buffer, output);
  }

  /** Returns the offset in {@link #text} after {@code count} bytes or code points. */
  private int skipCharacters(long count, boolean countsBytes) {
    return countsBytes
        ? text.start + Math.clamp(count, 0, text.getLength())
        : Utf8.skipCodePoints(text.data, text.start, text.end, count);
  }

  private void writeOverlay(
      CallSignature call, Column[] arguments, int row, BytesColumnBuilder output) {
    boolean countsBytes = call.getKind(0) == TypeKind.VARBINARY && !call.isBefore(Release.THIRD);
    text.readRow(arguments[0], row);
    replacement.readRow(arguments[1], row);
    long position = RowKernels.getLong(arguments[2], row);
    long length =
        arguments.length > 3
            ? RowKernels.getLong(arguments[3], row)
            : countsBytes ? replacement.getLength() : replacement.countCodePoints();
    if (position < 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The position of overlay is %d; expected at least 1".formatted(position));
    }
    buffer.setSize(0);
    buffer.writeBytes(
        text.data, text.start, skipCharacters(position - 1, countsBytes) - text.start);
    replacement.writeTo(buffer);
    text.start = skipCharacters(Math.addExact(position - 1, length), countsBytes);
    text.writeTo(buffer);
    Slice.flushBuffer(buffer, output);
  }

  private static void writeTranslated(Column[] arguments, int row, BytesColumnBuilder output) {
    String sources = RowKernels.getString(arguments[1], row);
    int[] targets = RowKernels.getString(arguments[2], row).codePoints().toArray();
    StringBuilder result = new StringBuilder();
    for (int codePoint : RowKernels.getString(arguments[0], row).codePoints().toArray()) {
      int index = sources.indexOf(codePoint);
      if (index < 0) {
        result.appendCodePoint(codePoint);
      } else if (sources.codePointCount(0, index) < targets.length) {
        result.appendCodePoint(targets[sources.codePointCount(0, index)]);
      }
    }
    output.appendString(result.toString());
  }

  private static String capitalizeWords(String value) {
    StringBuilder result = new StringBuilder(value.length());
    boolean isInWord = false;
    for (int codePoint : value.codePoints().toArray()) {
      result.appendCodePoint(
          isInWord ? Character.toLowerCase(codePoint) : Character.toUpperCase(codePoint));
      isInWord = Character.isLetterOrDigit(codePoint);
    }
    return result.toString();
  }

  private static void writeCodePoint(Column[] arguments, int row, BytesColumnBuilder output) {
    long codePoint = RowKernels.getLong(arguments[0], row);
    if (codePoint < 0
        || codePoint > Character.MAX_CODE_POINT
        || Character.getType((int) codePoint) == Character.SURROGATE) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The argument of chr is %d; expected a Unicode code point".formatted(codePoint));
    }
    output.appendString(Character.toString((int) codePoint));
  }
}
