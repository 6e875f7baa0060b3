package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Frame-of-reference encoding of 64-bit integers: a bit width, the minimum as a zigzag varint, and
 * each value's difference from the minimum in that many bits.
 */
final class BitPacking {
  /** The widest value that one unaligned 8-byte load can read at any bit offset. */
  private static final int MAX_PACKED_WIDTH = 56;

  private BitPacking() {}

  /** Writes {@code values[offset..offset + count)}. A NULL row gets an unspecified value. */
  static void writeLongs(
      long[] values, boolean @Nullable [] nulls, int offset, int count, ByteWriter output) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    if (nulls == null) {
      for (int index = offset; index < offset + count; index++) {
        min = Math.min(min, values[index]);
        max = Math.max(max, values[index]);
      }
    } else {
      for (int index = offset; index < offset + count; index++) {
        min = Math.min(min, nulls[index] ? Long.MAX_VALUE : values[index]);
        max = Math.max(max, nulls[index] ? Long.MIN_VALUE : values[index]);
      }
    }
    if (min > max) {
      min = 0;
      max = 0;
    }
    writeLongs(values, offset, count, min, max, output);
  }

  /** Writes {@code values[offset..offset + count)}, which are in {@code [min, max]}. */
  static void writeLongs(
      long[] values, int offset, int count, long min, long max, ByteWriter output) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(max - min);
    width = width > MAX_PACKED_WIDTH ? Long.SIZE : width;
    output.writeByte(width);
    output.writeVarint((min << 1) ^ (min >> 63));
    if (width == 0) {
      return;
    }
    long byteCount = getPackedBytes(count, width);
    byte[] bytes = output.reserve(byteCount + Long.BYTES);
    int position = output.getSize();
    if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LittleEndian.setLong(bytes, position + index * Long.BYTES, values[offset + index] - min);
      }
    } else {
      packLongs(values, offset, count, min, width, bytes, position);
    }
    output.setSize(position + (int) byteCount);
  }

  /** Reads {@code count} values into {@code values}, starting at {@code offset}. */
  static void readLongs(ByteReader input, long[] values, int offset, int count) {
    int width = input.readUnsignedByte();
    long zigzag = input.readVarint();
    long min = (zigzag >>> 1) ^ -(zigzag & 1);
    int start = input.skipBytes(getPackedBytes(count, width));
    byte[] bytes = input.getArray();
    if (width == 0) {
      Arrays.fill(values, offset, offset + count, min);
    } else if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        values[offset + index] = min + LittleEndian.getLong(bytes, start + index * Long.BYTES);
      }
    } else if (width <= MAX_PACKED_WIDTH) {
      int end = input.getPosition();
      if (end > bytes.length - Long.BYTES) {
        // The last loads would pass the end of the array.
        bytes = Arrays.copyOfRange(bytes, start, end + Long.BYTES);
        start = 0;
      }
      unpackLongs(bytes, start, min, width, values, offset, count);
    } else {
      throw ByteReader.createCorruptionError("the bit width is " + width);
    }
  }

  /** Writes {@code flags[offset..offset + count)} as one bit each. */
  static void writeFlags(boolean[] flags, int offset, int count, ByteWriter output) {
    for (int start = offset; start < offset + count; start += Byte.SIZE) {
      int bits = 0;
      for (int bit = Math.min(Byte.SIZE, offset + count - start) - 1; bit >= 0; bit--) {
        bits = bits << 1 | (flags[start + bit] ? 1 : 0);
      }
      output.writeByte(bits);
    }
  }

  static void readFlags(ByteReader input, boolean[] flags, int offset, int count) {
    int start = input.skipBytes(getPackedBytes(count, 1));
    byte[] bytes = input.getArray();
    for (int index = 0; index < count; index++) {
      flags[offset + index] = (bytes[start + (index >>> 3)] >>> (index & 7) & 1) != 0;
    }
  }

  private static long getPackedBytes(int count, int width) {
    return ((long) count * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  private static void packLongs(
      long[] values, int offset, int count, long min, int width, byte[] bytes, int start) {
    long mask = (1L << width) - 1;
    long pendingBits = 0;
    int pendingBitCount = 0;
    int position = start;
    for (int index = offset; index < offset + count; index++) {
      pendingBits |= ((values[index] - min) & mask) << pendingBitCount;
      LittleEndian.setLong(bytes, position, pendingBits);
      pendingBitCount += width;
      position += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private static void unpackLongs(
      byte[] bytes, int start, long min, int width, long[] values, int offset, int count) {
    long mask = (1L << width) - 1;
    long bitPosition = (long) start * Byte.SIZE;
    for (int index = offset; index < offset + count; index++) {
      long word = LittleEndian.getLong(bytes, (int) (bitPosition >>> 3));
      values[index] = min + ((word >>> (bitPosition & 7)) & mask);
      bitPosition += width;
    }
  }
}
