package dev.keelson.execution.expression.function.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import dev.keelson.columnar.DataType;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.text.Utf8Validator;
import dev.keelson.execution.expression.function.kernel.ArenaKernel;
import dev.keelson.execution.expression.function.kernel.CallSignature;
import dev.keelson.execution.expression.function.kernel.Kernel;
import dev.keelson.execution.expression.function.kernel.RowKernels;
import dev.keelson.execution.expression.function.kernel.Slice;
import dev.keelson.execution.expression.function.kernel.Utf8;
import org.jspecify.annotations.Nullable;

/** The functions that measure, search or select a part of a string. Positions start at 1. */
public final class SubstringFunctions {
  private final boolean isBinary;
  private final Slice text = new Slice();
  private final Slice other = new Slice();

  private SubstringFunctions(CallSignature call) {
    this.isBinary = call.argumentTypes().contains(DataType.VARBINARY);
  }

  public static @Nullable Kernel bindFunction(CallSignature call) {
    SubstringFunctions functions = new SubstringFunctions(call);
    return switch (call.function()) {
      case LENGTH -> functions.bindLength(call);
      case OCTET_LENGTH -> bindByteCount(call);
      case BIT_LENGTH ->
          call.bindLongs("s", (arguments, row) -> 8L * ((BytesColumn) arguments[0]).getLength(row));
      case LOCATE ->
          call.bindLongs(
              "ss[i",
              (arguments, row) ->
                  arguments.length > 2 && RowKernels.getLong(arguments[2], row) < 1
                      ? 0
                      : functions.findPosition(arguments, row, 1));
      case POSITION ->
          call.bindLongs("ss[i", (arguments, row) -> functions.findPosition(arguments, row, 1));
      case STRPOS ->
          call.bindLongs("ss", (arguments, row) -> functions.findPosition(arguments, row, 0));
      case CONTAINS -> call.bindLongs("ss", functions::testContains);
      case STARTS_WITH ->
          call.bindLongs("ss", (arguments, row) -> functions.testAffix(arguments, row, true));
      case ENDS_WITH ->
          call.bindLongs("ss", (arguments, row) -> functions.testAffix(arguments, row, false));
      case SUBSTRING, SUBSTR -> call.bindBytes("si[i", functions::writeSubstring);
      case LEFT -> call.bindBytes("si", functions::writeLeft);
      case RIGHT -> call.bindBytes("si", functions::writeRight);
      case SPLIT_PART -> call.bindBytes("ssi", functions::writePart);
      case BTRIM -> functions.bindTrim(call, true, true);
      case LTRIM -> functions.bindTrim(call, true, false);
      case RTRIM -> functions.bindTrim(call, false, true);
      default -> null;
    };
  }

  private int countCharacters(int start, int end) {
    return isBinary ? end - start : Utf8.countCodePoints(text.data, start, end);
  }

  private int skipCharacters(int start, long count) {
    return isBinary
        ? start + Math.clamp(count, 0, text.end - start)
        : Utf8.skipCodePoints(text.data, start, text.end, count);
  }

  private static Kernel bindByteCount(CallSignature call) {
    return call.bindLongs("s", (arguments, row) -> ((BytesColumn) arguments[0]).getLength(row));
  }

  /** One test of all bytes of a column costs far less than counting the characters of each row. */
  private ArenaKernel bindLength(CallSignature call) {
    Kernel byteCount = bindByteCount(call);
    Kernel characterCount = call.bindLongs("s", this::measureLength);
    return (arguments, rowCount, arena) -> {
      BytesColumn column = (BytesColumn) arguments[0];
      int[] offsets = column.getOffsets();
      boolean isAscii =
          column.getEntryIndexes() == null
              && Utf8Validator.isAscii(column.getData(), offsets[0], offsets[rowCount]);
      return (isAscii ? byteCount : characterCount).computeColumn(arguments, rowCount, arena);
    };
  }

  private long measureLength(Column[] arguments, int row) {
    text.readRow(arguments[0], row);
    return countCharacters(text.start, text.end);
  }

  private long findPosition(Column[] arguments, int row, int textIndex) {
    text.readRow(arguments[textIndex], row);
    other.readRow(arguments[1 - textIndex], row);
    long from = arguments.length > 2 ? Math.max(1, RowKernels.getLong(arguments[2], row)) : 1;
    int position = text.findSlice(other, skipCharacters(text.start, from - 1));
    return position < 0 ? 0 : countCharacters(text.start, position) + 1;
  }

  private long testContains(Column[] arguments, int row) {
    text.readRow(arguments[0], row);
    return text.findSlice(other.readRow(arguments[1], row), text.start) >= 0 ? 1 : 0;
  }

  private long testAffix(Column[] arguments, int row, boolean isPrefix) {
    text.readRow(arguments[0], row);
    other.readRow(arguments[1], row);
    return text.matchesAt(other, isPrefix ? text.start : text.end - other.getLength()) ? 1 : 0;
  }

  /** Positions before 1 count toward the length, as in PostgreSQL. */
  private void writeSubstring(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long skippedCount = getCount(arguments[1], row) - 1;
    int start = skipCharacters(text.start, skippedCount);
    int end = text.end;
    if (arguments.length > 2) {
      long length = getCount(arguments[2], row);
      if (length < 0) {
        throw new KeelsonException(
            ErrorCode.INVALID_ARGUMENT,
            "The length of a substring is %d; expected at least 0".formatted(length));
      }
      end = skipCharacters(start, length + Math.min(skippedCount, 0));
    }
    output.appendBytes(text.data, start, end);
  }

  private void writeLeft(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long count = getCount(arguments[1], row);
    long keptCount = count >= 0 ? count : countCharacters(text.start, text.end) + count;
    output.appendBytes(text.data, text.start, skipCharacters(text.start, keptCount));
  }

  private void writeRight(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    long count = getCount(arguments[1], row);
    long skippedCount = count >= 0 ? countCharacters(text.start, text.end) - count : -count;
    output.appendBytes(text.data, skipCharacters(text.start, skippedCount), text.end);
  }

  /** Returns a character count, limited so that arithmetic on it cannot overflow. */
  private static long getCount(Column column, int row) {
    return Math.clamp(RowKernels.getLong(column, row), Long.MIN_VALUE / 4, Long.MAX_VALUE / 4);
  }

  private void writePart(Column[] arguments, int row, BytesColumnBuilder output) {
    text.readRow(arguments[0], row);
    other.readRow(arguments[1], row);
    long ordinal = getCount(arguments[2], row);
    if (ordinal == 0) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "The field position of split_part must not be 0");
    }
    if (ordinal < 0) {
      for (int start = text.start; start >= 0; start = findNextPart(start)) {
        ordinal++;
      }
      ordinal++;
    }
    int start = ordinal < 1 ? -1 : text.start;
    for (; ordinal > 1 && start >= 0; ordinal--) {
      start = findNextPart(start);
    }
    if (start < 0) {
      output.appendBytes(text.data, 0, 0);
    } else {
      int next = findNextPart(start);
      output.appendBytes(text.data, start, next < 0 ? text.end : next - other.getLength());
    }
  }

  private int findNextPart(int start) {
    int position = other.getLength() == 0 ? -1 : text.findSlice(other, start);
    return position < 0 ? -1 : position + other.getLength();
  }

  private Kernel bindTrim(CallSignature call, boolean isLeading, boolean isTrailing) {
    other.data = new byte[] {' '};
    other.end = 1;
    return call.bindBytes(
        "s[s",
        (arguments, row, output) -> {
          text.readRow(arguments[0], row);
          if (arguments.length > 1) {
            other.readRow(arguments[1], row);
          }
          while (isLeading
              && text.start < text.end
              && isTrimmed(text.start, skipCharacters(text.start, 1))) {
            text.start = skipCharacters(text.start, 1);
          }
          while (isTrailing && text.start < text.end && isTrimmed(findLastCharacter(), text.end)) {
            text.end = findLastCharacter();
          }
          output.appendBytes(text.data, text.start, text.end);
        });
  }

  private int findLastCharacter() {
    int position = text.end - 1;
    while (!isBinary && position > text.start && Utf8.isContinuation(text.data[position])) {
      position--;
    }
    return position;
  }

  private boolean isTrimmed(int start, int end) {
    return Utf8.findBytes(other.data, other.start, other.end, text.data, start, end) >= 0;
  }
}
