package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.BitSet;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Calls the vector loops directly, since the codec uses them only once they are compiled. */
class VectorBitPackingTest {
  private static final long BASE = -12345;
  private static final int COUNT = 40;

  static IntStream listWidths() {
    return IntStream.rangeClosed(1, BitPacking.MAX_PACKED_WIDTH);
  }

  @ParameterizedTest
  @MethodSource("listWidths")
  void vectorAndScalarLoopsUseTheSameBits(int width) {
    long[] values = new Random(width).longs(COUNT, BASE, BASE + (1L << width)).toArray();
    BitSet expectedBits = new BitSet();
    for (int bit = 0; bit < COUNT * width; bit++) {
      expectedBits.set(bit, ((values[bit / width] - BASE) >>> (bit % width) & 1) != 0);
    }
    int byteCount = COUNT * width / Byte.SIZE;
    byte[] vectorBytes = new byte[byteCount + BitPacking.PADDING_BYTES];
    byte[] scalarBytes = new byte[vectorBytes.length];
    long[] unpacked = new long[COUNT];
    long[] range = new long[2];

    VectorBitPacking.packLongs(values, 0, COUNT, BASE, width, vectorBytes, 0);
    BitPacking.packLongs(values, 0, COUNT, BASE, width, scalarBytes, 0);
    VectorBitPacking.unpackLongs(scalarBytes, 0, BASE, width, unpacked, 0, COUNT);
    VectorBitPacking.findRange(values, 0, COUNT, range);

    assertThat(BitSet.valueOf(Arrays.copyOf(vectorBytes, byteCount))).isEqualTo(expectedBits);
    assertThat(BitSet.valueOf(Arrays.copyOf(scalarBytes, byteCount))).isEqualTo(expectedBits);
    assertThat(unpacked).isEqualTo(values);
    assertThat(range)
        .containsExactly(
            Arrays.stream(values).min().orElseThrow(), Arrays.stream(values).max().orElseThrow());
  }

  @Test
  void leavesGroupsNearTheEndOfTheArrayToTheCaller() {
    assertThat(VectorBitPacking.unpackLongs(new byte[80], 0, 0, 16, new long[COUNT], 0, COUNT))
        .isEqualTo(16);
  }

  @Test
  void packsFlagsFromTheLowestBit() {
    boolean[] flags = new boolean[1 + Long.SIZE];
    long word = 0x8000_0000_0000_0102L;

    VectorBitPacking.unpackFlags(word, flags, 1);

    assertThat(IntStream.range(0, flags.length).filter(index -> flags[index]))
        .containsExactly(2, 9, 64);
    assertThat(VectorBitPacking.packFlags(flags, 1)).isEqualTo(word);
  }
}
