package dev.keelson.connectors.jdbc.publish.copy;

import dev.keelson.columnar.LittleEndian;

/**
 * Computes {@code hashtextextended(text COLLATE "C", 0)} as a little-endian server does. It is a
 * variant of Bob Jenkins' lookup3, and cannot change, because hash partitioning depends on it.
 */
final class TextHash {
  private static final int BLOCK_BYTES = 3 * Integer.BYTES;

  /** The zero bytes that must follow the text. */
  static final int PADDING_BYTES = BLOCK_BYTES;

  private static final int SEED = 0x9E37_79B9 + 3_923_095;

  private TextHash() {}

  static long computeHash(byte[] text, int length) {
    int a = SEED + length;
    int b = a;
    int c = a;
    int offset = 0;
    for (; length - offset >= BLOCK_BYTES; offset += BLOCK_BYTES) {
      a += LittleEndian.getInt(text, offset);
      b += LittleEndian.getInt(text, offset + Integer.BYTES);
      c += LittleEndian.getInt(text, offset + 2 * Integer.BYTES);
      a = mixWords(a, c, 4);
      c += b;
      b = mixWords(b, a, 6);
      a += c;
      c = mixWords(c, b, 8);
      b += a;
      a = mixWords(a, c, 16);
      c += b;
      b = mixWords(b, a, 19);
      a += c;
      c = mixWords(c, b, 4);
      b += a;
    }
    a += LittleEndian.getInt(text, offset);
    b += LittleEndian.getInt(text, offset + Integer.BYTES);
    c += LittleEndian.getInt(text, offset + 2 * Integer.BYTES) << Byte.SIZE;
    c = finishWord(c, b, 14);
    a = finishWord(a, c, 11);
    b = finishWord(b, a, 25);
    c = finishWord(c, b, 16);
    a = finishWord(a, c, 4);
    b = finishWord(b, a, 14);
    c = finishWord(c, b, 24);
    return ((long) b << Integer.SIZE) | Integer.toUnsignedLong(c);
  }

  private static int mixWords(int target, int source, int rotation) {
    return (target - source) ^ Integer.rotateLeft(source, rotation);
  }

  private static int finishWord(int target, int source, int rotation) {
    return (target ^ source) - Integer.rotateLeft(source, rotation);
  }
}
