package dev.keelson.formats.value;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.text.TextValues;

/**
 * Reads the varints and byte strings of one record. A read past the limit throws {@code
 * MALFORMED_INPUT}.
 */
public final class BinaryInput {
  private byte[] bytes = {};
  private int position;
  private int limit;

  public BinaryInput setRecord(byte[] newBytes, int start, int end) {
    bytes = newBytes;
    position = start;
    limit = end;
    return this;
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return limit - position;
  }

  /**
   * Limits the reads to the next {@code byteCount} bytes, and returns the argument for {@link
   * #restoreLimit}.
   */
  public int narrowLimit(long byteCount) {
    int outerLimit = limit;
    int start = skipBytes(byteCount);
    limit = position;
    position = start;
    return outerLimit;
  }

  public void restoreLimit(int outerLimit) {
    limit = outerLimit;
  }

  /** Returns the position of the first skipped byte. */
  public int skipBytes(long byteCount) {
    if (byteCount < 0 || byteCount > limit - position) {
      throw TextValues.createRecordError(
          "a field has %d bytes, but %d remain".formatted(byteCount, limit - position));
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }

  public int readInt() {
    return LittleEndian.getInt(bytes, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return LittleEndian.getLong(bytes, skipBytes(Long.BYTES));
  }

  public long readVarint() {
    long value = 0;
    int offset = position;
    for (int shift = 0; shift < Long.SIZE && offset < limit; shift += 7) {
      byte next = bytes[offset++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        position = offset;
        return value;
      }
    }
    throw TextValues.createRecordError("an integer does not end within the record and 10 bytes");
  }

  public long readZigzag() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }
}
