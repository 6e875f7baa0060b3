package dev.keelson.formats.json;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes from the end of one value to the start of the next, such as {@code ,"depot_id":}.
 * Records of one producer repeat them in the same order, so each prefix predicts its successor, and
 * one comparison replaces scanning, validating and looking up the name.
 */
final class MemberPrefix {
  /** Keeps the words that {@link #matches} reads within the padding. */
  static final int MAX_LENGTH = BufferPool.PADDING_BYTES - Long.BYTES;

  static final int UNUSED = -1;

  final int length;
  final int columnIndex;

  /** The member's name, if it differs from its column's in letter case. */
  final @Nullable String inexactName;

  @Nullable MemberPrefix successor;
  private final byte[] text;
  private final long firstWord;
  private final long firstMask;
  private final int lastWordOffset;
  private final long lastWord;
  private final long secondWord;

  /**
   * Copies {@code bytes[start..end)}; {@code columnIndex} is {@link #UNUSED} for a skipped field.
   */
  MemberPrefix(byte[] bytes, int start, int end, int columnIndex, @Nullable String inexactName) {
    this.inexactName = inexactName;
    this.length = end - start;
    this.columnIndex = columnIndex;
    text = Arrays.copyOfRange(bytes, start, end);
    firstMask = length >= Long.BYTES ? -1 : (1L << (Byte.SIZE * length)) - 1;
    firstWord = LittleEndian.getLong(bytes, start) & firstMask;
    secondWord = LittleEndian.getLong(bytes, start + Long.BYTES);
    lastWordOffset = Math.max(0, length - Long.BYTES);
    lastWord = LittleEndian.getLong(bytes, start + lastWordOffset) & firstMask;
  }

  byte getFirstByte() {
    return text[0];
  }

  boolean matches(byte[] bytes, int offset) {
    long difference =
        ((LittleEndian.getLong(bytes, offset) & firstMask) ^ firstWord)
            | ((LittleEndian.getLong(bytes, offset + lastWordOffset) & firstMask) ^ lastWord);
    return difference == 0
        && (lastWordOffset <= Long.BYTES
            || (LittleEndian.getLong(bytes, offset + Long.BYTES) == secondWord
                && (lastWordOffset <= 2 * Long.BYTES || matchesInnerWords(bytes, offset))));
  }

  private boolean matchesInnerWords(byte[] bytes, int offset) {
    long difference = 0;
    for (int index = 2 * Long.BYTES; index < lastWordOffset; index += Long.BYTES) {
      difference |= LittleEndian.getLong(bytes, offset + index) ^ LittleEndian.getLong(text, index);
    }
    return difference == 0;
  }
}
