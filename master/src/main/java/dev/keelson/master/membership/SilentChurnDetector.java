package dev.keelson.master.membership;

import java.util.HashMap;
import java.util.Map;

/**
 * Detects that workers often end without closing their connections. Each short stage then waits for
 * one of them, so the registry suspects a worker after a fraction of the suspect timeout. See
 * journal/preemptible-workers.md.
 *
 * <p>Invariant: each worker that answers after a silence of that length cancels one burst of
 * losses, so a few false suspicions restore the full timeout.
 */
final class SilentChurnDetector {
  private static final int TIMEOUT_DIVISOR = 3;
  // Twice the workers' heartbeat interval.
  private static final long MIN_TIMEOUT_MILLIS = 1_000;
  private static final long WINDOW_MILLIS = 30_000;
  // One fault can silence many workers within seconds.
  private static final long BURST_MILLIS = 2_000;
  private static final int MIN_BURST_COUNT = 4;

  private final long churnTimeoutMillis;
  // By worker id: the start of a silence that has lasted for the whole suspect timeout.
  private final Map<String, Long> silenceStartMillis = new HashMap<>();
  // By worker id: the end of its latest silence above the churn timeout.
  private final Map<String, Long> silenceEndMillis = new HashMap<>();

  SilentChurnDetector(MembershipSettings settings) {
    churnTimeoutMillis =
        Math.max(MIN_TIMEOUT_MILLIS, settings.suspectTimeoutMillis() / TIMEOUT_DIVISOR);
  }

  /** Records that a connected worker has been silent for more than the suspect timeout. */
  void recordSilence(String workerId, long silenceMillis, long nowMillis) {
    silenceStartMillis.put(workerId, nowMillis - silenceMillis);
  }

  /** Records that a worker's process has answered after a silence of {@code silenceMillis}. */
  void recordContact(String workerId, long silenceMillis, long nowMillis) {
    if (silenceMillis > churnTimeoutMillis) {
      silenceStartMillis.remove(workerId);
      silenceEndMillis.put(workerId, nowMillis);
    }
  }

  /**
   * Returns the silence after which a worker is suspect, or {@code Long.MAX_VALUE} without churn.
   */
  long computeTimeoutMillis(long nowMillis) {
    silenceStartMillis.values().removeIf(timeMillis -> nowMillis - timeMillis > WINDOW_MILLIS);
    silenceEndMillis.values().removeIf(timeMillis -> nowMillis - timeMillis > WINDOW_MILLIS);
    long burstCount =
        silenceStartMillis.values().stream()
            .map(timeMillis -> timeMillis / BURST_MILLIS)
            .distinct()
            .count();
    return burstCount - silenceEndMillis.size() >= MIN_BURST_COUNT
        ? churnTimeoutMillis
        : Long.MAX_VALUE;
  }
}
