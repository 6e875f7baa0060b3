package dev.keelson.formats.parquet;

import com.google.common.annotations.VisibleForTesting;
import dev.keelson.columnar.ByteReader;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.LittleEndian;
import dev.keelson.columnar.VectorWarmUp;
import dev.keelson.formats.io.BufferPool;

/**
 * Decompresses a Snappy block, which is a sequence of elements: literals and copies of earlier
 * output. Each segment of the input is first copied to the end of the output array. A short literal
 * and a short copy are then the same move within one array, so the loop has no branch on the type
 * of an element; see journal/parquet.md.
 *
 * <p>Both arrays have the padding of {@link BufferPool}, which reads and writes may overrun into.
 */
final class SnappyDecoder {
  /** A segment stays in the L1 cache, and short calls let the JIT replace the loop's code early. */
  private static final int SEGMENT_BYTES = 4096;

  /** The output array needs this many bytes after the uncompressed length, and then its padding. */
  static final int SCRATCH_BYTES = BufferPool.PADDING_BYTES + SEGMENT_BYTES;

  // The element types, which are the low 2 bits of an element's first byte, the tag.
  static final int LITERAL = 0;
  private static final int COPY_WITH_1_BYTE_OFFSET = 1;
  private static final int COPY_WITH_2_BYTE_OFFSET = 2;
  static final int COPY_WITH_4_BYTE_OFFSET = 3;

  // Decoding pairs pays if there are at least this many per other element.
  private static final int MIN_PAIRS_PER_ELEMENT = 5;
  private static final int MAX_PAIR_SURPLUS = 24 * MIN_PAIRS_PER_ELEMENT;
  private static final int PAIR_RETRY_BYTES = 8 * SEGMENT_BYTES;

  private static final int MAX_INLINE_LITERAL_LENGTH = 60;
  private static final int MAX_SHORT_LENGTH = 2 * Long.BYTES;
  private static final long LOW_BIT_OF_EACH_BYTE = 0x0101010101010101L;

  // The sections of TAG_TABLE, each indexed by the tag. One array occupies only one register.
  private static final int LENGTHS = 0;
  private static final int OPERAND_MASKS = 256;
  private static final int DISTANCE_BITS = 512;
  private static final int COPY_SIGN_BITS = 768;
  private static final int[] TAG_TABLE = createTagTable();

  // A method reference would load the vector class in a process that lacks its module.
  private static final VectorWarmUp VECTOR_WARM_UP =
      new VectorWarmUp(512 << 20, 256, () -> VectorSnappyDecoder.createSampleCall());

  private final byte[] input;
  private final byte[] output;
  private final int inputEnd;
  private final int scratchOffset;

  /** For each byte of the segment, the input size of a short element that has it as its tag. */
  private final byte[] elementSizes;

  private int inputOffset;
  private int outputOffset;

  /** The number of the segment's short elements that are longer than one word. */
  private int twoWordCount;

  private final SnappyPairDecoder pairDecoder = new SnappyPairDecoder();

  /** The input offset from which to try {@link #pairDecoder} again. */
  private int pairRetryOffset;

  private SnappyDecoder(byte[] input, int start, int size, byte[] output, int length) {
    this.input = input;
    this.output = output;
    this.inputOffset = start;
    this.inputEnd = start + size;
    this.scratchOffset = length + BufferPool.PADDING_BYTES;
    this.elementSizes = new byte[Math.min(size, SEGMENT_BYTES) + Long.BYTES];
  }

  /**
   * Writes a block of {@code length} uncompressed bytes to {@code output}, and returns the length.
   */
  static int decompressBlock(byte[] input, int start, int size, byte[] output, int length) {
    return decompressBlock(input, start, size, output, length, VECTOR_WARM_UP.isReady(size));
  }

  @VisibleForTesting
  static int decompressBlock(
      byte[] input, int start, int size, byte[] output, int length, boolean usesVectors) {
    ByteReader header = new ByteReader(input, start, start + size);
    try {
      if (header.readVarint() == length) {
        SnappyDecoder decoder =
            new SnappyDecoder(
                input, header.getPosition(), header.getRemainingBytes(), output, length);
        if (usesVectors) {
          decoder.decodeRuns(length);
        }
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

  private static int[] createTagTable() {
    int[] table = new int[1024];
    for (int tag = 0; tag < 256; tag++) {
      int type = tag & 3;
      boolean isShort = type != COPY_WITH_4_BYTE_OFFSET && getLength(tag) <= MAX_SHORT_LENGTH;
      table[LENGTHS + tag] = isShort ? getLength(tag) : Integer.MAX_VALUE;
      table[COPY_SIGN_BITS + tag] = type == LITERAL ? 0 : Integer.MIN_VALUE;
      switch (type) {
        case LITERAL -> table[DISTANCE_BITS + tag] = MAX_SHORT_LENGTH;
        case COPY_WITH_1_BYTE_OFFSET -> {
          table[OPERAND_MASKS + tag] = 0xFF;
          table[DISTANCE_BITS + tag] = tag >>> 5 << Byte.SIZE;
        }
        case COPY_WITH_2_BYTE_OFFSET -> table[OPERAND_MASKS + tag] = 0xFFFF;
        default -> table[OPERAND_MASKS + tag] = -1;
      }
    }
    return table;
  }

  static int getLength(int tag) {
    return (tag & 3) == COPY_WITH_1_BYTE_OFFSET ? ((tag >>> 2) & 7) + 4 : (tag >>> 2) + 1;
  }

  static int getDistance(int tag, int operand) {
    return (operand & TAG_TABLE[OPERAND_MASKS + tag]) | TAG_TABLE[DISTANCE_BITS + tag];
  }

  /** Decodes all but the last bytes of the input with vectors. */
  private void decodeRuns(int length) {
    VectorSnappyDecoder run =
        new VectorSnappyDecoder(Math.min(SEGMENT_BYTES, inputEnd - inputOffset));
    if (VectorSnappyDecoder.IS_WIDE) {
      // Vectors of 512 bits decode pairs at least as fast.
      pairRetryOffset = inputEnd;
    }
    while (inputEnd - inputOffset >= VectorSnappyDecoder.WINDOW_BYTES && outputOffset < length) {
      int end = inputOffset + Math.min(SEGMENT_BYTES, inputEnd - inputOffset);
      if (tryDecodeAscendingWords(end) || tryDecodePairs(end)) {
        continue;
      }
      int count = run.findElements(input, inputOffset, end);
      if (count == 0) {
        decodeElement();
      } else {
        decodeRun(run, count);
      }
    }
  }

  private void decodeRun(VectorSnappyDecoder run, int count) {
    int size = run.computeOffsets(count, scratchOffset, outputOffset);
    System.arraycopy(input, inputOffset, output, scratchOffset, size);
    inputOffset += size;
    outputOffset = run.moveElements(output, count);
  }

  private void decodeSegment() {
    int start = inputOffset;
    int size = Math.min(SEGMENT_BYTES, inputEnd - start);
    if (tryDecodeAscendingWords(start + size) || tryDecodePairs(start + size)) {
      return;
    }
    System.arraycopy(input, start, output, scratchOffset, size + MAX_SHORT_LENGTH);
    computeElementSizes(start, size);
    // Numbers rarely need a second word. In text the need is unpredictable, so it is always moved.
    int maxOneWordLength = twoWordCount < SEGMENT_BYTES / 128 ? Long.BYTES : 0;
    twoWordCount = 0;
    while (inputOffset - start < size) {
      inputOffset = start + decodeShortElements(inputOffset - start, size, maxOneWordLength);
      if (inputOffset - start < size) {
        decodeElement();
      }
    }
  }

  /**
   * Decodes the input up to {@code end} if its start looks like ascending 64-bit values. Loading
   * the previous value would stall until its two stores have completed, so it is kept in a
   * register.
   */
  private boolean tryDecodeAscendingWords(int end) {
    boolean isAscending = false;
    for (int offset = inputOffset; offset < inputOffset + Integer.BYTES; offset++) {
      isAscending |=
          isLowByteChange(LittleEndian.getInt(input, offset))
              && isLowByteChange(LittleEndian.getInt(input, offset + 4 * Integer.BYTES));
    }
    while (isAscending && inputOffset < end) {
      if (outputOffset >= Long.BYTES) {
        decodeLowByteChanges(limitPairEnd(end));
      }
      if (inputOffset < end) {
        decodeElement();
      }
    }
    return isAscending;
  }

  /** Decodes the input toward {@code end} while it is mostly pairs. Returns false if none of it. */
  private boolean tryDecodePairs(int end) {
    if (inputOffset < pairRetryOffset) {
      return false;
    }
    for (int surplus = MAX_PAIR_SURPLUS; inputOffset < end && surplus > 0; ) {
      int written =
          pairDecoder.decodePairs(input, inputOffset, limitPairEnd(end), output, outputOffset);
      surplus = Math.min(MAX_PAIR_SURPLUS, surplus + (written - outputOffset) / Long.BYTES);
      inputOffset = pairDecoder.getInputOffset();
      outputOffset = written;
      if (inputOffset < end) {
        decodeElement();
        surplus -= MIN_PAIRS_PER_ELEMENT;
      }
    }
    if (inputOffset < end) {
      pairRetryOffset = inputOffset + PAIR_RETRY_BYTES;
    }
    return true;
  }

  /**
   * Lowers {@code end} so that a pair which starts before it is within the block. Otherwise a final
   * literal could form a pair with the stale bytes after the block.
   */
  private int limitPairEnd(int end) {
    return Math.min(end, inputEnd - Long.BYTES);
  }

  /** Returns whether {@code elements} are a literal of 1 byte and a copy of 7 at distance 8. */
  private static boolean isLowByteChange(int elements) {
    return (elements & 0xFFFF00FF) == 0x080D0000;
  }

  private void decodeLowByteChanges(int end) {
    long highBytes = LittleEndian.getLong(output, outputOffset - Long.BYTES) & ~0xFFL;
    int offset = inputOffset;
    int written = outputOffset;
    for (int elements = LittleEndian.getInt(input, offset);
        offset < end && isLowByteChange(elements);
        elements = LittleEndian.getInt(input, offset)) {
      LittleEndian.setLong(output, written, highBytes | ((elements >>> Byte.SIZE) & 0xFF));
      offset += Integer.BYTES;
      written += Long.BYTES;
    }
    inputOffset = offset;
    outputOffset = written;
  }

  /** Handles 8 bytes at a time, so that finding the next tag later takes a single load. */
  private void computeElementSizes(int start, int size) {
    for (int index = 0; index < size; index += Long.BYTES) {
      long tags = LittleEndian.getLong(input, start + index);
      long isLiteral = ~(tags | tags >>> 1) & LOW_BIT_OF_EACH_BYTE;
      long literalLengths = ((tags >>> 2) & (isLiteral * 0x3F)) + isLiteral;
      long offsetSizes = tags & (3 * LOW_BIT_OF_EACH_BYTE);
      LittleEndian.setLong(
          elementSizes, index, LOW_BIT_OF_EACH_BYTE + literalLengths + offsetSizes);
    }
  }

  /**
   * Decodes the segment from {@code index} up to its {@code size}, or up to an element that is long
   * or overlaps its own output, and returns the index at which it stopped.
   */
  private int decodeShortElements(int index, int size, int maxOneWordLength) {
    byte[] bytes = output;
    byte[] sizes = elementSizes;
    int firstOperandOffset = scratchOffset + 1;
    int written = outputOffset;
    while (index < size) {
      int operandOffset = firstOperandOffset + index;
      int word = LittleEndian.getInt(bytes, operandOffset - 1);
      int tag = word & 0xFF;
      int length = TAG_TABLE[LENGTHS + tag];
      int distance = getDistance(tag, word >>> Byte.SIZE);
      if (distance < length) {
        break;
      }
      // A literal's bytes are after all output. For a copy, the second argument is negative.
      int source = Math.max(written - distance, operandOffset | TAG_TABLE[COPY_SIGN_BITS + tag]);
      LittleEndian.setLong(bytes, written, LittleEndian.getLong(bytes, source));
      if (length > maxOneWordLength) {
        LittleEndian.setLong(
            bytes, written + Long.BYTES, LittleEndian.getLong(bytes, source + Long.BYTES));
        twoWordCount += (Long.BYTES - length) >>> (Integer.SIZE - 1);
      }
      written += length;
      index += sizes[index];
    }
    outputOffset = written;
    return index;
  }

  /** Decodes one element of any type and length. */
  private void decodeElement() {
    int tag = input[inputOffset++] & 0xFF;
    int operand = LittleEndian.getInt(input, inputOffset);
    int type = tag & 3;
    int length = getLength(tag);
    if (type == LITERAL) {
      if (length > MAX_INLINE_LITERAL_LENGTH) {
        int byteCount = length - MAX_INLINE_LITERAL_LENGTH;
        length = (operand & (-1 >>> (Integer.SIZE - Byte.SIZE * byteCount))) + 1;
        inputOffset += byteCount;
      }
      System.arraycopy(input, inputOffset, output, outputOffset, length);
      inputOffset += length;
    } else {
      copyLongMatch(output, outputOffset, getDistance(tag, operand), length);
      inputOffset += type == COPY_WITH_4_BYTE_OFFSET ? Integer.BYTES : type;
    }
    outputOffset += length;
  }

  /** Fills {@code output[target..end)} from a literal after it, or from a match before it. */
  static void moveLongElement(byte[] output, int source, int target, int end) {
    if (source > target) {
      System.arraycopy(output, source, output, target, end - target);
    } else {
      copyLongMatch(output, target, target - source, end - target);
    }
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
