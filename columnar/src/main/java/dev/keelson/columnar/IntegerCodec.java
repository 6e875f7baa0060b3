package dev.keelson.columnar;

import java.math.BigInteger;
import java.util.Arrays;

/**
 * Frame-of-reference encoding of 64-bit integers: a header byte, the minimum as a zigzag varint,
 * and the bit-packed differences from the minimum. The header has the bit width and the index of a
 * unit that divides every difference, which removes the unused digits of timestamps. Not
 * thread-safe.
 */
final class IntegerCodec {
  private static final int WIDTH_BITS = 6;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

  /** Stands in the header for a width of 64. */
  private static final int FULL_WIDTH = WIDTH_MASK;

  private static final long[] UNITS = {1, 1_000, 1_000_000};

  /** For each unit, the inverse of its odd factor modulo 2^64. */
  private static final long[] INVERSES =
      Arrays.stream(UNITS)
          .mapToObj(unit -> BigInteger.valueOf(unit >>> Long.numberOfTrailingZeros(unit)))
          .mapToLong(factor -> factor.modInverse(BigInteger.ONE.shiftLeft(Long.SIZE)).longValue())
          .toArray();

  private final long[] range = new long[2];
  private long[] scratch = {};

  /** Writes the rows from {@code offset} that {@code nulls} does not mark. */
  void writeNullable(long[] rows, int offset, NullBitmap nulls, ByteWriter output) {
    long[] values = reserveScratch(2 * nulls.getValueCount());
    nulls.compactValues(rows, offset, values);
    writeLongs(values, 0, nulls.getValueCount(), output);
  }

  /** Reads the rows that {@code nulls} does not mark, and leaves the others unchanged. */
  void readNullable(ByteReader input, NullBitmap nulls, long[] rows, int offset) {
    long[] values = reserveScratch(nulls.getValueCount());
    readLongs(input, values, 0, nulls.getValueCount());
    nulls.expandValues(values, rows, offset);
  }

  void writeLongs(long[] values, int offset, int count, ByteWriter output) {
    if (count == 0) {
      writeBounded(values, offset, 0, 0, output);
      return;
    }
    BitPacking.findRange(values, offset, count, range);
    long min = range[0];
    long span = range[1] - min;
    int unitIndex = span > 0 && span % 1_000 == 0 ? (span % 1_000_000 == 0 ? 2 : 1) : 0;
    for (; unitIndex > 0; unitIndex--) {
      // The quotients take the second half, since `values` may be the first.
      long[] quotients = reserveScratch(2 * count);
      if (divideExactly(values, offset, count, min, unitIndex, quotients)) {
        int width = writeHeader(min, span / UNITS[unitIndex], unitIndex, output);
        writePacked(quotients, count, count, 0, width, output);
        return;
      }
    }
    writePacked(values, offset, count, min, writeHeader(min, span, 0, output), output);
  }

  /** Writes values that are known to be in {@code [0, max]}. */
  static void writeBounded(long[] values, int offset, int count, long max, ByteWriter output) {
    writePacked(values, offset, count, 0, writeHeader(0, max, 0, output), output);
  }

  /** Reads {@code count} values into {@code values}, starting at {@code offset}. */
  static void readLongs(ByteReader input, long[] values, int offset, int count) {
    int header = input.readUnsignedByte();
    int unitIndex = header >>> WIDTH_BITS;
    int width = (header & WIDTH_MASK) == FULL_WIDTH ? Long.SIZE : header & WIDTH_MASK;
    if (unitIndex >= UNITS.length || (width > BitPacking.MAX_PACKED_WIDTH && width < Long.SIZE)) {
      throw ByteReader.createCorruptionError("the header of packed integers is " + header);
    }
    long zigzag = input.readVarint();
    long min = (zigzag >>> 1) ^ -(zigzag & 1);
    int start = input.skipBytes(BitPacking.getPackedBytes(count, width));
    BitPacking.unpackLongs(
        input.getArray(), start, unitIndex == 0 ? min : 0, width, values, offset, count);
    if (unitIndex > 0) {
      long unit = UNITS[unitIndex];
      for (int index = offset; index < offset + count; index++) {
        values[index] = min + values[index] * unit;
      }
    }
  }

  /**
   * Stores each difference from {@code min}, divided by the unit, in {@code quotients} from index
   * {@code count}, and returns whether all remainders are zero. Multiplying by the inverse and
   * rotating maps the multiples of the unit to their quotients, and every other value above those.
   */
  private boolean divideExactly(
      long[] values, int offset, int count, long min, int unitIndex, long[] quotients) {
    long inverse = INVERSES[unitIndex];
    int shift = Long.numberOfTrailingZeros(UNITS[unitIndex]);
    System.arraycopy(values, offset, quotients, count, count);
    for (int index = count; index < 2 * count; index++) {
      quotients[index] = Long.rotateRight((quotients[index] - min) * inverse, shift);
    }
    BitPacking.findRange(quotients, count, count, range);
    return range[0] >= 0 && range[1] <= Long.MAX_VALUE / UNITS[unitIndex];
  }

  /** Writes the header for differences of at most the unsigned {@code span}; returns the width. */
  private static int writeHeader(long min, long span, int unitIndex, ByteWriter output) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(span);
    boolean isFullWidth = width > BitPacking.MAX_PACKED_WIDTH;
    output.writeByte(unitIndex << WIDTH_BITS | (isFullWidth ? FULL_WIDTH : width));
    output.writeVarint((min << 1) ^ (min >> 63));
    return isFullWidth ? Long.SIZE : width;
  }

  private static void writePacked(
      long[] values, int offset, int count, long base, int width, ByteWriter output) {
    long byteCount = BitPacking.getPackedBytes(count, width);
    byte[] bytes = output.reserve(byteCount + BitPacking.PADDING_BYTES);
    BitPacking.packLongs(values, offset, count, base, width, bytes, output.getSize());
    output.setSize(output.getSize() + (int) byteCount);
  }

  private long[] reserveScratch(int count) {
    if (scratch.length < count) {
      scratch = new long[count + count / 4];
    }
    return scratch;
  }
}
