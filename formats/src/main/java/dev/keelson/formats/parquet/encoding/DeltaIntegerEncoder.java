package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ByteWriter;
import java.util.Arrays;

/** Writes DELTA_BINARY_PACKED. */
public final class DeltaIntegerEncoder {
  private static final int BLOCK_SIZE = 512;

  /** This many values share a bit width, so a reader can unpack their miniblocks in one loop. */
  private static final int RUN_SIZE = 128;

  // The Rust Parquet reader, as in delta-rs 1.5, panics when it skips values of a larger miniblock.
  private static final int INT32_MINIBLOCK_SIZE = 32;
  private static final int INT64_MINIBLOCK_SIZE = 64;

  private DeltaIntegerEncoder() {}

  public static void encodeValues(long[] values, int count, boolean isInt32, ByteWriter output) {
    output.writeVarint(BLOCK_SIZE);
    int miniblockSize = isInt32 ? INT32_MINIBLOCK_SIZE : INT64_MINIBLOCK_SIZE;
    output.writeVarint(BLOCK_SIZE / miniblockSize);
    output.writeVarint(count);
    output.writeVarint(encodeZigZag(count == 0 ? 0 : values[0]));
    // Deltas wrap around in the width of the physical type.
    int shift = isInt32 ? Integer.SIZE : 0;
    long[] deltas = new long[BLOCK_SIZE];
    for (int start = 1; start < count; start += BLOCK_SIZE) {
      int length = Math.min(BLOCK_SIZE, count - start);
      long minDelta = Long.MAX_VALUE;
      for (int index = 0; index < length; index++) {
        deltas[index] = (values[start + index] - values[start + index - 1]) << shift >> shift;
        minDelta = Math.min(minDelta, deltas[index]);
      }
      Arrays.fill(deltas, length, BLOCK_SIZE, minDelta);
      encodeBlock(deltas, minDelta, miniblockSize, output);
    }
  }

  private static void encodeBlock(
      long[] deltas, long minDelta, int miniblockSize, ByteWriter output) {
    output.writeVarint(encodeZigZag(minDelta));
    int bitWidthsOffset = output.getSize();
    output.reserve(BLOCK_SIZE / miniblockSize);
    output.setSize(bitWidthsOffset + BLOCK_SIZE / miniblockSize);
    for (int start = 0; start < BLOCK_SIZE; start += RUN_SIZE) {
      long bits = 0;
      for (int index = start; index < start + RUN_SIZE; index++) {
        deltas[index] -= minDelta;
        bits |= deltas[index];
      }
      int bitWidth = BitPacking.getBitWidth(bits);
      int widthOffset = bitWidthsOffset + start / miniblockSize;
      Arrays.fill(
          output.getArray(), widthOffset, widthOffset + RUN_SIZE / miniblockSize, (byte) bitWidth);
      BitPacking.packLongs(deltas, start, RUN_SIZE, bitWidth, output);
    }
  }

  private static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }
}
