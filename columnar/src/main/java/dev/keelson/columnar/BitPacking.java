package dev.keelson.columnar;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.Arrays;

/**
 * Stores the differences between 64-bit integers and a base in {@code width} bits each, from the
 * least significant bit of the first byte on. The width is 0 to 64.
 */
public final class BitPacking {
  /** The widest value that one unaligned 8-byte load can read at any bit offset. */
  static final int MAX_PACKED_WIDTH = 56;

  /** The bytes after the packed values that {@link #packLongs} may overwrite. */
  public static final int PADDING_BYTES = 64;

  private static final int MIN_VECTOR_COUNT = 64;

  /** This many values take a whole number of bytes. */
  private static final int GROUP_VALUE_COUNT = 8;

  static final VectorWarmUp VECTOR_WARM_UP =
      new VectorWarmUp(1_000_000_000, 512, BitPacking::createVectorSampleCall);

  private BitPacking() {}

  /**
   * Uses the vector loops from now on, compiled or not, or waits again for their warm-up. For
   * tests.
   */
  public static void setUsesVectors(boolean usesVectors) {
    VECTOR_WARM_UP.setReady(usesVectors);
  }

  public static long getPackedBytes(int count, int width) {
    return ((long) count * width + Byte.SIZE - 1) / Byte.SIZE;
  }

  /** Stores the minimum and maximum of {@code values[offset..offset + count)} in {@code range}. */
  public static void findRange(long[] values, int offset, int count, long[] range) {
    range[0] = Long.MAX_VALUE;
    range[1] = Long.MIN_VALUE;
    int doneCount =
        usesVectors(count) ? VectorBitPacking.findRange(values, offset, count, range) : 0;
    LongRanges.extendRange(values, offset + doneCount, offset + count, range);
  }

  /** Packs {@code values[offset..offset + count)} into {@code bytes} from {@code start}. */
  public static void packLongs(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    if (width == Long.SIZE && base == 0) {
      wrapWords(bytes, start, count).put(values, offset, count);
    } else if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        LittleEndian.setLong(bytes, start + index * Long.BYTES, values[offset + index] - base);
      }
    } else if (width > MAX_PACKED_WIDTH) {
      packWideValues(values, offset, count, base, width, bytes, start);
    } else if (width > 0) {
      int doneCount =
          usesVectors(count)
              ? VectorBitPacking.packLongs(values, offset, count, base, width, bytes, start)
              : 0;
      int position = start + doneCount / Byte.SIZE * width;
      packScalars(values, offset + doneCount, count - doneCount, base, width, bytes, position);
    }
  }

  /** Unpacks {@code count} values from {@code bytes} at {@code start} into {@code values}. */
  public static void unpackLongs(
      byte[] bytes, int start, long base, int width, long[] values, int offset, int count) {
    if (width == 0) {
      Arrays.fill(values, offset, offset + count, base);
    } else if (width == Long.SIZE && base == 0) {
      wrapWords(bytes, start, count).get(values, offset, count);
    } else if (width == Long.SIZE) {
      for (int index = 0; index < count; index++) {
        values[offset + index] = base + LittleEndian.getLong(bytes, start + index * Long.BYTES);
      }
    } else if (width > MAX_PACKED_WIDTH) {
      unpackWideValues(bytes, start, base, width, values, offset, count);
    } else {
      int doneCount =
          usesVectors(count)
              ? VectorBitPacking.unpackLongs(bytes, start, base, width, values, offset, count)
              : 0;
      int position = start + doneCount / Byte.SIZE * width;
      int paddedBytes = (int) getPackedBytes(count - doneCount, width) + Long.BYTES;
      // The last load may pass the end of the packed values, but not that of the array.
      boolean isPadded = paddedBytes <= bytes.length - position;
      unpackScalars(
          isPadded ? bytes : Arrays.copyOfRange(bytes, position, position + paddedBytes),
          isPadded ? position : 0,
          base,
          width,
          values,
          offset + doneCount,
          count - doneCount);
    }
  }

  private static LongBuffer wrapWords(byte[] bytes, int start, int count) {
    return ByteBuffer.wrap(bytes, start, count * Long.BYTES)
        .order(ByteOrder.LITTLE_ENDIAN)
        .asLongBuffer();
  }

  /** Packs values that may span nine bytes. */
  private static void packWideValues(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    long pendingBits = 0;
    int pendingBitCount = 0;
    int position = start;
    for (int index = offset; index < offset + count; index++) {
      long value = values[index] - base;
      LittleEndian.setLong(bytes, position, pendingBits | (value << pendingBitCount));
      position += (pendingBitCount + width) >>> 3;
      pendingBitCount = (pendingBitCount + width) & 7;
      pendingBits = value >>> (width - pendingBitCount);
    }
    bytes[position] = (byte) pendingBits;
  }

  private static void unpackWideValues(
      byte[] bytes, int start, long base, int width, long[] values, int offset, int count) {
    long mask = (1L << width) - 1;
    long bitPosition = (long) start * Byte.SIZE;
    for (int index = offset; index < offset + count; index++) {
      long lowBits = LittleEndian.getLong(bytes, (int) (bitPosition >>> 3)) >>> (bitPosition & 7);
      long lastBit = bitPosition + width - 1;
      long highBits = (bytes[(int) (lastBit >>> 3)] & 0xFFL) << (width - 1 - (lastBit & 7));
      values[index] = base + ((lowBits | highBits) & mask);
      bitPosition += width;
    }
  }

  /** Returns {@code flags[offset..offset + count)}, at most 64, as the low bits of a word. */
  static long packFlags(boolean[] flags, int offset, int count) {
    if (usesVectors(count)) {
      return VectorBitPacking.packFlags(flags, offset);
    }
    long word = 0;
    for (int index = offset + count - 1; index >= offset; index--) {
      word = word << 1 | (flags[index] ? 1 : 0);
    }
    return word;
  }

  static void unpackFlags(long word, boolean[] flags, int offset, int count) {
    if (usesVectors(count)) {
      VectorBitPacking.unpackFlags(word, flags, offset);
      return;
    }
    for (int index = 0; index < count; index++) {
      flags[offset + index] = (word >>> index & 1) != 0;
    }
  }

  /**
   * Sets {@code values[r]} to {@code value} for each row r below {@code count} whose flag is set.
   */
  public static void setFlaggedValues(boolean[] flags, int count, long[] values, long value) {
    int row = 0;
    if (usesVectors(count)) {
      for (; row <= count - Long.SIZE; row += Long.SIZE) {
        for (long word = VectorBitPacking.packFlags(flags, row); word != 0; word &= word - 1) {
          values[row + Long.numberOfTrailingZeros(word)] = value;
        }
      }
    }
    for (; row < count; row++) {
      values[row] ^= (values[row] ^ value) & -(flags[row] ? 1 : 0);
    }
  }

  /** Copies to {@code target} the elements of {@code source[0..count)} whose flag is set. */
  public static void copyFlaggedValues(boolean[] flags, int count, long[] source, long[] target) {
    int row = 0;
    if (usesVectors(count)) {
      for (; row <= count - Long.SIZE; row += Long.SIZE) {
        for (long word = VectorBitPacking.packFlags(flags, row); word != 0; word &= word - 1) {
          int index = row + Long.numberOfTrailingZeros(word);
          target[index] = source[index];
        }
      }
    }
    for (; row < count; row++) {
      target[row] ^= (target[row] ^ source[row]) & -(flags[row] ? 1 : 0);
    }
  }

  /** Stores the indexes at which {@code conditions[0..count)} is 1, and returns their number. */
  public static int listTrueRows(long[] conditions, int count, int[] rowIndexes) {
    int row = 0;
    int trueCount = 0;
    if (usesVectors(count)) {
      for (; row <= count - Long.SIZE; row += Long.SIZE) {
        long word = VectorBitPacking.findEqualValues(conditions, row, 1);
        if (word == -1) {
          for (int index = 0; index < Long.SIZE; index++) {
            rowIndexes[trueCount + index] = row + index;
          }
          trueCount += Long.SIZE;
          continue;
        }
        for (; word != 0; word &= word - 1) {
          rowIndexes[trueCount++] = row + Long.numberOfTrailingZeros(word);
        }
      }
    }
    for (; row < count; row++) {
      rowIndexes[trueCount] = row;
      trueCount += (int) conditions[row];
    }
    return trueCount;
  }

  /** Sets each of {@code flags[start..end)} to whether its element of {@code values} is equal. */
  public static void flagEqualValues(
      long[] values, long value, int start, int end, boolean[] flags) {
    int row = start;
    if (usesVectors(end - start)) {
      for (; row <= end - Long.SIZE; row += Long.SIZE) {
        VectorBitPacking.unpackFlags(
            VectorBitPacking.findEqualValues(values, row, value), flags, row);
      }
    }
    for (; row < end; row++) {
      long difference = values[row] ^ value;
      flags[row] = ((difference - 1) & ~difference) >>> (Long.SIZE - 1) != 0;
    }
  }

  /**
   * Returns whether {@code count} values are converted with vectors, which is several times faster.
   */
  public static boolean usesVectors(int count) {
    return count >= MIN_VECTOR_COUNT && VECTOR_WARM_UP.isReady(count);
  }

  private static Runnable createVectorSampleCall() {
    long[] values = new long[16];
    byte[] bytes = new byte[4 * PADDING_BYTES];
    boolean[] flags = new boolean[Long.SIZE];
    long[] flagValues = new long[Long.SIZE];
    return () -> {
      flagValues[0] = VectorBitPacking.findEqualValues(flagValues, 0, 0);
      VectorBitPacking.findRange(values, 0, values.length, values);
      VectorBitPacking.packLongs(values, 0, values.length, 0, 3, bytes, 0);
      VectorBitPacking.packLongs(values, 0, values.length, 0, 20, bytes, 0);
      VectorBitPacking.unpackLongs(bytes, 0, 0, 20, values, 0, values.length);
      VectorBitPacking.unpackFlags(VectorBitPacking.packFlags(flags, 0), flags, 0);
    };
  }

  /** Joins four or two narrow values before it stores them, which shortens the dependency chain. */
  private static void packScalars(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    int doneCount = 0;
    if (width <= MAX_PACKED_WIDTH / 2) {
      doneCount = count & -GROUP_VALUE_COUNT;
      if (width <= MAX_PACKED_WIDTH / 4) {
        packQuadruples(values, offset, doneCount, base, width, bytes, start);
      } else {
        packPairs(values, offset, doneCount, base, width, bytes, start);
      }
    }
    int position = start + doneCount / GROUP_VALUE_COUNT * width;
    packSingles(values, offset + doneCount, count - doneCount, base, width, bytes, position);
  }

  /** Four values take a whole number of bytes, or half a byte more. */
  private static void packQuadruples(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    int halfBytes = width / 2;
    int oddBits = 4 * (width & 1);
    int position = start;
    for (int index = offset; index < offset + count; index += GROUP_VALUE_COUNT) {
      long first =
          joinPair(values, index, base, width)
              | (joinPair(values, index + 2, base, width) << (2 * width));
      long second =
          joinPair(values, index + 4, base, width)
              | (joinPair(values, index + 6, base, width) << (2 * width));
      LittleEndian.setLong(bytes, position, first);
      LittleEndian.setLong(
          bytes, position + halfBytes, (first >>> (Byte.SIZE * halfBytes)) | (second << oddBits));
      position += width;
    }
  }

  private static void packPairs(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    long pendingBits = 0;
    int pendingBitCount = 0;
    int position = start;
    for (int index = offset; index < offset + count; index += 2) {
      pendingBits |= joinPair(values, index, base, width) << pendingBitCount;
      LittleEndian.setLong(bytes, position, pendingBits);
      pendingBitCount += 2 * width;
      position += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private static long joinPair(long[] values, int index, long base, int width) {
    return (values[index] - base) | ((values[index + 1] - base) << width);
  }

  private static void packSingles(
      long[] values, int offset, int count, long base, int width, byte[] bytes, int start) {
    long pendingBits = 0;
    int pendingBitCount = 0;
    int position = start;
    for (int index = offset; index < offset + count; index++) {
      pendingBits |= (values[index] - base) << pendingBitCount;
      LittleEndian.setLong(bytes, position, pendingBits);
      pendingBitCount += width;
      position += pendingBitCount >>> 3;
      pendingBits >>>= pendingBitCount & ~7;
      pendingBitCount &= 7;
    }
  }

  private static void unpackScalars(
      byte[] bytes, int start, long base, int width, long[] values, int offset, int count) {
    long mask = (1L << width) - 1;
    long bitPosition = (long) start * Byte.SIZE;
    for (int index = offset; index < offset + count; index++) {
      long word = LittleEndian.getLong(bytes, (int) (bitPosition >>> 3));
      values[index] = base + ((word >>> (bitPosition & 7)) & mask);
      bitPosition += width;
    }
  }
}
