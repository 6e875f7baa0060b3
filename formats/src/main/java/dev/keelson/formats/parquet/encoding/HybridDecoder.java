package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.LittleEndian;
import java.util.Arrays;

/** Decodes the hybrid of run-length encoding and bit packing: levels and dictionary indexes. */
public final class HybridDecoder {
  private static final int SHORT_RUN_LENGTH = 16;

  private final PageInput input;
  private final int bitWidth;
  private final int runValueBytes;
  private final long runValueMask;
  private int runRemainingCount;
  private boolean isPackedRun;
  private int runValue;
  private long bitOffset;

  public HybridDecoder(PageInput input, int bitWidth) {
    if (bitWidth > Integer.SIZE) {
      throw PageInput.createFormatError("bit width is %d; expected at most 32".formatted(bitWidth));
    }
    this.input = input;
    this.bitWidth = bitWidth;
    this.runValueBytes = Math.ceilDiv(bitWidth, Byte.SIZE);
    this.runValueMask = (1L << (Byte.SIZE * runValueBytes)) - 1;
  }

  public static HybridDecoder createForLevels(PageInput input, int maxLevel) {
    return new HybridDecoder(input, BitPacking.getBitWidth(maxLevel));
  }

  /** Skips the next {@code count} values if one run shows that all equal {@code value}. */
  public boolean trySkipRun(int value, int count) {
    startRunIfNeeded();
    if (isPackedRun || runValue != value || runRemainingCount < count) {
      return false;
    }
    runRemainingCount -= count;
    return true;
  }

  public void decodeInts(int[] output, int count) {
    for (int offset = 0; offset < count; ) {
      startRunIfNeeded();
      int length = Math.min(count - offset, runRemainingCount);
      if (isPackedRun) {
        BitPacking.unpackInts(input.getArray(), bitOffset, bitWidth, output, offset, length);
        bitOffset += (long) length * bitWidth;
      } else {
        Arrays.fill(output, offset, offset + length, runValue);
      }
      runRemainingCount -= length;
      offset += length;
    }
  }

  /** Unpacks only the values of {@code selection}, which does not select all of them. */
  void decodeSelectedInts(int[] output, Selection selection) {
    byte[] bytes = input.getArray();
    int[] indexes = selection.indexes();
    long mask = (1L << bitWidth) - 1;
    int position = 0;
    for (int offset = 0; offset < selection.totalCount(); ) {
      startRunIfNeeded();
      int length = Math.min(selection.totalCount() - offset, runRemainingCount);
      int end = offset + length;
      if (isPackedRun) {
        long origin = bitOffset - (long) offset * bitWidth;
        for (; position < selection.count() && indexes[position] < end; position++) {
          long start = origin + (long) indexes[position] * bitWidth;
          output[position] =
              (int) ((LittleEndian.getLong(bytes, (int) (start >>> 3)) >>> (start & 7)) & mask);
        }
        bitOffset += (long) length * bitWidth;
      } else {
        for (; position < selection.count() && indexes[position] < end; position++) {
          output[position] = runValue;
        }
      }
      runRemainingCount -= length;
      offset = end;
    }
  }

  /**
   * Writes {@code count} values of width 1 to the bitmap {@code words}, and clears its other bits.
   */
  public void decodeBits(long[] words, int count) {
    Arrays.fill(words, 0);
    for (int offset = 0; offset < count; ) {
      startRunIfNeeded();
      // A step stays within half a word, which one unaligned read covers.
      int length =
          Math.min(Math.min(count - offset, runRemainingCount), Integer.SIZE - (offset & 31));
      long bits = -(long) (runValue & 1);
      if (isPackedRun) {
        bits = LittleEndian.getLong(input.getArray(), (int) (bitOffset >>> 3)) >>> (bitOffset & 7);
        bitOffset += length;
      }
      words[offset >>> 6] |= (bits & ((1L << length) - 1)) << offset;
      runRemainingCount -= length;
      offset += length;
    }
  }

  /**
   * Fills {@code output} with the entries of {@code dictionary} that the next values index.
   *
   * @throws IndexOutOfBoundsException if a value is not an index of {@code dictionary}
   */
  void decodeEntries(long[] dictionary, long[] output, int count) {
    for (int offset = 0; offset < count; ) {
      startRunIfNeeded();
      int length = Math.min(count - offset, runRemainingCount);
      if (isPackedRun) {
        BitPacking.unpackEntries(
            input.getArray(), bitOffset, bitWidth, dictionary, output, offset, length);
        bitOffset += (long) length * bitWidth;
      } else if (length <= SHORT_RUN_LENGTH && offset + SHORT_RUN_LENGTH <= count) {
        // A loop of constant length is never mispredicted. Later runs overwrite the excess.
        long value = dictionary[runValue];
        for (int index = 0; index < SHORT_RUN_LENGTH; index++) {
          output[offset + index] = value;
        }
      } else {
        Arrays.fill(output, offset, offset + length, dictionary[runValue]);
      }
      runRemainingCount -= length;
      offset += length;
    }
  }

  private void startRunIfNeeded() {
    if (runRemainingCount == 0 && !tryStartShortRun()) {
      startRun();
    }
  }

  /** Parses a repetition of 1 to 63 values with one read. Some writers emit little else. */
  private boolean tryStartShortRun() {
    long word = input.peekLong();
    if ((word & 0x81) != 0 || (word & 0x7E) == 0) {
      return false;
    }
    input.consumeBytes(1L + runValueBytes);
    isPackedRun = false;
    runValue = (int) ((word >>> Byte.SIZE) & runValueMask);
    runRemainingCount = ((int) word & 0x7E) >>> 1;
    return true;
  }

  private void startRun() {
    while (runRemainingCount == 0) {
      long header = input.readVarint();
      long length = Math.min(header >>> 1, Integer.MAX_VALUE);
      isPackedRun = (header & 1) != 0;
      if (isPackedRun) {
        // Some writers omit the padding of the last group.
        long byteCount = Math.min(length * bitWidth, input.getRemainingBytes());
        bitOffset = (long) Byte.SIZE * input.consumeBytes(byteCount);
        length = Byte.SIZE * length;
        length = bitWidth == 0 ? length : Math.min(length, Byte.SIZE * byteCount / bitWidth);
      } else {
        runValue = (int) (input.peekLong() & runValueMask);
        input.consumeBytes(runValueBytes);
      }
      runRemainingCount = (int) Math.min(length, Integer.MAX_VALUE);
    }
  }
}
