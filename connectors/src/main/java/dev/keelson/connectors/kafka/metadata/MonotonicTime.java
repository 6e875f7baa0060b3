package dev.keelson.connectors.kafka.metadata;

import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.utils.Time;

/**
 * A time that starts at the wall clock's and never steps. With {@link Time#SYSTEM}, a backward step
 * postpones a Kafka client's metadata requests and reconnections by its length.
 */
final class MonotonicTime implements Time {
  private final long startMillis = System.currentTimeMillis();
  private final long startNanos = System.nanoTime();

  @Override
  public long milliseconds() {
    return startMillis + TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos);
  }

  /** Converts a result of {@link #milliseconds} to the wall clock, and rounds it down. */
  long toWallClockMillis(long timeMillis) {
    return System.currentTimeMillis() - (milliseconds() - timeMillis) - 1;
  }

  @Override
  public long nanoseconds() {
    return System.nanoTime();
  }

  @Override
  public void sleep(long durationMillis) {
    SYSTEM.sleep(durationMillis);
  }

  @Override
  public void waitObject(Object monitor, Supplier<Boolean> condition, long deadlineMillis)
      throws InterruptedException {
    SYSTEM.waitObject(monitor, condition, toWallClockMillis(deadlineMillis));
  }
}
