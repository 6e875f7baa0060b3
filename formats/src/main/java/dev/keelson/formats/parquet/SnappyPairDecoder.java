package dev.keelson.formats.parquet;

import dev.keelson.columnar.LittleEndian;

/**
 * Decodes the Snappy elements of 64-bit numbers. Nearly each of them is a pair: a literal of its
 * low 0 to 4 bytes, and a copy of the others. A pair takes one load and one store; see
 * journal/parquet.md.
 */
final class SnappyPairDecoder {
  private static final int MAX_LITERAL_LENGTH = 4;

  /** At bit {@code 4 * tag}, the number of bits that a short literal takes with its tag. */
  private static final long LITERAL_BIT_COUNTS = 0x0028_0020_0018_0010L;

  // The sections of TAG_TABLE, each indexed by the tag. A literal and a copy form a pair if they
  // have the same mask.
  private static final int LITERAL_MASKS = 0;
  private static final int COPY_MASKS = 256;
  private static final long[] TAG_TABLE = createTagTable();

  private int inputOffset;

  private static long[] createTagTable() {
    long[] table = new long[512];
    for (int tag = 0; tag < 256; tag++) {
      int type = tag & 3;
      int length = SnappyDecoder.getLength(tag);
      if (type == SnappyDecoder.LITERAL) {
        table[LITERAL_MASKS + tag] = length <= MAX_LITERAL_LENGTH ? maskLowBytes(length) : -2;
      }
      boolean endsPair =
          type != SnappyDecoder.LITERAL
              && type != SnappyDecoder.COPY_WITH_4_BYTE_OFFSET
              && length >= Long.BYTES - MAX_LITERAL_LENGTH
              && length <= Long.BYTES;
      table[COPY_MASKS + tag] = endsPair ? maskLowBytes(Long.BYTES - length) : -1;
    }
    return table;
  }

  private static long maskLowBytes(int byteCount) {
    return (1L << (Byte.SIZE * byteCount)) - 1;
  }

  /**
   * Decodes the pairs that start in {@code input[start..end)}, up to the first other element.
   *
   * @return the offset in {@code output} after the last pair
   */
  int decodePairs(byte[] input, int start, int end, byte[] output, int outputOffset) {
    int offset = start;
    int written = outputOffset;
    for (; offset < end; written += Long.BYTES) {
      long word = LittleEndian.getLong(input, offset);
      // Unlike a table lookup, this adds no load to the dependency between two pairs.
      int literalBitCount = (int) (LITERAL_BIT_COUNTS >>> (word << 2)) & 0x38;
      long literalMask = TAG_TABLE[LITERAL_MASKS + ((int) word & 0xFF)];
      int copy = (int) (word >>> literalBitCount);
      int distance = SnappyDecoder.getDistance(copy & 0xFF, copy >>> Byte.SIZE);
      if (TAG_TABLE[COPY_MASKS + (copy & 0xFF)] != literalMask
          || distance < Long.BYTES
          || distance > written) {
        break;
      }
      long source = LittleEndian.getLong(output, written - distance);
      LittleEndian.setLong(
          output, written, source ^ ((source ^ (word >>> Byte.SIZE)) & literalMask));
      offset += 1 + (literalBitCount >>> 3) + (copy & 3);
    }
    inputOffset = offset;
    return written;
  }

  /** Returns the offset in the input at which {@link #decodePairs} has stopped. */
  int getInputOffset() {
    return inputOffset;
  }
}
