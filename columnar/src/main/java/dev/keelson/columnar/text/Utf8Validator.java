package dev.keelson.columnar.text;

import dev.keelson.columnar.BytesColumn;
import dev.keelson.columnar.LittleEndian;

/** Checks the invariant that a VARCHAR holds well-formed UTF-8. */
public final class Utf8Validator {
  private static final long HIGH_BITS = 0x8080808080808080L;
  private static final long LOW_BITS = 0x0101010101010101L;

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
    return hasValidSequences(column.getData(), offsets[0], offsets[column.getEntryCount()])
        && startAtCodePoints(column.getData(), offsets, column.getEntryCount());
  }

  /** Returns whether no entry starts with a continuation byte. */
  private static boolean startAtCodePoints(byte[] bytes, int[] offsets, int entryCount) {
    int end = offsets[entryCount];
    int signs = 0;
    for (int entry = 0; entry < entryCount && offsets[entry] < end; entry++) {
      signs |= bytes[offsets[entry]] - (byte) 0xC0;
    }
    return signs >= 0;
  }

  /** Checks eight bytes at a time. Each mask has the high bit of the bytes that it describes. */
  private static boolean hasValidSequences(byte[] bytes, int start, int end) {
    long errors = 0;
    // The continuation bytes that the previous word requires of this one.
    long carry = 0;
    for (int offset = start; offset < end; offset += Long.BYTES) {
      long word = loadWord(bytes, offset, end);
      // The first bytes of sequences of at least two, three and four bytes.
      long leads = word & (word << 1) & HIGH_BITS;
      long threeByteLeads = leads & (word << 2);
      long expectedContinuations = carry | (leads << 8);
      carry = leads >>> 56;
      if (threeByteLeads != 0) {
        long fourByteLeads = threeByteLeads & (word << 3);
        expectedContinuations |= (threeByteLeads << 16) | (fourByteLeads << 24);
        carry |= (threeByteLeads >>> 48) | (fourByteLeads >>> 40);
        errors |=
            findExcludedCodePoints(
                word, loadWord(bytes, offset + 1, end), threeByteLeads, fourByteLeads);
      }
      errors |= (word & HIGH_BITS) ^ leads ^ expectedContinuations;
      // 0xC0 and 0xC1 start overlong sequences.
      errors |= (leads ^ threeByteLeads) & matchZeros(word & (0x1E * LOW_BITS));
    }
    return (errors | carry) == 0;
  }

  private static long loadWord(byte[] bytes, int offset, int end) {
    return end - offset >= Long.BYTES
        ? LittleEndian.getLong(bytes, offset)
        : LittleEndian.getPaddedLong(bytes, offset, end);
  }

  /** Matches the leads of overlong sequences, of surrogates and of code points above U+10FFFF. */
  private static long findExcludedCodePoints(
      long word, long nextBytes, long threeByteLeads, long fourByteLeads) {
    long lowNibbles = word & (0x0F * LOW_BITS);
    long isNextAtLeastA0 = nextBytes << 2;
    long isNextAtLeast90 = isNextAtLeastA0 | (nextBytes << 3);
    long threeByteErrors =
        (matchZeros(lowNibbles) & ~isNextAtLeastA0)
            | (matchZeros(lowNibbles ^ (0x0D * LOW_BITS)) & isNextAtLeastA0);
    long fourByteErrors =
        (matchZeros(lowNibbles) & ~isNextAtLeast90)
            | (matchZeros(lowNibbles ^ (0x04 * LOW_BITS)) & isNextAtLeast90)
            | (lowNibbles + (0x80 - 5) * LOW_BITS);
    return ((threeByteLeads ^ fourByteLeads) & threeByteErrors) | (fourByteLeads & fourByteErrors);
  }

  /** Sets the high bit of each zero byte, and clears that of the others. No byte exceeds 0x7F. */
  private static long matchZeros(long word) {
    return ~(word + ~HIGH_BITS);
  }
}
