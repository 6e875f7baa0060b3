package dev.keelson.columnar;

import java.util.Arrays;

/** Reads what {@link ByteWriter} wrote. A read past the end throws {@code CORRUPT_DATA}. */
public final class ByteReader {
  private final byte[] bytes;
  private final int end;
  private int position;

  public ByteReader(byte[] bytes) {
    this(bytes, 0, bytes.length);
  }

  /** Creates a reader of {@code bytes[start..end)}. */
  public ByteReader(byte[] bytes, int start, int end) {
    this.bytes = bytes;
    this.position = start;
    this.end = end;
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getPosition() {
    return position;
  }

  public int getRemainingBytes() {
    return end - position;
  }

  public boolean hasRemaining() {
    return position < end;
  }

  /** Skips {@code byteCount} bytes and returns the position of the first. */
  public int skipBytes(long byteCount) {
    if (byteCount < 0 || byteCount > end - position) {
      throw createCorruptionError(
          "a field has %d bytes, but %d remain".formatted(byteCount, end - position));
    }
    int start = position;
    position += (int) byteCount;
    return start;
  }

  public int readUnsignedByte() {
    return bytes[skipBytes(1)] & 0xFF;
  }

  public int readInt() {
    return LittleEndian.getInt(bytes, skipBytes(Integer.BYTES));
  }

  public long readLong() {
    return LittleEndian.getLong(bytes, skipBytes(Long.BYTES));
  }

  public long readVarint() {
    if (end - position < 2) {
      return readLongVarint();
    }
    int first = bytes[position];
    if (first >= 0) {
      position++;
      return first;
    }
    int second = bytes[position + 1];
    if (second < 0) {
      return readLongVarint();
    }
    position += 2;
    return (first & 0x7F) | second << 7;
  }

  private long readLongVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < end; shift += 7) {
      byte next = bytes[position++];
      value |= (long) (next & 0x7F) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw createCorruptionError("a varint is not terminated");
  }

  /** Reads a varint in zigzag encoding. */
  public long readSignedVarint() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  /** Reads a varint that must be in {@code [0, maxCount]}. */
  public int readCount(int maxCount) {
    long count = readVarint();
    if (count < 0 || count > maxCount) {
      throw createCorruptionError("a count is %d; expected 0 to %d".formatted(count, maxCount));
    }
    return (int) count;
  }

  public byte[] readBytes(int byteCount) {
    int start = skipBytes(byteCount);
    return Arrays.copyOfRange(bytes, start, start + byteCount);
  }

  public static KeelsonException createCorruptionError(String detail) {
    return new KeelsonException(ErrorCode.CORRUPT_DATA, "Encoded data is corrupt: " + detail);
  }
}
