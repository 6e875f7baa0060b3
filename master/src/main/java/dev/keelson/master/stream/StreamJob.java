package dev.keelson.master.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.master.stream.StreamAction.SendCommand;
import dev.keelson.master.stream.WorkerPool.Health;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.StreamTopology;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamCommand;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.StreamPlacement;
import dev.keelson.protocol.control.StreamReport;
import dev.keelson.protocol.control.TaskSnapshot;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.StreamSettings;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The state machine of one stream job. It has at most one execution, which it starts, or adopts
 * from an earlier leader, and ends after a failure.
 *
 * <p>Invariant: the execution is a continuation of the last decided checkpoint. No execution starts
 * while a decision is pending; otherwise it would repeat input that the sinks are about to get.
 */
final class StreamJob {
  /** How long a new leader waits for the workers of a running execution to register. */
  static final long ADOPTION_TIMEOUT_MILLIS = 3000;

  /** How long a worker whose control connection ended has to register again. */
  private static final long RECONNECTION_TIMEOUT_MILLIS = 200;

  /** After this time a stop gives up its last checkpoint. */
  private static final long STOP_TIMEOUT_MILLIS = 30_000;

  private static final long MIN_SLOW_CHECKPOINT_MILLIS = 3000;

  /** A checkpoint may overlap the publication of its predecessor, but of no earlier one. */
  private static final int MAX_UNPUBLISHED_CHECKPOINT_COUNT = 2;

  private final StreamJobDefinition definition;
  private final StreamSettings settings;
  private final long epoch;
  private final WorkerPool workers;
  private final Consumer<StreamAction> actions;
  private final CheckpointAssembler assembler;
  private final BarrierSchedule schedule;
  private final CheckpointTracer tracer;
  private final ParallelismPolicy parallelismPolicy;
  private final RestartPolicy restartPolicy = new RestartPolicy();
  private final long adoptionDeadlineMillis;

  private StreamCheckpoint checkpoint;
  private @Nullable StreamCheckpoint pendingDecision;
  private long publishedCheckpointId;

  private @Nullable Execution execution;
  private StreamPlacement lastPlacement = StreamPlacement.getDefaultInstance();

  // The workers that had a full disk or a broken path since the job last made progress.
  private final Set<String> avoidedWorkerIds = new HashSet<>();

  private long executionCount;
  private long startTimeMillis;
  private boolean canAdopt;
  private boolean hasExecutionRun;
  private boolean isBarrierInFlight;
  private boolean isThrottled;

  private long stopDeadlineMillis = Long.MAX_VALUE;
  private long finalCheckpointId = Long.MAX_VALUE;
  private @Nullable Failure failure;
  private boolean hasEnded;

  private int restartCount;
  private @Nullable String lastRestartCause;
  private long lastCompletionTimeMillis;
  private double recordsPerSecond;

  StreamJob(
      StreamJobDefinition definition,
      long epoch,
      WorkerPool workers,
      Consumer<StreamAction> actions,
      long nowMillis) {
    this.definition = definition;
    this.settings = definition.plan().getStream().getSettings();
    this.epoch = epoch;
    this.workers = workers;
    this.actions = actions;
    this.assembler = new CheckpointAssembler(definition);
    this.schedule = new BarrierSchedule(settings.getCheckpointIntervalMillis(), nowMillis);
    this.tracer =
        new CheckpointTracer(definition.jobId(), settings.getCheckpointIntervalMillis(), nowMillis);
    this.parallelismPolicy =
        new ParallelismPolicy(settings, definition.checkpoint().getParallelism());
    this.checkpoint = definition.checkpoint();
    this.publishedCheckpointId = definition.publishedCheckpointId();
    this.canAdopt = definition.isRecovered();
    this.adoptionDeadlineMillis = nowMillis + ADOPTION_TIMEOUT_MILLIS;
    this.startTimeMillis = canAdopt ? adoptionDeadlineMillis : nowMillis;
    this.lastCompletionTimeMillis = nowMillis;
  }

  boolean hasEnded() {
    return hasEnded;
  }

  void requestStop(long nowMillis) {
    if (!isStopping()) {
      stopDeadlineMillis = nowMillis + STOP_TIMEOUT_MILLIS;
    }
  }

  void handleRegistration(WorkerDescriptor worker, List<StreamReport> streamState, long nowMillis) {
    String workerId = worker.getWorkerId();
    StreamReport report =
        streamState.stream()
            .filter(candidate -> candidate.getExecution().getJobId().equals(definition.jobId()))
            .findFirst()
            .orElse(null);
    if (report != null && canAdopt && continuesCheckpoint(report)) {
      adoptExecution(workerId, report, nowMillis);
    }
    Execution current = execution;
    if (report != null && current != null && report.getExecution().equals(current.getId())) {
      // The commands since the previous connection ended are lost.
      sendCommand(workerId, current, StreamCommand.newBuilder().setIsThrottled(isThrottled));
      if (isBarrierInFlight) {
        sendCommand(workerId, current, createBarrierCommand());
      }
      handleReport(workerId, report, nowMillis);
      return;
    }
    if (report != null) {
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
    return report.getExecution().equals(checkpoint.getExecution())
        || report.getRestoredCheckpointId() == checkpoint.getCheckpointId();
  }

  void handleReport(String workerId, StreamReport report, long nowMillis) {
    if (execution == null || !execution.getId().equals(report.getExecution())) {
      return;
    }
    execution.addReport(report);
    if (report.hasFailure()) {
      if (FailureCodec.getErrorCode(report.getFailure()) == ErrorCode.LOCAL_DISK_FAILURE) {
        avoidedWorkerIds.add(workerId);
      } else if (!report.getUnreachableWorkerId().isEmpty()) {
        avoidedWorkerIds.add(report.getUnreachableWorkerId());
      }
      failure = restartPolicy.recordTaskFailure(report.getFailure(), nowMillis).orElse(null);
      restartExecution(
          "a task on worker %s failed: %s".formatted(workerId, report.getFailure().getMessage()),
          nowMillis);
    }
  }

  void handleDecision(long checkpointId, long nowMillis) {
    StreamCheckpoint decided = pendingDecision;
    if (decided == null || decided.getCheckpointId() != checkpointId) {
      return;
    }
    // The first checkpoint of an execution may precede the record that makes it fail.
    if (decided.getRecordCount() > checkpoint.getRecordCount()
        || decided.getExecution().equals(checkpoint.getExecution())) {
      restartPolicy.recordProgress();
      avoidedWorkerIds.clear();
    }
    schedule.recordDecision(nowMillis);
    tracer.recordDecision(checkpointId, nowMillis);
    checkpoint = decided;
    pendingDecision = null;
    isBarrierInFlight = false;
  }

  void handlePublication(long checkpointId, long nowMillis) {
    publishedCheckpointId = Math.max(publishedCheckpointId, checkpointId);
    schedule.recordPublication(checkpointId, nowMillis);
    tracer.recordPublication(checkpointId, nowMillis);
  }

  void advanceTime(long nowMillis) {
    tracer.recordTick(nowMillis);
    if (execution != null) {
      checkWorkers(execution, nowMillis);
    }
    if (failure != null || isReadyToStop(nowMillis)) {
      endJob();
    } else if (execution != null) {
      advanceCheckpoint(execution, nowMillis);
    } else if (pendingDecision == null && nowMillis >= startTimeMillis) {
      startExecution();
    }
  }

  void cancelExecution() {
    if (execution != null) {
      broadcastCommand(execution, StreamCommand.newBuilder().setIsCancelled(true));
      workers.releaseSlots(execution.getPlacement());
      execution = null;
    }
    isBarrierInFlight = false;
    isThrottled = false;
  }

  private boolean isStopping() {
    return stopDeadlineMillis != Long.MAX_VALUE;
  }

  private boolean isReadyToStop(long nowMillis) {
    return checkpoint.getCheckpointId() >= finalCheckpointId
        || nowMillis >= stopDeadlineMillis
        || (isStopping() && execution == null && !canAdopt);
  }

  private void endJob() {
    cancelExecution();
    if (pendingDecision != null) {
      return;
    }
    if (failure != null) {
      actions.accept(new StreamAction.FailJob(definition.jobId(), failure));
      hasEnded = true;
    } else if (publishedCheckpointId >= checkpoint.getCheckpointId()) {
      actions.accept(new StreamAction.StopJob(definition.jobId()));
      hasEnded = true;
    }
  }

  private void startExecution() {
    int usableSlotCount = workers.getUsableSlotCount();
    if (usableSlotCount == 0) {
      return;
    }
    int slotCount = parallelismPolicy.chooseSlotCount(usableSlotCount);
    ExecutionId id =
        ExecutionId.newBuilder()
            .setJobId(definition.jobId())
            .setEpoch(epoch)
            .setSequenceNumber(++executionCount)
            .build();
    Execution started =
        setExecution(id, workers.choosePlacement(slotCount, lastPlacement, avoidedWorkerIds));
    broadcastCommand(
        started,
        StreamCommand.newBuilder()
            .setDeployment(
                StreamDeployment.newBuilder()
                    .setSettings(definition.plan().getSettings())
                    .setPlan(definition.plan().getStream())
                    .setPlacement(started.getPlacement())
                    .setCheckpoint(checkpoint.toBuilder().clearSinks())
                    .setStateDirectory(assembler.getStateDirectory(epoch, executionCount))));
  }

  private Execution setExecution(ExecutionId id, StreamPlacement placement) {
    execution = new Execution(id, new StreamTopology(definition.plan().getStream(), placement));
    workers.reserveSlots(placement);
    lastPlacement = placement;
    canAdopt = false;
    hasExecutionRun = false;
    return execution;
  }

  private void restartExecution(String cause, long nowMillis) {
    cancelExecution();
    restartCount++;
    lastRestartCause = cause;
    startTimeMillis = nowMillis + restartPolicy.recordRestart();
  }

  /** Ends the execution if one of its workers has been unusable for too long. */
  private void checkWorkers(Execution current, long nowMillis) {
    for (StreamPlacement.Slot slot : current.getPlacement().getSlotsList()) {
      Health health = workers.getHealth(slot);
      if (!requiresRestart(slot, health, nowMillis)) {
        continue;
      }
      if (health == Health.SUSPECT) {
        restartPolicy.recordRelocation(nowMillis);
      } else if (hasExecutionRun && (health == Health.DISCONNECTED || health == Health.RESTARTED)) {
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
      case RESTARTED -> true;
      case UNREGISTERED -> nowMillis >= adoptionDeadlineMillis;
      case DISCONNECTED -> durationMillis >= RECONNECTION_TIMEOUT_MILLIS;
      case SUSPECT ->
          durationMillis >= restartPolicy.getRelocationDelayMillis(nowMillis)
              && workers.getUsableSlotCount() > 0;
      case DRAINING -> !isBarrierInFlight && workers.getUsableSlotCount() > 0;
    };
  }

  private void advanceCheckpoint(Execution current, long nowMillis) {
    if (!current.isRunning()) {
      return;
    }
    if (!hasExecutionRun) {
      hasExecutionRun = true;
      schedule.handleExecutionStart(nowMillis);
      parallelismPolicy.handleExecutionStart(nowMillis);
    }
    long nextCheckpointId = checkpoint.getCheckpointId() + 1;
    if (!isBarrierInFlight
        && !isSinkBehind()
        && (isStopping() || schedule.isBarrierDue(nowMillis))) {
      isBarrierInFlight = true;
      schedule.recordBarrier(nextCheckpointId, nowMillis);
      tracer.recordBarrier(nextCheckpointId, nowMillis);
      broadcastCommand(current, createBarrierCommand());
      if (isStopping()) {
        finalCheckpointId = nextCheckpointId;
      }
    }
    if (isThrottled != isCheckpointSlow(nowMillis)) {
      isThrottled = !isThrottled;
      broadcastCommand(current, StreamCommand.newBuilder().setIsThrottled(isThrottled));
    }
    if (isBarrierInFlight && pendingDecision == null) {
      current
          .getSnapshots(nextCheckpointId)
          .ifPresent(snapshots -> requestDecision(current, snapshots, nowMillis));
    }
  }

  private void requestDecision(Execution current, List<TaskSnapshot> snapshots, long nowMillis) {
    DecideCheckpoint decision =
        assembler.assembleCheckpoint(checkpoint, publishedCheckpointId, current, snapshots);
    pendingDecision = decision.checkpoint();
    tracer.recordCompletion(current, snapshots, nowMillis);
    long recordCount = decision.checkpoint().getRecordCount() - checkpoint.getRecordCount();
    recordsPerSecond = recordCount * 1000.0 / Math.max(1, nowMillis - lastCompletionTimeMillis);
    lastCompletionTimeMillis = nowMillis;
    actions.accept(decision);
    // Right after a checkpoint, a change of parallelism repeats the least input.
    if (!isStopping()
        && parallelismPolicy.sampleLoad(current, workers.getUsableSlotCount(), nowMillis)) {
      cancelExecution();
    }
  }

  private boolean isSinkBehind() {
    return checkpoint.getCheckpointId() - publishedCheckpointId >= MAX_UNPUBLISHED_CHECKPOINT_COUNT;
  }

  /** Unlimited intake during a slow checkpoint would make the next checkpoint slower still. */
  private boolean isCheckpointSlow(long nowMillis) {
    long limitMillis =
        Math.max(MIN_SLOW_CHECKPOINT_MILLIS, 2 * settings.getCheckpointIntervalMillis());
    return (isBarrierInFlight || isSinkBehind())
        && schedule.getTimeSinceBarrierMillis(nowMillis) > limitMillis;
  }

  private StreamCommand.Builder createBarrierCommand() {
    Barrier.Builder barrier =
        Barrier.newBuilder().setCheckpointId(checkpoint.getCheckpointId() + 1);
    if (checkpoint.hasEffectiveWatermarkMicros()) {
      barrier.setEffectiveWatermarkMicros(checkpoint.getEffectiveWatermarkMicros());
    }
    return StreamCommand.newBuilder().setBarrier(barrier);
  }

  private void broadcastCommand(Execution target, StreamCommand.Builder command) {
    target.getWorkerIds().forEach(workerId -> sendCommand(workerId, target, command));
  }

  private void sendCommand(String workerId, Execution target, StreamCommand.Builder command) {
    actions.accept(new SendCommand(workerId, command.setExecution(target.getId()).build()));
  }

  StreamJobStatus getStatus(long nowMillis) {
    return new StreamJobStatus(
        lastPlacement.getSlotsCount(),
        execution == null ? List.of() : execution.getWorkerIds(),
        checkpoint.getCheckpointId(),
        publishedCheckpointId,
        checkpoint.getRecordCount(),
        checkpoint.getDeadLetterCount(),
        execution == null ? 0 : recordsPerSecond,
        execution == null ? 0 : execution.getBacklogRecordCount(),
        CheckpointAssembler.listStateFiles(checkpoint).values().stream()
            .mapToLong(Long::longValue)
            .sum(),
        schedule.getLastDurationMillis(),
        schedule.getLagMillis(nowMillis),
        restartCount,
        isThrottled,
        describeWait().orElse(null),
        lastRestartCause);
  }

  private Optional<String> describeWait() {
    if (execution == null) {
      if (canAdopt) {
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
    if (!isThrottled) {
      return Optional.empty();
    }
    long nextCheckpointId = checkpoint.getCheckpointId() + 1;
    return Optional.of(
        isBarrierInFlight
            ? "checkpoint %d is waiting for %s"
                .formatted(nextCheckpointId, execution.describeSlowestTask(nextCheckpointId))
            : "waiting for the sinks to accept checkpoint " + (publishedCheckpointId + 1));
  }
}
