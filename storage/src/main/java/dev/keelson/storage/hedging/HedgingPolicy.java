package dev.keelson.storage.hedging;

import java.time.Duration;

/**
 * Decides when a request without a response is sent a second time. Thread-safe.
 *
 * <p>Invariant: apart from a burst of {@link #MAX_TOKEN_COUNT}, hedges add at most 5% to the
 * requests that the server has served, and none follows throttling until new tokens are earned.
 */
final class HedgingPolicy {
  static final int MAX_TOKEN_COUNT = 10;
  static final int RESPONSES_PER_TOKEN = 20;
  static final Duration MIN_DELAY = Duration.ofMillis(500);

  private static final double QUANTILE = 0.95;
  private static final double STEP_FRACTION = 0.1;
  private static final int DELAYS_PER_QUANTILE = 3;

  // In units of 1 / RESPONSES_PER_TOKEN.
  private int tokenFractionCount = MAX_TOKEN_COUNT * RESPONSES_PER_TOKEN;

  /** A running estimate of the latency's quantile. It follows a server that is slow for all. */
  private double quantileNanos = getMinQuantileNanos();

  synchronized long getDelayNanos() {
    return Math.round(DELAYS_PER_QUANTILE * quantileNanos);
  }

  synchronized void recordResponse(long latencyNanos) {
    tokenFractionCount = Math.min(tokenFractionCount + 1, MAX_TOKEN_COUNT * RESPONSES_PER_TOKEN);
    double step = latencyNanos > quantileNanos ? QUANTILE : QUANTILE - 1;
    quantileNanos = Math.max(getMinQuantileNanos(), quantileNanos * (1 + STEP_FRACTION * step));
  }

  synchronized void recordThrottling() {
    tokenFractionCount = 0;
  }

  synchronized boolean tryAcquireToken() {
    if (tokenFractionCount < RESPONSES_PER_TOKEN) {
      return false;
    }
    tokenFractionCount -= RESPONSES_PER_TOKEN;
    return true;
  }

  private static double getMinQuantileNanos() {
    return (double) MIN_DELAY.toNanos() / DELAYS_PER_QUANTILE;
  }
}
