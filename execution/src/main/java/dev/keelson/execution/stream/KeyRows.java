package dev.keelson.execution.stream;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.BytesColumn;
import java.util.Arrays;

/**
 * A reusable view of the encoded rows of one key of a changelog. They differ only while the key's
 * last change is older than a snapshot row; see {@link PendingRowPublisher}.
 *
 * <p>The stored bytes are the flags, the length and the bytes of a pending row, and the published
 * row.
 */
final class KeyRows {
  private static final int HAS_PUBLISHED_ROW = 1;
  private static final int IS_PENDING = 1 << 1;
  private static final int HAS_PENDING_ROW = 1 << 2;

  /** A row without its key, as a range of an array. */
  static final class Row {
    boolean exists;
    byte[] data = {};
    int start;
    int end;

    void setBytes(boolean newExists, byte[] newData, int newStart, int newEnd) {
      exists = newExists;
      data = newData;
      start = newStart;
      end = newEnd;
    }

    void copyView(Row other) {
      setBytes(other.exists, other.data, other.start, other.end);
    }

    void setValue(boolean newExists, BytesColumn rows, int rowIndex) {
      setBytes(newExists, rows.getData(), rows.getStart(rowIndex), rows.getEnd(rowIndex));
    }

    boolean equalsRow(Row other) {
      return exists == other.exists
          && (!exists || Arrays.equals(data, start, end, other.data, other.start, other.end));
    }

    private int getLength() {
      return exists ? end - start : 0;
    }
  }

  /** The row that the operator's consumers have. */
  final Row published = new Row();

  /** The result of the key's last change. */
  final Row latest = new Row();

  void clearRows() {
    published.exists = false;
    latest.exists = false;
  }

  boolean isPending() {
    return !latest.equalsRow(published);
  }

  /** Reads the rest of a stored value, which ends at {@code end}. */
  void readRows(ByteReader input, int end) {
    int flags = input.readUnsignedByte();
    if ((flags & IS_PENDING) != 0) {
      int start = input.skipBytes(input.readVarint());
      latest.setBytes((flags & HAS_PENDING_ROW) != 0, input.getArray(), start, input.getPosition());
    }
    published.setBytes(
        (flags & HAS_PUBLISHED_ROW) != 0, input.getArray(), input.getPosition(), end);
    if ((flags & IS_PENDING) == 0) {
      latest.copyView(published);
    }
  }

  /** Returns {@link #isPending}. */
  boolean writeRows(ByteWriter output) {
    boolean isPending = isPending();
    output.writeByte(
        (published.exists ? HAS_PUBLISHED_ROW : 0)
            | (isPending ? IS_PENDING : 0)
            | (isPending && latest.exists ? HAS_PENDING_ROW : 0));
    if (isPending) {
      output.writeVarint(latest.getLength());
      output.writeBytes(latest.data, latest.start, latest.getLength());
    }
    output.writeBytes(published.data, published.start, published.getLength());
    return isPending;
  }
}
