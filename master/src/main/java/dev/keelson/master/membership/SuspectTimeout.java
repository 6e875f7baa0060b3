package dev.keelson.master.membership;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Lengthens the suspect timeout while the cluster is overloaded, because each false suspicion adds
 * work. The sign of overload is that different workers are late at different times. One pause of a
 * rack, or many pauses of one worker, therefore change nothing.
 */
final class SuspectTimeout {
  private static final long WINDOW_MILLIS = 30_000;
  private static final long MIN_SAMPLE_INTERVAL_MILLIS = 700;
  private static final int MIN_SAMPLE_COUNT = 6;
  private static final long HOLD_MILLIS = 60_000;
  private static final int SILENCE_FACTOR = 2;

  private record Sample(String workerId, long silenceMillis, long timeMillis) {
    long getStartMillis() {
      return timeMillis - silenceMillis;
    }

    /** Silences that start together or end together are attributed to one fault. */
    boolean hasSameCause(Sample other) {
      return Math.abs(getStartMillis() - other.getStartMillis()) < MIN_SAMPLE_INTERVAL_MILLIS
          || Math.abs(timeMillis - other.timeMillis) < MIN_SAMPLE_INTERVAL_MILLIS;
    }
  }

  private final MembershipSettings settings;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private long overloadTimeoutMillis;
  private long overloadEndMillis = Long.MIN_VALUE;

  SuspectTimeout(MembershipSettings settings) {
    this.settings = settings;
  }

  /** Records a heartbeat that ends a silence of {@code silenceMillis}. */
  void recordHeartbeat(String workerId, long silenceMillis, long nowMillis) {
    if (2 * silenceMillis <= settings.suspectTimeoutMillis()) {
      return;
    }
    samples.removeIf(
        sample ->
            nowMillis - sample.timeMillis() > WINDOW_MILLIS || sample.workerId().equals(workerId));
    Sample newSample = new Sample(workerId, silenceMillis, nowMillis);
    if (samples.stream().noneMatch(newSample::hasSameCause)) {
      samples.addLast(newSample);
    }
    if (samples.size() >= MIN_SAMPLE_COUNT) {
      long maxSilenceMillis =
          samples.stream().mapToLong(Sample::silenceMillis).reduce(silenceMillis, Math::max);
      overloadTimeoutMillis =
          Math.max(
              getTimeoutMillis(nowMillis),
              Math.min(SILENCE_FACTOR * maxSilenceMillis, settings.lostTimeoutMillis() / 2));
      overloadEndMillis = nowMillis + HOLD_MILLIS;
    }
  }

  long getTimeoutMillis(long nowMillis) {
    return nowMillis < overloadEndMillis ? overloadTimeoutMillis : settings.suspectTimeoutMillis();
  }
}
