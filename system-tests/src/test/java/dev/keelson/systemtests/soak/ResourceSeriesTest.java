package dev.keelson.systemtests.soak;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

final class ResourceSeriesTest {
  @Test
  void reportsLinearGrowth() {
    assertThat(createSeries(index -> 40 + index / 2).isGrowing()).isTrue();
  }

  @Test
  void acceptsGrowthThatEndsInFirstQuarter() {
    assertThat(createSeries(index -> 10 * Math.min(index, 25)).isGrowing()).isFalse();
  }

  @Test
  void acceptsPeriodicPeaks() {
    assertThat(createSeries(index -> index % 9 == 0 ? 10 * index : 40).isGrowing()).isFalse();
  }

  private static ResourceSeries createSeries(LongUnaryOperator valueByIndex) {
    return new ResourceSeries(
        "worker-1", Resource.THREADS, LongStream.range(0, 100).map(valueByIndex).boxed().toList());
  }
}
