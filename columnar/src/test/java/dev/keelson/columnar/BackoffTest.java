package dev.keelson.columnar;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class BackoffTest {
  private static final Backoff BACKOFF = new Backoff(20, 100);

  @Test
  void doublesDelayUpToMaximum() {
    assertThat(LongStream.rangeClosed(-1, 4).map(BACKOFF::getDelayMillis))
        .containsExactly(0L, 20L, 40L, 80L, 100L, 100L);
  }

  @Test
  void keepsMaximumWhereDoublingOverflows() {
    assertThat(LongStream.rangeClosed(3, 200).map(BACKOFF::getDelayMillis)).containsOnly(100L);
  }
}
