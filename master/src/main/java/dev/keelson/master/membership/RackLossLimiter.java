package dev.keelson.master.membership;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Delays and spaces the losses in a rack of which at least half is silent. Its switch is then the
 * likely cause, and the workers probably return with their outputs.
 */
final class RackLossLimiter {
  private static final long LOSS_INTERVAL_MILLIS = 250;

  private final MembershipSettings settings;
  // Has an entry for exactly the racks whose silence is correlated.
  private final Map<String, Long> lastLossMillisByRack = new HashMap<>();

  RackLossLimiter(MembershipSettings settings) {
    this.settings = settings;
  }

  void updateRacks(List<WorkerStatus> workers) {
    Multiset<String> workerCounts = HashMultiset.create();
    Multiset<String> silentCounts = HashMultiset.create();
    for (WorkerStatus worker : workers) {
      if (!worker.liveness().hasExited()) {
        workerCounts.add(worker.descriptor().getRack());
        silentCounts.add(worker.descriptor().getRack(), worker.isAlive() ? 0 : 1);
      }
    }
    silentCounts
        .entrySet()
        .removeIf(
            rack ->
                rack.getCount() < 2 || 2 * rack.getCount() < workerCounts.count(rack.getElement()));
    lastLossMillisByRack.keySet().retainAll(silentCounts.elementSet());
    silentCounts.elementSet().forEach(rack -> lastLossMillisByRack.putIfAbsent(rack, 0L));
  }

  /** Returns whether {@code worker}, which is silent for the lost timeout, is lost now. */
  boolean tryClaimLoss(WorkerStatus worker, long silenceMillis, long nowMillis) {
    String rack = worker.descriptor().getRack();
    Long lastLossMillis = lastLossMillisByRack.get(rack);
    if (lastLossMillis == null) {
      return true;
    }
    if (silenceMillis <= settings.rackLostTimeoutMillis()
        || nowMillis - lastLossMillis < LOSS_INTERVAL_MILLIS) {
      return false;
    }
    lastLossMillisByRack.put(rack, nowMillis);
    return true;
  }
}
