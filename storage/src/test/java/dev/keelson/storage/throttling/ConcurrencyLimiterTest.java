package dev.keelson.storage.throttling;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class ConcurrencyLimiterTest {
  @Test
  void halvesLimitOncePerGenerationAndRemovesItAfterSuccesses() throws InterruptedException {
    ConcurrencyLimiter limiter = new ConcurrencyLimiter(Duration.ZERO);
    for (int index = 0; index < 32; index++) {
      assertThat(limiter.acquirePermit()).isZero();
    }
    limiter.decreaseLimit(0);
    limiter.decreaseLimit(0);
    assertThat(limiter.getLimit()).isEqualTo(16);

    limiter.decreaseLimit(limiter.acquirePermit());
    assertThat(limiter.getLimit()).isEqualTo(8);

    for (int index = 0; index < 40_000; index++) {
      limiter.increaseLimit();
    }
    assertThat(limiter.getLimit()).isEqualTo(Integer.MAX_VALUE);
  }

  @Test
  void blocksRequestAboveLimitUntilRelease() throws Exception {
    ConcurrencyLimiter limiter = new ConcurrencyLimiter(Duration.ofHours(1));
    limiter.decreaseLimit(limiter.acquirePermit());
    FutureTask<Long> request = new FutureTask<>(limiter::acquirePermit);
    Thread thread = Thread.ofPlatform().daemon().start(request);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertThat(request).isNotDone();

    limiter.releasePermit();

    assertThat(request.get()).isEqualTo(1);
  }
}
