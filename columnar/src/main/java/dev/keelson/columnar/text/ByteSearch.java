package dev.keelson.columnar.text;

import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/** Finds bytes eight at a time. Arrays have the padding of a pooled buffer. */
public final class ByteSearch {
  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private ByteSearch() {}

  /** Returns the index of {@code value} in {@code bytes[start..end)}, or {@code end}. */
  public static int findByte(byte[] bytes, int start, int end, byte value) {
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long matches = matchEqual(LittleEndian.getLong(bytes, offset), value);
      if (matches != 0) {
        return Math.min(end, offset + getFirstIndex(matches));
      }
    }
    return end;
  }

  /**
   * Returns the index of each line feed in {@code bytes[0..length)}, followed by {@code length} if
   * the last line has none.
   */
  public static int[] findLineEnds(byte[] bytes, int length) {
    int[] ends = new int[length / 64 + 1];
    int lineCount = 0;
    for (int start = 0; start < length; start = ends[lineCount++] + 1) {
      if (lineCount == ends.length) {
        ends = Arrays.copyOf(ends, 2 * lineCount);
      }
      ends[lineCount] = findByte(bytes, start, length, (byte) '\n');
    }
    return Arrays.copyOf(ends, lineCount);
  }

  public static boolean isBlank(byte[] bytes, int start, int end) {
    while (start < end && (bytes[start] == ' ' || bytes[start] == '\t' || bytes[start] == '\r')) {
      start++;
    }
    return start == end;
  }

  // In the result of each match method, the lowest set bit is in the first matching byte. Higher
  // bits may be set spuriously.

  public static long matchEqual(long word, int value) {
    return matchBelow(word ^ (LOW_BITS * (value & 0xFF)), 1);
  }

  /** Matches ASCII bytes less than {@code bound}. */
  public static long matchBelow(long word, int bound) {
    return (word - LOW_BITS * bound) & ~word & HIGH_BITS;
  }

  /** Matches double quotes, backslashes, control characters and non-ASCII bytes. */
  public static long matchJsonSpecial(long word) {
    // Flipping bit 1 exchanges the quote with the space, which makes it adjacent to the control
    // characters. A non-ASCII byte keeps its high bit in at least one of the two differences.
    return (((word ^ (LOW_BITS * 2)) - LOW_BITS * '!') | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
        & HIGH_BITS;
  }

  public static long matchNonAscii(long word) {
    return word & HIGH_BITS;
  }

  public static long matchNonDigit(long word) {
    return ((word - LOW_BITS * '0') | (word + LOW_BITS * (0x7F - '9'))) & HIGH_BITS;
  }

  /** Returns the index of the first matching byte, or 8. */
  public static int getFirstIndex(long matches) {
    return Long.numberOfTrailingZeros(matches) >>> 3;
  }
}
