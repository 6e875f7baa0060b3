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

  private static final PackedField FULL_WIDTH =
      new PackedField(0, IntegerUnit.ONE, Long.SIZE, false);

  /** A union of fields is computed exactly while its values span less than this. */
  private static final double MAX_UNION_SPAN = 0x1p61;

  static PackedField readHeader(ByteReader input, boolean isNullable) {
    int header = input.readUnsignedByte();
    return new PackedField(
        input.readSignedVarint(),
        IntegerCodec.decodeUnit(header),
        IntegerCodec.decodeWidth(header),
        isNullable);
  }

  /**
   * Returns the narrowest field for the values from {@code min} to the unsigned {@code min + span}.
   * It is not nullable if they need all 64 bits.
   */
  static PackedField createNarrowest(long min, long span, IntegerUnit unit, boolean hasNulls) {
    IntegerUnit fieldUnit = span == 0 ? IntegerUnit.ONE : unit;
    long codeSpan = fieldUnit.divideExactly(span);
    long maxCode = codeSpan + (hasNulls ? 1 : 0);
    int width = Long.SIZE - Long.numberOfLeadingZeros(codeSpan | maxCode);
    if (width > MAX_NULLABLE_WIDTH) {
      return FULL_WIDTH;
    }
    // A base of zero has the shortest header.
    long spareCodeCount = (1L << width) - 1 - maxCode;
    if (fieldUnit == IntegerUnit.ONE && min >= 0 && min <= spareCodeCount) {
      return new PackedField(0, fieldUnit, width, hasNulls);
    }
    // The spare codes are for later values on both sides. The base is rounded, so that tasks with
    // similar values choose equal fields.
    long minQuotient = Math.floorDiv(min, fieldUnit.size);
    long step = Long.highestOneBit(spareCodeCount / 2 | 1);
    long lowerCodeCount = minQuotient - ((minQuotient - spareCodeCount / 4) & -step);
    return new PackedField(min - lowerCodeCount * fieldUnit.size, fieldUnit, width, hasNulls);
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

  /** Returns the code of NULL, or -1 if this field has none. */
  long getNullCode() {
    return isNullable ? getMask() : -1;
  }

  long encodeValue(long value) {
    return unit.divideExactly(value - base);
  }

  boolean hasCode(long value) {
    long code = encodeValue(value);
    return Long.compareUnsigned(code, getMaxCode()) <= 0 && base + code * unit.size == value;
  }

  /**
   * Returns a field that has a code for every value of this field and of {@code other}. It is this
   * one if possible, and null if none exists.
   */
  @Nullable PackedField findUnion(PackedField other) {
    if (equals(other)) {
      return this;
    }
    boolean hasNulls = isNullable || other.isNullable;
    long difference = other.base - base;
    if (Math.max(width, other.width) > MAX_NULLABLE_WIDTH
        || Math.max(estimateSpan(), (double) difference + other.estimateSpan())
                - (double) Math.min(0, difference)
            > MAX_UNION_SPAN) {
      return hasNulls ? null : FULL_WIDTH;
    }
    long span = getMaxCode() * unit.size;
    long otherSpan = other.getMaxCode() * other.unit.size;
    IntegerUnit commonUnit =
        IntegerUnit.MILLION
            .findDivisor(Math.abs(difference))
            .findDivisor(span == 0 ? 0 : unit.size)
            .findDivisor(otherSpan == 0 ? 0 : other.unit.size);
    long lowOffset = Math.min(0, difference);
    long highOffset = Math.max(span, difference + otherSpan);
    if (lowOffset == 0
        && highOffset == span
        && commonUnit.size >= unit.size
        && hasNulls == isNullable) {
      return this;
    }
    PackedField union =
        createNarrowest(base + lowOffset, highOffset - lowOffset, commonUnit, hasNulls);
    return union.isNullable == hasNulls ? union : null;
  }

  private double estimateSpan() {
    return (double) getMaxCode() * (double) unit.size;
  }

  /**
   * Replaces {@code codes[start..end)} of this field by those of the same values in {@code target}.
   * The result is valid only if this method and {@link #packCodes} return true.
   */
  boolean convertCodes(PackedField target, int start, int end, long[] codes) {
    if (equals(target)) {
      return true;
    }
    long difference = base - target.base;
    long factor = unit.size / target.unit.size;
    if (width > MAX_NULLABLE_WIDTH
        || difference % target.unit.size != 0
        || (factor == 0 && getMaxCode() > 0)) {
      return false;
    }
    long offset = difference / target.unit.size;
    long usedBits =
        convertCodes(factor, offset, getMaxCode() + 1, target.getNullCode(), start, end, codes);
    return !target.isNullable || (usedBits & ~target.getMask()) == 0;
  }

  /** Returns the union of the bits of each value's code plus one. */
  private static long convertCodes(
      long factor, long offset, long codeLimit, long nullCode, int start, int end, long[] codes) {
    long usedBits = 0;
    for (int row = start; row < end; row++) {
      long valueMask = (codes[row] - codeLimit) >> (Long.SIZE - 1);
      long code = codes[row] * factor + offset;
      usedBits |= (code + 1) & valueMask;
      codes[row] = nullCode ^ ((nullCode ^ code) & valueMask);
    }
    return usedBits;
  }

  /** Like {@link #packValues}, for the codes of the rows {@code [start, end)} and any width. */
  boolean packCodes(long[] codes, int start, int end, RowWords rows, int bitOffset) {
    long usedBits =
        width == 0
            ? findUsedBits(codes, 0, start, end)
            : storeBits(codes, 0, start, end, rows, bitOffset);
    return (usedBits & ~getMask()) == 0;
  }

  /** Stores the differences from {@code valueBase}, and returns the union of their bits. */
  private long storeBits(
      long[] values, long valueBase, int start, int end, RowWords rows, int bitOffset) {
    int shift = bitOffset % Long.SIZE;
    long[] words = rows.getWords(bitOffset / Long.SIZE);
    long usedBits =
        shift == 0
            ? setLowBits(values, valueBase, 0, start, end, words)
            : addHighBits(values, valueBase, shift, start, end, words);
    if (shift + width > Long.SIZE) {
      long[] nextWords = rows.getWords(bitOffset / Long.SIZE + 1);
      setLowBits(values, valueBase, Long.SIZE - shift, start, end, nextWords);
    }
    return usedBits;
  }

  /** Sets {@code codes[start..end)} from the same rows of {@code rows}. */
  void unpackCodes(RowWords rows, int bitOffset, int start, int end, long[] codes) {
    loadBits(rows, bitOffset, 0, start, end, codes);
  }

  private void loadBits(
      RowWords rows, int bitOffset, long addend, int start, int end, long[] values) {
    int shift = bitOffset % Long.SIZE;
    if (width == 0) {
      Arrays.fill(values, start, end, addend);
    } else if (shift + width <= Long.SIZE) {
      extractBits(
          rows.getWords(bitOffset / Long.SIZE), shift, getMask(), addend, start, end, values);
    } else {
      long[] words = rows.getWords(bitOffset / Long.SIZE);
      long[] nextWords = rows.getWords(bitOffset / Long.SIZE + 1);
      extractSpanningBits(words, nextWords, shift, getMask(), addend, start, end, values);
    }
  }

  /** Returns how many of the first {@code count} rows are NULL. */
  int countNulls(RowWords rows, int bitOffset, int count, long[] scratch) {
    if (!isNullable) {
      return 0;
    }
    // Only the code of NULL carries into the next bit.
    loadBits(rows, bitOffset, 1, 0, count, scratch);
    long nullCount = 0;
    for (int row = 0; row < count; row++) {
      nullCount += scratch[row] >>> width;
    }
    return (int) nullCount;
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
    long usedBits = storeBits(source, sourceBase, 0, count, rows, bitOffset);
    if (isNullable) {
      usedBits |= findUsedBits(source, sourceBase - 1, 0, count);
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
    loadBits(rows, bitOffset, needsDecoding ? 0 : base, start, end, values);
    if (isNullable && nulls != null) {
      BitPacking.flagEqualValues(values, getMask(), start, end, nulls);
    }
    if (needsDecoding) {
      decodeValues(values, base, unit.size, getMaxCode() + 1, start, end);
    }
  }

  private static long findUsedBits(long[] values, long base, int start, int end) {
    long usedBits = 0;
    for (int row = start; row < end; row++) {
      usedBits |= values[row] - base;
    }
    return usedBits;
  }

  private static long setLowBits(
      long[] values, long base, int shift, int start, int end, long[] words) {
    long usedBits = 0;
    for (int row = start; row < end; row++) {
      long code = values[row] - base;
      usedBits |= code;
      words[row] = code >>> shift;
    }
    return usedBits;
  }

  private static long addHighBits(
      long[] values, long base, int shift, int start, int end, long[] words) {
    long usedBits = 0;
    for (int row = start; row < end; row++) {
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

  /** Replaces each code below {@code codeLimit} by its value, and that of NULL by zero. */
  private static void decodeValues(
      long[] values, long base, long unitSize, long codeLimit, int start, int end) {
    for (int row = start; row < end; row++) {
      long code = values[row];
      values[row] = (base + code * unitSize) & ((code - codeLimit) >> (Long.SIZE - 1));
    }
  }
}
