package dev.keelson.worker.batch;

import dev.keelson.columnar.BackgroundThreads;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.MemoryBudget;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.BatchCommand;
import dev.keelson.protocol.control.BatchReport;
import dev.keelson.protocol.control.SliceHint;
import dev.keelson.protocol.control.StageDefinition;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.transport.ConnectionAcceptor;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.storage.spool.UploadSpool;
import dev.keelson.worker.runtime.DiskMonitor;
import dev.keelson.worker.runtime.EventLoop;
import dev.keelson.worker.runtime.WorkerServices;
import dev.keelson.worker.shuffle.BroadcastCache;
import dev.keelson.worker.shuffle.ExchangeInput;
import dev.keelson.worker.shuffle.OutputCopier;
import dev.keelson.worker.shuffle.OutputStore;
import dev.keelson.worker.shuffle.ShuffleFetcher;
import dev.keelson.worker.shuffle.ShuffleProxy;
import dev.keelson.worker.shuffle.ShuffleServer;
import dev.keelson.worker.shuffle.push.OwnedPartitions;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries out the leader's batch commands: it queues attempts, has their inputs fetched, runs them
 * by priority and reports the outcomes. Belongs to the event loop.
 */
public final class BatchRuntime implements AutoCloseable {

  private static final Logger logger = LoggerFactory.getLogger(BatchRuntime.class);
  private static final Duration COPY_TIMEOUT = Duration.ofHours(1);
  private static final int MAX_RUN_COUNT = 5;

  private final WorkerServices services;
  private final EventLoop deletionLoop = new EventLoop("worker-deletion");
  private final EventLoop localReadLoop = new EventLoop("worker-local-reads");
  private final int slotCount;
  private final OutputStore outputs;
  private final OutputCopier copier;
  private final ShuffleFetcher fetcher;
  private final BroadcastCache broadcasts;
  private final ShuffleProxy proxy;
  private final OwnedPartitions ownedPartitions;
  private final ShuffleServer server;
  private final InputPrefetcher prefetcher;
  private final TaskThreads threads;
  private final SlotPool slots;
  private final UploadSpool spool;
  private final BatchReporter reporter;
  private final DiskMonitor diskMonitor;
  private final Map<StageKey, StageRuntime> stages = new HashMap<>();
  private final Map<AttemptId, Attempt> attempts = new LinkedHashMap<>();
  private boolean isDispatchScheduled;
  private boolean isTimeSliceScheduled;
  private boolean haveInputsChanged;

  /**
   * Recovers the outputs in the worker's directory. {@code reportSender} runs on the event loop.
   */
  public BatchRuntime(
      WorkerServices services,
      int slotCount,
      MemoryBudget budget,
      Consumer<BatchReport> reportSender)
      throws IOException {
    this.services = services;
    this.slotCount = slotCount;
    reporter = new BatchReporter(services.workers(), services.eventLoop(), reportSender);
    outputs =
        new OutputStore(
            services.directory().resolve("shuffle"),
            services.incarnation(),
            budget,
            slotCount,
            deletionLoop,
            attempt -> services.eventLoop().execute(() -> handleLostOutput(attempt)));
    outputs.listResults().forEach(reporter::retainSinkResult);
    copier = new OutputCopier(outputs, services.connectorContext());
    // With more slots, a low priority would make stragglers on a machine that has several workers.
    BooleanSupplier sharesCore = () -> slotCount == 1 && services.memoryManager().hasStreamTasks();
    fetcher =
        new ShuffleFetcher(
            services,
            outputs,
            budget.getFetchBytes(),
            localReadLoop,
            deletionLoop,
            this::handleInputChange);
    broadcasts = new BroadcastCache(services, fetcher);
    proxy = new ShuffleProxy(services.eventLoop(), fetcher);
    ownedPartitions =
        new OwnedPartitions(
            services,
            fetcher,
            slotCount,
            budget,
            deletionLoop,
            sharesCore,
            status -> {
              reporter.reportSubscription(status);
              scheduleDispatch();
            });
    server = new ShuffleServer(outputs, broadcasts, proxy, ownedPartitions::readRuns);
    prefetcher = new InputPrefetcher(fetcher, broadcasts, ownedPartitions, slotCount);
    threads = new TaskThreads(services.eventLoop(), sharesCore);
    spool = new UploadSpool(services.temporaryDirectory(), slotCount, budget.getUploadSpoolBytes());
    slots = new SlotPool(slotCount, this::startRun);
    diskMonitor =
        new DiskMonitor(
            services.directory(),
            this::getDiskBytes,
            deletionLoop,
            usage ->
                services
                    .eventLoop()
                    .execute(
                        () ->
                            reportSender.accept(
                                BatchReport.newBuilder().setDiskUsage(usage).build())));
  }

  private long getDiskBytes() {
    return outputs.getStoredBytes()
        + broadcasts.getFileBytes()
        + spool.getDiskBytes()
        + ownedPartitions.getFileBytes();
  }

  public ConnectionAcceptor getShuffleAcceptor() {
    return server;
  }

  /** Returns the complete state, for a registration. */
  public BatchReport createState() {
    diskMonitor.requestReport();
    stages.values().forEach(stage -> stage.setExpectsCompletion(false));
    return reporter.createState(attempts.values(), outputs.listResults()).toBuilder()
        .addAllSubscriptions(ownedPartitions.listStatuses())
        .build();
  }

  public boolean hasWork() {
    return !attempts.isEmpty() || outputs.getStoredBytes() > 0;
  }

  /** Returns the shuffle bytes that the worker has sent and received. Thread-safe. */
  public long getTransferredBytes() {
    return server.getServedBytes() + fetcher.getFetchedBytes();
  }

  public void addMetrics(MetricsPage page) {
    page.addGauge("keelson_worker_attempts", "Unfinished batch attempts", attempts.size());
    page.addGauge(
        "keelson_worker_running_tasks",
        "Batch tasks that hold a slot",
        slots.getRunningTaskCount());
    page.addGauge(
        "keelson_worker_suspended_tasks",
        "Batch tasks that have yielded their slot to another job",
        slots.getSuspendedTaskCount());
    page.addGauge(
        "keelson_worker_blocked_attempts",
        "Attempts whose input no reachable worker has",
        attempts.values().stream()
            .filter(attempt -> attempt.findInput(ExchangeInput.State.BLOCKED) != null)
            .count());
    page.addGauge(
        "keelson_worker_abandoned_threads",
        "Task threads that ignore their termination",
        threads.getAbandonedCount());
    page.addGauge(
        "keelson_shuffle_stored_bytes", "Task outputs on the local disk", outputs.getStoredBytes());
    page.addCounter(
        "keelson_shuffle_fetched_bytes_total",
        "Bytes received from other workers",
        Map.of(),
        fetcher.getFetchedBytes());
    page.addCounter(
        "keelson_shuffle_served_bytes_total",
        "Bytes sent to other workers",
        Map.of(),
        server.getServedBytes());
    page.addCounter(
        "keelson_shuffle_requests_total",
        "Requests sent to other workers",
        Map.of(),
        fetcher.getRequestCount());
    page.addGauge(
        "keelson_worker_disk_bytes",
        "Task outputs, broadcasts and runs on the local disk",
        getDiskBytes());
    ownedPartitions.addMetrics(page);
  }

  public void handleCommand(BatchCommand command) {
    for (StageDefinition definition : command.getStagesList()) {
      stages
          .computeIfAbsent(
              definition.getStage(), _ -> new StageRuntime(definition, services.memoryManager()))
          .setExpectsCompletion(true);
      if (definition.getTaskCount() >= services.workers().getWorkerCount()) {
        fetcher.connectToAll();
      }
    }
    command.getSourcesList().forEach(fetcher::setSources);
    command.getCancellationsList().forEach(this::cancelAttempt);
    command.getApprovalsList().forEach(outputs::approveOutput);
    command.getRejectionsList().forEach(outputs::deleteOutput);
    if (command.getReleasesCount() > 0) {
      deleteStageData(Set.copyOf(command.getReleasesList())::contains);
    }
    command.getAssignmentsList().forEach(this::addAttempt);
    command.getCompletionsList().stream()
        .map(stages::get)
        .filter(Objects::nonNull)
        .forEach(StageRuntime::markFinished);
    ownedPartitions.handleCommand(command);
    if (command.getBroadcastEvictionsCount() > 0) {
      evictBroadcasts(command.getBroadcastEvictionsList());
    }
    dispatchAttempts();
  }

  private void evictBroadcasts(List<StageKey> producers) {
    Set<StageKey> unusedProducers = new HashSet<>(producers);
    for (Attempt attempt : attempts.values()) {
      attempt.broadcastInputs.values().forEach(input -> unusedProducers.remove(input.getStage()));
    }
    broadcasts.removeStages(unusedProducers::contains);
  }

  /** Stops the tasks of ended jobs and deletes all their local data. */
  public void removeJobs(Set<String> jobIds) {
    Predicate<StageKey> hasEnded = stage -> jobIds.contains(stage.getJobId());
    attempts.keySet().stream()
        .filter(id -> hasEnded.test(id.getStage()))
        .toList()
        .forEach(this::cancelAttempt);
    deleteStageData(hasEnded);
    stages.keySet().removeIf(hasEnded);
    fetcher.removeSources(hasEnded);
    reporter.removeJobs(jobIds);
    dispatchAttempts();
  }

  private void deleteStageData(Predicate<StageKey> condition) {
    outputs.deleteStages(condition);
    broadcasts.removeStages(condition);
    proxy.removeStages(condition);
    ownedPartitions.removeStages(condition);
    stages.forEach(
        (key, stage) -> {
          if (condition.test(key)) {
            stage.markFinished();
          }
        });
  }

  private void handleLostOutput(AttemptId attempt) {
    reporter.reportLostOutput(attempt);
    scheduleDispatch();
  }

  private void addAttempt(Assignment assignment) {
    AttemptId id = assignment.getAttempt();
    boolean isTask = assignment.getKind() == Assignment.Kind.COMPUTE;
    try {
      Attempt attempt =
          new Attempt(
              assignment,
              isTask
                  ? Objects.requireNonNull(stages.get(id.getStage()), "The stage is not defined")
                  : null);
      for (SliceHint hint : assignment.getSliceHintsList()) {
        attempt.hintedSources.put(
            hint.getNodeIndex(), services.workers().resolveIndexes(hint.getWorkerIndexesList()));
      }
      if (!isTask) {
        attempt.hintedSources.put(
            0, services.workers().resolveIndexes(assignment.getSourceWorkerIndexesList()));
      }
      prefetcher.estimateInputs(attempt);
      if (attempts.putIfAbsent(id, attempt) == null && attempt.stage != null) {
        attempt.stage.assignedTaskCount++;
        attempt.stage.unfinishedTaskCount++;
      }
    } catch (RuntimeException e) {
      reporter.reportFailure(id, FailureCodec.encodeFailure(e));
    }
  }

  private void cancelAttempt(AttemptId id) {
    Attempt attempt = attempts.get(id);
    if (attempt != null) {
      TaskChain chain = attempt.chain;
      removeAttempt(attempt);
      if (chain != null) {
        stopChain(chain);
      }
      if (attempt.run != null && (chain == null || attempt.equals(chain.getCurrentAttempt()))) {
        attempt.run.cancelRun();
      }
    }
  }

  private void removeAttempt(Attempt attempt) {
    attempts.remove(attempt.getId());
    attempt.timeline.logEnd(attempt.assignment);
    if (!attempt.isUploading) {
      leaveStage(attempt);
    }
  }

  private void leaveStage(Attempt attempt) {
    prefetcher.closeInputs(attempt);
    StageRuntime stage = attempt.stage;
    if (stage != null && --stage.unfinishedTaskCount == 0) {
      outputs.closePack(attempt.getId().getStage());
      stage.closeUnusedBuilds();
      reporter.reportHistograms(stage.takeHistograms());
    }
  }

  private void failAttempt(Attempt attempt, Failure failure) {
    logger.warn(
        "Task {} of stage {} of job {} failed with {}: {}",
        attempt.getId().getTaskIndex(),
        attempt.getId().getStage().getStageId(),
        attempt.getId().getStage().getJobId(),
        failure.getCode(),
        failure.getMessage());
    if (failure.getCode().equals(ErrorCode.LOCAL_DISK_FAILURE.name())) {
      ownedPartitions.failSubscriptions("a task could not write to the disk");
    }
    reporter.reportFailure(attempt.getId(), failure);
    removeAttempt(attempt);
  }

  private void handleInputChange() {
    haveInputsChanged = true;
    scheduleDispatch();
  }

  private void scheduleDispatch() {
    if (!isDispatchScheduled) {
      isDispatchScheduled = true;
      services
          .eventLoop()
          .execute(
              () -> {
                isDispatchScheduled = false;
                dispatchAttempts();
              });
    }
  }

  /** Starts every fetch and run that can start, and sends what there is to report. */
  private void dispatchAttempts() {
    if (haveInputsChanged) {
      haveInputsChanged = false;
      List.copyOf(attempts.values()).forEach(this::checkInputs);
    }
    List<Attempt> queue = new ArrayList<>(attempts.values());
    queue.removeIf(attempt -> attempt.isUploading);
    queue.sort(Comparator.comparingInt(attempt -> attempt.assignment.getPriority()));
    startRuns(queue);
    prefetcher.startFetching(queue, services.workers().getWorkerCount());
    startRuns(queue);
    attempts.values().forEach(reporter::updateStatus);
    reporter.sendReport();
  }

  private void checkInputs(Attempt attempt) {
    if (attempt.run != null || !attempt.hasOpenedInputs) {
      return;
    }
    attempt.updateInputStates(fetcher);
    ExchangeInput failedInput = attempt.findInput(ExchangeInput.State.FAILED);
    if (failedInput != null) {
      // The other attempts fetch a closed broadcast again, whereas they fail with a divided input.
      if (!failedInput.isDivided()) {
        fetcher.closeInput(failedInput);
      }
      failAttempt(
          attempt, FailureCodec.encodeFailure(Objects.requireNonNull(failedInput.getFailure())));
    } else if (attempt.findInput(ExchangeInput.State.CLOSED) != null) {
      prefetcher.openBroadcasts(attempt);
    } else if (attempt.stage == null && attempt.findInput(ExchangeInput.State.BLOCKED) != null) {
      failAttempt(
          attempt,
          FailureCodec.createFailure(
              ErrorCode.SERVICE_UNAVAILABLE,
              "None of the workers %s provides the output"
                  .formatted(attempt.hintedSources.get(0))));
    }
  }

  private void startRuns(List<Attempt> queue) {
    for (Attempt attempt : queue) {
      if (attempt.run == null) {
        attempt.isTiny = attempt.assignment.getPriority() == 0;
        attempt.benefitsFromReadAhead =
            attempt.stage != null && attempt.stage.benefitsFromReadAhead();
      }
    }
    slots.assignSlots(queue, System.nanoTime());
    ownedPartitions.setActiveJobs(slots.getJobIds());
    services.memoryManager().setJobWeights(slots.getMemoryWeights());
    if (!isTimeSliceScheduled && slots.isContended()) {
      isTimeSliceScheduled = true;
      services
          .eventLoop()
          .scheduleOnce(
              SlotPool.TIME_SLICE.dividedBy(2),
              () -> {
                isTimeSliceScheduled = false;
                dispatchAttempts();
              });
    }
  }

  /**
   * Starts {@code first}, which has a slot if it needs one, and the tasks that are to follow it.
   */
  private RunHandle startRun(Attempt first) {
    TaskChain chain =
        new TaskChain(
            TaskChain.selectAttempts(first, attempts.values(), slotCount), this::createBody);
    RunHandle run =
        threads.startRun(
            chain,
            first.stage == null ? COPY_TIMEOUT : getTimeout(first.stage),
            outcome -> finishRun(chain, outcome),
            this::discardOutcome);
    for (Attempt attempt : chain.getAttempts()) {
      attempt.run = run;
      attempt.chain = chain;
      attempt.slotOwner = first;
      attempt.timeline.recordStart();
    }
    if (chain.getAttempts().size() > 1) {
      services.eventLoop().scheduleOnce(TaskChain.MAX_DURATION, () -> stopChain(chain));
    }
    return run;
  }

  /** Finishes the attempts before the chain's current one, and queues those after it again. */
  private void stopChain(TaskChain chain) {
    List<AttemptOutcome.Succeeded> outcomes = chain.stopChain();
    if (!chain.equals(chain.getCurrentAttempt().chain)) {
      return;
    }
    for (int index = 0; index < chain.getAttempts().size(); index++) {
      Attempt attempt = chain.getAttempts().get(index);
      attempt.chain = null;
      if (index < outcomes.size()) {
        handleOutcome(attempt, outcomes.get(index));
      } else if (index > outcomes.size()) {
        attempt.run = null;
        Objects.requireNonNull(attempt.stage).releaseSharedBuilds();
      }
    }
    scheduleDispatch();
  }

  private AttemptBody createBody(Attempt attempt) {
    return attempt.stage == null ? createCopyBody(attempt) : createTaskBody(attempt, attempt.stage);
  }

  private AttemptBody createTaskBody(Attempt attempt, StageRuntime stage) {
    stage.lastInputBytes =
        attempt.ownedInputs.values().stream().mapToLong(ExchangeInput::getBytesPerTask).sum();
    return new TaskExecution(
        services,
        outputs,
        stage.getDefinition(),
        stage.hasManyTasks(services.workers().getWorkerCount()),
        stage.acquireSharedBuilds(),
        attempt,
        spool,
        new TaskExecution.SinkListener() {
          @Override
          public void handleLastWrites() {
            services.eventLoop().execute(() -> yieldSlot(attempt));
          }

          @Override
          public void handleUploads(AttemptOutcome.@Nullable Succeeded exchanges) {
            // The attempt's chain must have stopped before the task ends.
            BackgroundThreads.getResult(
                CompletableFuture.runAsync(
                    () -> startUploading(attempt, stage, exchanges), services.eventLoop()));
          }
        });
  }

  private void startUploading(
      Attempt attempt, StageRuntime stage, AttemptOutcome.@Nullable Succeeded exchanges) {
    if (attempt.chain != null) {
      stopChain(attempt.chain);
    }
    if (!attempt.equals(attempts.get(attempt.getId()))) {
      if (exchanges != null) {
        discardOutcome(exchanges);
      }
      return;
    }
    if (exchanges != null) {
      recordOutput(attempt, exchanges);
    }
    attempt.isUploading = true;
    stage.releaseSharedBuilds();
    leaveStage(attempt);
    RunHandle run = attempt.run;
    slots.releaseSlot(attempt.slotOwner, System.nanoTime());
    attempt.run = run;
    dispatchAttempts();
  }

  private void yieldSlot(Attempt attempt) {
    if (attempt.chain != null) {
      stopChain(attempt.chain);
    }
    attempt.slotOwner.awaitsStorage =
        attempt.slotOwner.run != null && attempts.containsKey(attempt.getId());
    dispatchAttempts();
  }

  private AttemptBody createCopyBody(Attempt attempt) {
    Assignment assignment = attempt.assignment;
    ExchangeInput input = attempt.ownedInputs.get(0);
    if (input != null) {
      return () -> AttemptOutcome.Succeeded.ofCopy(copier.storeReplica(assignment, input));
    }
    if (assignment.getKind() == Assignment.Kind.UPLOAD) {
      return () -> new AttemptOutcome.Succeeded(copier.uploadOutputs(assignment), null, Map.of());
    }
    return () -> AttemptOutcome.Succeeded.ofCopy(copier.downloadOutput(assignment));
  }

  private static Duration getTimeout(StageRuntime stage) {
    return BatchOptions.TASK_TIMEOUT.getValue(stage.getDefinition().getSettings());
  }

  private void finishRun(TaskChain chain, AttemptOutcome outcome) {
    if (!chain.getCurrentAttempt().isUploading) {
      slots.releaseSlot(chain.getAttempts().getFirst(), System.nanoTime());
    }
    stopChain(chain);
    Attempt attempt = chain.getCurrentAttempt();
    attempt.run = null;
    handleOutcome(attempt, outcome);
    scheduleDispatch();
  }

  private void handleOutcome(Attempt attempt, AttemptOutcome outcome) {
    attempt.runCount++;
    if (attempt.stage != null && !attempt.isUploading) {
      attempt.stage.releaseSharedBuilds();
    }
    if (!attempt.equals(attempts.get(attempt.getId()))) {
      discardOutcome(outcome);
    } else if (outcome instanceof AttemptOutcome.Succeeded success) {
      recordOutput(attempt, success);
      removeAttempt(attempt);
    } else if (outcome instanceof AttemptOutcome.Failed(Failure failure, boolean hasInvalidInput)) {
      if (hasInvalidInput && attempt.runCount < MAX_RUN_COUNT && !attempt.getInputs().isEmpty()) {
        logger.warn("Fetching the input of a task again: {}", failure.getMessage());
        prefetcher.refetchInputs(attempt);
      } else {
        failAttempt(attempt, failure);
      }
    }
  }

  private void recordOutput(Attempt attempt, AttemptOutcome.Succeeded success) {
    if (success.output() != null) {
      outputs.addOutput(success.output());
    }
    if (attempt.stage != null) {
      attempt.stage.recordRunTime(success.result().getRunTimeMicros());
      attempt.stage.addHistograms(success.histograms());
    }
    reporter.reportResult(success.result());
    attempt.timeline.recordResult(success.result());
  }

  private void discardOutcome(AttemptOutcome outcome) {
    if (outcome instanceof AttemptOutcome.Succeeded success && success.output() != null) {
      outputs.discardOutput(success.output());
    }
  }

  /** Stops the tasks. The event loop must be closed already. */
  @Override
  public void close() {
    threads.close();
    attempts.values().forEach(prefetcher::closeInputs);
    broadcasts.removeStages(_ -> true);
    proxy.removeStages(_ -> true);
    ownedPartitions.close();
    localReadLoop.close();
    deletionLoop.close();
    outputs.close();
  }
}
