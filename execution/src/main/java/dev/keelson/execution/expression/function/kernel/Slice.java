package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.BytesColumnBuilder;
import dev.keelson.columnar.Column;
import java.util.Arrays;

/** A reusable view of one string argument, so that string kernels allocate nothing per row. */
public final class Slice {
  /** The largest string that a function may produce. */
  static final int MAX_RESULT_BYTES = 1 << 26;

  public byte[] data = {};
  public int start;
  public int end;

  public Slice readRow(Column column, int rowIndex) {
    BytesColumn strings = (BytesColumn) column;
    int entry = strings.getEntryIndex(rowIndex);
    data = strings.getData();
    start = strings.getOffsets()[entry];
    end = strings.getOffsets()[entry + 1];
    return this;
  }

  public int getLength() {
    return end - start;
  }

  public int countCodePoints() {
    return Utf8.countCodePoints(data, start, end);
  }

  /** Returns the position of the first {@code needle} at or after {@code position}, or -1. */
  public int findSlice(Slice needle, int position) {
    return Utf8.findBytes(data, position, end, needle.data, needle.start, needle.end);
  }

  public boolean matchesAt(Slice needle, int position) {
    return position >= start
        && needle.getLength() <= end - position
        && Arrays.equals(
            data, position, position + needle.getLength(), needle.data, needle.start, needle.end);
  }

  public void writeTo(ByteWriter buffer) {
    checkResultLength((long) buffer.getSize() + getLength());
    buffer.writeBytes(data, start, getLength());
  }

  /** Appends {@code buffer} as one value, and makes it empty. */
  public static void flushBuffer(ByteWriter buffer, BytesColumnBuilder output) {
    // The array of a builder that already has rows grows by doubling.
    ExpressionMemory.reserveBytes((output.getRowCount() == 0 ? 1L : 3L) * buffer.getSize());
    output.appendBytes(buffer.getArray(), 0, buffer.getSize());
    buffer.clearAndShrink();
  }

  /** Checks and reserves the size of one result before it is built. */
  public static void checkResultLength(long byteCount) {
    if (byteCount > MAX_RESULT_BYTES) {
      throw new FunctionLimitException(
          "A string or array result has at least %d bytes; expected at most %d"
              .formatted(byteCount, MAX_RESULT_BYTES),
          null);
    }
    ExpressionMemory.reserveRowBuffer(byteCount);
  }
}
