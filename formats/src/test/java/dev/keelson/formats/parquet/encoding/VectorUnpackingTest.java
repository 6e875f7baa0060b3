package dev.keelson.formats.parquet.encoding;

import static dev.keelson.columnar.BitPacking.setFlaggedValues;
import static dev.keelson.columnar.BitPacking.setUsesVectors;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.columnar.ByteWriter;
import dev.keelson.formats.io.BufferPool;
import java.util.Arrays;
import java.util.Random;
import java.util.stream.LongStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.lifecycle.AfterProperty;

/** Runs the decoding loops with and without vectors. */
class VectorUnpackingTest {
  @AfterProperty
  void restoreScalarLoops() {
    setUsesVectors(false);
  }

  @Property(tries = 400, seed = "1", shrinking = ShrinkingMode.OFF)
  void restoresDeltasEntriesAndNulls(@ForAll long seed, @ForAll boolean usesVectors) {
    Random random = new Random(seed);
    setUsesVectors(usesVectors);
    int bitWidth = random.nextInt(random.nextBoolean() ? 13 : 65);
    long[] values =
        random.longs(256).map(value -> bitWidth == 0 ? 0 : value >>> -bitWidth).toArray();
    ByteWriter page = new ByteWriter(0);
    BitPacking.packLongs(values, 0, values.length, bitWidth, page);
    byte[] bytes = Arrays.copyOf(page.getArray(), page.getSize() + BufferPool.PADDING_BYTES);
    int start = 4 * random.nextInt(4);
    int count = 1 + random.nextInt(240);
    long[] expected = Arrays.stream(values, start, start + count).map(value -> value - 3).toArray();
    long[] output = new long[count + 1];

    if (bitWidth <= 12) {
      BitPacking.unpackEntries(
          bytes,
          (long) start * bitWidth,
          bitWidth,
          LongStream.range(-3, 1 << 12).toArray(),
          output,
          1,
          count);
      assertThat(Arrays.copyOfRange(output, 1, count + 1)).isEqualTo(expected);
    }
    Arrays.parallelPrefix(expected, Long::sum);
    assertThat(
            BitPacking.unpackDeltas(
                bytes, (long) start * bitWidth, bitWidth, -3, 0, output, 1, count))
        .isEqualTo(expected[count - 1]);
    boolean[] nulls = new boolean[count + 1];
    for (int index = 0; index < count; index += 1 + random.nextInt(9)) {
      nulls[index + 1] = true;
      expected[index] = 7;
    }
    setFlaggedValues(nulls, nulls.length, output, 7);
    assertThat(Arrays.copyOfRange(output, 1, count + 1)).isEqualTo(expected);
  }
}
