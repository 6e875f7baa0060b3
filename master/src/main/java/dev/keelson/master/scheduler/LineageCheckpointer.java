package dev.keelson.master.scheduler;

import dev.keelson.master.scheduler.ScheduledStage.CheckpointState;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.LineageCheckpoint;
import dev.keelson.protocol.control.ObsoleteCheckpoints;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.SinkCheckpoint;
import dev.keelson.protocol.control.StoredOutput;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Decides which stages get a lineage checkpoint, and when a checkpoint is obsolete.
 *
 * <pre>
 * NONE -> COPYING -> LOGGING -> LOGGED
 * NONE, COPYING -> PAUSED -> COPYING
 * any but NONE -> OBSOLETE
 * </pre>
 */
final class LineageCheckpointer {
  // A checkpoint must cost at most this share of the recomputation that it can save.
  private static final double MAX_COST_SHARE = 0.1;

  // Without the evicted ancestors, the loss of one worker recomputes whole stages.
  private static final double MAX_COST_SHARE_AFTER_EVICTION = 0.5;
  // The cost of a copy besides its bytes, in task time. See journal/lineage-checkpoints.md.
  private static final double COPY_SECONDS_PER_TASK = 0.001;

  private final WorkerPool workers;
  private final OutputCopier copier;
  private final Outbox outbox;

  LineageCheckpointer(WorkerPool workers, OutputCopier copier, Outbox outbox) {
    this.workers = workers;
    this.copier = copier;
    this.outbox = outbox;
  }

  /**
   * Starts checkpoints that have become worthwhile, continues others and discards obsolete ones.
   */
  void advanceCheckpoints(ScheduledJob job, long nowMillis) {
    if (!job.options.allowsCheckpoints() || workers.getSlotCount() == 0) {
      return;
    }
    chooseCheckpoints(job, nowMillis);
    for (ScheduledStage stage : job.stages) {
      if (stage.hasSinks
          && !stage.isDiscarded()
          && stage.missingSinkResultCount == 0
          && !stage.hasSinkCheckpoint
          && isWorthLoggingSinks(job)) {
        logSinkCheckpoint(stage);
      }
      if (stage.mayBeNeeded) {
        advanceCheckpoint(stage, nowMillis);
      } else {
        discardCheckpoint(stage);
      }
    }
    if (!job.obsoleteCheckpoints.isEmpty()) {
      logDecision(
          job,
          SchedulerDecision.newBuilder()
              .setObsoleteCheckpoints(
                  ObsoleteCheckpoints.newBuilder().addAllStages(job.obsoleteCheckpoints)));
      job.obsoleteCheckpoints.clear();
    }
  }

  private void chooseCheckpoints(ScheduledJob job, long nowMillis) {
    Set<ScheduledStage> urgentStages = startUrgentCheckpoints(job, nowMillis);
    // Uploads would take the store's bandwidth from the scan for which the whole job waits.
    boolean isRescanning =
        job.stages.stream().anyMatch(stage -> stage.hasScans && stage.hasReruns());
    List<ScheduledStage> copyingStages =
        job.stages.stream()
            .filter(
                stage ->
                    stage.checkpointState == CheckpointState.COPYING && !stage.needsChosenOutputs())
            .filter(stage -> !urgentStages.contains(stage))
            .toList();
    if (isRescanning || !isWorthCheckpointing(job, copyingStages, nowMillis)) {
      for (ScheduledStage stage : copyingStages) {
        stage.checkpointState = CheckpointState.PAUSED;
        if (isRescanning) {
          copier.cancelUploads(stage);
        }
      }
    }
    List<ScheduledStage> cut = findCut(job);
    // During a recovery, the cut has only those inputs of the reruns that happen to be complete.
    if (job.stages.stream().noneMatch(ScheduledStage::hasReruns)
        && isWorthCheckpointing(job, cut, nowMillis)) {
      cut.forEach(stage -> stage.checkpointState = CheckpointState.COPYING);
    }
  }

  /** Applies a checkpoint that is in the log. */
  static void applyCheckpoint(ScheduledJob job, LineageCheckpoint checkpoint) {
    ScheduledStage stage = job.findStage(checkpoint.getStageId(), checkpoint.getGeneration());
    if (stage != null
        && stage.checkpointState != CheckpointState.OBSOLETE
        && checkpoint.getOutputsCount() == stage.tasks.length) {
      recordUploads(stage, checkpoint.getOutputsList());
      stage.checkpointState = CheckpointState.LOGGED;
      stage.hasHadCheckpoint = true;
      job.isLineageStale = true;
    }
  }

  /** Applies a decision that is in the log. */
  static void applyObsoleteCheckpoints(ScheduledJob job, ObsoleteCheckpoints checkpoints) {
    checkpoints.getStagesList().stream()
        .map(job::findStage)
        .filter(Objects::nonNull)
        .forEach(LineageCheckpointer::markObsolete);
    checkpoints.getStagesList().forEach(job.obsoleteCheckpoints::remove);
  }

  /** Applies a decision that is in the log. */
  static void applySinkCheckpoint(ScheduledJob job, SinkCheckpoint checkpoint) {
    ScheduledStage stage = job.findStage(checkpoint.getStage());
    if (stage == null) {
      return;
    }
    boolean isWholeStage = checkpoint.getTaskIndexesCount() == 0;
    for (int index = 0; index < checkpoint.getResultsCount(); index++) {
      ScheduledTask task = stage.tasks[isWholeStage ? index : checkpoint.getTaskIndexes(index)];
      if (task.needsSinks()) {
        task.sinkResult = checkpoint.getResults(index);
        stage.missingSinkResultCount--;
        stage.statistics.recordSinkRows(task.sinkResult);
        job.isLineageStale = true;
      }
      task.sinkWorker = null;
    }
    stage.hasSinkCheckpoint |= isWholeStage;
  }

  static void recordUploads(ScheduledStage stage, List<StoredOutput> outputs) {
    if (stage.checkpointState != CheckpointState.OBSOLETE) {
      outputs.forEach(output -> stage.tasks[output.getTaskIndex()].storedOutput = output);
    }
  }

  /** Gives up the checkpoint of a stage that nothing reads any more, if it has one. */
  static void discardCheckpoint(ScheduledStage stage) {
    if (stage.checkpointState != CheckpointState.NONE
        && stage.checkpointState != CheckpointState.OBSOLETE) {
      markObsolete(stage);
      stage.job.obsoleteCheckpoints.add(stage.key);
    }
  }

  private static void markObsolete(ScheduledStage stage) {
    stage.checkpointState = CheckpointState.OBSOLETE;
    for (ScheduledTask task : stage.tasks) {
      task.storedOutput = null;
    }
  }

  private void advanceCheckpoint(ScheduledStage stage, long nowMillis) {
    // Losing a nondeterministic output may restart all its descendants, so each is copied at once.
    if (stage.checkpointState == CheckpointState.NONE && stage.needsChosenOutputs()) {
      stage.checkpointState = CheckpointState.COPYING;
    }
    if (stage.checkpointState == CheckpointState.COPYING
        && copier.uploadOutputs(stage, nowMillis)) {
      logCheckpoint(stage);
    }
  }

  private void logCheckpoint(ScheduledStage stage) {
    stage.checkpointState = CheckpointState.LOGGING;
    LineageCheckpoint.Builder checkpoint =
        LineageCheckpoint.newBuilder()
            .setStageId(stage.id)
            .setGeneration(stage.key.getGeneration());
    for (ScheduledTask task : stage.tasks) {
      checkpoint.addOutputs(Objects.requireNonNull(task.storedOutput));
    }
    logDecision(stage.job, SchedulerDecision.newBuilder().setLineageCheckpoint(checkpoint));
  }

  private boolean isWorthLoggingSinks(ScheduledJob job) {
    double taskSeconds =
        job.stages.stream().mapToDouble(stage -> stage.statistics.getFirstRunSeconds()).sum();
    return taskSeconds / workers.getSlotCount() >= job.options.minRecomputationSeconds()
        || exceedsMaxLostTime(job, taskSeconds);
  }

  private void logSinkCheckpoint(ScheduledStage stage) {
    stage.hasSinkCheckpoint = true;
    SinkCheckpoint.Builder checkpoint = SinkCheckpoint.newBuilder().setStage(stage.key);
    for (ScheduledTask task : stage.tasks) {
      addSinkResult(task, checkpoint);
    }
    logDecision(stage.job, SchedulerDecision.newBuilder().setSinkCheckpoint(checkpoint));
  }

  /**
   * Logs the sink results of draining workers, which a new leader could not get from them.
   *
   * @param undrainedWorkers receives the indexes of the workers whose results the log still lacks
   */
  void logDrainingSinkResults(ScheduledJob job, BitSet undrainedWorkers) {
    for (ScheduledStage stage : job.stages) {
      if (!stage.hasSinks || stage.isDiscarded()) {
        continue;
      }
      SinkCheckpoint.Builder checkpoint = SinkCheckpoint.newBuilder().setStage(stage.key);
      for (ScheduledTask task : stage.tasks) {
        if (task.sinkWorker != null && task.sinkWorker.status.isLeaving()) {
          undrainedWorkers.set(task.sinkWorker.index);
          if (!task.isLoggingSinkResult) {
            addSinkResult(task, checkpoint.addTaskIndexes(task.index));
          }
        }
      }
      if (checkpoint.getResultsCount() > 0) {
        logDecision(job, SchedulerDecision.newBuilder().setSinkCheckpoint(checkpoint));
      }
    }
  }

  private static void addSinkResult(ScheduledTask task, SinkCheckpoint.Builder checkpoint) {
    AttemptResult result = Objects.requireNonNull(task.sinkResult);
    task.isLoggingSinkResult = true;
    checkpoint
        .addResultsBuilder()
        .addAllSinkOutputs(result.getSinkOutputsList())
        .addAllResultOutputs(result.getResultOutputsList());
  }

  private void logDecision(ScheduledJob job, SchedulerDecision.Builder decision) {
    outbox.addCommand(new SchedulerCommand.LogDecision(job.id, decision.build()));
  }

  /**
   * Returns the complete stages without a checkpoint that the rest of the job reads. Once all of
   * them have one, no earlier stage is needed.
   */
  private static List<ScheduledStage> findCut(ScheduledJob job) {
    return findReadStages(job).stream()
        .mapToObj(job.stages::get)
        .filter(stage -> canStartCheckpoint(stage) && stage.outputs.countUnavailableOutputs() == 0)
        .toList();
  }

  /** Returns the ids of the stages that an unfinished stage or a later plan step reads. */
  private static BitSet findReadStages(ScheduledJob job) {
    BitSet stageIds = new BitSet();
    for (ScheduledStage stage : job.stages) {
      stageIds.set(stage.id, job.isRetained(stage));
      if (stage.outstandingTaskCount > 0) {
        stage.producerIds.forEach(stageIds::set);
      }
    }
    return stageIds;
  }

  private static boolean canStartCheckpoint(ScheduledStage stage) {
    return stage.hasExchanges()
        && (stage.checkpointState == CheckpointState.NONE
            || stage.checkpointState == CheckpointState.PAUSED);
  }

  /**
   * Starts the checkpoints that {@code batch.max-lost-time} or frequent losses of workers justify,
   * also those of unfinished stages and during a recovery, and returns their stages. A recovery
   * that takes longer than the time between two losses is interrupted, so its expected duration
   * grows exponentially with the loss rate. So does the share of a stage's lineage that its copy
   * may cost. See journal/preemptible-workers.md.
   */
  private Set<ScheduledStage> startUrgentCheckpoints(ScheduledJob job, long nowMillis) {
    double lossesPerSecond = workers.getLossRate().getLossesPerSecond(nowMillis);
    Set<ScheduledStage> stages = new HashSet<>();
    if (lossesPerSecond == 0 && Double.isInfinite(job.options.maxLostSeconds())) {
      return stages;
    }
    RecoveryCosts costs = new RecoveryCosts(job, workers);
    BitSet readStageIds = findReadStages(job);
    for (ScheduledStage stage : job.stages) {
      costs.updateStage(stage);
      if ((stage.outstandingTaskCount > 0 || readStageIds.get(stage.id))
          && (canStartCheckpoint(stage) || stage.checkpointState == CheckpointState.COPYING)
          && stage.statistics.getFinishedTaskCount() > 0
          && (exceedsMaxLostTime(job, costs.getLineageSeconds(stage))
              || (lossesPerSecond > 0
                  && estimateCopySeconds(stage, nowMillis)
                      <= Math.expm1(lossesPerSecond * costs.getWallSeconds(stage))
                          * costs.getLineageSeconds(stage)))) {
        stage.checkpointState = CheckpointState.COPYING;
        stages.add(stage);
      }
    }
    return stages;
  }

  private boolean exceedsMaxLostTime(ScheduledJob job, double lineageSeconds) {
    return lineageSeconds / workers.getSlotCount() > job.options.maxLostSeconds();
  }

  /** Returns the task time of the uploads that the checkpoint of {@code stage} still needs. */
  private double estimateCopySeconds(ScheduledStage stage, long nowMillis) {
    long missingCount =
        Arrays.stream(stage.tasks).filter(task -> task.storedOutput == null).count();
    return stage.estimateOutputBytes(missingCount)
            / workers.getUploadRate().getBytesPerSecond(nowMillis)
        + missingCount * COPY_SECONDS_PER_TASK;
  }

  private boolean isWorthCheckpointing(ScheduledJob job, List<ScheduledStage> cut, long nowMillis) {

    double copySeconds = 0;
    int[] depths = new int[job.stages.size()];
    for (ScheduledStage stage : cut) {
      depths[stage.id] = 1;
      copySeconds += estimateCopySeconds(stage, nowMillis);
    }
    double lineageSeconds = 0;
    int maxDepth = 0;
    double maxCostShare = MAX_COST_SHARE;
    for (ScheduledStage stage : job.stages.reversed()) {
      int depth = depths[stage.id];
      if (depth > 0 && (cut.contains(stage) || !stage.endsLineage())) {
        if (stage.hasEvictedOutputs) {
          maxCostShare = MAX_COST_SHARE_AFTER_EVICTION;
        }
        lineageSeconds += stage.statistics.getFirstRunSeconds();
        maxDepth = Math.max(maxDepth, depth);
        stage.producerIds.forEach(id -> depths[id] = Math.max(depths[id], depth + 1));
      }
    }
    // A copy that takes longer than the rest of the job would only compete with its sinks.
    maxCostShare = Math.min(maxCostShare, 1 - job.estimateFinishedFraction());
    double wallSeconds =
        lineageSeconds / workers.getSlotCount() + maxDepth * RecoveryCosts.STAGE_LATENCY_SECONDS;
    double minSeconds = job.options.minRecomputationSeconds();
    return minSeconds == 0
        || exceedsMaxLostTime(job, lineageSeconds)
        || (wallSeconds >= minSeconds && copySeconds <= maxCostShare * lineageSeconds);
  }
}
