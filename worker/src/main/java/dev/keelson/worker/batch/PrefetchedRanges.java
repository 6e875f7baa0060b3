package dev.keelson.worker.batch;

import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.Prefetch;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The ranges of sub-partitions that this worker fetches to its disk before their last maps have
 * finished. A range has one <em>piece</em> per round, with consecutive maps. Belongs to the event
 * loop.
 */
final class PrefetchedRanges {
  private record RangeKey(StageKey stage, int taskIndex, int nodeIndex) {}

  private static final class Range {
    final List<ExchangeInput> pieces = new ArrayList<>();
    // The maps that the leader has announced, and the end of those that the pieces cover.
    SliceRead read;
    int mapEnd;

    Range(SliceRead read) {
      this.read = read;
      this.mapEnd = read.getMapStart();
    }

    boolean hasUnrequestedMaps() {
      return mapEnd < read.getMapEnd();
    }

    boolean sharesPartition(Range other) {
      int count = read.getSubPartitioning().getSubPartitionCount();
      return read.getStage().equals(other.read.getStage())
          && read.getPartitionStart() / count == other.read.getPartitionStart() / count;
    }
  }

  private final ShuffleFetcher fetcher;
  private final Map<RangeKey, Range> ranges = new LinkedHashMap<>();
  private final List<ExchangeInput> openPieces = new ArrayList<>();
  private boolean mayHaveUnrequestedMaps;

  PrefetchedRanges(ShuffleFetcher fetcher) {
    this.fetcher = fetcher;
  }

  /** Records that the maps of {@code read} have finished. {@link #advanceFetches} requests them. */
  void addRead(Prefetch prefetch, int nodeIndex, SliceRead read) {
    ranges.computeIfAbsent(
                new RangeKey(prefetch.getStage(), prefetch.getTaskIndex(), nodeIndex),
                _ -> new Range(read))
            .read =
        read;
    mayHaveUnrequestedMaps = true;
  }

  /**
   * Fetches all ranges of one partition at a time, so that the sources keep its split only briefly.
   */
  void advanceFetches() {
    if (openPieces.stream().anyMatch(piece -> piece.getState() == ExchangeInput.State.FAILED)) {
      // The disk is probably full.
      removeStages(_ -> true);
    }
    openPieces.removeIf(piece -> !piece.isIncomplete());
    if (!openPieces.isEmpty() || !mayHaveUnrequestedMaps) {
      return;
    }
    List<Range> pendingRanges = ranges.values().stream().filter(Range::hasUnrequestedMaps).toList();
    mayHaveUnrequestedMaps = !pendingRanges.isEmpty();
    for (Range range : pendingRanges) {
      if (range.sharesPartition(pendingRanges.getFirst())) {
        range.pieces.add(
            fetcher.openInputOnDisk(
                range.read.toBuilder().setMapStart(range.mapEnd).setIsBackground(true).build()));
        range.mapEnd = range.read.getMapEnd();
        openPieces.add(range.pieces.getLast());
      }
    }
  }

  /**
   * Returns the input of {@code read} if some of its maps have been requested. It fetches the
   * others.
   */
  @Nullable ExchangeInput takeInput(AttemptId attempt, int nodeIndex, SliceRead read) {
    Range range =
        ranges.remove(new RangeKey(attempt.getStage(), attempt.getTaskIndex(), nodeIndex));
    if (range == null) {
      return null;
    }
    // The other ranges of the partition must need the same remaining maps, to share their split.
    ranges.values().stream()
        .filter(range::sharesPartition)
        .forEach(other -> other.read = other.read.toBuilder().setMapEnd(other.mapEnd).build());
    openPieces.removeAll(range.pieces);
    if (range.pieces.isEmpty()
        || range.pieces.stream()
            .anyMatch(piece -> piece.getState() == ExchangeInput.State.FAILED)) {
      range.pieces.forEach(fetcher::closeInput);
      return null;
    }
    if (range.mapEnd < read.getMapEnd()) {
      range.pieces.add(
          fetcher.openInput(read.toBuilder().setMapStart(range.mapEnd).build(), List.of()));
    }
    return ExchangeInput.combinePieces(read, range.pieces);
  }

  void removeStages(Predicate<StageKey> condition) {
    ranges.forEach(
        (key, range) -> {
          if (condition.test(key.stage())) {
            range.pieces.forEach(fetcher::closeInput);
          }
        });
    ranges.keySet().removeIf(key -> condition.test(key.stage()));
  }
}
