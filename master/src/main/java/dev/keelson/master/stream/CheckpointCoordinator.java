package dev.keelson.master.stream;

import dev.keelson.execution.stream.BoundedScans;
import dev.keelson.master.stream.StreamAction.DecideCheckpoint;
import dev.keelson.protocol.control.Barrier;
import dev.keelson.protocol.control.ExecutionId;
import dev.keelson.protocol.control.RecordLimit;
import dev.keelson.protocol.control.ReplayStep;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.control.StreamDeployment;
import dev.keelson.protocol.control.TaskSnapshot;
import java.util.List;
import java.util.Optional;

/**
 * The checkpoints of one stream job, of which one is in progress at a time.
 *
 * <pre>
 * Idle       -> Collecting  startBarrier
 * Collecting -> Deciding    completeCheckpoint: every task has reported its snapshot
 * Collecting -> Idle        abortBarrier: the execution has ended
 * Idle       -> Deciding    completeBackfill: every batch task has reported its snapshot
 * Deciding   -> Idle        handleDecision: the checkpoint is in the log
 * Idle       -> Restoring   startRestore: a file of the checkpoint is damaged
 * Restoring, Deciding -> Idle  handleRestore
 * </pre>
 *
 * <p>The end of an execution does not end {@code Deciding}, because the log entry may still commit.
 */
final class CheckpointCoordinator {
  private static final long MIN_SLOW_CHECKPOINT_MILLIS = 3000;

  /** A checkpoint may overlap the publication of its predecessor, but of no earlier one. */
  private static final int MAX_UNPUBLISHED_CHECKPOINT_COUNT = 2;

  private sealed interface State {}

  private record Idle() implements State {}

  private record Collecting() implements State {}

  private record Deciding(StreamCheckpoint checkpoint) implements State {}

  private record Restoring() implements State {}

  private final long intervalMillis;
  private final CheckpointAssembler assembler;
  private final BarrierSchedule schedule;
  private final CheckpointTracer tracer;
  private final RecordLimitPolicy recordLimits;
  private final ChangeMergePolicy merges;
  private final ProgressTracker progress;
  private final PublicationMonitor publications;

  private State state = new Idle();
  private StreamCheckpoint checkpoint;
  private long publishedCheckpointId;

  /** Whether the last barrier started ahead of the schedule, to announce a range. */
  private boolean wasBarrierEarly;

  /** Whether an earlier leader may have sent the next barrier, without this one's monitor. */
  private boolean mayHaveInheritedBarrier;

  /** The limit of the latest barrier, including any raise. */
  private RecordLimit recordLimit = RecordLimit.getDefaultInstance();

  private boolean isBarrierDelayed;
  private boolean hasOverlappedPublication;
  private boolean canReleaseChanges;

  CheckpointCoordinator(StreamJobDefinition job, PublicationMonitor publications, long nowMillis) {
    this.publications = publications;

    mayHaveInheritedBarrier = job.isRecovered();
    intervalMillis = job.plan().getStream().getSettings().getCheckpointIntervalMillis();
    assembler = new CheckpointAssembler(job);
    schedule = new BarrierSchedule(intervalMillis, nowMillis);
    tracer = new CheckpointTracer(job.jobId(), intervalMillis, nowMillis);
    recordLimits = new RecordLimitPolicy(intervalMillis);
    merges = new ChangeMergePolicy(job.plan().getStream(), recordLimits);
    progress = new ProgressTracker(job.jobId(), job.checkpoint(), intervalMillis, nowMillis);
    checkpoint = Watermarks.applyReset(job);
    publishedCheckpointId = job.publishedCheckpointId();
  }

  /** Returns the last decided checkpoint. */
  StreamCheckpoint getCheckpoint() {
    return checkpoint;
  }

  long getNextCheckpointId() {
    return checkpoint.getCheckpointId() + 1;
  }

  long getPublishedCheckpointId() {
    return publishedCheckpointId;
  }

  long getLastDurationMillis() {
    return schedule.getLastDurationMillis();
  }

  ProgressTracker getProgress() {
    return progress;
  }

  boolean isIdle() {
    return state instanceof Idle;
  }

  boolean isDeciding() {
    return state instanceof Deciding || isRestoring();
  }

  boolean isRestoring() {
    return state instanceof Restoring;
  }

  void startRestore() {
    state = new Restoring();
  }

  void handleRestore(StreamCheckpoint restored) {
    checkpoint = restored;
    state = new Idle();
  }

  boolean isSinkBehind() {
    return checkpoint.getCheckpointId() - publishedCheckpointId >= MAX_UNPUBLISHED_CHECKPOINT_COUNT;
  }

  /**
   * Decides from the tasks' statuses whether the next checkpoint may grow, and returns a record
   * limit that the sources do not have yet.
   */
  Optional<RecordLimit> sampleIntake(Execution execution, long nowMillis) {
    long checkpointId = checkpoint.getCheckpointId();
    isBarrierDelayed = false;
    if (checkpoint.hasReplay()
        || !merges.hasMergingSink()
        || !isIdle()
        || schedule.isRecoveringFromCrashes()) {
      return Optional.empty();
    }
    long elapsedMillis = schedule.getTimeSinceBarrierMillis(nowMillis);
    Intake intake = merges.addHiddenRows(Intake.sumStatuses(execution.getStatuses(), checkpointId));
    boolean awaitsBacklog =
        schedule.isAfterFirstBarrier()
            && ChangeMergePolicy.awaitsBacklog(execution.listSourceStatuses(), elapsedMillis);
    isBarrierDelayed =
        !isSinkBehind()
            && checkpoint.getExecution().equals(execution.getId())
            && (awaitsBacklog
                || merges.delaysBarrier(
                    intake,
                    elapsedMillis,
                    progress.getLagMillis(nowMillis),
                    publishedCheckpointId < checkpointId));
    if (isBarrierDelayed) {
      progress.recordDelayedBarrier(nowMillis);
    }
    long recordCount = merges.computeRecordLimit(intake, elapsedMillis);
    if (recordCount <= recordLimit.getRecordCount()) {
      return Optional.empty();
    }
    recordLimit =
        RecordLimit.newBuilder().setCheckpointId(checkpointId).setRecordCount(recordCount).build();
    return Optional.of(recordLimit);
  }

  RecordLimit getRecordLimit() {
    return recordLimit;
  }

  boolean isBarrierDue(long nowMillis) {
    return (schedule.isBarrierDue(nowMillis) && !isBarrierDelayed)
        || checkpoint.hasReplay()
        || (!wasBarrierEarly && VersionRanges.beginsRange(checkpoint))
        || canReleaseChanges
        || (checkpoint.getMaySplitCommit()
            && hasOverlappedPublication
            && !publications.isPublishing());
  }

  /** Returns for how long the checkpoint in progress has been waiting for snapshots, or 0. */
  long getCollectionMillis(long nowMillis) {
    return state instanceof Collecting ? schedule.getTimeSinceBarrierMillis(nowMillis) : 0;
  }

  /** Unlimited intake during a slow checkpoint would make the next checkpoint slower still. */
  boolean isCheckpointSlow(long nowMillis) {
    return (!isIdle() || isSinkBehind())
        && schedule.getTimeSinceBarrierMillis(nowMillis)
            > Math.max(MIN_SLOW_CHECKPOINT_MILLIS, 2 * intervalMillis);
  }

  /** Returns the part of a deployment that continues the last decided checkpoint. */
  StreamDeployment.Builder createDeployment(ExecutionId id) {
    StreamCheckpoint.Builder restored = checkpoint.toBuilder().clearSinks();
    if (restored.hasReplay()) {
      restored.getReplayBuilder().clearDamagedCheckpoint();
    }
    // While no barrier can start, input would only put the workers at risk; see RestartPolicy.
    return StreamDeployment.newBuilder()
        .setCheckpoint(restored)
        .setRecordLimit(isSinkBehind() ? 0 : RecordLimitPolicy.getRecordLimit(checkpoint))
        .setStateDirectory(assembler.getStateDirectory(id.getEpoch(), id.getSequenceNumber()));
  }

  void handleExecutionStart(boolean followsCrashes, long nowMillis) {
    schedule.handleExecutionStart(followsCrashes, nowMillis);
  }

  void startBarrier(long nowMillis) {
    if (!isIdle()) {
      throw new IllegalStateException(
          "Checkpoint %d is in progress".formatted(getNextCheckpointId()));
    }
    state = new Collecting();
    wasBarrierEarly = !schedule.isBarrierDue(nowMillis);
    canReleaseChanges = false;
    recordLimit =
        RecordLimit.newBuilder()
            .setCheckpointId(getNextCheckpointId())
            .setRecordCount(RecordLimitPolicy.getRecordLimit(checkpoint))
            .build();
    publications.beginPolls();
    schedule.recordBarrier(getNextCheckpointId(), nowMillis);
    tracer.recordBarrier(getNextCheckpointId(), nowMillis);
    progress.recordBarrier(nowMillis);
  }

  /** Returns the barrier of the checkpoint in progress, which is the same under every leader. */
  Barrier createBarrier() {
    Barrier.Builder barrier =
        Barrier.newBuilder()
            .setCheckpointId(getNextCheckpointId())
            .putAllVersionWatermarks(checkpoint.getVersionWatermarksMap())
            .setIsPartial(checkpoint.getMaySplitCommit())
            .putAllRanges(VersionRanges.indexRanges(checkpoint))
            .addAllScanCopies(BoundedScans.listBarrierCopies(checkpoint))
            .setRecordLimit(RecordLimitPolicy.getRecordLimit(checkpoint));
    if (checkpoint.hasReplay()) {
      ReplayStep step = checkpoint.getReplay().getStep();
      barrier.setReplayStep(step);
      if (step.hasBarrierWatermarkMicros()) {
        barrier.setEffectiveWatermarkMicros(step.getBarrierWatermarkMicros());
      }
    } else if (checkpoint.hasEffectiveWatermarkMicros()) {
      barrier.setEffectiveWatermarkMicros(checkpoint.getEffectiveWatermarkMicros());
    }
    return barrier.build();
  }

  void abortBarrier() {
    recordLimit = RecordLimit.getDefaultInstance();
    if (state instanceof Collecting) {
      state = new Idle();
    }
  }

  /** Returns the decision to log, once, when all tasks have reported their snapshots. */
  Optional<DecideCheckpoint> completeCheckpoint(Execution execution, long nowMillis) {
    return state instanceof Collecting
        ? execution
            .getSnapshots(getNextCheckpointId())
            .map(snapshots -> startDecision(execution, snapshots, nowMillis))
        : Optional.empty();
  }

  private DecideCheckpoint startDecision(
      Execution execution, List<TaskSnapshot> snapshots, long nowMillis) {
    merges.recordCheckpoint(snapshots);
    DecideCheckpoint decision =
        assembler.assembleCheckpoint(
            checkpoint,
            publishedCheckpointId,
            execution.getId(),
            execution.getPlacement().getSlotsCount(),
            snapshots,
            recordLimits.recordCheckpoint(checkpoint, snapshots));
    tracer.recordCompletion(execution, snapshots, nowMillis);
    return startDecision(decision, snapshots, nowMillis);
  }

  /** Returns the decision to log for the snapshots of the backfill {@code execution}. */
  DecideCheckpoint completeBackfill(
      ExecutionId execution, List<TaskSnapshot> snapshots, long nowMillis) {
    publications.beginPolls();
    progress.recordBarrier(nowMillis);
    DecideCheckpoint decision =
        assembler.assembleCheckpoint(
            checkpoint,
            publishedCheckpointId,
            execution,
            checkpoint.getParallelism(),
            snapshots,
            RecordLimitPolicy.getRecordLimit(checkpoint));
    return startDecision(
        decision.withGarbageDirectory(assembler.getLineageDirectory(getNextCheckpointId())),
        snapshots,
        nowMillis);
  }

  private DecideCheckpoint startDecision(
      DecideCheckpoint assembled, List<TaskSnapshot> snapshots, long nowMillis) {
    DecideCheckpoint decision = progress.addVisibleTime(assembled);
    hasOverlappedPublication = publications.endPolls() || mayHaveInheritedBarrier;
    mayHaveInheritedBarrier = false;
    if (VersionRanges.maySplitCommit(
        checkpoint, snapshots, decision.checkpoint(), hasOverlappedPublication)) {
      decision =
          decision.withCheckpoint(
              decision.checkpoint().toBuilder().setMaySplitCommit(true).build());
    } else {
      publications.cancelDeferral();
    }
    state = new Deciding(decision.checkpoint());
    progress.recordCompletion(getNextCheckpointId(), snapshots, nowMillis);
    return decision;
  }

  /** Returns whether the decision shows that the job makes progress. */
  boolean handleDecision(long checkpointId, long nowMillis) {
    if (!(state instanceof Deciding(StreamCheckpoint decided))
        || decided.getCheckpointId() != checkpointId) {
      return false;
    }
    // The first checkpoint of an execution may precede the record that makes it fail.
    boolean hasProgressed =
        decided.getRecordCount() > checkpoint.getRecordCount()
            || decided.getExecution().equals(checkpoint.getExecution());
    schedule.recordDecision(nowMillis);
    tracer.recordDecision(checkpointId, nowMillis);
    canReleaseChanges = checkpoint.getMaySplitCommit() && !decided.getMaySplitCommit();
    checkpoint = decided;
    state = new Idle();
    return hasProgressed;
  }

  void handlePublication(long checkpointId, long nowMillis) {
    publishedCheckpointId = Math.max(publishedCheckpointId, checkpointId);
    schedule.recordPublication(checkpointId, nowMillis);
    tracer.recordPublication(checkpointId, nowMillis);
    recordLimits.recordPublication(checkpointId, schedule.getPublicationDurationMillis());
    progress.recordPublication(checkpointId);
  }

  void recordTick(long nowMillis) {
    tracer.recordTick(nowMillis);
  }

  /** Names the job whose partly published checkpoint keeps the changes from the sinks. */
  Optional<String> describeHeldChanges() {
    return (checkpoint.getMaySplitCommit()
            ? publications.findPartialWriterId()
            : Optional.<String>empty())
        .map(
            jobId ->
                "waiting for the resume or the `job resolve` of job %s, which has ended with a checkpoint in only some of the input tables"
                    .formatted(jobId));
  }

  /** Names what a slow checkpoint waits for. */
  String describeWait(Execution execution) {
    return isIdle()
        ? "waiting for the sinks to accept checkpoint " + (publishedCheckpointId + 1)
        : "checkpoint %d is waiting for %s"
            .formatted(getNextCheckpointId(), execution.describeSlowestTask(getNextCheckpointId()));
  }
}
