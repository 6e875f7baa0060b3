package dev.keelson.formats.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.columnar.text.JsonScanner;

/**
 * Packs the location of a JSON value into a long. For a scalar, that is the range of its text,
 * without quotes. For a nested value, it is the range of the slots of its components.
 */
final class Tokens {
  /** The token of a field that its object does not have. */
  static final long ABSENT = 0;

  static final long NULL = Long.MIN_VALUE;

  private static final long DELIMITED_FLAG = 1L << 31;
  private static final long ESCAPED_FLAG = 1L << 63;

  private Tokens() {}

  /** Creates the token of a text that is not empty and has no quotes. */
  static long createUnquoted(int start, int end) {
    return (long) end << Integer.SIZE | start;
  }

  /** Creates the token of a string without escapes, or of a nested value. */
  static long createDelimited(int start, int end) {
    return createUnquoted(start, end) | DELIMITED_FLAG;
  }

  /** Creates the token of the valid string {@code bytes[start..end)}, which includes its quotes. */
  static long createString(byte[] bytes, int start, int end) {
    boolean hasEscapes = ByteSearch.findByte(bytes, start, end, (byte) '\\') < end;
    return createDelimited(start + 1, end - 1) | (hasEscapes ? ESCAPED_FLAG : 0);
  }

  static int getStart(long token) {
    return (int) token & Integer.MAX_VALUE;
  }

  static int getEnd(long token) {
    return (int) (token >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  /** Returns whether {@code token} is {@link #ABSENT} or {@link #NULL}, whose ranges are empty. */
  static boolean isNull(long token) {
    return token << 1 == 0;
  }

  static boolean isQuoted(long token) {
    return (token & DELIMITED_FLAG) != 0;
  }

  /** Returns whether the range of {@code token} is the text of a value, with no escape in it. */
  static boolean isVerbatim(long token) {
    return token > 0;
  }

  /** Replaces the content of {@code output} by the text of a quoted {@code token}. */
  static void unescapeText(byte[] bytes, long token, ByteWriter output) {
    JsonScanner.unescapeString(bytes, getStart(token) - 1, getEnd(token) + 1, output);
  }

  static String getText(byte[] bytes, long token) {
    if (isVerbatim(token)) {
      return new String(bytes, getStart(token), getEnd(token) - getStart(token), UTF_8);
    }
    ByteWriter text = new ByteWriter(0);
    unescapeText(bytes, token, text);
    return new String(text.getArray(), 0, text.getSize(), UTF_8);
  }
}
