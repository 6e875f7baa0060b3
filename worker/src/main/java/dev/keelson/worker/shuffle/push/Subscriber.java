package dev.keelson.worker.shuffle.push;

import dev.keelson.protocol.control.MapProgress;
import dev.keelson.protocol.control.Subscription;
import dev.keelson.protocol.control.SubscriptionStatus;
import dev.keelson.protocol.control.SubscriptionStatus.State;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.RetainedData;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import dev.keelson.worker.shuffle.SliceData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the runs of one subscription. It asks the sources as {@link SourceSchedule} says, collects
 * their responses into a batch, and has each batch written while it fetches the next. It asks for
 * no more than it can buffer, so a slow owner puts no load on its sources. Belongs to the event
 * loop.
 *
 * <p>Invariant: the runs get each map at most once, and all of a map's rows from one response. They
 * are complete once no map is missing and all writes have ended. Any error fails the subscription.
 */
final class Subscriber {
  private static final Logger logger = LoggerFactory.getLogger(Subscriber.class);

  /** Timeouts are counted in ticks, so that a pause of this process is not blamed on a source. */
  static final Duration TICK_INTERVAL = Duration.ofMillis(100);

  private static final int MAX_OPEN_REQUEST_COUNT = 16;
  private static final int MIN_OPEN_REQUEST_COUNT = 2;

  /** A batch gives each run one write of about this size. */
  private static final long TARGET_WRITE_BYTES = 64 << 10;

  private static final long MIN_BATCH_BYTES = 4 << 20;

  /** A retry costs one request per source, so the first waits one tick for this many sources. */
  private static final int SOURCES_PER_RETRY_TICK = 32;

  /** After this many peer timeouts without progress, the tasks should no longer wait. */
  private static final int STALL_TIMEOUT_FACTOR = 3;

  /**
   * A hot key would overload its owner, so a subscription fails if it exceeds this multiple of the
   * mean size of its partitions by more than the memory for fetched input.
   */
  private static final int MAX_SIZE_FACTOR = 4;

  /**
   * What the subscribers of one worker share.
   *
   * @param bufferBytes returns the memory that one subscriber may fill with responses
   * @param stateListener is told when a subscription changes its state
   */
  record Context(
      WorkerServices services,
      ShuffleFetcher fetcher,
      ScatterPool scatterPool,
      LongSupplier bufferBytes,
      Consumer<Subscriber> stateListener) {}

  /** A response, and those of its maps that were missing. */
  private record Response(ExchangeInput input, SliceData data) {}

  private final Context context;
  private final Subscription subscription;
  private final SubscribedRuns runs;
  private final SourceSchedule schedule;
  private final BitSet missingMaps = new BitSet();
  // The inputs that are being fetched, or are in the open batch.
  private final Set<ExchangeInput> openInputs = new HashSet<>();
  private final List<Response> batch = new ArrayList<>();
  private long batchBytes;
  private int writingBatchCount;
  private long writingBytes;
  private long receivedBytes;
  private long maxReceivedBytes;
  private long requestCount;
  private State state = State.FETCHING;
  private boolean areMapsAvailable;
  private int outputCount;
  // While workers keep failing, the maps are never all available at once. A retry is then due after
  // as many new outputs as maps were missing after the previous one; -1 until that one has ended.
  private int retryOutputCount;
  private int awaitedOutputCount;
  private int idleTickCount;
  private int retryDelayTicks;
  private int stalledTickCount;
  private volatile boolean hasProgressed;
  private volatile boolean isClosed;

  Subscriber(Context context, Subscription subscription, SubscribedRuns runs) {
    this.context = context;
    this.subscription = subscription;
    this.runs = runs;
    this.schedule =
        new SourceSchedule(
            subscription,
            context.fetcher().getMemoryBudgetBytes() / 2,
            ThreadLocalRandom.current());
    missingMaps.set(subscription.getMapStart(), subscription.getMapEnd());
    awaitedOutputCount = countAwaitedOutputs();
  }

  Subscription getSubscription() {
    return subscription;
  }

  SubscribedRuns getRuns() {
    return runs;
  }

  boolean isFetching() {
    return state != State.COMPLETE && !isClosed;
  }

  SubscriptionStatus createStatus() {
    return SubscriptionStatus.newBuilder()
        .setSubscription(subscription)
        .setState(state)
        .addAllReleasedPartitions(runs.listReleasedPartitions())
        .addAllPartialReleases(runs.getPartialReleases())
        .build();
  }

  void recordProgress(MapProgress progress) {
    areMapsAvailable = progress.getAvailableMapCount() == progress.getMapCount();
    int partitionCount = subscription.getPartitionEnd() - subscription.getPartitionStart();
    maxReceivedBytes =
        MAX_SIZE_FACTOR * progress.getPartitionByteCount() * partitionCount
            + context.fetcher().getMemoryBudgetBytes();
    outputCount = progress.getOutputCount();
    // A new leader counts only the outputs that still exist.
    retryOutputCount = Math.min(retryOutputCount, outputCount);
    stalledTickCount = 0;
    retryDelayTicks = 0;
    schedule.recordProgress(progress, listSources());
    advanceTransfer();
  }

  /** Stops the retries and the timeout until a new leader announces the progress. */
  void forgetProgress() {
    areMapsAvailable = false;
  }

  private List<String> listSources() {
    return context.fetcher().listSources(subscription.getStage());
  }

  void handleTick() {
    boolean isStalled = areMapsAvailable && !hasProgressed;
    hasProgressed = false;
    stalledTickCount = isStalled ? stalledTickCount + 1 : 0;
    Duration timeout =
        context.services().workers().getPeerTimeout().multipliedBy(STALL_TIMEOUT_FACTOR);
    if (stalledTickCount == timeout.dividedBy(TICK_INTERVAL)) {
      logger.warn(
          "{} have made no progress for {} s, and lack {} maps",
          describePartitions(),
          timeout.toSeconds(),
          missingMaps.cardinality());
      state = State.STALLED;
      context.stateListener().accept(this);
    }
    if (awaitedOutputCount < 0 && schedule.isIdle()) {
      awaitedOutputCount = countAwaitedOutputs();
    }
    boolean needsRetry =
        schedule.isIdle()
            && !missingMaps.isEmpty()
            && (areMapsAvailable || outputCount - retryOutputCount >= awaitedOutputCount);
    idleTickCount = needsRetry ? idleTickCount + 1 : 0;
    if (idleTickCount > retryDelayTicks + schedule.getSourceCount() / SOURCES_PER_RETRY_TICK) {
      idleTickCount = 0;
      retryDelayTicks = 2 * retryDelayTicks + 1;
      retryOutputCount = outputCount;
      awaitedOutputCount = -1;
      schedule.startRetry(missingMaps, listSources());
      advanceTransfer();
    }
  }

  private int countAwaitedOutputs() {
    return missingMaps.cardinality() * subscription.getShardCount();
  }

  private void advanceTransfer() {
    if (!isFetching()) {
      return;
    }
    long bufferBytes = context.bufferBytes().getAsLong();
    long targetBatchBytes =
        Math.min(bufferBytes / 2, Math.max(MIN_BATCH_BYTES, TARGET_WRITE_BYTES * runs.countRuns()));
    if (!batch.isEmpty() && (batchBytes >= targetBatchBytes || missingMaps.isEmpty())) {
      writeBatch();
    }
    if (!missingMaps.isEmpty()) {
      sendRequests(
          Math.min(bufferBytes, (2L + context.scatterPool().getThreadCount()) * targetBatchBytes));
    } else if (writingBatchCount == 0) {
      logger.debug(
          "{} have {} bytes from {} requests", describePartitions(), receivedBytes, requestCount);
      state = State.COMPLETE;
      runs.markComplete();
      closeInputs();
      context.stateListener().accept(this);
    }
  }

  private void sendRequests(long maxBufferedBytes) {
    long unreservedBytes = maxBufferedBytes - batchBytes - writingBytes;
    int maxOpenCount =
        Math.clamp(
            unreservedBytes / schedule.estimateResponseBytes(),
            unreservedBytes > 0 ? MIN_OPEN_REQUEST_COUNT : 0,
            MAX_OPEN_REQUEST_COUNT);
    WorkerServices services = context.services();
    while (schedule.getOpenRequestCount() < maxOpenCount
        && schedule.pollRequest(services.workers()::servesOutputs)
            instanceof SourceSchedule.Request request) {
      ExchangeInput input = context.fetcher().openSingleRead(request.read(), request.sourceId());
      requestCount++;
      openInputs.add(input);
      // The fetcher must not be called while it changes the input's state.
      Runnable listener =
          () -> {
            if (!input.isIncomplete() && input.getState() != ExchangeInput.State.CLOSED) {
              services.eventLoop().execute(() -> handleResponse(request, input));
            }
          };
      input.addStateListener(listener);
      listener.run();
    }
  }

  private void handleResponse(SourceSchedule.Request request, ExchangeInput input) {
    if (!isFetching()) {
      return;
    }
    if (input.getFailure() != null) {
      failSubscription(input.getFailure().toString());
      return;
    }
    schedule.recordResponse(request, input.getMapCount());
    SliceData data = input.takeGroups(missingMaps);
    if (data.getMapCount() > 0) {
      hasProgressed = true;
      retryDelayTicks = 0;
      batch.add(new Response(input, data));
      batchBytes += data.getByteCount();
      receivedBytes += data.getByteCount();
    } else {
      openInputs.remove(input);
      context.fetcher().closeInput(input);
    }
    if (receivedBytes > maxReceivedBytes) {
      failSubscription(
          "they have %d bytes; expected at most %d".formatted(receivedBytes, maxReceivedBytes));
    } else {
      advanceTransfer();
    }
  }

  private void writeBatch() {
    List<Response> responses = List.copyOf(batch);
    long byteCount = batchBytes;
    batch.clear();
    batchBytes = 0;
    writingBytes += byteCount;
    responses.forEach(response -> openInputs.remove(response.input()));
    writePartitions(
        index -> responses.stream().map(response -> response.data().selectRows(index)).toList(),
        () -> {
          responses.forEach(response -> context.fetcher().closeInput(response.input()));
          writingBytes -= byteCount;
        });
  }

  /**
   * Takes all rows from other runs on this worker, instead of from the sources.
   *
   * @param partitions for each partition, exactly the subscription's maps
   */
  void divideRuns(List<RetainedData> partitions) {
    missingMaps.clear();
    writePartitions(
        index -> List.of(partitions.get(index).data()),
        () -> partitions.forEach(RetainedData::releaseData));
  }

  /**
   * Writes one batch.
   *
   * @param pieces returns the blocks of a partition, which is counted from the subscription's first
   * @param releaseAction runs when all writes have ended
   */
  private void writePartitions(IntFunction<List<SliceData>> pieces, Runnable releaseAction) {
    writingBatchCount++;
    List<CompletableFuture<Void>> writes = new ArrayList<>();
    runs.getRunsByPartition()
        .forEach(
            (partition, target) ->
                writes.add(
                    context
                        .scatterPool()
                        .writePieces(
                            subscription,
                            partition,
                            target,
                            pieces.apply(partition - subscription.getPartitionStart()),
                            this::recordWrite)));
    var _ =
        CompletableFuture.allOf(writes.toArray(CompletableFuture<?>[]::new))
            .whenCompleteAsync(
                (_, failure) -> {
                  releaseAction.run();
                  finishBatch(failure);
                },
                context.services().eventLoop());
  }

  /** Runs on a scatter thread. */
  private void recordWrite() {
    if (isClosed) {
      throw new CancellationException();
    }
    hasProgressed = true;
  }

  private void finishBatch(@Nullable Throwable failure) {
    writingBatchCount--;
    if (failure != null) {
      failSubscription(String.valueOf(failure.getCause()));
    } else {
      advanceTransfer();
    }
  }

  /** Deletes the runs and reports that. The tasks then read the sources. */
  void failSubscription(String reason) {
    if (isClosed) {
      return;
    }
    logger.warn("{} are discarded: {}", describePartitions(), reason);
    state = State.FAILED;
    closeSubscriber();
    context.stateListener().accept(this);
  }

  /** Stops the transfer and deletes the runs that no task is reading. */
  void closeSubscriber() {
    isClosed = true;
    closeInputs();
    runs.releaseAll();
  }

  private String describePartitions() {
    return "Partitions %d to %d of stage %d of job %s"
        .formatted(
            subscription.getPartitionStart(),
            subscription.getPartitionEnd() - 1,
            subscription.getStage().getStageId(),
            subscription.getStage().getJobId());
  }

  private void closeInputs() {
    openInputs.forEach(context.fetcher()::closeInput);
    openInputs.clear();
    batch.clear();
  }
}
