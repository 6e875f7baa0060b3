package dev.keelson.execution.expression.function.kernel;

import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/** Operations on ranges {@code [start, end)} of UTF-8 bytes. */
public final class Utf8 {
  private static final long HIGH_BITS = 0x8080_8080_8080_8080L;
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;

  /** A product with this factor has the high bits of a word's eight bytes in its top byte. */
  private static final long HIGH_BIT_COLLECTOR = 0x0002_0408_1020_4081L;

  private Utf8() {}

  public static boolean isAscii(byte[] data, int start, int end) {
    long bits = 0;
    int position = start;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      bits |= LittleEndian.getLong(data, position);
    }
    return ((bits | LittleEndian.getPaddedLong(data, position, end)) & HIGH_BITS) == 0;
  }

  public static int countCodePoints(byte[] data, int start, int end) {
    int count = end - start;
    int position = start;
    for (; end - position > Long.BYTES; position += Long.BYTES) {
      count -= countContinuations(LittleEndian.getLong(data, position));
    }
    return count - countContinuations(LittleEndian.getPaddedLong(data, position, end));
  }

  private static int countContinuations(long word) {
    return Long.bitCount(word & ~(word << 1) & HIGH_BITS);
  }

  /** Returns the position after {@code count} code points, or {@code end}. */
  public static int skipCodePoints(byte[] data, int start, int end, long count) {
    int asciiEnd = start + Math.clamp(count, 0, end - start);
    if (isAscii(data, start, asciiEnd)) {
      return asciiEnd;
    }
    int position = start;
    for (long remaining = count; remaining > 0 && position < end; remaining--) {
      position = skipCodePoint(data, position, end);
    }
    return position;
  }

  public static int skipCodePoint(byte[] data, int start, int end) {
    int position = start + 1;
    while (position < end && isContinuation(data[position])) {
      position++;
    }
    return position;
  }

  public static boolean isContinuation(byte value) {
    return (value & 0xC0) == 0x80;
  }

  /** Returns the position of the first occurrence of the needle, or -1. */
  public static int findBytes(
      byte[] data, int start, int end, byte[] needle, int needleStart, int needleEnd) {
    int length = needleEnd - needleStart;
    if (length == 0) {
      return start;
    }
    int lastPosition = end - length;
    long firstBytes = (needle[needleStart] & 0xFFL) * LOW_BITS;
    long lastBytes = (needle[needleEnd - 1] & 0xFFL) * LOW_BITS;
    // Tests the needle's first and last byte at eight positions at once.
    for (int position = start; position <= lastPosition; position += Long.BYTES) {
      long differences =
          (loadWord(data, position) ^ firstBytes)
              | (loadWord(data, position + length - 1) ^ lastBytes);
      for (long hits = (differences - LOW_BITS) & ~differences & HIGH_BITS;
          hits != 0;
          hits &= hits - 1) {
        int candidate = position + Long.numberOfTrailingZeros(hits) / Byte.SIZE;
        // The first hit of a word is exact, so a needle without inner bytes needs no comparison.
        if (candidate <= lastPosition
            && (length <= 2
                || Arrays.equals(
                    data, candidate, candidate + length, needle, needleStart, needleEnd))) {
          return candidate;
        }
      }
    }
    return -1;
  }

  /**
   * Returns one bit for each of the first 64 bytes of the range, set if it equals {@code value}.
   */
  public static long matchBytes(byte[] data, int start, int end, byte value) {
    int length = Math.min(end - start, Long.SIZE);
    long values = (value & 0xFFL) * LOW_BITS;
    long matches = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long differences = loadWord(data, start + offset) ^ values;
      long hits = ~(((differences & ~HIGH_BITS) + ~HIGH_BITS) | differences) & HIGH_BITS;
      matches |= ((hits * HIGH_BIT_COLLECTOR) >>> (Long.SIZE - Byte.SIZE)) << offset;
    }
    return length == Long.SIZE ? matches : matches & ((1L << length) - 1);
  }

  private static long loadWord(byte[] data, int position) {
    return data.length - position >= Long.BYTES
        ? LittleEndian.getLong(data, position)
        : LittleEndian.getPaddedLong(data, position, data.length);
  }
}
