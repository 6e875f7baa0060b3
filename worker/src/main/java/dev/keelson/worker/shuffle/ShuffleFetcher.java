package dev.keelson.worker.shuffle;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.control.OutputSources;
import dev.keelson.protocol.control.ProxyRange;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.shuffle.SliceRead;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput.ProxyRole;
import dev.keelson.worker.shuffle.ExchangeInput.State;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the maps of exchange slices from this worker's disk and from other workers. The reads
 * that one event starts share one request per peer. An input never fails because a source is
 * unreachable; it becomes BLOCKED, and the leader decides. Belongs to the event loop.
 */
public final class ShuffleFetcher {
  private static final long MIN_FRAME_BUDGET_BYTES = 8 << 20;
  private static final long MAX_FRAME_BUDGET_BYTES = 64 << 20;

  /** The memory in which an input records one map. */
  private static final long MAP_OVERHEAD_BYTES = 64;

  private final WorkerServices services;
  private final OutputStore outputs;
  private final LocalOutputReader localReader;
  private final Executor deletionExecutor;
  private final Runnable stateListener;
  private final PeerPool peers;
  private final long memoryBudgetBytes;
  private final AtomicLong availableMemoryBytes;
  private final Map<StageKey, SourceList> sourcesByStage = new HashMap<>();
  private final Set<ExchangeInput> incompleteInputs = new LinkedHashSet<>();
  private long inputCount;
  private final LongAdder fetchedBytes = new LongAdder();

  /** Creates a fetcher that runs {@code stateListener} whenever an input's status may differ. */
  public ShuffleFetcher(
      WorkerServices services,
      OutputStore outputs,
      long memoryBudgetBytes,
      Executor readExecutor,
      Executor deletionExecutor,
      Runnable stateListener) {
    this.services = services;
    this.outputs = outputs;
    this.localReader = new LocalOutputReader(outputs, services.eventLoop(), readExecutor);
    this.deletionExecutor = deletionExecutor;
    this.stateListener = stateListener;
    this.peers =
        new PeerPool(
            services,
            Math.clamp(memoryBudgetBytes / 8, MIN_FRAME_BUDGET_BYTES, MAX_FRAME_BUDGET_BYTES),
            new AnswerListener());
    this.memoryBudgetBytes = memoryBudgetBytes;
    this.availableMemoryBytes = new AtomicLong(memoryBudgetBytes);
    services.eventLoop().scheduleRepeatedly(PeerPool.TICK_INTERVAL, this::handleTick);
  }

  private void handleTick() {
    peers.handleTick();
    alignRetries();
    List.copyOf(incompleteInputs).forEach(this::advanceInput);
  }

  /** Makes all blocked inputs retry when one does, so that they share their requests. */
  private void alignRetries() {
    long nowNanos = System.nanoTime();
    List<ExchangeInput> blockedInputs =
        incompleteInputs.stream().filter(input -> input.state == State.BLOCKED).toList();
    if (blockedInputs.stream()
        .anyMatch(input -> input.plan.isRetryDue(nowNanos, getSources(input).size()))) {
      blockedInputs.forEach(input -> input.plan.resetBackoff());
    }
  }

  public long getMemoryBudgetBytes() {
    return memoryBudgetBytes;
  }

  public long getAvailableMemoryBytes() {
    return availableMemoryBytes.get();
  }

  public long getRequestCount() {
    return peers.getRequestCount();
  }

  /** Returns the bytes received from other workers. */
  public long getFetchedBytes() {
    return fetchedBytes.sum();
  }

  /** Replaces the workers that hold outputs of a stage, and makes waiting inputs ask again. */
  public void setSources(OutputSources message) {
    setSources(message.getStage(), SourceList.resolveSources(message, services.workers()));
  }

  private void setSources(StageKey stage, SourceList sources) {
    List<String> changedSources = sources.listChangedSources(getSourceList(stage));
    sourcesByStage.put(stage, sources);
    for (ExchangeInput input : List.copyOf(incompleteInputs)) {
      if (input.getStage().equals(stage)) {
        if (!changedSources.isEmpty()) {
          // Otherwise every worker would fetch a recomputed map of a broadcast from its one source.
          input.plan.startRelay();
        }
        input.plan.addChangedSources(changedSources);
        input.plan.resetBackoff();
        advanceInput(input);
      }
    }
  }

  /** Adds sources that another worker knows. The leader tells only workers that run readers. */
  void addSources(StageKey stage, List<String> workerIds) {
    SourceList known = getSourceList(stage);
    if (!known.versions().keySet().containsAll(workerIds)) {
      setSources(stage, known.addWorkers(workerIds));
    }
  }

  /** Forgets the sources of {@code stage} if all came from {@link #addSources} and are unused. */
  void removeAddedSources(StageKey stage) {
    if (!getSourceList(stage).isFromLeader()
        && incompleteInputs.stream().noneMatch(input -> input.getStage().equals(stage))) {
      sourcesByStage.remove(stage);
    }
  }

  public void removeSources(Predicate<StageKey> condition) {
    sourcesByStage.keySet().removeIf(condition);
  }

  /** Opens the connections of an all-to-all shuffle while its maps are still running. */
  public void connectToAll() {
    peers.connectToAll();
  }

  /**
   * Estimates the bytes of {@code slice} that are on other workers, from the maps on this one.
   *
   * @return -1 if this worker has none of the maps
   */
  public long estimateRemoteBytes(SliceRead slice) {
    OutputSelection local = outputs.selectOutputs(slice);
    long remoteMapCount =
        (long) slice.getMapEnd() - slice.getMapStart() - local.getOutputs().size();
    if (remoteMapCount == 0) {
      return 0;
    }
    return local.getOutputs().isEmpty()
        ? -1
        : (local.estimateMapBytes(slice) + MAP_OVERHEAD_BYTES) * remoteMapCount;
  }

  /** Starts to fetch {@code slice}. The caller passes the input to {@link #closeInput} later. */
  public ExchangeInput openInput(SliceRead slice, List<String> hintedSources) {
    return openInput(slice, new FetchPlan(hintedSources, null));
  }

  /** As {@link #openInput}, but first asks the proxies of {@code range}. */
  public ExchangeInput openInputThroughProxies(SliceRead slice, ProxyRange range) {
    return openInput(slice, new FetchPlan(List.of(), null), availableMemoryBytes, range);
  }

  /**
   * As {@link #openInput}, but first takes {@code localRuns}, and asks the other {@code ownerIds}
   * once for their runs.
   */
  public ExchangeInput openInputFromRuns(
      SliceRead slice, RetainedData localRuns, List<String> ownerIds) {
    ExchangeInput input = createInput(slice, new FetchPlan(List.of(), null), availableMemoryBytes);
    input.proxyRole = ProxyRole.READER;
    input.localRuns.add(localRuns);
    addAnswer(input, localRuns.data(), List.of(services.workerId()));
    sendReads(input, new FetchPlan.Round(ownerIds, slice.toBuilder().setReadsRuns(true).build()));
    advanceInput(input);
    return input;
  }

  /** Asks {@code sourceId} once. The input is then complete with the maps of the answer, if any. */
  public ExchangeInput openSingleRead(SliceRead slice, String sourceId) {
    if (sourceId.equals(services.workerId())) {
      return openProxyInput(slice, List.of());
    }
    ExchangeInput input = createInput(slice, new FetchPlan(List.of(), null), availableMemoryBytes);
    input.proxyRole = ProxyRole.PROXY;
    sendRead(input, sourceId, slice);
    advanceInput(input);
    return input;
  }

  /** Returns the workers that hold outputs of {@code stage}. */
  public List<String> listSources(StageKey stage) {
    return getSourceList(stage).workerIds();
  }

  /** Fetches the maps of {@code slice} that {@code sourceIds} provide at once. */
  ExchangeInput openProxyInput(SliceRead slice, List<String> sourceIds) {
    ExchangeInput input = createInput(slice, new FetchPlan(List.of(), null), availableMemoryBytes);
    input.proxyRole = ProxyRole.PROXY;
    executeRound(input, new FetchPlan.Round(sourceIds, slice));
    advanceInput(input);
    return input;
  }

  boolean isUsableRelay(String workerId) {
    return peers.isUsableRelay(workerId);
  }

  /** Opens a piece of a broadcast. The root of its tree collects it from many sources by proxy. */
  ExchangeInput openBroadcastPiece(SliceRead slice, FetchPlan plan, boolean isKeptOnDisk) {
    return openInput(
        slice,
        plan,
        isKeptOnDisk ? new AtomicLong() : availableMemoryBytes,
        plan.hasUnaskedAncestors() || slice.getVerifiesChecksums()
            ? null
            : ShuffleProxy.findBroadcastRange(
                slice, getSourceList(slice.getStage()).workerIds().size()));
  }

  private ExchangeInput openInput(SliceRead slice, FetchPlan plan) {
    return openInput(slice, plan, availableMemoryBytes, null);
  }

  private ExchangeInput openInput(
      SliceRead slice, FetchPlan plan, AtomicLong memoryBytes, @Nullable ProxyRange proxyRange) {
    ExchangeInput input = createInput(slice, plan, memoryBytes);
    if (proxyRange != null) {
      input.proxyRole = ProxyRole.READER;
      ShuffleProxy.createReads(slice, proxyRange, getSources(input))
          .forEach((workerId, read) -> sendRead(input, workerId, read));
    }
    advanceInput(input);
    return input;
  }

  private ExchangeInput createInput(SliceRead slice, FetchPlan plan, AtomicLong memoryBytes) {
    ChunkStore chunkStore =
        new ChunkStore(memoryBytes, services.temporaryDirectory().resolve("fetch-" + inputCount++));
    ExchangeInput input = new ExchangeInput(slice, plan, chunkStore);
    incompleteInputs.add(input);
    return input;
  }

  /** Adds a task that reads {@code input}, and passes it to {@link #releaseInput} later. */
  public void retainInput(ExchangeInput input) {
    input.userCount++;
  }

  /** Closes {@code input} if no other task reads it. */
  public void releaseInput(ExchangeInput input) {
    if (--input.userCount == 0) {
      closeInput(input);
    }
  }

  /** Stops fetching and frees the input's memory and disk space. */
  public void closeInput(ExchangeInput input) {
    if (input.state != State.CLOSED) {
      finishInput(input, State.CLOSED);
      if (input.pieces.isEmpty()) {
        input.chunkStore.closeStore(deletionExecutor);
      }
      input.localRuns.forEach(RetainedData::releaseData);
      input.pieces.forEach(this::closeInput);
    }
  }

  /** Starts the next round, once no answer of the current one is worth waiting for. */
  private void advanceInput(ExchangeInput input) {
    if (input.proxyRole != null && !tryFinishProxyRound(input, input.proxyRole)) {
      return;
    }
    long nowNanos = System.nanoTime();
    while (input.isIncomplete()
        && !input.isReadingLocally
        && input.pendingReads.keySet().stream().noneMatch(peers::isResponsive)) {
      if (input.plan.isRelaying()) {
        List<Peer> silentRelays = List.copyOf(input.pendingReads.keySet());
        cancelReads(input);
        silentRelays.forEach(peers::recordSilentRelay);
      }
      List<String> sources = getSources(input);
      if (input.plan.isExhausted(input.missingMaps, () -> isLossLikely(input))) {
        markBlocked(input, sources);
        if (input.plan.isRetryDue(nowNanos, sources.size())) {
          startRound(input, sources, nowNanos);
        }
        return;
      }
      startRound(input, sources, nowNanos);
    }
  }

  private boolean tryFinishProxyRound(ExchangeInput input, ProxyRole role) {
    if (input.isReadingLocally
        || input.pendingReads.keySet().stream()
            .anyMatch(peer -> peers.isResponsive(peer, role.timeoutFactor))) {
      return false;
    }
    cancelReads(input);
    input.proxyRole = null;
    if (role == ProxyRole.PROXY && input.isIncomplete()) {
      finishInput(input, State.COMPLETE);
    }
    return true;
  }

  private List<String> getSources(ExchangeInput input) {
    return input.slice.getIsWholeFile()
        ? input.plan.getHintedSources()
        : getSourceList(input.getStage()).workerIds();
  }

  private SourceList getSourceList(StageKey stage) {
    return sourcesByStage.getOrDefault(stage, SourceList.EMPTY);
  }

  /** Returns whether the maps that {@code input} lacks are probably on no reachable worker. */
  private boolean isLossLikely(ExchangeInput input) {
    return getSources(input).stream().anyMatch(peers::isUnreachable);
  }

  private void startRound(ExchangeInput input, List<String> sources, long nowNanos) {
    executeRound(input, input.plan.startRound(input.slice, input.missingMaps, sources, nowNanos));
  }

  private void executeRound(ExchangeInput input, FetchPlan.Round round) {
    CompletableFuture<SliceData> localData = localReader.readSlice(round.read());
    if (localData.isDone()) {
      continueRound(input, round, localData.join());
    } else {
      awaitLocalRead(input, localData.thenAccept(data -> continueRound(input, round, data)));
    }
  }

  /** Starts no further round until {@code read} has ended, in a later event of the event loop. */
  private void awaitLocalRead(ExchangeInput input, CompletableFuture<Void> read) {
    input.isReadingLocally = true;
    read.thenRun(
            () -> {
              input.isReadingLocally = false;
              advanceInput(input);
            })
        .exceptionally(
            error -> {
              failInput(input, Objects.requireNonNullElse(error.getCause(), error));
              return null;
            });
  }

  private void failInput(ExchangeInput input, Throwable failure) {
    if (input.isIncomplete()) {
      input.failure = failure;
      finishInput(input, State.FAILED);
    }
  }

  private void continueRound(ExchangeInput input, FetchPlan.Round round, SliceData localData) {
    if (input.isIncomplete()) {
      addAnswer(input, localData, List.of(services.workerId()));
      sendReads(input, round);
    }
  }

  private void sendReads(ExchangeInput input, FetchPlan.Round round) {
    for (String workerId : round.workerIds()) {
      if (input.isIncomplete() && !workerId.equals(services.workerId())) {
        sendRead(input, workerId, round.read());
      }
    }
  }

  private void sendRead(ExchangeInput input, String workerId, SliceRead read) {
    Peer peer = peers.getPeer(workerId);
    if (peer == null || input.pendingReads.containsKey(peer)) {
      input.plan.recordMissingAnswer(workerId);
      return;
    }
    input.pendingReads.put(peer, peer.addRead(input, read));
    if (input.proxyRole == null && read.getRelaySourceIdsCount() == 0) {
      peers.scheduleRequest(peer);
    } else {
      // A proxy or a relay may wait for its own reads, and would block the window meanwhile.
      peers.scheduleUrgentRequest(peer);
    }
  }

  private void addAnswer(ExchangeInput input, SliceData answer, List<String> sourceIds) {
    int previousMapCount = input.getMapCount();
    if (!input.takeMissingMaps(answer)) {
      input.plan.requireNextRound(sourceIds);
    }
    if (input.missingMaps.isEmpty()) {
      finishInput(input, State.COMPLETE);
    } else if (input.state == State.BLOCKED && input.getMapCount() > previousMapCount) {
      input.setState(State.FETCHING);
      input.plan.resetBackoff();
      stateListener.run();
    }
  }

  private void markBlocked(ExchangeInput input, List<String> sources) {
    Set<String> unreachableSources = new LinkedHashSet<>();
    sources.stream().filter(peers::isUnreachable).forEach(unreachableSources::add);
    input
        .pendingReads
        .keySet()
        .forEach(peer -> unreachableSources.add(peer.getWorker().getWorkerId()));
    input.unreachableSources = unreachableSources.stream().sorted().toList();
    input.setState(State.BLOCKED);
    stateListener.run();
  }

  private void finishInput(ExchangeInput input, State state) {
    incompleteInputs.remove(input);
    cancelReads(input);
    input.setState(state);
    stateListener.run();
  }

  private void cancelReads(ExchangeInput input) {
    input.pendingReads.forEach(
        (peer, readId) -> {
          peer.cancelRead(readId);
          peers.scheduleRequest(peer);
        });
    input.pendingReads.clear();
  }

  private static List<String> listAnsweringSources(Peer peer, SliceRead read) {
    if (read.hasProxyRange()) {
      return read.getProxySourceIdsList();
    }
    return read.getRelaySourceIdsCount() > 0
        ? read.getRelaySourceIdsList()
        : List.of(peer.getWorker().getWorkerId());
  }

  private final class AnswerListener implements Peer.Listener {
    @Override
    public void handleAnswer(
        Peer peer, ExchangeInput input, SliceRead read, @Nullable SliceData answer) {
      if (!peer.hasPendingReads()) {
        peers.advanceTransfers();
      }
      if (input.pendingReads.remove(peer) == null) {
        return;
      }
      if (answer != null) {
        input.plan.recordAnswer();
        fetchedBytes.add(answer.getByteCount());
        addAnswer(input, answer, listAnsweringSources(peer, read));
      } else {
        input.plan.recordMissingAnswer(peer.getWorker().getWorkerId());
      }
      if (input.pendingReads.isEmpty()) {
        advanceInput(input);
      }
    }

    @Override
    public void handleStorageFailure(ExchangeInput input, KeelsonException failure) {
      failInput(input, failure);
    }
  }
}
