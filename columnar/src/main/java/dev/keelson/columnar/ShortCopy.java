package dev.keelson.columnar;

/** Copies short byte strings as whole words, which avoids a call and branches on the length. */
final class ShortCopy {
  private static final int MAX_LENGTH = 2 * Long.BYTES;

  private ShortCopy() {}

  /**
   * Copies {@code source[start..start + length)} to {@code position} of another array, and may
   * overwrite the bytes of {@code target} after the copy.
   */
  static void appendBytes(byte[] source, int start, byte[] target, int position, int length) {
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
