package dev.keelson.columnar;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A 64-bit value as {@code width} bits of a packed row: the code c stands for {@code base + c *
 * unit}, modulo 2^64. In a nullable field the largest code stands for NULL. A field may span two
 * words.
 *
 * <p>Every loop uses one index for all of its arrays, since the JIT compiler vectorizes no other.
 */
record PackedField(long base, IntegerUnit unit, int width, boolean isNullable) {
  /** The header has six bits for the width, so the next width after this one is 64. */
  static final int MAX_NULLABLE_WIDTH = 62;

  static PackedField readHeader(ByteReader input, boolean isNullable) {
    int header = input.readUnsignedByte();
    return new PackedField(
        input.readSignedVarint(),
        IntegerCodec.decodeUnit(header),
        IntegerCodec.decodeWidth(header),
        isNullable);
  }

  void writeHeader(ByteWriter output) {
    IntegerCodec.writeHeader(base, unit, width, output);
  }

  private long getMask() {
    return width == Long.SIZE ? -1 : (1L << width) - 1;
  }

  /** Returns the largest unsigned code that stands for a value. */
  long getMaxCode() {
    return getMask() - (isNullable ? 1 : 0);
  }

  long encodeValue(long value) {
    return unit.divideExactly(value - base);
  }

  /**
   * Stores {@code values[0..count)} in the rows at {@code bitOffset}, below which all fields must
   * have been stored. The width must not be 0. Returns whether every value has a code; if not, the
   * rows are invalid from that offset on.
   */
  boolean packValues(long[] values, int count, RowWords rows, int bitOffset, long[] scratch) {
    long[] source = values;
    long sourceBase = base;
    if (unit != IntegerUnit.ONE) {
      unit.divideDifferences(values, base, count, scratch);
      source = scratch;
      sourceBase = 0;
    }
    int shift = bitOffset % Long.SIZE;
    long[] words = rows.getWords(bitOffset / Long.SIZE);
    long usedBits =
        shift == 0
            ? setLowBits(source, sourceBase, 0, count, words)
            : addHighBits(source, sourceBase, shift, count, words);
    if (shift + width > Long.SIZE) {
      setLowBits(
          source, sourceBase, Long.SIZE - shift, count, rows.getWords(bitOffset / Long.SIZE + 1));
    }
    if (isNullable) {
      usedBits |= findUsedBits(source, sourceBase - 1, count);
    }
    return (usedBits & ~getMask()) == 0;
  }

  /** Replaces the packed values of the rows {@code nullRows[0..count)} by NULL. */
  void packNulls(int[] nullRows, int count, RowWords rows, int bitOffset) {
    int shift = bitOffset % Long.SIZE;
    setBits(getMask() << shift, nullRows, count, rows.getWords(bitOffset / Long.SIZE));
    if (shift + width > Long.SIZE) {
      setBits(getMask() >>> -shift, nullRows, count, rows.getWords(bitOffset / Long.SIZE + 1));
    }
  }

  /**
   * Sets {@code values[start..end)} from the same rows of {@code rows}.
   *
   * @param nulls receives the NULL flags if this field is nullable
   */
  void unpackValues(
      RowWords rows, int bitOffset, int start, int end, long[] values, boolean @Nullable [] nulls) {
    if (width == 0) {
      Arrays.fill(values, start, end, base);
      return;
    }
    boolean needsDecoding = isNullable || unit != IntegerUnit.ONE;
    long addend = needsDecoding ? 0 : base;
    int shift = bitOffset % Long.SIZE;
    long[] words = rows.getWords(bitOffset / Long.SIZE);
    if (shift + width <= Long.SIZE) {
      extractBits(words, shift, getMask(), addend, start, end, values);
    } else {
      long[] nextWords = rows.getWords(bitOffset / Long.SIZE + 1);
      extractSpanningBits(words, nextWords, shift, getMask(), addend, start, end, values);
    }
    if (isNullable && nulls != null) {
      findNulls(values, getMask(), start, end, nulls);
    }
    if (needsDecoding) {
      decodeValues(values, base, unit.size, getMaxCode() + 1, start, end);
    }
  }

  private static long findUsedBits(long[] values, long base, int count) {
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      usedBits |= values[row] - base;
    }
    return usedBits;
  }

  private static long setLowBits(long[] values, long base, int shift, int count, long[] words) {
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      long code = values[row] - base;
      usedBits |= code;
      words[row] = code >>> shift;
    }
    return usedBits;
  }

  private static long addHighBits(long[] values, long base, int shift, int count, long[] words) {
    long usedBits = 0;
    for (int row = 0; row < count; row++) {
      long code = values[row] - base;
      usedBits |= code;
      words[row] |= code << shift;
    }
    return usedBits;
  }

  private static void setBits(long bits, int[] rowIndexes, int count, long[] words) {
    for (int index = 0; index < count; index++) {
      words[rowIndexes[index]] |= bits;
    }
  }

  private static void extractBits(
      long[] words, int shift, long mask, long addend, int start, int end, long[] values) {
    for (int row = start; row < end; row++) {
      values[row] = ((words[row] >>> shift) & mask) + addend;
    }
  }

  private static void extractSpanningBits(
      long[] words,
      long[] nextWords,
      int shift,
      long mask,
      long addend,
      int start,
      int end,
      long[] values) {
    int nextShift = Long.SIZE - shift;
    for (int row = start; row < end; row++) {
      values[row] = (((words[row] >>> shift) | (nextWords[row] << nextShift)) & mask) + addend;
    }
  }

  private static void findNulls(long[] codes, long nullCode, int start, int end, boolean[] nulls) {
    for (int row = start; row < end; row++) {
      nulls[row] = codes[row] == nullCode;
    }
  }

  /** Replaces each code below {@code codeLimit} by its value, and that of NULL by zero. */
  private static void decodeValues(
      long[] values, long base, long unitSize, long codeLimit, int start, int end) {
    for (int row = start; row < end; row++) {
      long code = values[row];
      values[row] = (base + code * unitSize) & ((code - codeLimit) >> (Long.SIZE - 1));
    }
  }
}
