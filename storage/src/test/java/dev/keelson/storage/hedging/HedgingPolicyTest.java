package dev.keelson.storage.hedging;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HedgingPolicyTest {
  private final HedgingPolicy policy = new HedgingPolicy();

  @Test
  void hedgesEveryOutlierOfHealthyServer() {
    Random random = new Random(1);
    for (int index = 0; index < 100_000; index++) {
      boolean isOutlier = random.nextInt(100) == 0;
      assertThat(Duration.ofNanos(policy.getDelayNanos())).isLessThan(Duration.ofSeconds(1));
      assertThat(!isOutlier || policy.tryAcquireToken()).isTrue();
      policy.recordResponse(Duration.ofMillis(isOutlier ? 600 : random.nextInt(80)).toNanos());
    }
  }

  @Test
  void addsAtMostFivePercentOfRequests() {
    int hedgeCount = 0;
    for (int index = 0; index < 1000; index++) {
      hedgeCount += policy.tryAcquireToken() ? 1 : 0;
      policy.recordResponse(0);
    }

    assertThat(hedgeCount).isBetween(50, 50 + HedgingPolicy.MAX_TOKEN_COUNT);
  }

  @Test
  void sendsNoHedgeWhileServerThrottlesOneRequestInTwenty() {
    for (int index = 0; index < 1000; index++) {
      if (index % 20 == 0) {
        policy.recordThrottling();
      } else {
        policy.recordResponse(0);
      }
      assertThat(policy.tryAcquireToken()).isFalse();
    }
  }

  @Test
  void waitsLongerForServerThatIsSlowForAllRequests() {
    for (int index = 0; index < 40; index++) {
      policy.recordResponse(Duration.ofSeconds(3).toNanos());
    }

    assertThat(Duration.ofNanos(policy.getDelayNanos())).isGreaterThan(Duration.ofSeconds(6));
  }
}
