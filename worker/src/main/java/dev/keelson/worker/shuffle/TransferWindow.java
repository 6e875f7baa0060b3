package dev.keelson.worker.shuffle;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Bounds how many sources send to one worker at a time. Hundreds of simultaneous senders overflow
 * the queues in front of the receiver, and TCP then waits for retransmission timeouts. See
 * journal/scale.md.
 */
final class TransferWindow<T> {
  private final int maxActiveCount;
  private final Set<T> activeSources = new HashSet<>();
  private final LinkedHashSet<T> waitingSources = new LinkedHashSet<>();

  TransferWindow(int maxActiveCount) {
    this.maxActiveCount = maxActiveCount;
  }

  /**
   * Adds the sources that one event has requests for, and returns those to ask now. A few sources,
   * as for a broadcast or a small job, do not wait behind an all-to-all shuffle. Many are queued in
   * random order, so that the workers do not all ask the same ones first.
   */
  List<T> addSources(Collection<T> sources) {
    List<T> immediateSources = new ArrayList<>();
    List<T> queuedSources = new ArrayList<>();
    boolean isSmall = 4 * sources.size() <= maxActiveCount;
    for (T source : sources) {
      (isSmall || activeSources.contains(source) ? immediateSources : queuedSources).add(source);
    }
    immediateSources.forEach(waitingSources::remove);
    activeSources.addAll(immediateSources);
    Collections.shuffle(queuedSources);
    waitingSources.addAll(queuedSources);
    return immediateSources;
  }

  /** Releases the sources that are no longer {@code isSending}, and returns those to ask next. */
  List<T> advanceWindow(Predicate<T> isSending) {
    activeSources.removeIf(isSending.negate());
    List<T> nextSources = new ArrayList<>();
    while (activeSources.size() < maxActiveCount && !waitingSources.isEmpty()) {
      T source = waitingSources.removeFirst();
      nextSources.add(source);
      if (isSending.test(source)) {
        activeSources.add(source);
      }
    }
    return nextSources;
  }

  boolean isWaiting(T source) {
    return waitingSources.contains(source);
  }
}
