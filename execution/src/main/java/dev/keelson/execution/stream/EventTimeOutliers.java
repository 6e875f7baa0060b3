package dev.keelson.execution.stream;

import com.google.common.math.LongMath;
import com.google.common.primitives.Longs;
import dev.keelson.spi.read.ReaderStatus.PartitionState;
import java.util.Arrays;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;

/**
 * Withholds the event times of one partition that are far ahead of most of its events. The worker's
 * clock does not reveal such a wrong time in a replay, or among local times west of UTC.
 *
 * <p>A time that is not far ahead of the confirmed time is confirmed at once. Any other starts a
 * sample of the following events, whose median is confirmed. The times that this leaves far ahead
 * are discarded if the partition keeps delivering events, and confirmed if its input ends.
 * journal/bugs/streams/K7-punctual-events-become-late.md shows which inputs no rule can decide.
 */
final class EventTimeOutliers {
  private static final long NO_TIME = Long.MIN_VALUE;

  /** Two times are far apart if they differ by more than this plus the watermark delay. */
  private static final long TOLERANCE_MICROS = TimeUnit.MINUTES.toMicros(1);

  /** How long a withheld time waits for further events. */
  private static final long CONFIRMATION_TIMEOUT_MILLIS = 5000;

  private static final int MAX_SAMPLE_SIZE = 1000;

  /** After this long without a pause, another event is expected. */
  private static final long MIN_BUSY_MILLIS = 60_000;

  private final long maxDistanceMicros;
  private long confirmedMicros = NO_TIME;

  /** The latest time that is not discarded. It is withheld if it is not the confirmed one. */
  private long maxMicros = NO_TIME;

  /** Whether a withheld time is far ahead of an event that was read after it. */
  private boolean isContradicted;

  private boolean isInScanOfMax;
  private long[] sampleMicros = new long[0];
  private int sampleSize;

  // These times are on the monotonic clock.
  private long sampleStartMillis;
  private long maxReadMillis;
  private long busyStartMillis;
  private long lastReadMillis;

  EventTimeOutliers(long delayMicros, long nowMillis) {
    maxDistanceMicros = LongMath.saturatedAdd(delayMicros, TOLERANCE_MICROS);
    maxReadMillis = nowMillis;
    busyStartMillis = nowMillis;
    lastReadMillis = nowMillis;
  }

  /** Adds the time of an event that does not precede the partition's watermark. */
  void addTime(long timeMicros, long nowMillis) {
    lastReadMillis = nowMillis;
    boolean isJump = isFarAhead(timeMicros, confirmedMicros);
    if (!isJump) {
      confirmTime(timeMicros);
    } else if (timeMicros > maxMicros) {
      maxMicros = timeMicros;
      maxReadMillis = nowMillis;
      isInScanOfMax = true;
    }
    if (isJump || sampleSize > 0) {
      addToSample(timeMicros);
    }
  }

  private void addToSample(long timeMicros) {
    isContradicted |= isFarAhead(maxMicros, timeMicros);
    if (sampleSize == 0) {
      sampleStartMillis = lastReadMillis;
    }
    sampleMicros = Longs.ensureCapacity(sampleMicros, sampleSize + 1, sampleSize);
    sampleMicros[sampleSize++] = timeMicros;
    if (sampleSize == MAX_SAMPLE_SIZE) {
      confirmSample(computeMedian());
    }
  }

  /** A tie gives the later time, which is the watermark's definition without any wrong clock. */
  private long computeMedian() {
    long[] sortedMicros = Arrays.copyOf(sampleMicros, sampleSize);
    Arrays.sort(sortedMicros);
    return sortedMicros[sampleSize / 2];
  }

  /**
   * Confirms the sample's time {@code pivotMicros}, and ends the sample with its last confirmed
   * event. The later events are added again, because they may follow a gap in event time.
   */
  private void confirmSample(long pivotMicros) {
    int endIndex = sampleSize;
    while (sampleMicros[endIndex - 1] > Math.max(pivotMicros, confirmedMicros)) {
      endIndex--;
    }
    long[] laterMicros = Arrays.copyOfRange(sampleMicros, endIndex, sampleSize);
    sampleSize = 0;
    confirmTime(pivotMicros);
    long minLaterMicros = Long.MAX_VALUE;
    for (int index = endIndex - 1; index >= 0; index--) {
      minLaterMicros = Math.min(minLaterMicros, sampleMicros[index]);
      if (!isFarAhead(sampleMicros[index], minLaterMicros)) {
        confirmTime(sampleMicros[index]);
      }
    }
    for (long timeMicros : laterMicros) {
      addTime(timeMicros, lastReadMillis);
    }
  }

  void confirmTime(long timeMicros) {
    if (timeMicros <= confirmedMicros) {
      return;
    }
    confirmedMicros = timeMicros;
    if (confirmedMicros >= maxMicros) {
      clearWithheldTimes();
    }
  }

  private void clearWithheldTimes() {
    maxMicros = confirmedMicros;
    isContradicted = false;
    sampleSize = 0;
  }

  /** Restores the result of {@link #findWithheldTime}. */
  void restoreWithheldTime(long timeMicros) {
    if (timeMicros > maxMicros) {
      maxMicros = timeMicros;
      isContradicted = true;
      isInScanOfMax = true;
    }
  }

  void restoreBusyState() {
    busyStartMillis = lastReadMillis - MIN_BUSY_MILLIS;
  }

  boolean isBusy() {
    return lastReadMillis - busyStartMillis >= MIN_BUSY_MILLIS;
  }

  /** Confirms or discards the withheld times, as far as {@code state} allows. */
  void recordState(PartitionState state, long nowMillis) {
    boolean isCaughtUp = state == PartitionState.CAUGHT_UP;
    boolean hasPaused = isCaughtUp && nowMillis - lastReadMillis >= CONFIRMATION_TIMEOUT_MILLIS;
    if (hasPaused) {
      busyStartMillis = nowMillis;
    }
    boolean expectsEvent = !isCaughtUp || isBusy();
    if (hasPaused || (!expectsEvent && !isContradicted)) {
      confirmTime(maxMicros);
    } else if (sampleSize > 0) {
      long minMicros = Arrays.stream(sampleMicros, 0, sampleSize).min().orElseThrow();
      if (lastReadMillis - sampleStartMillis >= CONFIRMATION_TIMEOUT_MILLIS) {
        confirmSample(computeMedian());
      } else if (minMicros > confirmedMicros && (!expectsEvent || confirmedMicros == NO_TIME)) {
        confirmSample(minMicros);
      }
    }
    isInScanOfMax &= state == PartitionState.BEHIND_UNORDERED;
    if (isInScanOfMax) {
      // These events may have been appended before the withheld one.
      maxReadMillis = nowMillis;
    } else if (lastReadMillis - maxReadMillis >= CONFIRMATION_TIMEOUT_MILLIS) {
      discardTimesOutsideSample();
    }
  }

  private void discardTimesOutsideSample() {
    long sampleMaxMicros = Arrays.stream(sampleMicros, 0, sampleSize).max().orElse(NO_TIME);
    if (sampleMaxMicros <= confirmedMicros) {
      clearWithheldTimes();
    } else if (sampleMaxMicros < maxMicros) {
      maxMicros = sampleMaxMicros;
      maxReadMillis = lastReadMillis;
      isInScanOfMax = true;
    }
  }

  /** Returns the latest confirmed time, or {@link Long#MIN_VALUE}. */
  long getConfirmedMicros() {
    return confirmedMicros;
  }

  OptionalLong findWithheldTime() {
    return maxMicros > confirmedMicros ? OptionalLong.of(maxMicros) : OptionalLong.empty();
  }

  /** Returns how far a time that later events contradict is ahead of the confirmed time. */
  OptionalLong findOutlierLeadMicros() {
    return isContradicted && confirmedMicros != NO_TIME && isFarAhead(maxMicros, confirmedMicros)
        ? OptionalLong.of(LongMath.saturatedSubtract(maxMicros, confirmedMicros))
        : OptionalLong.empty();
  }

  private boolean isFarAhead(long timeMicros, long otherMicros) {
    return timeMicros > LongMath.saturatedAdd(otherMicros, maxDistanceMicros);
  }
}
