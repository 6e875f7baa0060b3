package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.BroadcastPiece;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput.State;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Fetches each broadcast once per worker, and keeps it until the stage that wrote it is released,
 * or the leader evicts it. A broadcast is divided into <em>pieces</em>, which are ranges of its
 * maps. On a large cluster only the root of a piece's {@link RelayTree} asks the sources, and every
 * other worker asks its parent. Belongs to the event loop.
 */
public final class BroadcastCache {
  /** Below this many readers, one request to each source is faster than the tree's hops. */
  private static final int MIN_RELAY_READER_COUNT = 24;

  private static final long MIN_PIECE_BYTES = 512 << 10;

  /** Each piece costs a worker one request. */
  private static final int MAX_PIECE_COUNT = 64;

  /** A broadcast that would take this fraction of the memory for fetched input is kept on disk. */
  private static final int LARGE_BROADCAST_DIVISOR = 8;

  /** How long a child waits for a blocked piece, whose maps may just have been recomputed. */
  private static final long BLOCKED_PIECE_TIMEOUT_MILLIS = 2000;

  // A child that was paused may ask for a piece after its stage has been released. A piece that no
  // local task reads is therefore dropped after this many ticks without a read, and sooner if it is
  // blocked, because it keeps asking all sources.
  private static final Duration TICK_INTERVAL = Duration.ofSeconds(1);
  private static final int MAX_IDLE_TICKS = 600;
  private static final int MAX_BLOCKED_IDLE_TICKS = 5;

  private record Key(StageKey stage, int nodeIndex, int mapStart, int mapEnd) {
    Key(SliceRead read) {
      this(read.getStage(), read.getNodeIndex(), read.getMapStart(), read.getMapEnd());
    }
  }

  private final WorkerServices services;
  private final ShuffleFetcher fetcher;
  private final Map<Key, ExchangeInput> broadcasts = new HashMap<>();
  private final Map<Key, ExchangeInput> pieces = new ConcurrentHashMap<>();
  // Has an entry for each piece that only other workers have read.
  private final Map<Key, Integer> idleTickCounts = new HashMap<>();
  private @Nullable RelayTree currentTree;

  public BroadcastCache(WorkerServices services, ShuffleFetcher fetcher) {
    this.services = services;
    this.fetcher = fetcher;
    services.eventLoop().scheduleRepeatedly(TICK_INTERVAL, this::removeIdlePieces);
  }

  /**
   * Returns the input of {@code slice}, which covers a whole exchange. The cache owns the input.
   *
   * @param readerCount the number of tasks, on all workers, that read it
   * @param byteCount its approximate size, on which all workers agree
   */
  public ExchangeInput getInput(SliceRead slice, int readerCount, long byteCount) {
    ExchangeInput input = broadcasts.get(new Key(slice));
    if (input == null || input.getState() == State.CLOSED) {
      boolean usesRelay = readerCount >= MIN_RELAY_READER_COUNT && !slice.getVerifiesChecksums();
      List<SliceRead> reads = listPieces(slice, byteCount);
      reads.forEach(read -> idleTickCounts.remove(new Key(read)));
      input =
          ExchangeInput.combinePieces(
              slice, reads.stream().map(read -> getPiece(read, usesRelay)).toList());
      broadcasts.put(new Key(slice), input);
    }
    return input;
  }

  private static List<SliceRead> listPieces(SliceRead slice, long byteCount) {
    long mapCount = slice.getMapEnd();
    int pieceCount =
        Math.clamp(Math.min(byteCount / MIN_PIECE_BYTES, mapCount), 1, MAX_PIECE_COUNT);
    BroadcastPiece.Builder piece =
        BroadcastPiece.newBuilder().setCount(pieceCount).setTotalByteCount(byteCount);
    return IntStream.range(0, pieceCount)
        .mapToObj(
            index ->
                slice.toBuilder()
                    .setMapStart((int) (mapCount * index / pieceCount))
                    .setMapEnd((int) (mapCount * (index + 1) / pieceCount))
                    .setBroadcastPiece(piece.setIndex(index))
                    .build())
        .toList();
  }

  private ExchangeInput getPiece(SliceRead read, boolean usesRelay) {
    ExchangeInput piece = pieces.get(new Key(read));
    if (piece == null || piece.getState() == State.CLOSED) {
      boolean isLarge =
          read.getBroadcastPiece().getTotalByteCount()
              >= fetcher.getMemoryBudgetBytes() / LARGE_BROADCAST_DIVISOR;
      FetchPlan plan = new FetchPlan(List.of(), usesRelay ? () -> listAncestors(read) : null);
      piece = fetcher.openBroadcastPiece(read, plan, isLarge);
      pieces.put(new Key(read), piece);
    }
    return piece;
  }

  private List<String> listAncestors(SliceRead read) {
    RelayTree tree = currentTree;
    if (tree == null) {
      // The pieces that one event opens share the sorted workers.
      tree = new RelayTree(services.workers().listRelayWorkers());
      currentTree = tree;
      services.eventLoop().execute(() -> currentTree = null);
    }
    return tree.getWorkerCount() < MIN_RELAY_READER_COUNT
        ? List.of()
        : tree.listAncestors(services.workerId(), read).stream()
            .filter(fetcher::isUsableRelay)
            .toList();
  }

  /** Returns the size of the pieces on the local disk. Any thread may call it. */
  public long getFileBytes() {
    return pieces.values().stream().mapToLong(piece -> piece.chunkStore.getFileBytes()).sum();
  }

  public void removeStages(Predicate<StageKey> condition) {
    for (Map<Key, ExchangeInput> inputs : List.of(broadcasts, pieces)) {
      inputs.values().stream()
          .filter(input -> condition.test(input.getStage()))
          .toList()
          .forEach(fetcher::closeInput);
      inputs.values().removeIf(input -> input.getState() == State.CLOSED);
    }
    idleTickCounts.keySet().retainAll(pieces.keySet());
  }

  private void removeIdlePieces() {
    for (Key key : List.copyOf(idleTickCounts.keySet())) {
      ExchangeInput piece = Objects.requireNonNull(pieces.get(key));
      int maxTickCount =
          piece.getState() == State.BLOCKED ? MAX_BLOCKED_IDLE_TICKS : MAX_IDLE_TICKS;
      if (idleTickCounts.merge(key, 1, Integer::sum) > maxTickCount) {
        idleTickCounts.remove(key);
        pieces.remove(key);
        fetcher.closeInput(piece);
        fetcher.removeAddedSources(key.stage());
      }
    }
  }

  /** Answers a child's read with the whole piece, or with no maps. Any thread may call it. */
  CompletableFuture<SliceData> relayBroadcast(SliceRead read) {
    return CompletableFuture.completedFuture(read)
        .thenComposeAsync(this::awaitPiece, services.eventLoop());
  }

  private CompletableFuture<SliceData> awaitPiece(SliceRead read) {
    fetcher.addSources(read.getStage(), read.getRelaySourceIdsList());
    Key key = new Key(read);
    if (!pieces.containsKey(key) || idleTickCounts.containsKey(key)) {
      idleTickCounts.put(key, 0);
    }
    ExchangeInput piece = getPiece(read.toBuilder().clearRelaySourceIds().build(), true);
    CompletableFuture<SliceData> answer = new CompletableFuture<>();
    Runnable sendAnswer =
        () -> answer.complete(piece.getState() == State.COMPLETE ? piece.data : new SliceData());
    if (!piece.isIncomplete()) {
      sendAnswer.run();
      return answer;
    }
    piece.addStateListener(
        () -> {
          if (piece.getState() != State.FETCHING) {
            sendAnswer.run();
          }
        });
    return piece.getState() == State.BLOCKED
        ? answer.completeOnTimeout(
            new SliceData(), BLOCKED_PIECE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
        : answer;
  }
}
