package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.LongSummaryStatistics;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

class LongRangesTest {
  @Property(tries = 2000, seed = "1")
  void findsExtremaOfNarrowAndWrappingValues(
      @ForAll long center, @ForAll @IntRange(min = 0, max = 63) int shift, @ForAll long seed) {
    Random random = new Random(seed);
    long[] values = random.longs(300).map(value -> center + (value >> shift)).toArray();
    int start = random.nextInt(50);
    int end = random.nextInt(start, values.length);
    long[] range = {Long.MAX_VALUE, Long.MIN_VALUE};

    LongRanges.extendRange(values, start, end, range);

    LongSummaryStatistics expected = Arrays.stream(values, start, end).summaryStatistics();
    assertThat(range).containsExactly(expected.getMin(), expected.getMax());
  }
}
