package dev.keelson.connectors.file.monitor;

import com.google.common.base.Stopwatch;
import com.google.common.base.Ticker;
import java.time.Instant;
import java.time.InstantSource;

/**
 * Starts at the time of a wall clock and ignores its later steps, which would expire or delay
 * timeouts.
 */
public final class MonotonicClock implements InstantSource {
  private final Instant startTime;
  private final Stopwatch stopwatch;

  public MonotonicClock(InstantSource wallClock, Ticker ticker) {
    startTime = wallClock.instant();
    stopwatch = Stopwatch.createStarted(ticker);
  }

  @Override
  public Instant instant() {
    return startTime.plus(stopwatch.elapsed());
  }
}
