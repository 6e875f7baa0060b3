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

  enum Role {
    /** The member is no field. */
    UNUSED,
    /** The member is no field, and the declaration lacks it too. */
    UNDECLARED,
    SCALAR_FIELD,
    NESTED_FIELD,
    /** The member's name equals that of a field only in another letter case, or is similar. */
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
  private @Nullable VectorMemberScanner vectorScanner;

  // Three words, which may overlap, cover a prefix of up to 24 bytes without a branch on its
  // length.
  private final long wordMask;
  private final long firstWord;
  private final int secondWordOffset;
  private final long secondWord;
  private final int lastWordOffset;
  private final long lastWord;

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
    acceptsScalars = role == Role.UNUSED || role == Role.UNDECLARED || role == Role.SCALAR_FIELD;
    text = Arrays.copyOfRange(bytes, start, end);
    wordMask = length >= Long.BYTES ? -1 : (1L << (Byte.SIZE * length)) - 1;
    lastWordOffset = Math.max(0, length - Long.BYTES);
    secondWordOffset = Math.min(Long.BYTES, lastWordOffset);
    firstWord = LittleEndian.getLong(bytes, start);
    secondWord = LittleEndian.getLong(bytes, start + secondWordOffset);
    lastWord = LittleEndian.getLong(bytes, start + lastWordOffset);
  }

  /** Requires the Vector API. Returns null if the prefix is too long for it. */
  @Nullable VectorMemberScanner findVectorScanner() {
    if (vectorScanner == null && length <= VectorMemberScanner.MAX_PREFIX_LENGTH) {
      vectorScanner = new VectorMemberScanner(text);
    }
    return vectorScanner;
  }

  boolean matches(byte[] bytes, int offset) {
    long difference =
        (LittleEndian.getLong(bytes, offset) ^ firstWord)
            | (LittleEndian.getLong(bytes, offset + secondWordOffset) ^ secondWord)
            | (LittleEndian.getLong(bytes, offset + lastWordOffset) ^ lastWord);
    return (difference & wordMask) == 0
        && (lastWordOffset <= 2 * Long.BYTES || matchesInnerWords(bytes, offset));
  }

  private boolean matchesInnerWords(byte[] bytes, int offset) {
    long difference = 0;
    for (int index = 2 * Long.BYTES; index < lastWordOffset; index += Long.BYTES) {
      difference |= LittleEndian.getLong(bytes, offset + index) ^ LittleEndian.getLong(text, index);
    }
    return difference == 0;
  }
}
