package dev.keelson.worker.runtime;

import dev.keelson.protocol.control.FetchDelay;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Sums the time for which each source keeps this worker waiting, until the next heartbeat.
 * Thread-safe.
 */
public final class FetchDelays {
  private static final int MAX_REPORTED_SOURCE_COUNT = 4;

  private final Map<String, Integer> delayMillisBySource = new HashMap<>();

  public synchronized void addDelay(String sourceWorkerId, Duration delay) {
    delayMillisBySource.merge(sourceWorkerId, (int) delay.toMillis(), Integer::sum);
  }

  /** Returns the longest delays, and forgets all. */
  public synchronized List<FetchDelay> pollDelays() {
    if (delayMillisBySource.isEmpty()) {
      return List.of();
    }
    List<FetchDelay> delays =
        delayMillisBySource.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.reverseOrder()))
            .limit(MAX_REPORTED_SOURCE_COUNT)
            .map(
                entry ->
                    FetchDelay.newBuilder()
                        .setSourceWorkerId(entry.getKey())
                        .setDelayMillis(entry.getValue())
                        .build())
            .toList();
    delayMillisBySource.clear();
    return delays;
  }
}
