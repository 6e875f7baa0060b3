package dev.keelson.columnar.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/**
 * Validates JSON tokens. Each method takes the offset of a token and returns the offset after it.
 * The text ends with a zero byte, which no token contains, and has {@link #PADDING_BYTES}.
 */
public final class JsonScanner {
  /** The bytes from the zero byte on that word reads may touch. */
  public static final int PADDING_BYTES = 64;

  private static final int MAX_DEPTH = 500;
  private static final String ESCAPE_LETTERS = "\"\\/bfnrt";
  private static final String ESCAPED_CHARACTERS = "\"\\/\b\f\n\r\t";
  private static final int UNICODE_ESCAPE_LENGTH = 6;

  /** These are not JSON, but Python's json module writes them by default. */
  private static final byte[][] NON_FINITE_NUMBERS = {
    "NaN".getBytes(UTF_8), "Infinity".getBytes(UTF_8), "-Infinity".getBytes(UTF_8)
  };

  private JsonScanner() {}

  public static int skipWhitespace(byte[] bytes, int offset) {
    while (bytes[offset] <= ' '
        && (bytes[offset] == ' '
            || bytes[offset] == '\t'
            || bytes[offset] == '\r'
            || bytes[offset] == '\n')) {
      offset++;
    }
    return offset;
  }

  /** Skips {@code symbol} and the whitespace around it. */
  public static int skipSymbol(byte[] bytes, int offset, char symbol, String expectation) {
    int symbolOffset = skipWhitespace(bytes, offset);
    if (bytes[symbolOffset] != symbol) {
      throw createSyntaxError(bytes, symbolOffset, expectation);
    }
    return skipWhitespace(bytes, symbolOffset + 1);
  }

  /** Skips the comma between two elements or members, and the whitespace around it. */
  public static int skipSeparator(byte[] bytes, int offset) {
    return skipSymbol(bytes, offset, ',', "a comma or a closing bracket");
  }

  public static int skipValue(byte[] bytes, int offset, int depth) {
    return skipValue(bytes, offset, depth, false);
  }

  public static int skipValue(byte[] bytes, int offset, int depth, boolean allowsNonFinite) {
    int end = allowsNonFinite ? skipNonFiniteNumber(bytes, offset) : offset;
    if (end > offset) {
      return end;
    }
    return switch (bytes[offset]) {
      case '"' -> skipString(bytes, offset);
      case '{' -> skipContainer(bytes, offset, '}', depth, allowsNonFinite);
      case '[' -> skipContainer(bytes, offset, ']', depth, allowsNonFinite);
      case 't' -> skipLiteral(bytes, offset, "true");
      case 'f' -> skipLiteral(bytes, offset, "false");
      case 'n' -> skipLiteral(bytes, offset, "null");
      default -> skipNumber(bytes, offset);
    };
  }

  /** Returns {@code start} if no such number is there. */
  public static int skipNonFiniteNumber(byte[] bytes, int start) {
    if (bytes[start] != 'N' && bytes[start] != 'I' && bytes[start + 1] != 'I') {
      return start;
    }
    for (byte[] number : NON_FINITE_NUMBERS) {
      if (bytes[start] == number[0]
          && Arrays.equals(bytes, start, start + number.length, number, 0, number.length)) {
        return start + number.length;
      }
    }
    return start;
  }

  /** Returns the offset of the first quote, backslash, control character or non-ASCII byte. */
  public static int skipPlainText(byte[] bytes, int offset) {
    for (; ; offset += Long.BYTES) {
      long matches = ByteSearch.matchJsonSpecial(LittleEndian.getLong(bytes, offset));
      if (matches != 0) {
        return offset + ByteSearch.getFirstIndex(matches);
      }
    }
  }

  public static int skipString(byte[] bytes, int start) {
    if (bytes[start] != '"') {
      throw createSyntaxError(bytes, start, "a name in double quotes");
    }
    boolean isAscii = true;
    int offset = skipPlainText(bytes, start + 1);
    for (; bytes[offset] != '"'; offset = skipPlainText(bytes, offset)) {
      if (bytes[offset] == '\\') {
        offset = skipEscape(bytes, offset);
      } else if (bytes[offset] < 0) {
        isAscii = false;
        do {
          offset++;
        } while (bytes[offset] < 0);
      } else {
        throw createSyntaxError(
            bytes, offset, "a closing quote, or an escape for the control character");
      }
    }
    if (!isAscii && !Utf8Validator.isWellFormed(bytes, start, offset)) {
      throw new KeelsonException(ErrorCode.MALFORMED_INPUT, "a string is not valid UTF-8");
    }
    return offset + 1;
  }

  public static int skipNumber(byte[] bytes, int start) {
    int firstDigit = bytes[start] == '-' ? start + 1 : start;
    int offset = skipDigits(bytes, firstDigit);
    if (bytes[firstDigit] == '0' && offset > firstDigit + 1) {
      throw createSyntaxError(bytes, start, "a number without leading zeros");
    }
    if (bytes[offset] == '.') {
      offset = skipDigits(bytes, offset + 1);
    }
    if ((bytes[offset] | 0x20) == 'e') {
      offset =
          skipDigits(
              bytes,
              bytes[offset + 1] == '+' || bytes[offset + 1] == '-' ? offset + 2 : offset + 1);
    }
    return offset;
  }

  /** Replaces the content of {@code output} by the valid string token {@code bytes[start..end)}. */
  public static void unescapeString(byte[] bytes, int start, int end, ByteWriter output) {
    output.setSize(0);
    for (int offset = start + 1; offset < end - 1; ) {
      int escape = ByteSearch.findByte(bytes, offset, end - 1, (byte) '\\');
      output.writeBytes(bytes, offset, escape - offset);
      offset = escape == end - 1 ? escape : writeEscape(bytes, escape, output);
    }
    output.reserve(PADDING_BYTES);
  }

  public static KeelsonException createSyntaxError(byte[] bytes, int offset, String expectation) {
    int end = ByteSearch.findByte(bytes, offset, bytes.length - Long.BYTES, (byte) 0);
    String found =
        end == offset
            ? "the end of the record"
            : "'" + Excerpts.getExcerpt(new String(bytes, offset, end - offset, UTF_8)) + "'";
    return new KeelsonException(
        ErrorCode.MALFORMED_INPUT, "invalid JSON at %s; expected %s".formatted(found, expectation));
  }

  private static int skipDigits(byte[] bytes, int start) {
    int offset = start;
    long matches;
    while ((matches = ByteSearch.matchNonDigit(LittleEndian.getLong(bytes, offset))) == 0) {
      offset += Long.BYTES;
    }
    offset += ByteSearch.getFirstIndex(matches);
    if (offset == start) {
      throw createSyntaxError(bytes, start, "a value or a digit");
    }
    return offset;
  }

  private static int skipLiteral(byte[] bytes, int offset, String literal) {
    for (int index = 1; index < literal.length(); index++) {
      if (bytes[offset + index] != literal.charAt(index)) {
        throw createSyntaxError(bytes, offset, literal);
      }
    }
    return offset + literal.length();
  }

  private static int skipContainer(
      byte[] bytes, int start, char closer, int depth, boolean allowsNonFinite) {
    if (depth == MAX_DEPTH) {
      throw new KeelsonException(
          ErrorCode.MALFORMED_INPUT,
          "the record is nested more than %d levels deep".formatted(MAX_DEPTH));
    }
    int offset = skipWhitespace(bytes, start + 1);
    for (boolean isFirst = true; bytes[offset] != closer; isFirst = false) {
      if (!isFirst) {
        offset = skipSeparator(bytes, offset);
      }
      if (closer == '}') {
        offset = skipSymbol(bytes, skipString(bytes, offset), ':', "a colon");
      }
      offset = skipWhitespace(bytes, skipValue(bytes, offset, depth + 1, allowsNonFinite));
    }
    return offset + 1;
  }

  private static int skipEscape(byte[] bytes, int offset) {
    if (ESCAPE_LETTERS.indexOf(bytes[offset + 1]) >= 0) {
      return offset + 2;
    }
    char first = parseUnicodeEscape(bytes, offset);
    if (!Character.isSurrogate(first)) {
      return offset + UNICODE_ESCAPE_LENGTH;
    }
    if (!Character.isSurrogatePair(
        first, parseUnicodeEscape(bytes, offset + UNICODE_ESCAPE_LENGTH))) {
      throw createSyntaxError(bytes, offset, "a surrogate pair");
    }
    return offset + 2 * UNICODE_ESCAPE_LENGTH;
  }

  private static int writeEscape(byte[] bytes, int offset, ByteWriter output) {
    int end = skipEscape(bytes, offset);
    if (bytes[offset + 1] != 'u') {
      output.writeByte(ESCAPED_CHARACTERS.charAt(ESCAPE_LETTERS.indexOf(bytes[offset + 1])));
      return end;
    }
    char first = parseUnicodeEscape(bytes, offset);
    int codePoint =
        Character.isSurrogate(first)
            ? Character.toCodePoint(
                first, parseUnicodeEscape(bytes, offset + UNICODE_ESCAPE_LENGTH))
            : first;
    byte[] encoded = Character.toString(codePoint).getBytes(UTF_8);
    output.writeBytes(encoded, 0, encoded.length);
    return end;
  }

  private static char parseUnicodeEscape(byte[] bytes, int offset) {
    int value = bytes[offset] == '\\' && bytes[offset + 1] == 'u' ? 0 : -1;
    for (int index = 2; index < UNICODE_ESCAPE_LENGTH; index++) {
      value = value << 4 | Character.digit(bytes[offset + index], 16);
    }
    if (value < 0) {
      throw createSyntaxError(bytes, offset, "a valid escape sequence, with surrogates in pairs");
    }
    return (char) value;
  }
}
