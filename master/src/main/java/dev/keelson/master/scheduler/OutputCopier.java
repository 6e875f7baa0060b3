package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.LineageCheckpoint;
import dev.keelson.protocol.control.SchedulerDecision;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/** Copies outputs in the background: for lineage checkpoints, and off workers that drain. */
final class OutputCopier {
  // A checkpoint must cost at most this share of the recomputation that it can save.
  private static final double MAX_COST_SHARE = 0.1;
  // The assumed cost of a copy, in task time. See journal/lineage-checkpoints.md.
  private static final double COPY_BYTES_PER_SECOND = 30e6;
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
    List<ScheduledStage> cut = findCut(job);
    boolean isCutWorthwhile = isWorthCheckpointing(job, cut);
    for (ScheduledStage stage : cut) {
      // Losing a nondeterministic output may restart all its descendants.
      if (isCutWorthwhile || stage.needsChosenOutputs()) {
        stage.checkpointState = ScheduledStage.CheckpointState.COPYING;
      }
    }
    for (ScheduledStage stage : job.stages) {
      if (!stage.mayBeNeeded || stage.checkpointState != ScheduledStage.CheckpointState.COPYING) {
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

  /**
   * Returns the complete stages without a checkpoint that the rest of the job reads. Once all of
   * them have one, no earlier stage is needed.
   */
  private static List<ScheduledStage> findCut(ScheduledJob job) {
    BitSet readStageIds = new BitSet();
    for (ScheduledStage stage : job.stages) {
      if (stage.outstandingTaskCount > 0) {
        stage.producerIds.forEach(readStageIds::set);
      }
    }
    return job.stages.stream()
        .filter(stage -> job.isRetained(stage) || readStageIds.get(stage.id))
        .filter(stage -> stage.checkpointState == ScheduledStage.CheckpointState.NONE)
        .filter(stage -> stage.hasExchanges() && stage.unavailableOutputs.isEmpty())
        .toList();
  }

  private boolean isWorthCheckpointing(ScheduledJob job, List<ScheduledStage> cut) {
    double copySeconds = 0;
    int[] depths = new int[job.stages.size()];
    for (ScheduledStage stage : cut) {
      depths[stage.id] = 1;
      copySeconds +=
          stage.statistics.getByteCount() / COPY_BYTES_PER_SECOND
              + stage.tasks.length * COPY_SECONDS_PER_TASK;
    }
    double lineageSeconds = 0;
    int maxDepth = 0;
    for (ScheduledStage stage : job.stages.reversed()) {
      int depth = depths[stage.id];
      if (depth > 0 && stage.checkpointState == ScheduledStage.CheckpointState.NONE) {
        lineageSeconds += stage.statistics.getFirstRunSeconds();
        maxDepth = Math.max(maxDepth, depth);
        stage.producerIds.forEach(id -> depths[id] = Math.max(depths[id], depth + 1));
      }
    }
    double wallSeconds = lineageSeconds / workers.getSlotCount() + maxDepth * STAGE_LATENCY_SECONDS;
    double minSeconds = job.options.minRecomputationSeconds();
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
