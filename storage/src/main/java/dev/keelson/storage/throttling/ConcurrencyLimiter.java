package dev.keelson.storage.throttling;

import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Limits the concurrent requests to one bucket by additive increase and multiplicative decrease.
 * There is no limit until the server throttles a request. Thread-safe.
 */
final class ConcurrencyLimiter implements RequestLimiter {
  /** A limit that has grown to this value is removed. */
  private static final int MAX_LIMIT = 256;

  private final Duration maxWait;
  private double limit = Double.POSITIVE_INFINITY;
  private int runningCount;

  /** The number of decreases. The throttled requests of one generation halve the limit once. */
  private long generation;

  /** A request exceeds the limit after {@code maxWait}, so that hanging ones block no others. */
  ConcurrencyLimiter(Duration maxWait) {
    this.maxWait = maxWait;
  }

  @Override
  public synchronized long acquirePermit() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + maxWait.toNanos();
    while (runningCount >= getLimit() && deadlineNanos - System.nanoTime() > 0) {
      TimeUnit.NANOSECONDS.timedWait(this, deadlineNanos - System.nanoTime());
    }
    runningCount++;
    return generation;
  }

  @Override
  public synchronized void releasePermit() {
    runningCount--;
    notifyAll();
  }

  @Override
  public synchronized void increaseLimit() {
    limit = limit >= MAX_LIMIT ? Double.POSITIVE_INFINITY : limit + 1 / limit;
  }

  @Override
  public synchronized void decreaseLimit(long permitGeneration) {
    if (permitGeneration == generation) {
      generation++;
      limit = Math.clamp(Math.min(limit, runningCount), 2, MAX_LIMIT) / 2;
    }
  }

  /** Returns {@link Integer#MAX_VALUE} if there is no limit. */
  synchronized int getLimit() {
    return (int) limit;
  }
}
