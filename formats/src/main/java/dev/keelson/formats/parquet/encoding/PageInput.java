package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;

/** A bounds-checked cursor over part of a page. The array is padded as {@link BufferPool}'s are. */
public final class PageInput {
  private final byte[] bytes;
  private final int limit;
  private int offset;

  public PageInput(byte[] bytes, int offset, int length) {
    this.bytes = bytes;
    this.offset = offset;
    this.limit = offset + length;
  }

  /** Returns an error whose message the reader prefixes with the file and the column. */
  public static KeelsonException createFormatError(String reason) {
    return new KeelsonException(ErrorCode.MALFORMED_INPUT, reason);
  }

  public byte[] getArray() {
    return bytes;
  }

  public int getRemainingBytes() {
    return limit - offset;
  }

  /** Skips {@code count} bytes and returns their offset in the array. */
  public int consumeBytes(long count) {
    if (count < 0 || count > limit - offset) {
      throw createFormatError(
          "a value needs %d bytes, but %d remain in the page".formatted(count, limit - offset));
    }
    int start = offset;
    offset += (int) count;
    return start;
  }

  public PageInput consumeSection(int length) {
    return new PageInput(bytes, consumeBytes(length), length);
  }

  /** Consumes a 4-byte length and that many bytes. */
  public PageInput consumePrefixedSection() {
    return consumeSection(LittleEndian.getInt(bytes, consumeBytes(Integer.BYTES)));
  }

  public int readByte() {
    return bytes[consumeBytes(1)] & 0xFF;
  }

  /** Returns the next 8 bytes, of which those beyond the page are arbitrary. */
  long peekLong() {
    return LittleEndian.getLong(bytes, offset);
  }

  long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      value |= (long) (group & 0x7F) << shift;
      if (group < 0x80) {
        return value;
      }
    }
    throw createFormatError("a variable-length integer has more than 10 bytes");
  }

  long readZigZagVarint() {
    long value = readVarint();
    return (value >>> 1) ^ -(value & 1);
  }
}
