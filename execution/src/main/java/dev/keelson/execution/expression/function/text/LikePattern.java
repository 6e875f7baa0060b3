package dev.keelson.execution.expression.function.text;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.text.ByteSearch;
import dev.keelson.execution.expression.function.kernel.Utf8;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A LIKE pattern: the segments between its {@code %} wildcards. Each segment is matched at its
 * leftmost position, so there is no backtracking across segments.
 */
final class LikePattern {
  /** Stands for {@code _} in a segment. No UTF-8 text contains this byte. */
  private static final byte ANY_CHARACTER = (byte) 0xFF;

  /** A shorter text occurs in too many rows. */
  private static final int MIN_INNER_TEXT_BYTES = 3;

  private final byte[][] segments;
  private final boolean hasAnyCharacter;

  /**
   * The longest segment between two {@code %}, or an empty one if the pattern has {@code _} or a
   * prefix.
   */
  private final byte[] innerText;

  /**
   * {@code escape} is one character, or empty for none. With {@code matchesLowerCase}, the literal
   * characters are converted to lower case.
   */
  LikePattern(String pattern, String escape, boolean matchesLowerCase) {
    int escapeCodePoint = getEscapeCodePoint(escape);
    List<byte[]> parsed = new ArrayList<>();
    ByteArrayOutputStream segment = new ByteArrayOutputStream();
    boolean isEscaped = false;
    boolean hasUnderscore = false;
    for (int codePoint : pattern.codePoints().toArray()) {
      if (!isEscaped && codePoint == escapeCodePoint) {
        isEscaped = true;
      } else if (!isEscaped && codePoint == '%') {
        parsed.add(segment.toByteArray());
        segment.reset();
      } else if (!isEscaped && codePoint == '_') {
        segment.write(ANY_CHARACTER);
        hasUnderscore = true;
      } else {
        String character = Character.toString(codePoint);
        segment.writeBytes(
            (matchesLowerCase ? StringFunctions.changeCase(character, false) : character)
                .getBytes(UTF_8));
        isEscaped = false;
      }
    }
    if (isEscaped) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT,
          "The LIKE pattern '%s' ends with its escape character".formatted(pattern));
    }
    parsed.add(segment.toByteArray());
    this.segments = parsed.toArray(byte[][]::new);
    this.hasAnyCharacter = hasUnderscore;
    this.innerText =
        parsed.stream()
            .limit(hasUnderscore || parsed.getFirst().length > 0 ? 0 : parsed.size() - 1L)
            .max(Comparator.comparingInt(bytes -> bytes.length))
            .orElse(new byte[0]);
  }

  /** Returns -1 for an empty {@code escape}. */
  static int getEscapeCodePoint(String escape) {
    if (escape.codePointCount(0, escape.length()) > 1) {
      throw new KeelsonException(
          ErrorCode.INVALID_ARGUMENT, "ESCAPE is '%s'; expected one character".formatted(escape));
    }
    return escape.isEmpty() ? -1 : escape.codePointAt(0);
  }

  boolean matchesText(byte[] data, int start, int end) {
    int position = matchSegment(segments[0], data, start, end);
    if (segments.length == 1) {
      return position == end;
    }
    for (int index = 1; index < segments.length - 1 && position >= 0; index++) {
      position = findSegment(segments[index], data, position, end);
    }
    return position >= 0 && matchesSuffix(segments[segments.length - 1], data, position, end);
  }

  /** Returns whether every match contains a text that {@link #findMatchingRows} can search for. */
  boolean hasInnerText() {
    return innerText.length >= MIN_INNER_TEXT_BYTES;
  }

  /**
   * Sets {@code matches} to 1 or 0 for each row of {@code column}, which has one entry per row. It
   * searches all their bytes at once, and tests only the rows in which the inner text starts.
   */
  void findMatchingRows(BytesColumn column, long[] matches) {
    byte[] data = column.getData();
    int[] offsets = column.getOffsets();
    int rowCount = column.getRowCount();
    Arrays.fill(matches, 0, rowCount, 0);
    for (int row = 0; row < rowCount; row++) {
      int position = findInnerText(data, offsets[row], offsets[rowCount]);
      if (position < 0) {
        return;
      }
      while (offsets[row + 1] <= position) {
        row++;
      }
      matches[row] = matchesText(data, offsets[row], offsets[row + 1]) ? 1 : 0;
    }
  }

  /** Returns a position before which the inner text does not start, or -1 if it does not occur. */
  private int findInnerText(byte[] data, int start, int end) {
    int lastIndex = innerText.length - 1;
    int middleIndex = innerText.length / 2;
    long firstBytes = repeatByte(innerText[0]);
    long middleBytes = repeatByte(innerText[middleIndex]);
    long lastBytes = repeatByte(innerText[lastIndex]);
    int position = start;
    for (int limit = end - lastIndex - Long.BYTES; position < limit; position += Long.BYTES) {
      long differences =
          (LittleEndian.getLong(data, position) ^ firstBytes)
              | (LittleEndian.getLong(data, position + middleIndex) ^ middleBytes)
              | (LittleEndian.getLong(data, position + lastIndex) ^ lastBytes);
      long hits = ByteSearch.matchEqual(differences, 0);
      if (hits != 0) {
        return position + ByteSearch.getFirstIndex(hits);
      }
    }
    return Utf8.findBytes(data, position, end, innerText, 0, innerText.length);
  }

  private static long repeatByte(byte value) {
    return (value & 0xFFL) * 0x0101010101010101L;
  }

  /** Returns the end of {@code segment} if it is at {@code start}, otherwise -1. */
  private static int matchSegment(byte[] segment, byte[] data, int start, int end) {
    int position = start;
    for (byte expected : segment) {
      if (position == end || (expected != data[position] && expected != ANY_CHARACTER)) {
        return -1;
      }
      position = expected == ANY_CHARACTER ? Utf8.skipCodePoint(data, position, end) : position + 1;
    }
    return position;
  }

  /** Returns the end of the first occurrence of {@code segment}, or -1. */
  private int findSegment(byte[] segment, byte[] data, int start, int end) {
    if (!hasAnyCharacter) {
      int position = Utf8.findBytes(data, start, end, segment, 0, segment.length);
      return position < 0 ? -1 : position + segment.length;
    }
    for (int position = start;
        position + segment.length <= end;
        position = Utf8.skipCodePoint(data, position, end)) {
      int segmentEnd = matchSegment(segment, data, position, end);
      if (segmentEnd >= 0) {
        return segmentEnd;
      }
    }
    return -1;
  }

  private static boolean matchesSuffix(byte[] segment, byte[] data, int start, int end) {
    int position = end;
    for (int index = segment.length - 1; index >= 0; index--) {
      if (--position < start
          || (segment[index] != data[position] && segment[index] != ANY_CHARACTER)) {
        return false;
      }
      while (segment[index] == ANY_CHARACTER
          && position > start
          && Utf8.isContinuation(data[position])) {
        position--;
      }
    }
    return true;
  }
}
