package dev.keelson.formats.parquet;

import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;

/**
 * Decompresses a Snappy block. Columns of numbers compress to a regular alternation of a short
 * literal and a short copy, which this loop's branches predict and which fit one 8-byte store each.
 * That is faster on such pages than the branchless native library; see journal/parquet.md.
 *
 * <p>Both arrays have the padding of {@link BufferPool}, which reads and writes may overrun into.
 */
final class SnappyDecoder {
  private static final int LITERAL = 0;
  private static final int COPY_WITH_4_BYTE_OFFSET = 3;
  private static final int MAX_INLINE_LITERAL_LENGTH = 60;

  /** Short calls let the JIT replace the loop's code during the first page. */
  private static final int SEGMENT_BYTES = 8192;

  private final byte[] input;
  private final byte[] output;
  private final int inputEnd;

  private int inputOffset;
  private int outputOffset;

  private SnappyDecoder(byte[] input, int start, int size, byte[] output) {
    this.input = input;
    this.output = output;
    this.inputOffset = start;
    this.inputEnd = start + size;
  }

  /**
   * Writes a block of {@code length} uncompressed bytes to {@code output}, and returns the length.
   */
  static int decompressBlock(byte[] input, int start, int size, byte[] output, int length) {
    ByteReader header = new ByteReader(input, start, start + size);
    try {
      if (header.readVarint() == length) {
        SnappyDecoder decoder =
            new SnappyDecoder(input, header.getPosition(), header.getRemainingBytes(), output);
        while (decoder.inputOffset < decoder.inputEnd && decoder.outputOffset < length) {
          decoder.decodeSegment();
        }
        if (decoder.inputOffset == decoder.inputEnd) {
          return decoder.outputOffset;
        }
      }
    } catch (IndexOutOfBoundsException | KeelsonException e) {
      // The JVM's bounds checks validate the offsets and lengths at no further cost.
      throw new IllegalArgumentException("an offset or a length is out of range", e);
    }
    throw new IllegalArgumentException("the block does not have its declared length");
  }

  private void decodeSegment() {
    byte[] source = input;
    byte[] target = output;
    int read = inputOffset;
    int written = outputOffset;
    int readLimit = Math.min(inputEnd, read + SEGMENT_BYTES);
    while (read < readLimit) {
      long word = LittleEndian.getLong(source, read);
      if ((word & 3) == LITERAL) {
        int length = (((int) word & 0xFF) >>> 2) + 1;
        read++;
        if (length < Long.BYTES) {
          LittleEndian.setLong(target, written, word >>> Byte.SIZE);
        } else if (length <= 2 * Long.BYTES) {
          LittleEndian.setLong(target, written, LittleEndian.getLong(source, read));
          LittleEndian.setLong(
              target, written + Long.BYTES, LittleEndian.getLong(source, read + Long.BYTES));
        } else {
          if (length > MAX_INLINE_LITERAL_LENGTH) {
            int byteCount = length - MAX_INLINE_LITERAL_LENGTH;
            length = (int) ((word >>> Byte.SIZE) & ((1L << (Byte.SIZE * byteCount)) - 1)) + 1;
            read += byteCount;
          }
          System.arraycopy(source, read, target, written, length);
        }
        read += length;
        written += length;
        // Testing for the following copy here gives it a branch history of its own.
        word = LittleEndian.getLong(source, read);
        if ((word & 3) == LITERAL || read >= readLimit) {
          continue;
        }
      }
      int tag = (int) word & 0xFF;
      int operand = (int) (word >>> Byte.SIZE);
      int isShort = -(tag & 1);
      int length = ((((tag >>> 2) & 7) + 4) & isShort) | (((tag >>> 2) + 1) & ~isShort);
      int distance =
          ((((tag & 0xE0) << 3) | (operand & 0xFF)) & isShort) | (operand & 0xFFFF & ~isShort);
      read += (tag & 3) + 1;
      if ((tag & 3) == COPY_WITH_4_BYTE_OFFSET) {
        length = (tag >>> 2) + 1;
        distance = operand;
        read++;
      }
      if (length <= Long.BYTES && distance >= length) {
        LittleEndian.setLong(target, written, LittleEndian.getLong(target, written - distance));
      } else {
        copyLongMatch(target, written, distance, length);
      }
      written += length;
    }
    inputOffset = read;
    outputOffset = written;
  }

  private static void copyLongMatch(byte[] target, int written, int distance, int length) {
    if (distance <= 0) {
      throw new IndexOutOfBoundsException(distance);
    }
    int source = written - distance;
    int end = written + length;
    // Each step doubles a pattern that is shorter than a word.
    for (; written - source < Long.BYTES && written < end; written += written - source) {
      LittleEndian.setLong(target, written, LittleEndian.getLong(target, source));
    }
    for (; written < end; written += Long.BYTES, source += Long.BYTES) {
      LittleEndian.setLong(target, written, LittleEndian.getLong(target, source));
    }
  }
}
