package dev.keelson.formats.json;

import dev.keelson.columnar.LittleEndian;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The bytes from the end of one value to the start of the next, such as {@code ,"depot_id":}, or to
 * the end of the object. Records of one producer repeat them in the same order, so each prefix
 * predicts its successor, and one comparison replaces scanning, validating and looking up the name.
 */
final class MemberPrefix {
  /** Keeps the words that {@link #matches} reads within the padding. */
  static final int MAX_LENGTH = BufferPool.PADDING_BYTES - Long.BYTES;

  private static final int HEAD_LENGTH = 2 * Long.BYTES;

  enum Role {
    /** The member is no field. */
    UNUSED,
    SCALAR_FIELD,
    NESTED_FIELD,
    /** The member's name equals that of a field only in another letter case. */
    INEXACT_FIELD,
    OBJECT_END
  }

  final int length;
  final Role role;
  final String name;

  /** Present for a scalar or nested field. */
  final @Nullable ValueNode field;

  /** For an inexact field, the indexes of the fields that the name matches. */
  final int[] inexactFieldIndexes;

  /** Whether the value of the member may be any scalar, of which at most the token is needed. */
  final boolean acceptsScalars;

  /** The prefixes that have followed this one most recently, and before that. */
  @Nullable MemberPrefix successor;

  @Nullable MemberPrefix formerSuccessor;

  private final byte[] text;
  private final long firstWord;
  private final long firstMask;
  private final long secondWord;
  private final long secondMask;

  /** Copies {@code bytes[start..end)}. */
  MemberPrefix(
      byte[] bytes,
      int start,
      int end,
      Role role,
      String name,
      @Nullable ValueNode field,
      int... inexactFieldIndexes) {
    this.inexactFieldIndexes = inexactFieldIndexes;
    this.length = end - start;
    this.role = role;
    this.name = name;
    this.field = field;
    acceptsScalars = role == Role.UNUSED || role == Role.SCALAR_FIELD;
    text = Arrays.copyOfRange(bytes, start, end);
    firstMask = createMask(length);
    firstWord = LittleEndian.getLong(bytes, start) & firstMask;
    secondMask = createMask(Math.max(0, length - Long.BYTES));
    secondWord = LittleEndian.getLong(bytes, start + Long.BYTES) & secondMask;
  }

  private static long createMask(int byteCount) {
    return byteCount >= Long.BYTES ? -1 : (1L << (Byte.SIZE * byteCount)) - 1;
  }

  boolean matches(byte[] bytes, int offset) {
    return (LittleEndian.getLong(bytes, offset + Long.BYTES) & secondMask) == secondWord
        && (LittleEndian.getLong(bytes, offset) & firstMask) == firstWord
        && (length <= HEAD_LENGTH || matchesTail(bytes, offset));
  }

  private boolean matchesTail(byte[] bytes, int offset) {
    int index = length;
    do {
      index -= Long.BYTES;
      if (LittleEndian.getLong(bytes, offset + index) != LittleEndian.getLong(text, index)) {
        return false;
      }
    } while (index > HEAD_LENGTH);
    return true;
  }
}
