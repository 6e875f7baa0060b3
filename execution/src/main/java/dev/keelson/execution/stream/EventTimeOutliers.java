package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Withholds the event times of one partition that are far ahead of the adjacent events. The
 * worker's clock does not reveal such a wrong time in a replay, or among local times west of UTC.
 *
 * <p>A time is confirmed by the next event, unless that event is far behind it. It is then an
 * outlier. An outlier is discarded if the partition keeps delivering events, and confirmed if its
 * input ends.
 */
final class EventTimeOutliers {
  private static final long NO_TIME = Long.MIN_VALUE;

  /** Two times are far apart if they differ by more than this plus the watermark delay. */
  private static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** How long a withheld time waits for further events. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 5000;

  /** After this long without a pause of the confirmation timeout, another event is expected. */
  private static final long MIN_BUSY_MILLIS = 60_000;

  private final long delayMicros;
  private final long maxDistanceMicros;
  private boolean isInScanOfOutlier;
  private long confirmedMicros = NO_TIME;
  private long lastMicros = NO_TIME;
  private long outlierMicros = NO_TIME;

  // These times are on the monotonic clock.
  private long outlierReadMillis;
  private long busyStartMillis;
  private long lastReadMillis;
  private long batchReadMillis;

  EventTimeOutliers(long delayMicros, long nowMillis) {
    this.delayMicros = delayMicros;
    maxDistanceMicros = LongMath.saturatedAdd(delayMicros, TOLERANCE_MICROS);
    outlierReadMillis = nowMillis;
    busyStartMillis = nowMillis;
    lastReadMillis = nowMillis;
  }

  /** Precedes the calls of {@link #addTime} for the events of one batch. */
  void recordRead(long nowMillis) {
    batchReadMillis = nowMillis;
  }

  void addTime(long timeMicros) {
    if (LongMath.saturatedAdd(timeMicros, delayMicros) < confirmedMicros) {
      // A late event is no evidence against another one.
      return;
    }
    if (batchReadMillis - lastReadMillis >= CONFIRMATION_TIMEOUT_MILLIS) {
      busyStartMillis = batchReadMillis;
    }
    lastReadMillis = batchReadMillis;
    if (!isFarAhead(lastMicros, timeMicros)) {
      confirmTime(lastMicros);
    } else {
      // Two outliers confirm the earlier time, because the events between them may be the wrong
      // ones.
      confirmTime(Math.min(lastMicros, outlierMicros));
      if (lastMicros > outlierMicros) {
        outlierMicros = lastMicros;
        outlierReadMillis = lastReadMillis;
        isInScanOfOutlier = true;
      }
    }
    lastMicros = timeMicros;
  }

  void confirmTime(long timeMicros) {
    confirmedMicros = Math.max(confirmedMicros, timeMicros);
  }

  void restoreOutlier(long timeMicros) {
    outlierMicros = timeMicros;
    isInScanOfOutlier = true;
  }

  /** Confirms or discards the withheld times, as far as {@code state} allows. */
  void recordState(PartitionState state, long nowMillis) {
    boolean isCaughtUp = state == PartitionState.CAUGHT_UP;
    boolean hasTimedOut = nowMillis - lastReadMillis >= CONFIRMATION_TIMEOUT_MILLIS;
    boolean expectsEvent =
        !hasTimedOut && (!isCaughtUp || lastReadMillis - busyStartMillis >= MIN_BUSY_MILLIS);
    if (!expectsEvent || confirmedMicros == NO_TIME || !isFarAhead(lastMicros, confirmedMicros)) {
      confirmTime(lastMicros);
    }
    isInScanOfOutlier &= state == PartitionState.BEHIND_UNORDERED;
    if (isInScanOfOutlier) {
      // These events may have been appended before the outlier.
      outlierReadMillis = nowMillis;
    } else if (lastReadMillis - outlierReadMillis >= CONFIRMATION_TIMEOUT_MILLIS) {
      outlierMicros = NO_TIME;
    } else if (isCaughtUp && hasTimedOut) {
      confirmTime(outlierMicros);
    }
  }

  /** Returns the latest confirmed time, or {@link Long#MIN_VALUE}. */
  long getConfirmedMicros() {
    return confirmedMicros;
  }

  OptionalLong findWithheldTime() {
    long micros = Math.max(lastMicros, outlierMicros);
    return micros > confirmedMicros ? OptionalLong.of(micros) : OptionalLong.empty();
  }

  private boolean isFarAhead(long timeMicros, long otherMicros) {
    return timeMicros > LongMath.saturatedAdd(otherMicros, maxDistanceMicros);
  }
}
