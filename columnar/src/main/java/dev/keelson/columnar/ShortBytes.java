package dev.keelson.columnar;

import java.util.Arrays;
import java.util.stream.IntStream;

/** Accesses short byte strings as whole words, which avoids a call and branches on the length. */
public final class ShortBytes {
  public static final int MAX_LENGTH = 2 * Long.BYTES;

  /** Element {@code 8 + n} has the low {@code n} bytes set, where n is clamped to 0 to 8. */
  private static final long[] WORD_MASKS =
      IntStream.range(-Long.BYTES, 3 * Long.BYTES)
          .mapToLong(
              count -> count >= Long.BYTES ? -1 : (1L << (Byte.SIZE * Math.max(0, count))) - 1)
          .toArray();

  private ShortBytes() {}

  /** Like {@code System.arraycopy} between two arrays. */
  static void copyBytes(byte[] source, int start, byte[] target, int position, int length) {
    if (length >= Long.BYTES && length <= MAX_LENGTH) {
      int lastOffset = length - Long.BYTES;
      LittleEndian.setLong(target, position, LittleEndian.getLong(source, start));
      LittleEndian.setLong(
          target, position + lastOffset, LittleEndian.getLong(source, start + lastOffset));
    } else {
      System.arraycopy(source, start, target, position, length);
    }
  }

  /**
   * Returns whether {@code left[leftStart..leftEnd)} equals {@code right[rightStart..rightEnd)}.
   */
  public static boolean isEqual(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int length = leftEnd - leftStart;
    if (length > MAX_LENGTH
        || Math.min(left.length - leftStart, right.length - rightStart) < MAX_LENGTH) {
      return Arrays.equals(left, leftStart, leftEnd, right, rightStart, rightEnd);
    }
    long first = LittleEndian.getLong(left, leftStart) ^ LittleEndian.getLong(right, rightStart);
    long second =
        LittleEndian.getLong(left, leftStart + Long.BYTES)
            ^ LittleEndian.getLong(right, rightStart + Long.BYTES);
    return ((first & getFirstWordMask(length))
            | (second & getSecondWordMask(length))
            | (length ^ (rightEnd - rightStart)))
        == 0;
  }

  /** Returns the bytes 0 to 7 of a short string, padded with zeros. */
  public static long getFirstWord(byte[] bytes, int start, int end) {
    return bytes.length - start < MAX_LENGTH
        ? LittleEndian.getPaddedLong(bytes, start, end)
        : LittleEndian.getLong(bytes, start) & getFirstWordMask(end - start);
  }

  /** Returns the bytes 8 to 15 of a short string, padded with zeros. */
  public static long getSecondWord(byte[] bytes, int start, int end) {
    return bytes.length - start < MAX_LENGTH
        ? LittleEndian.getPaddedLong(bytes, Math.min(start + Long.BYTES, end), end)
        : LittleEndian.getLong(bytes, start + Long.BYTES) & getSecondWordMask(end - start);
  }

  private static long getFirstWordMask(int length) {
    return WORD_MASKS[(length + Long.BYTES) & (WORD_MASKS.length - 1)];
  }

  private static long getSecondWordMask(int length) {
    return WORD_MASKS[length & (WORD_MASKS.length - 1)];
  }

  /**
   * Copies {@code source[start..start + length)} to {@code position} of another array, and may
   * overwrite the bytes of {@code target} after the copy.
   */
  public static void appendBytes(
      byte[] source, int start, byte[] target, int position, int length) {
    if (length <= MAX_LENGTH
        && Math.min(source.length - start, target.length - position) >= MAX_LENGTH) {
      LittleEndian.setLong(target, position, LittleEndian.getLong(source, start));
      LittleEndian.setLong(
          target, position + Long.BYTES, LittleEndian.getLong(source, start + Long.BYTES));
    } else {
      System.arraycopy(source, start, target, position, length);
    }
  }
}
