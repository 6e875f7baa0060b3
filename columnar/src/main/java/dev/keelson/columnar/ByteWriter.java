package dev.keelson.columnar;

import java.util.Arrays;

/** A growable byte array that is written in order. Fixed-width integers are little-endian. */
public final class ByteWriter {
  static final int MAX_VARINT_BYTES = 10;
  private static final int MAX_SIZE = Integer.MAX_VALUE - 16;
  private static final int MAX_IDLE_CAPACITY = 1 << 20;

  private byte[] bytes;
  private int size;

  public ByteWriter(int initialCapacity) {
    bytes = new byte[initialCapacity];
  }

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getArray() {
    return bytes;
  }

  public int getSize() {
    return size;
  }

  /** Truncates the content, or extends it over bytes that were stored after {@link #reserve}. */
  public void setSize(int newSize) {
    size = newSize;
  }

  /** Discards the content, and the backing array if an unusually large value made it grow. */
  public void clearAndShrink() {
    size = 0;
    if (bytes.length > MAX_IDLE_CAPACITY) {
      bytes = new byte[0];
    }
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(bytes, size);
  }

  /** Makes room for {@code byteCount} more bytes and returns the backing array. */
  public byte[] reserve(long byteCount) {
    if (byteCount > bytes.length - size) {
      grow(size + byteCount);
    }
    return bytes;
  }

  public void writeByte(int value) {
    reserve(1)[size++] = (byte) value;
  }

  public void writeInt(int value) {
    LittleEndian.setInt(reserve(Integer.BYTES), size, value);
    size += Integer.BYTES;
  }

  public void writeLong(long value) {
    LittleEndian.setLong(reserve(Long.BYTES), size, value);
    size += Long.BYTES;
  }

  /** Writes {@code value}, as unsigned, in groups of 7 bits. */
  public void writeVarint(long value) {
    byte[] array = reserve(MAX_VARINT_BYTES);
    int position = size;
    long remainder = value;
    for (; (remainder & ~0x7FL) != 0; remainder >>>= 7) {
      array[position++] = (byte) (remainder | 0x80);
    }
    array[position] = (byte) remainder;
    size = position + 1;
  }

  void writeSignedVarint(long value) {
    writeVarint((value << 1) ^ (value >> 63));
  }

  public void writeBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, reserve(length), size, length);
    size += length;
  }

  private void grow(long requiredSize) {
    if (requiredSize > MAX_SIZE) {
      throw new KeelsonException(
          ErrorCode.LIMIT_EXCEEDED,
          "An encoded buffer needs %d bytes; expected at most %d"
              .formatted(requiredSize, MAX_SIZE));
    }
    bytes = Arrays.copyOf(bytes, Math.clamp(2L * bytes.length, (int) requiredSize, MAX_SIZE));
  }
}
