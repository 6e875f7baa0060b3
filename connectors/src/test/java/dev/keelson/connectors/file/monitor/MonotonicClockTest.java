package dev.keelson.connectors.file.monitor;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class MonotonicClockTest {
  @Test
  void ignoresStepOfWallClock() {
    AtomicLong wallMillis = new AtomicLong(5000);
    AtomicLong elapsedNanos = new AtomicLong();
    MonotonicClock clock =
        new MonotonicClock(
            () -> Instant.ofEpochMilli(wallMillis.get()),
            new Ticker() {
              @Override
              public long read() {
                return elapsedNanos.get();
              }
            });

    wallMillis.set(3_600_000);
    elapsedNanos.set(7_000_000);

    assertThat(clock.millis()).isEqualTo(5007);
  }
}
