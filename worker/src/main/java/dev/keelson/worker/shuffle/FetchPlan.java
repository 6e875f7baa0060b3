package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Whom one input asks, and when. The first round asks the fewest workers that are likely to have
 * the slice. Each later round asks for the missing maps by index: at once the sources that have new
 * outputs, then again those whose answer may change, and rarely every source.
 */
final class FetchPlan {
  private static final int MAX_LISTED_MAP_COUNT = 4096;
  private static final long MIN_BACKOFF_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
  private static final long MAX_BACKOFF_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** A round costs one request per source, so rounds are at least this far apart per source. */
  private static final long SPACING_NANOS_PER_SOURCE = TimeUnit.MILLISECONDS.toNanos(3);

  /**
   * The leader announces recomputed maps, so a retry without an announcement rarely succeeds. With
   * hundreds of sources, frequent ones would take the CPU time that the recomputation needs.
   */
  private static final long BACKOFF_NANOS_PER_SOURCE = TimeUnit.MILLISECONDS.toNanos(8);

  /**
   * Bounds the time between two rounds that ask every source. No announcement shortens that time,
   * because an overloaded cluster announces changes of the sources all the time.
   */
  private static final long MAX_FULL_ROUND_INTERVAL_NANOS_PER_SOURCE =
      TimeUnit.MILLISECONDS.toNanos(100);

  /** The workers to ask and what to ask them. */
  record Round(List<String> workerIds, SliceRead read) {}

  private final List<String> hintedSources;
  private final @Nullable Supplier<List<String>> ancestorFinder;
  private final Deque<String> unaskedAncestors = new ArrayDeque<>(0);
  private boolean isRelaying;
  // The sources that got outputs after the latest round had started.
  private final Set<String> changedSources = new LinkedHashSet<>();
  // The sources that have recently changed or failed to answer.
  private final Set<String> retriedSources = new LinkedHashSet<>();
  private long lastFullRoundNanos;
  private long fullRoundIntervalNanos;
  private boolean hasStarted;
  private boolean hasAskedAll;
  private int listedFromMissingCount;
  private long lastRoundNanos;
  private long backoffNanos;

  /**
   * Creates a plan that has had no round.
   *
   * @param hintedSources the workers to ask first, or empty for all sources
   * @param ancestorFinder lists the workers that can relay a broadcast to this one, if it is
   *     relayed
   */
  FetchPlan(List<String> hintedSources, @Nullable Supplier<List<String>> ancestorFinder) {
    this.hintedSources = hintedSources;
    this.ancestorFinder = ancestorFinder;
    startRelay();
  }

  List<String> getHintedSources() {
    return hintedSources;
  }

  void addChangedSources(List<String> workerIds) {
    if (hasStarted) {
      changedSources.addAll(workerIds);
    }
  }

  /** Records that {@code workerId} was not asked, or that its connection failed. */
  void recordMissingAnswer(String workerId) {
    retriedSources.add(workerId);
  }

  /** Returns whether the current round asks an ancestor in the relay tree. */
  boolean isRelaying() {
    return isRelaying;
  }

  boolean hasUnaskedAncestors() {
    return !unaskedAncestors.isEmpty();
  }

  /** Makes the next rounds ask the ancestors in the relay tree, one at a time. */
  void startRelay() {
    unaskedAncestors.clear();
    if (ancestorFinder != null) {
      unaskedAncestors.addAll(ancestorFinder.get());
    }
  }

  /** An ancestor that answers has already tried its own ancestors. */
  void recordAnswer() {
    if (isRelaying) {
      unaskedAncestors.clear();
    }
  }

  /**
   * Returns whether another round must wait until a retry is due. It must if every source has been
   * asked, in vain, for the first missing maps, or if {@code isLossLikely} explains their absence.
   */
  boolean isExhausted(BitSet missingMaps, BooleanSupplier isLossLikely) {
    if (!hasStarted || !changedSources.isEmpty()) {
      return false;
    }
    if (!hasAskedAll) {
      return backoffNanos > 0 && isLossLikely.getAsBoolean();
    }
    return listedFromMissingCount <= MAX_LISTED_MAP_COUNT
        || missingMaps.cardinality() >= listedFromMissingCount;
  }

  /**
   * Records that one of {@code sourceIds} has missing maps, but sent them merged with maps that the
   * input has.
   */
  void requireNextRound(List<String> sourceIds) {
    changedSources.addAll(sourceIds);
    hasAskedAll = false;
    resetBackoff();
  }

  boolean isRetryDue(long nowNanos, int sourceCount) {
    return nowNanos - lastRoundNanos >= backoffNanos + sourceCount * SPACING_NANOS_PER_SOURCE;
  }

  /** Makes the next retry due as soon as the spacing allows. */
  void resetBackoff() {
    backoffNanos = 0;
  }

  Round startRound(SliceRead slice, BitSet missingMaps, List<String> sources, long nowNanos) {
    lastRoundNanos = nowNanos;
    String parent = unaskedAncestors.pollFirst();
    isRelaying = parent != null && !sources.isEmpty();
    if (parent != null && isRelaying) {
      return new Round(List.of(parent), slice.toBuilder().addAllRelaySourceIds(sources).build());
    }
    if (!changedSources.isEmpty()) {
      Round round = new Round(List.copyOf(changedSources), listMaps(slice, missingMaps));
      // A source may get the leader's approval of an output after this request.
      retriedSources.addAll(changedSources);
      changedSources.clear();
      return round;
    }
    double growth = ThreadLocalRandom.current().nextDouble(1.5, 2.5);
    long baseNanos = Math.clamp(backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS / 2);
    backoffNanos = (long) (growth * Math.max(baseNanos, sources.size() * BACKOFF_NANOS_PER_SOURCE));
    // Proxies may have delivered some of the maps before the first round.
    boolean needsAllMaps =
        !hasStarted && missingMaps.cardinality() == slice.getMapEnd() - slice.getMapStart();
    hasStarted = true;
    if (needsAllMaps) {
      return hintedSources.isEmpty()
          ? new Round(sources, slice)
          : new Round(hintedSources, slice.toBuilder().setIncludesCopies(true).build());
    }
    boolean hasListedAllMaps = hasAskedAll && listedFromMissingCount <= MAX_LISTED_MAP_COUNT;
    if (hasListedAllMaps && nowNanos - lastFullRoundNanos < fullRoundIntervalNanos) {
      return new Round(
          sources.stream().filter(retriedSources::contains).toList(), listMaps(slice, missingMaps));
    }
    if (hasAskedAll) {
      retriedSources.clear();
    }
    lastFullRoundNanos = nowNanos;
    fullRoundIntervalNanos =
        Math.clamp(
            2 * fullRoundIntervalNanos,
            sources.size() * BACKOFF_NANOS_PER_SOURCE,
            sources.size() * MAX_FULL_ROUND_INTERVAL_NANOS_PER_SOURCE);
    hasAskedAll = true;
    listedFromMissingCount = missingMaps.cardinality();
    return new Round(sources, listMaps(slice, missingMaps));
  }

  private static SliceRead listMaps(SliceRead slice, BitSet maps) {
    SliceRead.Builder read = slice.toBuilder().setIncludesCopies(true).setIsBackground(true);
    maps.stream().limit(MAX_LISTED_MAP_COUNT).forEach(read::addMapIndexes);
    return read.build();
  }
}
