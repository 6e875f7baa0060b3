package dev.keelson.worker.shuffle.push;

import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.shuffle.SliceRead;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Which source an owner asks next, and for which maps. While the maps finish, it asks the sources
 * in turn, each when it probably has enough new maps to justify a request. A read continues after
 * the maps that its source has sent so far, so the leader never says where a map is.
 *
 * <p>That position is only a hint: it is wrong if a source deletes outputs or restarts. The owner
 * drops the maps that it gets twice, and a retry lists those that it lacks.
 */
final class SourceSchedule {
  /** On a network where a request costs as much CPU time as 70 KB, this adds 7% to the bytes. */
  private static final long MIN_RESPONSE_BYTES = 1 << 20;

  private static final long MAX_RESPONSE_BYTES = 4 << 20;

  // A smaller shuffle has this many rounds all the same, so that most of it overlaps its maps,
  // unless
  // its responses would be smaller than this.
  private static final int MIN_ROUND_COUNT = 3;
  private static final long MIN_ROUND_RESPONSE_BYTES = 128 << 10;

  private static final int MAX_LISTED_MAP_COUNT = 4096;

  record Request(String sourceId, SliceRead read) {}

  private final Subscription subscription;
  private final long maxBacklogBytes;
  private final RandomGenerator random;
  // In random order, so that the owners do not ask one source at the same time.
  private final List<String> sourceIds = new ArrayList<>();
  private final Map<String, Integer> receivedMapCounts = new HashMap<>();
  private final SequencedSet<String> dueSourceIds = new LinkedHashSet<>();
  private final Set<String> askedSourceIds = new HashSet<>();
  // The estimated size of one map's part of the partitions.
  private long mapBytes = 1;
  private int nextSourceIndex;
  private int availableMapCount;
  // The maps that have finished since a source last became due.
  private long unrequestedMapCount;
  // The maps that the current retry asks for; empty if reads continue at their positions.
  private List<Integer> listedMaps = List.of();
  private int retryCount;

  /**
   * Creates a schedule without sources.
   *
   * @param maxBacklogBytes how much may wait on all sources together, so that responses are larger
   *     than the minimum. It should stay in their page caches.
   */
  SourceSchedule(Subscription subscription, long maxBacklogBytes, RandomGenerator random) {
    this.maxBacklogBytes = maxBacklogBytes;
    this.subscription = subscription;
    this.random = random;
  }

  int getSourceCount() {
    return sourceIds.size();
  }

  /** Returns the estimated size of the largest response, except in a retry. */
  long estimateResponseBytes() {
    return getMaxMapCount() * mapBytes;
  }

  private int getMaxMapCount() {
    return 2 * getTargetMapCount();
  }

  private int getTargetMapCount() {
    long responseBytes =
        Math.clamp(
            maxBacklogBytes / Math.max(1, sourceIds.size()),
            MIN_RESPONSE_BYTES,
            MAX_RESPONSE_BYTES);
    long sourceBytes =
        mapBytes
            * (subscription.getMapEnd() - subscription.getMapStart())
            / Math.max(1, sourceIds.size());
    responseBytes =
        Math.clamp(sourceBytes / MIN_ROUND_COUNT, MIN_ROUND_RESPONSE_BYTES, responseBytes);
    return Math.clamp(Math.ceilDiv(responseBytes, mapBytes), 1, MAX_LISTED_MAP_COUNT);
  }

  /** Returns whether no source is due, and none has been asked and has yet to answer. */
  boolean isIdle() {
    return dueSourceIds.isEmpty() && askedSourceIds.isEmpty();
  }

  int getOpenRequestCount() {
    return askedSourceIds.size();
  }

  void recordProgress(MapProgress progress, List<String> currentSourceIds) {
    setSources(currentSourceIds);
    if (isIdle()) {
      listedMaps = List.of();
    }
    int partitionCount = subscription.getPartitionEnd() - subscription.getPartitionStart();
    mapBytes =
        Math.max(1, progress.getPartitionByteCount() * partitionCount / progress.getMapCount());
    unrequestedMapCount += Math.max(0, progress.getAvailableMapCount() - availableMapCount);
    availableMapCount = progress.getAvailableMapCount();
    long mapsPerRequest = (long) getTargetMapCount() * subscription.getShardCount();
    markSourcesDue(
        availableMapCount == progress.getMapCount()
            ? sourceIds.size()
            : unrequestedMapCount / mapsPerRequest);
    unrequestedMapCount %= mapsPerRequest;
  }

  private void setSources(List<String> currentSourceIds) {
    sourceIds.retainAll(new HashSet<>(currentSourceIds));
    List<String> addedIds = new ArrayList<>(currentSourceIds);
    addedIds.removeAll(new HashSet<>(sourceIds));
    Collections.shuffle(addedIds, random);
    sourceIds.addAll(addedIds);
  }

  private void markSourcesDue(long count) {
    for (int index = 0; index < Math.min(count, sourceIds.size()); index++) {
      nextSourceIndex = (nextSourceIndex + 1) % sourceIds.size();
      dueSourceIds.add(sourceIds.get(nextSourceIndex));
    }
  }

  /**
   * Asks all sources again. The first retry covers failed reads and late approvals, and later ones
   * list the maps that are {@code missingMaps}.
   */
  void startRetry(BitSet missingMaps, List<String> currentSourceIds) {
    setSources(currentSourceIds);
    listedMaps =
        retryCount++ == 0
            ? List.of()
            : missingMaps.stream().limit(MAX_LISTED_MAP_COUNT).boxed().toList();
    markSourcesDue(sourceIds.size());
  }

  /** Returns the next request, if any. The caller passes it to {@link #recordResponse} later. */
  @Nullable Request pollRequest(Predicate<String> isReachable) {
    dueSourceIds.removeIf(isReachable.negate());
    String sourceId =
        dueSourceIds.stream().filter(id -> !askedSourceIds.contains(id)).findFirst().orElse(null);
    if (sourceId == null) {
      return null;
    }
    dueSourceIds.remove(sourceId);
    askedSourceIds.add(sourceId);
    SliceRead.Builder read =
        SliceRead.newBuilder()
            .setStage(subscription.getStage())
            .setNodeIndex(subscription.getNodeIndex())
            .setPartitionStart(subscription.getPartitionStart())
            .setPartitionEnd(subscription.getPartitionEnd())
            .setMapStart(subscription.getMapStart())
            .setMapEnd(subscription.getMapEnd())
            .setIsDivided(true)
            .setIncludesCopies(true)
            .setAcceptsFileRanges(true)
            .setIsBackground(subscription.getIsRecovery())
            .addAllMapIndexes(listedMaps);
    if (listedMaps.isEmpty()) {
      read.setSkippedMapCount(receivedMapCounts.getOrDefault(sourceId, 0))
          .setMaxMapCount(getMaxMapCount());
    }
    return new Request(sourceId, read.build());
  }

  /** Records a response with {@code mapCount} maps, which is 0 if the read has failed. */
  void recordResponse(Request request, int mapCount) {
    askedSourceIds.remove(request.sourceId());
    if (request.read().getMaxMapCount() > 0) {
      receivedMapCounts.merge(request.sourceId(), mapCount, Integer::sum);
      if (mapCount == request.read().getMaxMapCount()) {
        dueSourceIds.add(request.sourceId());
      }
    }
  }
}
