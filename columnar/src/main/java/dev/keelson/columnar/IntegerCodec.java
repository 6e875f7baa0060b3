package dev.keelson.columnar;

/**
 * Frame-of-reference encoding of 64-bit integers: a header byte, the minimum as a zigzag varint,
 * and the bit-packed differences from the minimum. The header has the bit width and the {@link
 * IntegerUnit} of the differences. Not thread-safe.
 */
final class IntegerCodec {
  private static final int WIDTH_BITS = 6;
  private static final int WIDTH_MASK = (1 << WIDTH_BITS) - 1;

  /** Stands in the header for a width of 64. */
  private static final int FULL_WIDTH = WIDTH_MASK;

  private final long[] range = new long[2];
  private long[] scratch = {};

  /** Writes the rows from {@code offset} that {@code nulls} does not mark. */
  void writeNullable(long[] rows, int offset, NullBitmap nulls, ByteWriter output) {
    long[] values = reserveScratch(nulls.getValueCount());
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
    IntegerUnit unit =
        span == 0
            ? IntegerUnit.ONE
            : IntegerUnit.MILLION
                .findDivisor(span)
                .findDivisor(values, offset, offset + count, min);
    int width = computeWidth(unit.divideExactly(span));
    writeHeader(min, unit, width, output);
    if (unit == IntegerUnit.ONE) {
      writePacked(values, offset, count, min, width, output);
      return;
    }
    // If values is the scratch array, this copies it onto itself.
    long[] quotients = reserveScratch(count);
    System.arraycopy(values, offset, quotients, 0, count);
    unit.divideDifferences(quotients, min, count, quotients);
    writePacked(quotients, 0, count, 0, width, output);
  }

  /** Writes {@code values[0..count)}, which are known to be in {@code [min, max]}. */
  static void writeBounded(long[] values, int count, long min, long max, ByteWriter output) {
    int width = computeWidth(max - min);
    writeHeader(min, IntegerUnit.ONE, width, output);
    writePacked(values, 0, count, min, width, output);
  }

  /** Reads {@code count} values into {@code values}, starting at {@code offset}. */
  static void readLongs(ByteReader input, long[] values, int offset, int count) {
    int header = input.readUnsignedByte();
    long unitSize = decodeUnit(header).size;
    int width = decodeWidth(header);
    if (width > BitPacking.MAX_PACKED_WIDTH && width < Long.SIZE) {
      throw ByteReader.createCorruptionError("the header of packed integers is " + header);
    }
    long min = input.readSignedVarint();
    int start = input.skipBytes(BitPacking.getPackedBytes(count, width));
    BitPacking.unpackLongs(
        input.getArray(), start, unitSize == 1 ? min : 0, width, values, offset, count);
    if (unitSize > 1) {
      for (int index = offset; index < offset + count; index++) {
        values[index] = min + values[index] * unitSize;
      }
    }
  }

  /** Returns the width for differences of at most the unsigned {@code span}. */
  private static int computeWidth(long span) {
    int width = Long.SIZE - Long.numberOfLeadingZeros(span);
    return width > BitPacking.MAX_PACKED_WIDTH ? Long.SIZE : width;
  }

  static void writeHeader(long base, IntegerUnit unit, int width, ByteWriter output) {
    output.writeByte(unit.getCode() << WIDTH_BITS | Math.min(width, FULL_WIDTH));
    output.writeSignedVarint(base);
  }

  static IntegerUnit decodeUnit(int header) {
    return IntegerUnit.decodeUnit(header >>> WIDTH_BITS);
  }

  static int decodeWidth(int header) {
    return (header & WIDTH_MASK) == FULL_WIDTH ? Long.SIZE : header & WIDTH_MASK;
  }

  static void writePacked(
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
