package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.LittleEndian;

/** Parquet's bit packing: values of one width, from the least significant bit of each byte. */
final class BitPacking {
  /** The widest value that one unaligned word holds at every bit offset. */
  private static final int MAX_SINGLE_WORD_WIDTH = Long.SIZE - 7;

  private BitPacking() {}

  static int getBitWidth(long unsignedValue) {
    return Long.SIZE - Long.numberOfLeadingZeros(unsignedValue);
  }

  static void unpackInts(
      byte[] bytes, long bitOffset, int bitWidth, int[] output, int offset, int count) {
    long mask = (1L << bitWidth) - 1;
    int index = offset;
    if (4 * bitWidth <= MAX_SINGLE_WORD_WIDTH) {
      for (; index < offset + count - 3; index += 4, bitOffset += 4L * bitWidth) {
        long word = LittleEndian.getLong(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
        output[index] = (int) (word & mask);
        output[index + 1] = (int) ((word >>> bitWidth) & mask);
        output[index + 2] = (int) ((word >>> (2 * bitWidth)) & mask);
        output[index + 3] = (int) ((word >>> (3 * bitWidth)) & mask);
      }
    }
    for (; index < offset + count; index++, bitOffset += bitWidth) {
      long word = LittleEndian.getLong(bytes, (int) (bitOffset >>> 3));
      output[index] = (int) ((word >>> (bitOffset & 7)) & mask);
    }
  }

  private static boolean tryUnpackWithVectors(
      byte[] bytes, long bitOffset, int bitWidth, long base, long[] output, int offset, int count) {
    if (bitOffset % Byte.SIZE != 0 || !dev.keelson.columnar.BitPacking.usesVectors(count)) {
      return false;
    }
    dev.keelson.columnar.BitPacking.unpackLongs(
        bytes, (int) (bitOffset >>> 3), base, bitWidth, output, offset, count);
    return true;
  }

  /** Writes the entries of {@code dictionary} at the packed indexes, which the JVM range-checks. */
  static void unpackEntries(
      byte[] bytes,
      long bitOffset,
      int bitWidth,
      long[] dictionary,
      long[] output,
      int offset,
      int count) {
    if (tryUnpackWithVectors(bytes, bitOffset, bitWidth, 0, output, offset, count)) {
      for (int index = offset; index < offset + count; index++) {
        output[index] = dictionary[(int) output[index]];
      }
      return;
    }
    long mask = (1L << bitWidth) - 1;
    int index = offset;
    if (4 * bitWidth <= MAX_SINGLE_WORD_WIDTH) {
      for (; index < offset + count - 3; index += 4, bitOffset += 4L * bitWidth) {
        long word = LittleEndian.getLong(bytes, (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
        output[index] = dictionary[(int) (word & mask)];
        output[index + 1] = dictionary[(int) ((word >>> bitWidth) & mask)];
        output[index + 2] = dictionary[(int) ((word >>> (2 * bitWidth)) & mask)];
        output[index + 3] = dictionary[(int) ((word >>> (3 * bitWidth)) & mask)];
      }
    }
    for (; index < offset + count; index++, bitOffset += bitWidth) {
      long word = LittleEndian.getLong(bytes, (int) (bitOffset >>> 3));
      output[index] = dictionary[(int) ((word >>> (bitOffset & 7)) & mask)];
    }
  }

  /**
   * Writes the running sum of the packed values, each increased by {@code minDelta}.
   *
   * @return the last sum
   */
  static long unpackDeltas(
      byte[] bytes,
      long bitOffset,
      int bitWidth,
      long minDelta,
      long sum,
      long[] output,
      int offset,
      int count) {
    if (tryUnpackWithVectors(bytes, bitOffset, bitWidth, minDelta, output, offset, count)) {
      for (int index = offset; index < offset + count; index++) {
        sum += output[index];
        output[index] = sum;
      }
      return sum;
    }
    long mask = bitWidth == Long.SIZE ? -1 : (1L << bitWidth) - 1;
    for (int index = offset; index < offset + count; index++, bitOffset += bitWidth) {
      int byteOffset = (int) (bitOffset >>> 3);
      int shift = (int) bitOffset & 7;
      long word = LittleEndian.getLong(bytes, byteOffset) >>> shift;
      if (bitWidth > MAX_SINGLE_WORD_WIDTH) {
        word |= (bytes[byteOffset + Long.BYTES] & 0xFFL) << 1 << (Long.SIZE - 1 - shift);
      }
      sum += (word & mask) + minDelta;
      output[index] = sum;
    }
    return sum;
  }

  /** Appends {@code count} values that fit {@code bitWidth}; {@code count} is a multiple of 8. */
  static void packLongs(long[] values, int offset, int count, int bitWidth, ByteWriter output) {
    int byteCount = count / Byte.SIZE * bitWidth;
    byte[] bytes = output.reserve(byteCount + Long.BYTES);
    int position = output.getSize();
    long word = 0;
    int bitCount = 0;
    for (int index = offset; index < offset + count; index++) {
      long value = values[index];
      word |= value << bitCount;
      bitCount += bitWidth;
      if (bitCount >= Long.SIZE) {
        LittleEndian.setLong(bytes, position, word);
        position += Long.BYTES;
        bitCount -= Long.SIZE;
        word = value >>> 1 >>> (bitWidth - bitCount - 1);
      }
    }
    LittleEndian.setLong(bytes, position, word);
    output.setSize(output.getSize() + byteCount);
  }
}
