package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.ChosenOutputs;
import dev.keelson.protocol.control.NewGenerations;
import dev.keelson.protocol.control.SchedulerDecision;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;

/**
 * Accepts the results of attempts. For a deterministic task any attempt is as good as another. For
 * a nondeterministic task only those with the logged digest are.
 */
final class ResultRecorder {
  private final AttemptTracker attempts;
  private final FailurePolicy failurePolicy;
  private final Lineage lineage;
  private final NetworkCosts networkCosts;
  private final Outbox outbox;

  ResultRecorder(
      AttemptTracker attempts,
      FailurePolicy failurePolicy,
      Lineage lineage,
      NetworkCosts networkCosts,
      Outbox outbox) {
    this.attempts = attempts;
    this.failurePolicy = failurePolicy;
    this.lineage = lineage;
    this.networkCosts = networkCosts;
    this.outbox = outbox;
  }

  /**
   * Records a result, whether or not its attempt was known.
   *
   * @param isNew false if the result is part of a registration and no attempt of it was tracked
   */
  void recordResult(
      ScheduledTask task,
      ScheduledWorker worker,
      AttemptResult result,
      boolean isNew,
      long nowMillis) {
    ScheduledStage stage = task.stage;
    if (result.getKind() == Assignment.Kind.UPLOAD) {
      LineageCheckpointer.recordUploads(stage, result.getStoredOutputsList());
      return;
    }
    stage.involvedWorkers.set(worker.index);
    // Two attempts of a moved task can both finish, although no output was lost.
    if (isNew
        && result.getKind() == Assignment.Kind.COMPUTE
        && task.exchangeRowCounts != null
        && task.isOutstanding()) {
      stage.statistics.recordRecomputation(result);
    }
    ScheduledStage.ReportedResult reported =
        new ScheduledStage.ReportedResult(
            new OutputCopy(worker, worker.registrationNumber, result.getAttempt()), result);
    if (!stage.needsChosenOutputs()) {
      acceptResult(task, reported, nowMillis);
    } else if (task.chosenDigest != null) {
      checkResult(task, reported, isNew, nowMillis);
    } else {
      if (!stage.undecidedResults.containsKey(task)) {
        stage.job.proposedOutputs.add(
            ChosenOutputs.Entry.newBuilder()
                .setStageId(stage.id)
                .setGeneration(stage.key.getGeneration())
                .setTaskIndex(task.index)
                .setDigest(result.getDigest())
                .build());
      }
      stage.undecidedResults.computeIfAbsent(task, _ -> new ArrayList<>()).add(reported);
    }
  }

  void applyDecision(ScheduledJob job, SchedulerDecision decision, long nowMillis) {
    switch (decision.getKindCase()) {
      case CHOSEN_OUTPUTS ->
          decision
              .getChosenOutputs()
              .getEntriesList()
              .forEach(entry -> chooseOutput(job, entry, nowMillis));
      case NEW_GENERATIONS -> startGenerations(job, decision.getNewGenerations());
      case LINEAGE_CHECKPOINT ->
          LineageCheckpointer.applyCheckpoint(job, decision.getLineageCheckpoint());
      case OBSOLETE_CHECKPOINTS ->
          LineageCheckpointer.applyObsoleteCheckpoints(job, decision.getObsoleteCheckpoints());
      case SINK_CHECKPOINT ->
          LineageCheckpointer.applySinkCheckpoint(job, decision.getSinkCheckpoint());
      case TASK_FAILURES -> job.failureLog.restoreFailures(job, decision.getTaskFailures());
      case FINISHED_TASKS -> FinishedTaskLog.applyDecision(job, decision.getFinishedTasks());
      case KIND_NOT_SET -> throw new IllegalArgumentException("Unknown decision: " + decision);
    }
  }

  private void chooseOutput(ScheduledJob job, ChosenOutputs.Entry entry, long nowMillis) {
    ScheduledStage stage = job.findStage(entry.getStageId(), entry.getGeneration());
    if (stage == null) {
      return;
    }
    ScheduledTask task = stage.tasks[entry.getTaskIndex()];
    if (task.chosenDigest == null) {
      task.chosenDigest = entry.getDigest();
    }
    List<ScheduledStage.ReportedResult> results = stage.undecidedResults.remove(task);
    if (results != null) {
      results.forEach(reported -> checkResult(task, reported, false, nowMillis));
    }
    job.isLineageStale |= task.isOutstanding();
  }

  private void checkResult(
      ScheduledTask task, ScheduledStage.ReportedResult reported, boolean isNew, long nowMillis) {
    OutputCopy copy = reported.copy();
    boolean isChosen = Objects.equals(task.chosenDigest, reported.result().getDigest());
    if (!copy.isRegistered()) {
      // The worker's next registration reports the result again, if it still has it.
      return;
    }
    if (isChosen) {
      outbox.getWorkerCommand(copy.worker()).addApprovals(copy.attemptId());
      acceptResult(task, reported, nowMillis);
      return;
    }
    outbox.getWorkerCommand(copy.worker()).addRejections(copy.attemptId());
    task.stage.job.isLineageStale = true;
    task.stage.hasDivergentRerun = true;
    if (isNew && task.needsAttempt() && !task.canDownload()) {
      proposeGenerations(task.stage);
    }
  }

  private void acceptResult(
      ScheduledTask task, ScheduledStage.ReportedResult reported, long nowMillis) {
    ScheduledStage stage = task.stage;
    AttemptResult result = reported.result();
    boolean wasOutstanding = task.isOutstanding();
    if (task.needsSinks() && result.getHasRunSinks()) {
      task.sinkResult = result;
      task.sinkWorker = reported.copy().worker();
      stage.missingSinkResultCount--;
      stage.statistics.recordSinkRows(result);
    }
    // A run without its sinks also waits for all its broadcasts.
    if (result.getKind() == Assignment.Kind.COMPUTE) {
      stage.broadcastHolders.addWorker(reported.copy().worker());
    }
    stage.readsAhead |= result.getReadsAhead();
    boolean holdsOutput = result.getExchangesCount() > 0;
    if (task.exchangeRowCounts == null && (holdsOutput || !stage.hasExchanges())) {
      task.exchangeRowCounts = stage.statistics.recordFirstResult(result, nowMillis);
      stage.job.needsPlanning |= stage.isFinished();
      stage.job.isLineageStale |= stage.placement.isTooNarrow();
      recordSpeed(task, reported);
      if (stage.isFinished()) {
        networkCosts.recordFinishedStage(stage.statistics);
        if (result.getPrecedesSinks()) {
          announceCompletion(stage);
        }
      }
    }
    if (holdsOutput) {
      stage.outputs.addCopy(task, reported.copy());
    }
    // Uploads that always fail must exhaust the task's attempts.
    if (!result.getPrecedesSinks()) {
      failurePolicy.recordSuccess(task, reported.copy().worker());
    }
    if (task.isOutstanding()) {
      stage.job.isLineageStale |= !result.getPrecedesSinks() || task.needsAttempt();
    } else if (wasOutstanding) {
      attempts.cancelProducers(task);
      if (--stage.outstandingTaskCount == 0) {
        announceCompletion(stage);
      }
    }
  }

  private void announceCompletion(ScheduledStage stage) {
    stage.job.isLineageStale = true;
    // Blocked readers need the final versions of the sources.
    stage.sourceRecipients.clear();
    outbox.sendCompletion(stage);
  }

  private static void recordSpeed(ScheduledTask task, ScheduledStage.ReportedResult reported) {
    ScheduledStage stage = task.stage;
    stage
        .speedSamples
        .computeIfAbsent(reported.copy().worker(), worker -> new WorkerSpeed.Sample(worker.speed))
        .addTask(reported.result().getRunTimeMicros() / 1e6, stage.getRelativeSize(task));
    if (stage.isFinished()) {
      // The run time of such a task may depend on the external system more than on the worker.
      if (!stage.hasScans && !stage.hasSinks) {
        WorkerSpeed.recordStage(stage.speedSamples.values());
      }
      stage.speedSamples.clear();
    }
  }

  /**
   * Restarts {@code root} and its descendants. The root's other tasks restart too, because a worker
   * that the leader cannot reach may still serve the old rows under the old generation.
   */
  private void proposeGenerations(ScheduledStage root) {
    ScheduledJob job = root.job;
    if (job.isChangingGenerations || job.isRestarting || root.isDiscarded()) {
      return;
    }
    failurePolicy.recordRestart(root);
    if (root.definition.getFeedsRecursion()) {
      // The new rows may need another number of iterations than the planned stages have.
      job.isRestarting = true;
      return;
    }
    job.isChangingGenerations = true;
    NewGenerations generations =
        NewGenerations.newBuilder()
            .setRootStageId(root.id)
            .setGeneration(++job.lastGeneration)
            .build();
    outbox.addCommand(
        new SchedulerCommand.LogDecision(
            job.id, SchedulerDecision.newBuilder().setNewGenerations(generations).build()));
  }

  private void startGenerations(ScheduledJob job, NewGenerations generations) {
    BitSet replacedIds = new BitSet();
    for (ScheduledStage stage : List.copyOf(job.stages)) {
      if (stage.id == generations.getRootStageId()
          || stage.producerIds.stream().anyMatch(replacedIds::get)) {
        replacedIds.set(stage.id);
        lineage.releaseStage(stage);
        LineageCheckpointer.discardCheckpoint(stage);
        ScheduledStage replacement =
            new ScheduledStage(job, stage.definition, generations.getGeneration());
        replacement.statistics.recordDiscardedGeneration(stage.statistics);
        job.failureLog.transferFailures(stage, replacement);
        for (ScheduledTask task : stage.tasks) {
          replacement.tasks[task.index].hasFinishedEarlier =
              task.exchangeRowCounts != null || task.hasFinishedEarlier;
        }
        job.stages.set(stage.id, replacement);
      }
    }
    job.lastGeneration = generations.getGeneration();
    job.isChangingGenerations = false;
    job.isLineageStale = true;
  }
}
