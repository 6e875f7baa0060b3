package dev.keelson.columnar.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;

/** Checks the invariant that a VARCHAR holds well-formed UTF-8. */
public final class Utf8Validator {
  private static final long HIGH_BITS = 0x8080808080808080L;

  /** By the number of continuation bytes, the least code point that needs them. */
  private static final int[] MIN_CODE_POINTS = {0, 0x80, 0x800, 0x10000};

  private Utf8Validator() {}

  public static boolean isAscii(byte[] bytes, int start, int end) {
    long bits = 0;
    int offset = start;
    for (; offset <= end - Long.BYTES; offset += Long.BYTES) {
      bits |= LittleEndian.getLong(bytes, offset);
    }
    for (; offset < end; offset++) {
      bits |= bytes[offset];
    }
    return (bits & HIGH_BITS) == 0;
  }

  public static boolean isWellFormed(byte[] bytes, int start, int end) {
    return isAscii(bytes, start, end) || hasValidSequences(bytes, start, end);
  }

  /** Returns whether every entry of {@code column} is well-formed. */
  public static boolean isWellFormed(BytesColumn column) {
    int[] offsets = column.getOffsets();
    if (isAscii(column.getData(), offsets[0], offsets[column.getEntryCount()])) {
      return true;
    }
    for (int entry = 0; entry < column.getEntryCount(); entry++) {
      if (!isWellFormed(column.getData(), offsets[entry], offsets[entry + 1])) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasValidSequences(byte[] bytes, int start, int end) {
    for (int offset = start; offset < end; ) {
      int first = bytes[offset++];
      if (first < 0) {
        int continuationCount = Integer.numberOfLeadingZeros(~first << 24) - 1;
        if (continuationCount < 1 || continuationCount > 3 || continuationCount > end - offset) {
          return false;
        }
        int codePoint = first & (0x3F >> continuationCount);
        for (int index = 0; index < continuationCount; index++) {
          if ((bytes[offset] & 0xC0) != 0x80) {
            return false;
          }
          codePoint = codePoint << 6 | (bytes[offset++] & 0x3F);
        }
        if (codePoint < MIN_CODE_POINTS[continuationCount]
            || codePoint > Character.MAX_CODE_POINT
            || (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE)) {
          return false;
        }
      }
    }
    return true;
  }
}
