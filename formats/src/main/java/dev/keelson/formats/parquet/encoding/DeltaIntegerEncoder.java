package dev.keelson.formats.parquet.encoding;

import dev.keelson.columnar.ByteWriter;
import java.util.Arrays;

/** Writes DELTA_BINARY_PACKED. */
public final class DeltaIntegerEncoder {
  private static final int MINIBLOCK_SIZE = 128;
  private static final int MINIBLOCK_COUNT = 4;
  private static final int BLOCK_SIZE = MINIBLOCK_SIZE * MINIBLOCK_COUNT;

  private DeltaIntegerEncoder() {}

  public static void encodeValues(long[] values, int count, boolean isInt32, ByteWriter output) {
    output.writeVarint(BLOCK_SIZE);
    output.writeVarint(MINIBLOCK_COUNT);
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
      encodeBlock(deltas, minDelta, output);
    }
  }

  private static void encodeBlock(long[] deltas, long minDelta, ByteWriter output) {
    output.writeVarint(encodeZigZag(minDelta));
    int bitWidthsOffset = output.getSize();
    output.writeInt(0);
    for (int miniblock = 0; miniblock < MINIBLOCK_COUNT; miniblock++) {
      int start = miniblock * MINIBLOCK_SIZE;
      long bits = 0;
      for (int index = start; index < start + MINIBLOCK_SIZE; index++) {
        deltas[index] -= minDelta;
        bits |= deltas[index];
      }
      int bitWidth = BitPacking.getBitWidth(bits);
      output.getArray()[bitWidthsOffset + miniblock] = (byte) bitWidth;
      BitPacking.packLongs(deltas, start, MINIBLOCK_SIZE, bitWidth, output);
    }
  }

  private static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> (Long.SIZE - 1));
  }
}
