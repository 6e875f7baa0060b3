package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

/**
 * Compares the code that reads whole words with loops over bytes, also near the end of an array.
 */
class ShortBytesPropertiesTest {
  @Property(tries = 3000, seed = "1", shrinking = ShrinkingMode.OFF)
  void comparisonAndHashIgnoreNeighboringBytes(@ForAll long seed) {
    Random random = new Random(seed);
    int length = random.nextInt(20);
    int rightLength = random.nextInt(4) == 0 ? random.nextInt(20) : length;
    byte[] left = new byte[1 + length + random.nextInt(20)];
    byte[] right = new byte[rightLength + random.nextInt(20)];
    random.nextBytes(left);
    random.nextBytes(right);
    System.arraycopy(left, 1, right, 0, Math.min(length, rightLength));
    if (right.length > 0) {
      right[random.nextInt(right.length)]++;
    }
    long hash = 0x9E3779B97F4A7C15L * (length + 1);
    for (int offset = 0; offset == 0 || offset < length; offset += Long.BYTES) {
      hash = RowHasher.combine(hash, LittleEndian.getPaddedLong(left, 1 + offset, 1 + length));
    }

    assertThat(ShortBytes.isEqual(left, 1, 1 + length, right, 0, rightLength))
        .isEqualTo(Arrays.equals(left, 1, 1 + length, right, 0, rightLength));
    assertThat(RowHasher.hashBytes(left, 1, 1 + length)).isEqualTo(hash);
  }
}
