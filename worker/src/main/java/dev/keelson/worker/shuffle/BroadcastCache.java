package dev.keelson.worker.shuffle;

import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput.State;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fetches each broadcast once per worker. On a large cluster the workers form a tree for it: the
 * root asks the sources, and every other worker asks its parent. A large broadcast from many
 * sources would overload the parents, so the plan makes it skip the tree. Belongs to the event
 * loop.
 */
public final class BroadcastCache {
  /** Below this many readers, one request to each source is faster than the tree's hops. */
  private static final int MIN_RELAY_READER_COUNT = 24;

  private static final int RELAY_FAN_OUT = 12;

  private static final int LARGE_BROADCAST_DIVISOR = 8;

  private record Key(StageKey stage, int nodeIndex) {
    Key(SliceRead read) {
      this(read.getStage(), read.getNodeIndex());
    }
  }

  private final WorkerServices services;
  private final ShuffleFetcher fetcher;
  private final Map<Key, ExchangeInput> inputs = new HashMap<>();

  public BroadcastCache(WorkerServices services, ShuffleFetcher fetcher) {
    this.services = services;
    this.fetcher = fetcher;
  }

  /**
   * Returns the input of {@code slice}, which covers a whole exchange. The cache owns the input.
   *
   * @param readerCount the number of tasks, on all workers, that read it
   * @param skipsRelay whether to ask the sources however many readers there are
   */
  public ExchangeInput getInput(SliceRead slice, int readerCount, boolean skipsRelay) {
    Key key = new Key(slice);
    ExchangeInput input = inputs.get(key);
    if (input == null || input.getState() == State.CLOSED) {
      boolean usesRelay =
          !skipsRelay && readerCount >= MIN_RELAY_READER_COUNT && !slice.getVerifiesChecksums();
      input =
          fetcher.openInput(slice, new FetchPlan(List.of(), usesRelay ? findParent(key) : null));
      inputs.put(key, input);
    }
    return input;
  }

  public void removeStages(Predicate<StageKey> condition) {
    removeInputs(input -> condition.test(input.getStage()));
  }

  /** Frees the memory of the broadcasts among {@code reads} that take a notable share of it. */
  public void removeLargeBroadcasts(Collection<SliceRead> reads) {
    long minBytes = fetcher.getMemoryBudgetBytes() / LARGE_BROADCAST_DIVISOR;
    Set<Key> keys = reads.stream().map(Key::new).collect(Collectors.toSet());
    removeInputs(input -> input.getByteCount() >= minBytes && keys.contains(new Key(input.slice)));
  }

  private void removeInputs(Predicate<ExchangeInput> condition) {
    inputs.values().stream().filter(condition).toList().forEach(fetcher::closeInput);
    inputs.values().removeIf(input -> input.getState() == State.CLOSED);
  }

  /** Answers a child's read with the whole broadcast, or with no maps. Any thread may call it. */
  CompletableFuture<SliceData> relayBroadcast(SliceRead read) {
    return CompletableFuture.supplyAsync(() -> getRelayedInput(read), services.eventLoop())
        .thenCompose(
            input ->
                input.firstOutcome.thenApplyAsync(
                    _ -> input.getState() == State.COMPLETE ? input.data : new SliceData(),
                    services.eventLoop()));
  }

  private ExchangeInput getRelayedInput(SliceRead read) {
    fetcher.setSourcesIfUnknown(read.getStage(), read.getRelaySourceIdsList());
    return getInput(read.toBuilder().clearRelaySourceIds().build(), Integer.MAX_VALUE, false);
  }

  /** Each broadcast rotates the workers differently, so that they share the relaying. */
  private @Nullable String findParent(Key key) {
    List<String> workers = services.workers().listAliveWorkers();
    int ownIndex = workers.indexOf(services.workerId());
    if (workers.size() < MIN_RELAY_READER_COUNT || ownIndex < 0) {
      return null;
    }
    int rootIndex =
        Math.floorMod(
            key.stage().getJobId().hashCode()
                + 61L * key.stage().getStageId()
                + 17L * key.nodeIndex(),
            workers.size());
    int position = Math.floorMod(ownIndex - rootIndex, workers.size());
    return position == 0
        ? null
        : workers.get((rootIndex + (position - 1) / RELAY_FAN_OUT) % workers.size());
  }
}
