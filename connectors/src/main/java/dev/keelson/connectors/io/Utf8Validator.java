package dev.keelson.connectors.io;

import com.google.common.base.Utf8;
import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;

/** Checks the invariant that a VARCHAR holds well-formed UTF-8. */
public final class Utf8Validator {
  private static final long HIGH_BITS = 0x8080808080808080L;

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
    return isAscii(bytes, start, end) || Utf8.isWellFormed(bytes, start, end - start);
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
}
