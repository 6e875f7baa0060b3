package dev.keelson.worker.shuffle;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryThrottleTest {
  private static final long BATCH_NANOS = 100_000;
  private static final int BATCH_COUNT = 1_000;

  @ParameterizedTest
  @CsvSource({"true, 4", "false, 1"})
  void worksAQuarterOfTheTimeOnlyBesideAnotherJob(boolean isContended, int expectedSlowdown) {
    AtomicLong clockNanos = new AtomicLong();
    RecoveryThrottle throttle =
        new RecoveryThrottle(() -> isContended, clockNanos::get, clockNanos::addAndGet);

    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      clockNanos.addAndGet(BATCH_NANOS);
      throttle.pauseIfDue();
    }

    assertThat(clockNanos).hasValue(expectedSlowdown * BATCH_COUNT * BATCH_NANOS);
  }
}
