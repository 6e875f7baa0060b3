package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Measures how often workers end without having been drained. One fault can end many workers within
 * seconds, so only several <em>bursts</em> of losses show a rate.
 */
final class WorkerLossRate {
  static final long BURST_MILLIS = 2_000;
  // One recovery covers all workers that end within this time, so they count as one loss.
  private static final long SAME_LOSS_MILLIS = 100;
  private static final int MAX_BURSTS_PER_FAULT = 2;
  private static final int MAX_BURST_COUNT = 16;

  // By the time of a burst's first recorded loss: its loss times, in units of SAME_LOSS_MILLIS.
  private final NavigableMap<Long, Multiset<Long>> bursts = new TreeMap<>();

  /** Records a suspect worker, which the leader has last heard from at {@code timeMillis}. */
  void recordLoss(long timeMillis) {
    Long burstMillis = bursts.ceilingKey(timeMillis - BURST_MILLIS);
    bursts
        .computeIfAbsent(
            burstMillis != null && burstMillis < timeMillis + BURST_MILLIS
                ? burstMillis
                : timeMillis,
            _ -> HashMultiset.create())
        .add(timeMillis / SAME_LOSS_MILLIS);
    if (bursts.size() > MAX_BURST_COUNT) {
      bursts.pollFirstEntry();
    }
  }

  /** Undoes {@link #recordLoss} for a worker that was only paused or cut off. */
  void retractLoss(long timeMillis) {
    bursts.values().stream()
        .filter(burst -> burst.contains(timeMillis / SAME_LOSS_MILLIS))
        .findFirst()
        .ifPresent(burst -> burst.remove(timeMillis / SAME_LOSS_MILLIS));
    bursts.values().removeIf(Multiset::isEmpty);
  }

  /** Returns the highest rate since any of the recent bursts. It falls while there is no loss. */
  double getLossesPerSecond(long nowMillis) {
    // The first fault shows no rate. It can span two bursts only if it ends several workers.
    int ignoredBurstCount =
        bursts.values().stream().allMatch(burst -> burst.size() == 1) ? 1 : MAX_BURSTS_PER_FAULT;
    if (bursts.size() <= ignoredBurstCount) {
      return 0;
    }
    double burstsPerSecond = 0;
    int burstCount = -ignoredBurstCount;
    for (long timeMillis : bursts.descendingKeySet()) {
      burstsPerSecond =
          Math.max(burstsPerSecond, 1e3 * ++burstCount / Math.max(1, nowMillis - timeMillis));
    }
    int[] lossCounts =
        bursts.values().stream().mapToInt(burst -> burst.elementSet().size()).sorted().toArray();
    return burstsPerSecond * lossCounts[(lossCounts.length - 1) / 2];
  }
}
