package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.LineageCheckpoint;
import dev.keelson.protocol.control.SchedulerDecision;
import java.util.BitSet;
import java.util.function.Predicate;

/** Copies outputs in the background: for lineage checkpoints, and off workers that drain. */
final class OutputCopier {
  // A checkpoint must cost at most this share of the recomputation that it can save.
  private static final double MAX_COST_SHARE = 0.1;
  // The assumed cost of a copy, in task time.
  private static final double COPY_BYTES_PER_SECOND = 100e6;
  private static final double COPY_SECONDS_PER_TASK = 0.005;
  // Recomputation is serial across stages, so each stage costs at least this much wall time.
  private static final double STAGE_LATENCY_SECONDS = 0.1;
  private static final int COPY_PRIORITY = 4;

  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final Outbox outbox;

  OutputCopier(WorkerPool workers, AttemptTracker attempts, Outbox outbox) {
    this.workers = workers;
    this.attempts = attempts;
    this.outbox = outbox;
  }

  /** Starts checkpoints that have become worthwhile, and retries their missing copies. */
  void advanceCheckpoints(ScheduledJob job, long nowMillis) {
    SchedulingOptions.CheckpointMode mode = job.options.checkpointMode();
    if (mode == SchedulingOptions.CheckpointMode.OFF || workers.getSlotCount() == 0) {
      return;
    }
    for (ScheduledStage stage : job.stages) {
      if (!stage.mayBeNeeded) {
        continue;
      }
      if (stage.checkpointState == ScheduledStage.CheckpointState.NONE
          && stage.hasExchanges()
          && stage.unavailableOutputs.isEmpty()
          && isWorthCheckpointing(stage)) {
        stage.checkpointState = ScheduledStage.CheckpointState.COPYING;
      }
      if (stage.checkpointState != ScheduledStage.CheckpointState.COPYING) {
        continue;
      }
      if (mode == SchedulingOptions.CheckpointMode.STORAGE) {
        uploadOutputs(stage, nowMillis);
      } else {
        replicateOutputs(stage, nowMillis);
      }
    }
  }

  /**
   * Starts copying the outputs that only draining workers hold.
   *
   * @param undrainedWorkers receives the indexes of the workers that still hold such an output
   */
  void evacuateOutputs(ScheduledJob job, BitSet undrainedWorkers, long nowMillis) {
    for (ScheduledStage stage : job.stages) {
      if (!stage.mayBeNeeded) {
        continue;
      }
      for (ScheduledTask task : stage.tasks) {
        OutputCopy copy = task.findReachableCopy();
        if (copy != null && !hasCopyOn(task, worker -> !worker.isDraining)) {
          task.copies.forEach(other -> undrainedWorkers.set(other.worker().index));
          startReplication(task, copy, _ -> true, nowMillis);
        }
      }
    }
  }

  private boolean isWorthCheckpointing(ScheduledStage stage) {
    if (stage.needsChosenOutputs()) {
      // Losing such an output may restart all its descendants.
      return true;
    }
    double lineageSeconds = 0;
    int[] depths = new int[stage.id + 1];
    depths[stage.id] = 1;
    int maxDepth = 0;
    for (ScheduledStage ancestor : stage.job.stages.subList(0, stage.id + 1).reversed()) {
      int depth = depths[ancestor.id];
      if (depth > 0 && ancestor.checkpointState == ScheduledStage.CheckpointState.NONE) {
        lineageSeconds += ancestor.statistics.getFirstRunSeconds();
        maxDepth = Math.max(maxDepth, depth);
        ancestor.producerIds.forEach(id -> depths[id] = Math.max(depths[id], depth + 1));
      }
    }
    double copySeconds =
        stage.statistics.getByteCount() / COPY_BYTES_PER_SECOND
            + stage.tasks.length * COPY_SECONDS_PER_TASK;
    double wallSeconds = lineageSeconds / workers.getSlotCount() + maxDepth * STAGE_LATENCY_SECONDS;
    double minSeconds = stage.job.options.minRecomputationSeconds();
    return minSeconds == 0
        || (wallSeconds >= minSeconds && copySeconds <= MAX_COST_SHARE * lineageSeconds);
  }

  private void uploadOutputs(ScheduledStage stage, long nowMillis) {
    boolean isComplete = true;
    for (ScheduledTask task : stage.tasks) {
      isComplete &= task.isUploaded;
      OutputCopy copy = task.isUploaded ? null : task.findReachableCopy();
      if (copy != null && !hasLiveAttempt(task, Assignment.Kind.UPLOAD)) {
        startCopy(
            task,
            copy.worker(),
            Assignment.newBuilder().setKind(Assignment.Kind.UPLOAD),
            nowMillis);
      }
    }
    if (isComplete) {
      stage.checkpointState = ScheduledStage.CheckpointState.LOGGING;
      LineageCheckpoint.Builder checkpoint =
          LineageCheckpoint.newBuilder()
              .setStageId(stage.id)
              .setGeneration(stage.key.getGeneration());
      outbox.addCommand(
          new SchedulerCommand.LogDecision(
              stage.job.id,
              SchedulerDecision.newBuilder().setLineageCheckpoint(checkpoint).build()));
    }
  }

  private void replicateOutputs(ScheduledStage stage, long nowMillis) {
    boolean hasSeveralRacks =
        workers.getUsableWorkers().stream().map(ScheduledWorker::getRack).distinct().count() > 1;
    boolean isComplete = true;
    for (ScheduledTask task : stage.tasks) {
      OutputCopy copy = task.findReachableCopy();
      if (copy == null) {
        isComplete = false;
        continue;
      }
      Predicate<ScheduledWorker> isIndependent =
          worker ->
              hasSeveralRacks
                  ? !worker.getRack().equals(copy.worker().getRack())
                  : !worker.equals(copy.worker());
      if (!hasCopyOn(task, isIndependent)) {
        isComplete = false;
        startReplication(task, copy, isIndependent, nowMillis);
      }
    }
    if (isComplete) {
      stage.checkpointState = ScheduledStage.CheckpointState.REPLICATED;
    }
  }

  private void startReplication(
      ScheduledTask task, OutputCopy source, Predicate<ScheduledWorker> condition, long nowMillis) {
    if (hasLiveAttempt(task, Assignment.Kind.REPLICATE)) {
      return;
    }
    ScheduledWorker target = workers.findNextWorker(condition);
    if (target != null) {
      Assignment.Builder assignment =
          Assignment.newBuilder()
              .setKind(Assignment.Kind.REPLICATE)
              .addSourceWorkerIndexes(source.worker().index);
      startCopy(task, target, assignment, nowMillis);
    }
  }

  private void startCopy(
      ScheduledTask task, ScheduledWorker worker, Assignment.Builder assignment, long nowMillis) {
    attempts.startAttempt(
        task, worker, Urgency.REGULAR, assignment.setPriority(COPY_PRIORITY), nowMillis);
  }

  private static boolean hasCopyOn(ScheduledTask task, Predicate<ScheduledWorker> condition) {
    return task.copies.stream()
        .anyMatch(copy -> copy.isReachable() && condition.test(copy.worker()));
  }

  private static boolean hasLiveAttempt(ScheduledTask task, Assignment.Kind kind) {
    return task.attempts.stream()
        .anyMatch(attempt -> attempt.kind == kind && attempt.worker.isAlive());
  }
}
