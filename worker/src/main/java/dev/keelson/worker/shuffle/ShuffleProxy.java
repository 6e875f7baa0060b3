package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.EventLoop;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The middle level of a two-level exchange. Among n workers a direct exchange costs each n
 * requests; through proxies it costs about twice the square root of n, and sends each byte twice.
 * See journal/two-level-exchange.md.
 *
 * <p>A proxy is only a cache. It answers with the maps that it has got, and a reader fetches the
 * others from their sources. Belongs to the event loop.
 */
public final class ShuffleProxy {
  private static final Duration TICK_INTERVAL = Duration.ofMillis(500);

  // A fetched range is dropped after this many ticks without a read.
  private static final int MAX_IDLE_TICKS = 20;
  // Once all its partitions have been read, it is kept only for tasks that the leader moves.
  private static final int MAX_CONSUMED_IDLE_TICKS = 4;

  /** With fewer, the second level's round trip takes longer than the requests that it saves. */
  private static final int MIN_BROADCAST_SOURCE_COUNT = 48;

  private record RangeKey(SliceRead read, List<String> sourceIds) {}

  private static final class CachedRange {
    final ExchangeInput input;
    int unreadPartitionCount;
    int idleTickCount;

    CachedRange(ExchangeInput input) {
      this.input = input;
      this.unreadPartitionCount = input.slice.getPartitionEnd() - input.slice.getPartitionStart();
    }

    boolean isExpired() {
      return idleTickCount > (unreadPartitionCount > 0 ? MAX_IDLE_TICKS : MAX_CONSUMED_IDLE_TICKS);
    }
  }

  private final EventLoop eventLoop;
  private final ShuffleFetcher fetcher;
  private final Map<RangeKey, CachedRange> ranges = new HashMap<>();

  public ShuffleProxy(EventLoop eventLoop, ShuffleFetcher fetcher) {
    this.eventLoop = eventLoop;
    this.fetcher = fetcher;
    eventLoop.scheduleRepeatedly(TICK_INTERVAL, this::handleTick);
  }

  /** Returns the range with which to collect a piece of a broadcast, if it has many sources. */
  static @Nullable ProxyRange findBroadcastRange(SliceRead piece, int sourceCount) {
    return sourceCount < MIN_BROADCAST_SOURCE_COUNT
        ? null
        : ProxyRange.newBuilder()
            .setPartitionEnd(piece.getPartitionEnd())
            .setRangeIndex(piece.getBroadcastPiece().getIndex())
            .setSourcesPerProxy((int) Math.sqrt(sourceCount))
            .build();
  }

  /** Returns the reads that together ask all {@code sourceIds} for {@code slice}, by proxy. */
  static Map<String, SliceRead> createReads(
      SliceRead slice, ProxyRange range, List<String> sourceIds) {
    Map<String, SliceRead> reads = new HashMap<>();
    int sourceCount = sourceIds.size();
    int groupCount = Math.min(sourceCount, Math.max(1, sourceCount / range.getSourcesPerProxy()));
    for (int index = 0; index < groupCount; index++) {
      List<String> group =
          sourceIds.subList(
              index * sourceCount / groupCount, (index + 1) * sourceCount / groupCount);
      reads.put(
          group.get(range.getRangeIndex() % group.size()),
          slice.toBuilder()
              .setAcceptsFileRanges(false)
              .setProxyRange(range)
              .addAllProxySourceIds(group)
              .build());
    }
    return reads;
  }

  /** Answers one of the reads of {@link #createReads}. Any thread may call it. */
  CompletableFuture<SliceData> answerRead(SliceRead read) {
    CompletableFuture<SliceData> answer = new CompletableFuture<>();
    eventLoop.execute(
        () -> {
          ExchangeInput input = getInput(read);
          if (input.isIncomplete()) {
            input.addStateListener(() -> answer.complete(selectData(input, read)));
          } else {
            answer.complete(selectData(input, read));
          }
        });
    return answer;
  }

  private static SliceData selectData(ExchangeInput input, SliceRead read) {
    if (input.getState() != ExchangeInput.State.COMPLETE) {
      return new SliceData();
    }
    int offset = input.slice.getPartitionStart();
    return input.isDivided()
        ? input.data.selectPartitions(
            read.getPartitionStart() - offset, read.getPartitionEnd() - offset, read.getIsDivided())
        : input.data;
  }

  private ExchangeInput getInput(SliceRead read) {
    ProxyRange partitions = read.getProxyRange();
    boolean readsWholeRange =
        read.getPartitionStart() == partitions.getPartitionStart()
            && read.getPartitionEnd() == partitions.getPartitionEnd();
    SliceRead rangeRead =
        SliceRead.newBuilder()
            .setStage(read.getStage())
            .setNodeIndex(read.getNodeIndex())
            .setMapStart(read.getMapStart())
            .setMapEnd(read.getMapEnd())
            .setPartitionStart(partitions.getPartitionStart())
            .setPartitionEnd(partitions.getPartitionEnd())
            .setIsDivided(read.getIsDivided() || !readsWholeRange)
            .build();
    CachedRange range =
        ranges.computeIfAbsent(
            new RangeKey(rangeRead, List.copyOf(read.getProxySourceIdsList())),
            key -> new CachedRange(fetcher.openProxyInput(key.read(), key.sourceIds())));
    range.unreadPartitionCount -= read.getPartitionEnd() - read.getPartitionStart();
    range.idleTickCount = 0;
    return range.input;
  }

  public void removeStages(Predicate<StageKey> condition) {
    removeRanges(range -> condition.test(range.input.getStage()));
  }

  private void handleTick() {
    ranges.values().stream()
        .filter(range -> !range.input.isIncomplete())
        .forEach(range -> range.idleTickCount++);
    removeRanges(CachedRange::isExpired);
  }

  private void removeRanges(Predicate<CachedRange> condition) {
    ranges.values().stream().filter(condition).forEach(range -> fetcher.closeInput(range.input));
    ranges.values().removeIf(condition);
  }
}
