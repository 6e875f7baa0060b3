package dev.keelson.worker.shuffle;

import dev.keelson.protocol.shuffle.SliceRead;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Whom one input asks, and when. The first round asks the fewest workers that are likely to have
 * the slice. Each later round asks every source for the missing maps by index, with backoff.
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

  /** Bounds the wait for a relay, which also ends a cycle among workers whose trees differ. */
  private static final long RELAY_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  /** The workers to ask and what to ask them. */
  record Round(List<String> workerIds, SliceRead read) {}

  enum Mode {
    UNTIL_COMPLETE,
    /** Some maps have not finished. After one more round, the mode is PAUSED. */
    PREFETCH,
    PAUSED
  }

  private final List<String> hintedSources;
  private Mode mode = Mode.UNTIL_COMPLETE;
  private @Nullable String relayParent;
  private boolean isRelaying;
  private int roundCount;
  private boolean hasAskedAll;
  private int listedFromMissingCount;
  private long lastRoundNanos;
  private long backoffNanos;

  /**
   * Creates a plan that has had no round.
   *
   * @param hintedSources the workers to ask first, or empty for all sources
   * @param relayParent the worker that relays a broadcast to this one, if any
   */
  FetchPlan(List<String> hintedSources, @Nullable String relayParent) {
    this.hintedSources = hintedSources;
    this.relayParent = relayParent;
  }

  List<String> getHintedSources() {
    return hintedSources;
  }

  void setMode(Mode newMode) {
    mode = newMode;
  }

  boolean isPaused() {
    return mode == Mode.PAUSED;
  }

  /** Returns whether the relay parent's answer is late. */
  boolean isRelayOverdue(long nowNanos) {
    return isRelaying && nowNanos - lastRoundNanos > RELAY_TIMEOUT_NANOS;
  }

  /** Returns whether every source has been asked, in vain, for the first missing maps. */
  boolean isExhausted(BitSet missingMaps) {
    boolean hasUnlistedMaps = listedFromMissingCount > MAX_LISTED_MAP_COUNT;
    return hasAskedAll && !(hasUnlistedMaps && missingMaps.cardinality() < listedFromMissingCount);
  }

  /** Records that a source has missing maps, but sent them merged with maps that the input has. */
  void requireNextRound() {
    hasAskedAll = false;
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
    String parent = relayParent;
    relayParent = null;
    isRelaying = parent != null && !sources.isEmpty();
    if (parent != null && isRelaying) {
      return new Round(List.of(parent), slice.toBuilder().addAllRelaySourceIds(sources).build());
    }
    if (mode == Mode.PREFETCH) {
      mode = Mode.PAUSED;
      return new Round(
          sources, omitPrefetchedMaps(slice, missingMaps).setIsBackground(true).build());
    }
    if (roundCount++ == 0) {
      return hintedSources.isEmpty()
          ? new Round(sources, omitPrefetchedMaps(slice, missingMaps).build())
          : new Round(hintedSources, slice.toBuilder().setIncludesCopies(true).build());
    }
    hasAskedAll = true;
    listedFromMissingCount = missingMaps.cardinality();
    double growth = ThreadLocalRandom.current().nextDouble(1.5, 2.5);
    long baseNanos = Math.clamp(backoffNanos, MIN_BACKOFF_NANOS, MAX_BACKOFF_NANOS / 2);
    backoffNanos = (long) (growth * Math.max(baseNanos, sources.size() * BACKOFF_NANOS_PER_SOURCE));
    return new Round(
        sources,
        listMaps(slice, missingMaps).setIncludesCopies(true).setIsBackground(true).build());
  }

  private static SliceRead.Builder omitPrefetchedMaps(SliceRead slice, BitSet missingMaps) {
    return missingMaps.cardinality() == slice.getMapEnd() - slice.getMapStart()
        ? slice.toBuilder()
        : listMaps(slice, missingMaps);
  }

  private static SliceRead.Builder listMaps(SliceRead slice, BitSet maps) {
    SliceRead.Builder read = slice.toBuilder();
    maps.stream().limit(MAX_LISTED_MAP_COUNT).forEach(read::addMapIndexes);
    return read;
  }
}
