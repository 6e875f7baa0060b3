package dev.keelson.storage.throttling;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;

/**
 * Paces requests so that few are throttled, however many nodes share the server's limit. The rate
 * rises with each success instead of with time, so the throttled fraction does not grow with the
 * node count. There is no limit until the server throttles a request. See
 * journal/s3-backpressure.md.
 */
final class AdaptiveRateLimiter implements RequestLimiter {
  private static final double MIN_RATE = 1;
  private static final double DECREASE_FACTOR = 0.7;

  /** A success raises the rate by this multiple of its square root. */
  private static final double INCREASE_FACTOR = 0.03;

  private static final double MAX_INCREASE = 0.2;

  /** After this long without throttling, the rate doubles about every second. */
  private static final long RECOVERY_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long EXPIRY_NANOS = Duration.ofMinutes(1).toNanos();
  private static final long MAX_SLEEP_NANOS = Duration.ofMillis(100).toNanos();
  private static final double BURST_SECONDS = 0.25;

  private final LongSupplier nanoClock;
  private final ReentrantLock queue = new ReentrantLock(true);

  /** Requests per second. */
  private double rate = Double.POSITIVE_INFINITY;

  /** An exponential moving average of the started requests, over one second. */
  private double measuredRate;

  private double tokenCount;
  private long updateNanos;
  private long throttleNanos;

  /** The number of decreases. The throttled requests of one generation lower the rate once. */
  private long generation;

  AdaptiveRateLimiter(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    updateNanos = nanoClock.getAsLong();
  }

  @Override
  public long acquirePermit() throws InterruptedException {
    queue.lockInterruptibly();
    try {
      for (long delayNanos = tryAcquirePermit(); delayNanos > 0; delayNanos = tryAcquirePermit()) {
        TimeUnit.NANOSECONDS.sleep(Math.min(delayNanos, MAX_SLEEP_NANOS));
      }
      return getGeneration();
    } finally {
      queue.unlock();
    }
  }

  /** Takes a permit and returns 0, or returns the nanoseconds until the next one. */
  synchronized long tryAcquirePermit() {
    long nowNanos = nanoClock.getAsLong();
    double elapsedSeconds = (nowNanos - updateNanos) / 1e9;
    updateNanos = nowNanos;
    measuredRate *= Math.exp(-elapsedSeconds);
    if (nowNanos - throttleNanos > EXPIRY_NANOS) {
      rate = Double.POSITIVE_INFINITY;
    }
    if (Double.isFinite(rate)) {
      tokenCount = Math.min(tokenCount + elapsedSeconds * rate, 1 + BURST_SECONDS * rate);
      if (tokenCount < 1) {
        return (long) Math.ceil((1 - tokenCount) / rate * 1e9);
      }
      tokenCount--;
    }
    measuredRate++;
    return 0;
  }

  synchronized long getGeneration() {
    return generation;
  }

  @Override
  public void releasePermit() {}

  @Override
  public synchronized void increaseLimit() {
    rate +=
        nanoClock.getAsLong() - throttleNanos > RECOVERY_NANOS
            ? 1
            : Math.min(MAX_INCREASE, INCREASE_FACTOR * Math.sqrt(rate));
  }

  @Override
  public synchronized void decreaseLimit(long permitGeneration) {
    throttleNanos = nanoClock.getAsLong();
    if (permitGeneration == generation) {
      generation++;
      rate = Math.max(MIN_RATE, DECREASE_FACTOR * Math.min(rate, measuredRate));
      tokenCount = 0;
    }
  }
}
