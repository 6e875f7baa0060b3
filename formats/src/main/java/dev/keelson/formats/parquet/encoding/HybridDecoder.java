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
      if (runRemainingCount == 0) {
        int nextIndex =
            position < selection.count() ? indexes[position] : selection.totalCount() - 1;
        offset += skipShortRuns(nextIndex - offset);
      }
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
    byte[] bytes = input.getArray();
    for (int offset = 0; offset < count; ) {
      startRunIfNeeded();
      int end = offset + Math.min(count - offset, runRemainingCount);
      runRemainingCount -= end - offset;
      long origin = bitOffset - offset;
      while (offset < end) {
        int length = Math.min(end - offset, Long.SIZE - (offset & 63));
        long bits = isPackedRun ? readWord(bytes, origin + offset) : -(long) (runValue & 1);
        words[offset >>> 6] |= (bits & (-1L >>> -length)) << offset;
        offset += length;
      }
      bitOffset = origin + end;
    }
  }

  private static long readWord(byte[] bytes, long bitIndex) {
    int byteIndex = (int) (bitIndex >>> 3);
    int shift = (int) bitIndex & 7;
    return (LittleEndian.getLong(bytes, byteIndex) >>> shift)
        | (((long) bytes[byteIndex + Long.BYTES] << 1) << (Long.SIZE - 1 - shift));
  }

  /**
   * Selects those of the next {@code count} values whose element of {@code flags} is 1 and not 0.
   * Writes their positions to {@code positions} and the values themselves to {@code output}.
   *
   * @return the number of selected values
   * @throws IndexOutOfBoundsException if a value is not an index of {@code flags}
   */
  int selectFlaggedInts(byte[] flags, int count, int[] positions, int[] output) {
    int selectedCount = 0;
    for (int offset = 0; offset < count; ) {
      if (runRemainingCount == 0) {
        offset += skipUnflaggedShortRuns(flags, count - offset - 1);
      }
      startRunIfNeeded();
      int length = Math.min(count - offset, runRemainingCount);
      if (isPackedRun) {
        BitPacking.unpackInts(input.getArray(), bitOffset, bitWidth, output, offset, length);
        bitOffset += (long) length * bitWidth;
        selectedCount = compactFlaggedInts(flags, offset, length, positions, output, selectedCount);
      } else if (flags[runValue] != 0) {
        for (int index = offset; index < offset + length; index++) {
          positions[selectedCount] = index;
          output[selectedCount++] = runValue;
        }
      }
      runRemainingCount -= length;
      offset += length;
    }
    return selectedCount;
  }

  private static int compactFlaggedInts(
      byte[] flags, int offset, int length, int[] positions, int[] values, int previousCount) {
    int count = previousCount;
    for (int index = offset; index < offset + length; index++) {
      int value = values[index];
      positions[count] = index;
      values[count] = value;
      count += flags[value];
    }
    return count;
  }

  /** Like {@link #skipShortRuns}, and stops at a run whose value has a flag. */
  private int skipUnflaggedShortRuns(byte[] flags, int maxCount) {
    byte[] bytes = input.getArray();
    int start = input.consumeBytes(0);
    int end = start + input.getRemainingBytes();
    int position = start;
    int count = 0;
    for (; position < end; position += 1 + runValueBytes) {
      long word = LittleEndian.getLong(bytes, position);
      int length = ((int) word & 0x7E) >>> 1;
      if ((word & 0x81) != 0
          || length > maxCount - count
          || flags[(int) ((word >>> Byte.SIZE) & runValueMask)] != 0) {
        break;
      }
      count += length;
    }
    input.consumeBytes(position - start);
    return count;
  }

  /** Between runs, skips whole short runs of up to {@code maxCount} values, and counts these. */
  private int skipShortRuns(int maxCount) {
    byte[] bytes = input.getArray();
    int start = input.consumeBytes(0);
    int end = start + input.getRemainingBytes();
    int position = start;
    int count = 0;
    for (; position < end; position += 1 + runValueBytes) {
      int header = bytes[position];
      if ((header & 0x81) != 0 || (header >>> 1) > maxCount - count) {
        break;
      }
      count += header >>> 1;
    }
    input.consumeBytes(position - start);
    return count;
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
