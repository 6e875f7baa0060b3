package dev.keelson.master.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.membership.WorkerSpecificErrors;
import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.master.stream.StreamAction.SendCommand;
import dev.keelson.master.stream.WorkerPool.Health;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Backfill;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.control.VisiblePositions;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one stream job. It has at most one execution, which it starts, or adopts
 * from an earlier leader, and ends after a failure.
 *
 * <pre>
 * ADOPTING  -> RESTORING  a worker reports a running execution, or the adoption timeout passes
 * WAITING   -> RESTORING  the restart delay has passed, and a worker is usable
 * RESTORING -> RUNNING    every task has restored its state
 * RESTORING, RUNNING -> WAITING  a failure, a relocation, a change of parallelism, or the job's end
 * ADOPTING, WAITING  -> BACKFILLING  the last checkpoint begins large version ranges
 * BACKFILLING -> WAITING  the backfill has failed, or its checkpoint is decided
 * ADOPTING, WAITING, BACKFILLING -> ENDED  the job has failed or stopped, and no decision is pending
 * </pre>
 *
 * <p>Invariant: the execution is a continuation of the last decided checkpoint. No execution starts
 * while a decision is pending; otherwise it would repeat input that the sinks are about to get.
 */
final class StreamJob {
  /** How long a new leader waits for the workers of a running execution to register. */
  static final long ADOPTION_TIMEOUT_MILLIS = 3000;

  /** How long a worker whose control connection ended has to register again. */
  private static final long RECONNECTION_TIMEOUT_MILLIS = 200;

  /** After this time a drain gives up the checkpoint that its worker may be blocking. */
  private static final long DRAIN_TIMEOUT_MILLIS = 30_000;

  /** The same for a slow worker, on which a checkpoint can take many intervals. */
  private static final long SLOW_DRAIN_TIMEOUT_MILLIS = 1000;

  /** A job whose lag exceeds its checkpoint interval by this much may have a slow worker. */
  private static final long LAG_TOLERANCE_MILLIS = 1000;

  /** After this time a stop gives up its last checkpoint. */
  private static final long STOP_TIMEOUT_MILLIS = 30_000;

  /** A reader that is further behind than this, and than two intervals, is a wait cause. */
  private static final long MIN_REPORTED_UNREAD_AGE_MILLIS = 5000;

  private enum State {
    ADOPTING,
    WAITING,
    RESTORING,
    RUNNING,
    BACKFILLING,
    ENDED;

    boolean canTransitionTo(State next) {
      return switch (this) {
        case ADOPTING, WAITING -> next == RESTORING || next == BACKFILLING || next == ENDED;
        case BACKFILLING -> next == WAITING || next == ENDED;
        case RESTORING -> next == RUNNING || next == WAITING;
        case RUNNING -> next == WAITING;
        case ENDED -> false;
      };
    }
  }

  private final StreamJobDefinition definition;
  private final StreamSettings settings;
  private final long epoch;

  private final WorkerPool workers;
  private final Consumer<StreamAction> actions;
  private final CheckpointCoordinator checkpoints;
  private final ParallelismPolicy parallelismPolicy;
  private final RestartPolicy restartPolicy;
  private final ReaderRelocationPolicy readerRelocationPolicy = new ReaderRelocationPolicy();
  private final BrokenPathPolicy brokenPathPolicy = new BrokenPathPolicy();
  private final RebalancePolicy rebalancePolicy = new RebalancePolicy();
  private final DamagePolicy damagePolicy = new DamagePolicy();
  private final SpareWarmer spareWarmer;
  private final SourceProgress sourceProgress;
  private final long adoptionDeadlineMillis;

  private State state;

  /** Not null exactly in the states RESTORING and RUNNING. */
  private @Nullable Execution execution;

  private StreamPlacement lastPlacement = StreamPlacement.getDefaultInstance();

  // The workers that had a problem with a disk, mount or server since the last stable execution.
  private final Set<String> avoidedWorkerIds = new HashSet<>();

  // The workers of the executions since the last progress, including the one that made it.
  private final Set<String> usedWorkerIds = new HashSet<>();

  private StreamFailures loggedFailures;
  private long executionCount;
  private long startTimeMillis;

  private boolean isThrottled;

  private long stopDeadlineMillis = Long.MAX_VALUE;
  private long finalCheckpointId = Long.MAX_VALUE;

  /** The checkpoint after which the execution leaves a draining worker, or -1. */
  private long drainCheckpointId = -1;

  /** The job runs no execution after its next checkpoint. A new leader does not know this. */
  private boolean isSuspending;

  /** Null while the job may not start a backfill. */
  private @Nullable BackfillPolicy backfillPolicy;

  private boolean isBackfillDue;

  private @Nullable Failure failure;

  private @Nullable String lastRestartCause;

  StreamJob(
      StreamJobDefinition definition,
      PublicationMonitor publications,
      long epoch,
      WorkerPool workers,
      Consumer<StreamAction> actions,
      long nowMillis) {
    this.definition = definition;
    this.settings = definition.plan().getStream().getSettings();
    this.epoch = epoch;

    this.workers = workers;
    this.actions = actions;
    this.restartPolicy = new RestartPolicy(definition.failures(), nowMillis);
    this.loggedFailures = definition.failures();
    usedWorkerIds.addAll(loggedFailures.getSilencedWorkerIdsList());
    this.spareWarmer = new SpareWarmer(workers, actions);
    this.sourceProgress = new SourceProgress(definition);
    this.checkpoints = new CheckpointCoordinator(definition, publications, nowMillis);
    checkpoints.getProgress().restoreRestartCount(loggedFailures.getRestartCount());
    this.parallelismPolicy =
        new ParallelismPolicy(settings, definition.checkpoint().getParallelism());
    this.state = definition.isRecovered() ? State.ADOPTING : State.WAITING;
    this.adoptionDeadlineMillis = nowMillis + ADOPTION_TIMEOUT_MILLIS;
    this.startTimeMillis = definition.isRecovered() ? adoptionDeadlineMillis : nowMillis;
  }

  boolean hasEnded() {
    return state == State.ENDED;
  }

  private void transitionTo(State next) {
    if (!state.canTransitionTo(next)) {
      throw new IllegalStateException(
          "Stream job %s cannot go from %s to %s".formatted(definition.jobId(), state, next));
    }
    state = next;
  }

  void enableBackfills(boolean isBackfillInherited) {
    backfillPolicy = new BackfillPolicy(definition.plan());
    if (isBackfillInherited) {
      transitionTo(State.BACKFILLING);
    } else {
      isBackfillDue =
          checkpoints.isIdle() && backfillPolicy.isBackfillDue(checkpoints.getCheckpoint());
    }
  }

  /** A checkpoint that the sinks have yet to accept delays the backfill as it delays a barrier. */
  private void startBackfill() {
    if (checkpoints.isSinkBehind()) {
      return;
    }
    cancelExecution();
    isBackfillDue = false;
    transitionTo(State.BACKFILLING);
    StreamCommand.Builder command = createDeploymentCommand(StreamPlacement.getDefaultInstance());
    actions.accept(
        new StreamAction.StartBackfill(
            definition.jobId(),
            Backfill.newBuilder()
                .setExecution(command.getExecution())
                .setDeployment(command.getDeployment())
                .setBarrier(createBarrierCommand().getBarrier())
                .build()));
  }

  void completeBackfill(ExecutionId id, List<TaskSnapshot> snapshots, long nowMillis) {
    actions.accept(checkpoints.completeBackfill(id, snapshots, nowMillis));
  }

  /**
   * Stream tasks outlast an outage or a lack of resources, so they read the ranges after such a
   * failure.
   */
  void failBackfill(Failure cause, long nowMillis) {
    endBackfill(nowMillis);
    switch (FailureCodec.getErrorCode(cause).getCategory()) {
      case REQUEST, DATA, INTERNAL -> {
        if (DamagePolicy.isDamage(cause, checkpoints.getCheckpoint())) {
          restartExecution("the backfill failed: " + cause.getMessage(), nowMillis);
        } else {
          failure = cause;
        }
      }
      case EXTERNAL, RESOURCE ->
          restartExecution("the backfill failed: " + cause.getMessage(), nowMillis);
    }
  }

  private void endBackfill(long nowMillis) {
    transitionTo(State.WAITING);
    startTimeMillis = nowMillis;
    actions.accept(new StreamAction.EndBackfill(definition.jobId()));
  }

  void requestStop(long nowMillis) {
    if (!isStopping()) {
      stopDeadlineMillis = nowMillis + STOP_TIMEOUT_MILLIS;
    }
  }

  /** Returns false if the job is already stopping or suspending. */
  boolean trySuspend() {
    if (isStopping() || isSuspending || checkpoints.getCheckpoint().hasReplay()) {
      return false;
    }
    isSuspending = true;
    return true;
  }

  /** Returns whether the job has no tasks, and decides nothing until {@link #endSuspension}. */
  boolean isSuspended() {
    return isSuspending && !isStopping() && state == State.WAITING && hasFinalCheckpoint();
  }

  void endSuspension() {
    isSuspending = false;
    if (!isStopping()) {
      finalCheckpointId = Long.MAX_VALUE;
    }
  }

  private boolean hasFinalCheckpoint() {
    return checkpoints.getCheckpoint().getCheckpointId() >= finalCheckpointId;
  }

  void handleRegistration(WorkerDescriptor worker, List<StreamReport> streamState, long nowMillis) {
    String workerId = worker.getWorkerId();
    StreamReport report =
        streamState.stream()
            .filter(candidate -> candidate.getExecution().getJobId().equals(definition.jobId()))
            .findFirst()
            .orElse(null);
    if (report != null && state == State.ADOPTING && continuesCheckpoint(report)) {
      adoptExecution(workerId, report, nowMillis);
    }
    Execution current = execution;
    if (report != null && current != null && report.getExecution().equals(current.getId())) {
      // The commands since the previous connection ended are lost.
      sendCommand(workerId, current, StreamCommand.newBuilder().setIsThrottled(isThrottled));
      sendCommand(
          workerId,
          current,
          checkpoints.isIdle()
              ? StreamCommand.newBuilder().setRecordLimit(checkpoints.getRecordLimit())
              : createBarrierCommand());
      handleReport(workerId, report, nowMillis);
      return;
    }
    if (report != null) {
      // These tasks of an earlier leader can still crash the worker.
      usedWorkerIds.add(workerId);
      actions.accept(Execution.createCancellation(workerId, report.getExecution()));
    }
    if (current != null && current.getWorkerIds().contains(workerId)) {
      // A worker that restarted is counted as a crash instead.
      checkWorkers(current, nowMillis);
      if (execution != null) {
        restartExecution("worker %s does not have its tasks".formatted(workerId), nowMillis);
      }
    }
  }

  private void adoptExecution(String workerId, StreamReport report, long nowMillis) {
    setExecution(report.getExecution(), report.getPlacement());
    // A worker that registered earlier with this execution would have caused the adoption.
    report.getPlacement().getSlotsList().stream()
        .filter(slot -> !slot.getWorkerId().equals(workerId))
        .filter(slot -> workers.getHealth(slot) != Health.UNREGISTERED)
        .findFirst()
        .ifPresent(
            slot ->
                restartExecution(
                    "worker %s does not have its tasks".formatted(slot.getWorkerId()), nowMillis));
  }

  private boolean continuesCheckpoint(StreamReport report) {
    StreamCheckpoint checkpoint = checkpoints.getCheckpoint();
    // Tasks are further ahead only if the log has lost decisions, and they cannot go back.
    if (report.getSnapshotsList().stream()
        .anyMatch(snapshot -> snapshot.getCheckpointId() > checkpoints.getNextCheckpointId())) {
      return false;
    }
    return (report.getExecution().equals(checkpoint.getExecution())
            && !checkpoint.getNeedsNewExecution())
        || report.getRestoredCheckpointId() == checkpoint.getCheckpointId();
  }

  void handleReport(String workerId, StreamReport report, long nowMillis) {
    if (execution == null || !execution.getId().equals(report.getExecution())) {
      return;
    }
    execution.addReport(report);
    if (report.hasFailure()) {
      ErrorCode code = FailureCodec.getErrorCode(report.getFailure());
      if (code == ErrorCode.LOCAL_DISK_FAILURE || WorkerSpecificErrors.includesCode(code)) {
        avoidWorker(workerId);
      } else if (code == ErrorCode.OPERATION_STALLED) {
        restartPolicy.recordStall();
        avoidWorker(workerId);
      } else if (!report.getUnreachableWorkerId().isEmpty()) {
        brokenPathPolicy.recordBrokenPath(
            workerId,
            report.getUnreachableWorkerId(),
            lastPlacement.getSlotsCount(),
            workers,
            nowMillis);
      } else if (code == ErrorCode.SERVICE_UNAVAILABLE
          && restartPolicy.recordOutage(checkpoints.getCollectionMillis(nowMillis), nowMillis)) {
        // The server may be unreachable from this worker only.
        avoidWorker(workerId);
      }
      if (!damagePolicy.recordFailure(report.getFailure(), checkpoints.getCheckpoint())) {
        failure =
            restartPolicy
                .recordTaskFailure(report.getFailure(), workers.getWorkerCount(), nowMillis)
                .orElse(null);
      }
      restartExecution(
          "a task on worker %s failed: %s".formatted(workerId, report.getFailure().getMessage()),
          nowMillis);
    } else if (Math.min(
                report.getStorageSilenceMillis(), checkpoints.getCollectionMillis(nowMillis))
            >= restartPolicy.getStorageTimeoutMillis()
        && workers.hasUsableWorkerOutside(Set.of(workerId))) {
      restartPolicy.recordStorageTimeout();
      avoidWorker(workerId);
      restartExecution("the storage does not answer worker " + workerId, nowMillis);
    }
  }

  private void avoidWorker(String workerId) {
    avoidedWorkerIds.add(workerId);
    if (!workers.hasUsableWorkerOutside(avoidedWorkerIds)) {
      avoidedWorkerIds.retainAll(Set.of(workerId));
    }
  }

  void handleWorkerLoss(String workerId) {
    restartPolicy.recordLoss(workerId).ifPresent(cause -> failure = cause);
  }

  /** Handles any worker that has exited without notice, or has become LOST in silence. */
  void handleWorkerCrash(WorkerDescriptor worker) {
    if (!usedWorkerIds.contains(worker.getWorkerId()) && !spareWarmer.isWarm(worker)) {
      restartPolicy.recordUnrelatedCrash(workers.getWorkerCount());
    }
  }

  void handleDecision(long checkpointId, long nowMillis) {
    if (checkpoints.handleDecision(checkpointId, nowMillis)) {
      recordProgress(nowMillis);
    }
    sourceProgress.recordDecision(checkpoints.getCheckpoint());
    if (state == State.BACKFILLING) {
      endBackfill(nowMillis);
    }
    isBackfillDue =
        backfillPolicy != null && backfillPolicy.isBackfillDue(checkpoints.getCheckpoint());
  }

  void handleRestore(StreamCheckpoint checkpoint, long nowMillis) {
    if (!checkpoints.isRestoring()) {
      recordProgress(nowMillis);
    }
    checkpoints.handleRestore(checkpoint);
    if (checkpoint.getNeedsNewExecution()) {
      cancelExecution();
    }
  }

  private void recordProgress(long nowMillis) {
    if (execution != null) {
      usedWorkerIds.retainAll(Set.copyOf(execution.getWorkerIds()));
    }
    if (restartPolicy.recordProgress(nowMillis)) {
      avoidedWorkerIds.clear();
    }
    damagePolicy.recordProgress();
  }

  void handlePublication(long checkpointId, long nowMillis) {
    checkpoints.handlePublication(checkpointId, nowMillis);
    for (VisiblePositions positions : sourceProgress.takeVisiblePositions(checkpointId)) {
      // The last checkpoint of a stopped job is published after its execution has ended.
      StreamCommand.Builder command = StreamCommand.newBuilder().setVisiblePositions(positions);
      command.getExecutionBuilder().setJobId(definition.jobId());
      lastPlacement.getSlotsList().stream()
          .limit(1)
          .forEach(slot -> actions.accept(new SendCommand(slot.getWorkerId(), command.build())));
    }
  }

  void advanceTime(long nowMillis) {
    checkpoints.recordTick(nowMillis);
    if (execution != null) {
      checkWorkers(execution, nowMillis);
    }
    updateFailures(nowMillis);
    if (failure != null || isReadyToStop(nowMillis) || isComplete()) {
      endJob();
    } else if (isSuspending && hasFinalCheckpoint()) {
      cancelExecution();
    } else if (isBackfillDue
        && !damagePolicy.needsRestore()
        && checkpoints.isIdle()
        && !isStopping()
        && !isSuspending) {
      startBackfill();
    } else if (execution != null) {
      advanceCheckpoint(execution, nowMillis);
    } else if (damagePolicy.needsRestore()) {
      if (!checkpoints.isDeciding() && isPublished()) {
        checkpoints.startRestore();
        actions.accept(
            new StreamAction.RestoreState(
                definition.jobId(), checkpoints.getCheckpoint(), damagePolicy.takeCause()));
      }
    } else if (state != State.BACKFILLING
        && !checkpoints.isDeciding()
        && nowMillis >= startTimeMillis) {
      startExecution(nowMillis);
    }
  }

  private void updateFailures(long nowMillis) {
    // A worker that went silent under an earlier leader never becomes LOST under this one.
    if (nowMillis - adoptionDeadlineMillis > MembershipSettings.DEFAULT.lostTimeoutMillis()) {
      loggedFailures.getSilencedWorkerIdsList().stream()
          .filter(workerId -> !workers.isRegistered(workerId))
          .forEach(this::handleWorkerLoss);
    }
    StreamFailures failures =
        restartPolicy.getFailures().toBuilder()
            .setRestartCount(checkpoints.getProgress().getRestartCount())
            .build();
    if (!failures.equals(loggedFailures)) {
      loggedFailures = failures;
      actions.accept(new StreamAction.LogFailures(definition.jobId(), failures));
    }
  }

  void cancelExecution() {
    if (execution != null) {
      broadcastCommand(execution, StreamCommand.newBuilder().setIsCancelled(true));
      workers.releaseSlots(execution.getPlacement());
      execution = null;
      transitionTo(State.WAITING);
    }
    spareWarmer.cancelWarmUp();
    checkpoints.abortBarrier();
    drainCheckpointId = -1;
    isThrottled = false;
  }

  private boolean isStopping() {
    return stopDeadlineMillis != Long.MAX_VALUE;
  }

  private boolean isReadyToStop(long nowMillis) {
    return isStopping()
        && (hasFinalCheckpoint()
            || nowMillis >= stopDeadlineMillis
            || state == State.WAITING
            || state == State.BACKFILLING);
  }

  /**
   * Returns whether the job fills or refreshes a view, and has read all that its inputs had at its
   * submission.
   */
  private boolean isComplete() {
    StreamCheckpoint checkpoint = checkpoints.getCheckpoint();
    return endsWhenCaughtUp()
        && checkpoint.getIsCaughtUp()
        && checkpoint.getExecution().getJobId().equals(definition.jobId());
  }

  private boolean endsWhenCaughtUp() {
    return definition.plan().hasViewJob() && !definition.plan().getViewJob().hasFreshnessMillis();
  }

  private void endJob() {
    cancelExecution();
    if (checkpoints.isDeciding()) {
      return;
    }
    if (failure != null) {
      actions.accept(new StreamAction.FailJob(definition.jobId(), failure));
      transitionTo(State.ENDED);
    } else if (isPublished()) {
      actions.accept(
          isComplete()
              ? new StreamAction.CompleteJob(definition.jobId())
              : new StreamAction.StopJob(definition.jobId()));
      transitionTo(State.ENDED);
    }
  }

  private boolean isPublished() {
    return checkpoints.getPublishedCheckpointId() >= checkpoints.getCheckpoint().getCheckpointId();
  }

  private void startExecution(long nowMillis) {
    int usableSlotCount = workers.getUsableSlotCount();
    if (usableSlotCount == 0) {
      return;
    }
    int slotCount = parallelismPolicy.chooseSlotCount(usableSlotCount);
    StreamPlacement placement =
        workers.choosePlacement(
            slotCount, lastPlacement, listAvoidedWorkerIdSets(nowMillis), spareWarmer::isWarm);
    StreamCommand.Builder command = createDeploymentCommand(placement);
    broadcastCommand(setExecution(command.getExecution(), placement), command);
  }

  private List<Set<String>> listAvoidedWorkerIdSets(long nowMillis) {
    return List.of(
        avoidedWorkerIds,
        readerRelocationPolicy.getAvoidedWorkerIds(),
        brokenPathPolicy.listAvoidedWorkerIds(workers, nowMillis));
  }

  private StreamCommand.Builder createDeploymentCommand(StreamPlacement placement) {
    ExecutionId id =
        ExecutionId.newBuilder()
            .setJobId(definition.jobId())
            .setEpoch(epoch)
            .setSequenceNumber(++executionCount)
            .build();
    return StreamCommand.newBuilder()
        .setExecution(id)
        .setDeployment(
            checkpoints
                .createDeployment(id)
                .setSettings(definition.plan().getSettings())
                .setPlan(definition.plan().getStream())
                .setStallCount(restartPolicy.getStallCount())
                .setPlacement(placement));
  }

  private Execution setExecution(ExecutionId id, StreamPlacement placement) {
    execution = new Execution(id, new StreamTopology(definition.plan().getStream(), placement));
    workers.reserveSlots(placement);
    lastPlacement = placement;
    usedWorkerIds.addAll(execution.getWorkerIds());
    transitionTo(State.RESTORING);
    return execution;
  }

  private void restartExecution(String cause, long nowMillis) {
    cancelExecution();
    checkpoints.getProgress().recordRestart();
    lastRestartCause = cause;
    startTimeMillis = nowMillis + restartPolicy.recordRestart(nowMillis);
  }

  /** Ends the execution if one of its workers has been unusable for too long. */
  private void checkWorkers(Execution current, long nowMillis) {
    for (StreamPlacement.Slot slot : current.getPlacement().getSlotsList()) {
      Health health = workers.getHealth(slot);
      if (!requiresRestart(slot, health, nowMillis)) {
        if ((health == Health.DRAINING || health == Health.SLOW)
            && workers.getUsableSlotCount() > 0) {
          drainCheckpointId = checkpoints.getNextCheckpointId();
        }
        continue;
      }
      restartPolicy.recordWorkerShare(current.getWorkerIds().size(), workers.getWorkerCount());
      if (health == Health.SUSPECT) {
        restartPolicy.recordRelocation(slot.getWorkerId(), !checkpoints.isSinkBehind(), nowMillis);
      } else if (!checkpoints.isSinkBehind()
          && (health == Health.DISCONNECTED || health == Health.RESTARTED)) {
        failure = restartPolicy.recordCrash(slot.getWorkerId()).orElse(null);
      }
      restartExecution("worker %s is %s".formatted(slot.getWorkerId(), health), nowMillis);
      return;
    }
  }

  private boolean requiresRestart(StreamPlacement.Slot slot, Health health, long nowMillis) {
    long durationMillis = nowMillis - workers.getUnhealthySinceMillis(slot);
    return switch (health) {
      case HEALTHY -> false;
      case RESTARTED, STOPPED -> true;
      case UNREGISTERED -> nowMillis >= adoptionDeadlineMillis;
      case DISCONNECTED -> durationMillis >= RECONNECTION_TIMEOUT_MILLIS;
      case SUSPECT ->
          durationMillis >= restartPolicy.getRelocationDelayMillis()
              && workers.getUsableSlotCount() > 0;
      case DRAINING -> isReadyToDrain(DRAIN_TIMEOUT_MILLIS, nowMillis);
      case SLOW -> isReadyToDrain(SLOW_DRAIN_TIMEOUT_MILLIS, nowMillis);
    };
  }

  /** Without a checkpoint, the next execution would repeat up to half an interval of input. */
  private boolean isReadyToDrain(long timeoutMillis, long nowMillis) {
    if (workers.getUsableSlotCount() == 0) {
      return false;
    }
    return checkpoints.isIdle()
        ? state != State.RUNNING
            || checkpoints.isSinkBehind()
            || checkpoints.getCheckpoint().getCheckpointId() == drainCheckpointId
        : checkpoints.getCollectionMillis(nowMillis) >= timeoutMillis;
  }

  private void advanceCheckpoint(Execution current, long nowMillis) {
    if (!current.isRunning()) {
      return;
    }
    if (state == State.RESTORING) {
      transitionTo(State.RUNNING);
      checkpoints.handleExecutionStart(restartPolicy.hasRepeatedCrashes(), nowMillis);
      parallelismPolicy.handleExecutionStart(nowMillis);
      spareWarmer.handleExecutionStart(current.getPlacement(), nowMillis);
    }
    // A warm-up could crash its worker on a record that the tasks do not reach while they wait.
    if (!checkpoints.isSinkBehind()) {
      spareWarmer.advanceTime(current, this::createDeploymentCommand, nowMillis);
    }
    checkpoints
        .sampleIntake(current, nowMillis)
        .ifPresent(
            limit -> broadcastCommand(current, StreamCommand.newBuilder().setRecordLimit(limit)));
    if (checkpoints.isIdle()
        && !checkpoints.isSinkBehind()
        && (isStopping()
            || isSuspending
            || drainCheckpointId == checkpoints.getNextCheckpointId()
            || checkpoints.isBarrierDue(nowMillis))) {
      checkpoints.startBarrier(nowMillis);
      broadcastCommand(current, createBarrierCommand());
      if (isStopping() || isSuspending) {
        finalCheckpointId = checkpoints.getNextCheckpointId();
      }
    }
    if (isThrottled != checkpoints.isCheckpointSlow(nowMillis)) {
      isThrottled = !isThrottled;
      broadcastCommand(current, StreamCommand.newBuilder().setIsThrottled(isThrottled));
    }
    Optional<DecideCheckpoint> decision = checkpoints.completeCheckpoint(current, nowMillis);
    if (isThrottled || (decision.isPresent() && describeWait().isPresent())) {
      parallelismPolicy.recordWait(nowMillis);
    }
    decision.ifPresent(actions);
    if (decision.isPresent() && !isStopping() && !checkpoints.getCheckpoint().hasReplay()) {
      checkPlacement(current, nowMillis);
    }
  }

  /** Runs right after a checkpoint, when a new execution repeats the least input. */
  private void checkPlacement(Execution current, long nowMillis) {
    Optional<String> relocationCause =
        readerRelocationPolicy.checkReaders(current, workers, nowMillis);
    if (relocationCause.isPresent()) {
      restartExecution(relocationCause.get(), nowMillis);
    } else if (parallelismPolicy.sampleLoad(current, workers.getUsableSlotCount(), nowMillis)
        || rebalancePolicy.sampleBalance(
            isImbalanced(current.getPlacement(), nowMillis), nowMillis)) {
      cancelExecution();
    }
  }

  /** Returns whether the job lacks slots that other workers have free. */
  private boolean isImbalanced(StreamPlacement placement, long nowMillis) {
    return (workers.isOvercommitted(placement)
            || placement.getSlotsCount()
                < parallelismPolicy.chooseSlotCount(workers.getUsableSlotCount()))
        && workers.hasFreeSlotOutside(listAvoidedWorkerIdSets(nowMillis));
  }

  private StreamCommand.Builder createBarrierCommand() {
    return StreamCommand.newBuilder()
        .setBarrier(
            checkpoints.createBarrier().toBuilder().setEndsWhenCaughtUp(endsWhenCaughtUp()));
  }

  private void broadcastCommand(Execution target, StreamCommand.Builder command) {
    target.getWorkerIds().forEach(workerId -> sendCommand(workerId, target, command));
  }

  private void sendCommand(String workerId, Execution target, StreamCommand.Builder command) {
    actions.accept(new SendCommand(workerId, command.setExecution(target.getId()).build()));
  }

  List<String> listLaggingWorkerIds(long nowMillis) {
    return execution != null
            && checkpoints.getProgress().getLagMillis(nowMillis)
                > settings.getCheckpointIntervalMillis() + LAG_TOLERANCE_MILLIS
            && !isCatchingUpAtFullSpeed(execution, nowMillis)
        ? execution.getWorkerIds()
        : List.of();
  }

  /** A probe would take CPU time from such a job, and find nothing. */
  private boolean isCatchingUpAtFullSpeed(Execution current, long nowMillis) {
    return checkpoints.getProgress().isCatchingUp()
        && !checkpoints.isCheckpointSlow(nowMillis)
        && ParallelismPolicy.areAllSlotsBusy(
            current.getStatuses(), current.getPlacement().getSlotsCount());
  }

  StreamJobStatus getStatus(long nowMillis) {
    StreamCheckpoint checkpoint = ReplayRules.getVisibleCheckpoint(checkpoints.getCheckpoint());
    return new StreamJobStatus(
        lastPlacement.getSlotsCount(),
        execution == null ? List.of() : execution.getWorkerIds(),
        checkpoint.getCheckpointId(),
        checkpoints.getPublishedCheckpointId(),
        checkpoint.getRecordCount(),
        checkpoint.getDeadLetterCount(),
        execution == null && state != State.ADOPTING
            ? OptionalDouble.of(0)
            : checkpoints.getProgress().getRecordsPerSecond(nowMillis),
        getBacklogRecordCount(nowMillis),
        execution == null ? 0 : execution.getUnreachableReaderCount(),
        CheckpointAssembler.listStateFiles(checkpoint).values().stream()
            .mapToLong(Long::longValue)
            .sum(),
        sourceProgress.listPartitions(checkpoint),
        checkpoints.getLastDurationMillis(),
        checkpoints.getProgress().getLagMillis(nowMillis),
        checkpoints.getProgress().getRestartCount(),
        isThrottled,
        describeWait().orElse(null),
        lastRestartCause);
  }

  private OptionalLong getBacklogRecordCount(long nowMillis) {
    OptionalLong count =
        execution == null ? OptionalLong.empty() : execution.getBacklogRecordCount();
    // The readers of a stalled job can go on reading events that no checkpoint covers.
    return checkpoints.getProgress().isStalled(nowMillis) && count.equals(OptionalLong.of(0))
        ? OptionalLong.empty()
        : count;
  }

  private Optional<String> describeWait() {
    if (state == State.BACKFILLING) {
      return Optional.of("reading its input with batch tasks");
    }
    if (checkpoints.isRestoring()) {
      return Optional.of("restoring the checkpoint's files because " + lastRestartCause);
    }
    if (execution != null && checkpoints.getCheckpoint().hasReplay()) {
      return Optional.of(
          "replaying the input since a savepoint, at event "
              + checkpoints.getCheckpoint().getRecordCount());
    }
    if (execution == null) {
      if (state == State.ADOPTING) {
        return Optional.of("waiting for the workers to register with the new leader");
      }
      return Optional.of(
          workers.getUsableSlotCount() == 0
              ? "waiting for a worker"
              : lastRestartCause == null ? "starting" : "restarting because " + lastRestartCause);
    }
    if (!execution.isRunning()) {
      return execution.describeRestoringTask().map(task -> "waiting for the restore of " + task);
    }
    return isThrottled
        ? Optional.of(checkpoints.describeWait(execution))
        : execution
            .findSourceWaitCause(
                Math.max(
                    MIN_REPORTED_UNREAD_AGE_MILLIS, 2 * settings.getCheckpointIntervalMillis()))
            .or(checkpoints::describeHeldChanges);
  }
}
