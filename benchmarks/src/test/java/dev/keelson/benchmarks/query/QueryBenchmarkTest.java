package dev.keelson.benchmarks.query;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class QueryBenchmarkTest {
  @Test
  void acceptsOnlyRoundingDifferences() {
    assertThat(QueryBenchmark.isSameValue("11.149957", "11.14995712")).isTrue();
    assertThat(QueryBenchmark.isSameValue("11.150000", "11.149957")).isFalse();
    assertThat(QueryBenchmark.isSameValue("9007199254740993", "9007199254740992")).isFalse();
    assertThat(QueryBenchmark.isSameValue("NaN", "1.0")).isFalse();
  }
}
