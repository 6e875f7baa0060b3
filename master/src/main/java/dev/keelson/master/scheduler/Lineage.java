package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * Derives, from the outputs that exist, which tasks of a job must run and which outputs nobody can
 * need again. One pass takes time linear in the tasks, and runs only after a plan step, the end of
 * a stage or a loss.
 *
 * <p>Invariant: an output is recomputed only if it is unavailable and a later plan step, or a task
 * that has yet to fetch its inputs, reads it.
 */
final class Lineage {
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  private final PushPlanner pushPlanner;
  private final Outbox outbox;

  Lineage(WorkerPool workers, AttemptTracker attempts, PushPlanner pushPlanner, Outbox outbox) {
    this.pushPlanner = pushPlanner;
    this.workers = workers;
    this.attempts = attempts;
    this.outbox = outbox;
  }

  void analyzeJob(
      ScheduledJob job, List<ScheduledWorker> usableWorkers, NetworkCosts costs, long nowMillis) {
    job.readyTasks.clear();
    Demand[] demands = new Demand[job.stages.size()];
    Arrays.setAll(demands, _ -> new Demand());
    for (ScheduledStage stage : job.stages.reversed()) {
      analyzeStage(stage, demands);
    }
    // Frequent losses leave enough idle slots, and a stage that is deferred loses its inputs
    // meanwhile.
    if (workers.getLossRate().getLossesPerSecond(nowMillis) * job.getEstimatedSeconds()
        > workers.getSlotCount()) {
      for (ScheduledStage stage : job.stages) {
        stage.remainingDepth = 0;
        stage.isReadyLeaf = false;
      }
    }
    for (ScheduledStage stage : job.stages) {
      if (stage.outstandingTaskCount > 0) {
        stage.placement.updatePlacement(usableWorkers, costs);
        for (ScheduledTask task : stage.tasks) {
          job.readyTasks.addTask(task);
        }
      }
    }
    job.isLineageStale = false;
  }

  /**
   * Returns a test for the outputs that a later plan step or an unfinished task reads. Unlike
   * {@link ScheduledTask#isOutputNeeded}, it includes the inputs of assigned tasks, which may not
   * have fetched them yet.
   */
  static Predicate<ScheduledTask> findLiveOutputs(ScheduledJob job) {
    Demand[] demands = new Demand[job.stages.size()];
    Arrays.setAll(demands, _ -> new Demand());
    for (ScheduledStage stage : job.stages) {
      demands[stage.id].coversAllOutputs = job.isRetained(stage);
      if (stage.outstandingTaskCount > 0) {
        Arrays.stream(stage.tasks)
            .filter(ScheduledTask::isOutstanding)
            .forEach(task -> demandInputs(task, demands, _ -> true));
      }
    }
    return task -> demands[task.stage.id].includesOutput(task);
  }

  /** What a stage's consumers need from it. */
  private static final class Demand {
    final BitSet outputs = new BitSet();
    boolean coversAllOutputs;
    // Whether some consumer may have to run, now or after a further loss.
    boolean isPossible;
    int depth;

    boolean includesOutput(ScheduledTask task) {
      return coversAllOutputs || outputs.get(task.index);
    }
  }

  private void analyzeStage(ScheduledStage stage, Demand[] demands) {
    Demand demand = demands[stage.id];
    boolean isRetained = stage.job.isRetained(stage);
    stage.mayBeNeeded = isRetained || demand.isPossible;
    stage.remainingDepth =
        Math.max(
            demand.depth, stage.job.remainingDepths.getOrDefault(stage.id, isRetained ? 1 : 0));
    stage.isReadyLeaf =
        stage.remainingDepth == 0
            && stage.getProducers().stream().allMatch(ScheduledStage::isFinished);
    if (!stage.mayBeNeeded && stage.missingSinkResultCount == 0) {
      releaseStage(stage);
      return;
    }
    stage.outputs.refreshAvailability();
    stage.broadcastProducers.forEach(producer -> producer.outputs.refreshAvailability());
    stage.broadcastHolders.updateDecision(stage, workers);
    stage.outstandingTaskCount = 0;
    boolean coversAncestors = stage.checkpointState == ScheduledStage.CheckpointState.LOGGED;
    for (ScheduledTask task : stage.tasks) {
      task.isQueued = false;
      task.isOutputNeeded = isRetained || demand.includesOutput(task);
    }
    var _ = pushPlanner.updateRoutes(stage);
    for (ScheduledTask task : stage.tasks) {
      coversAncestors &= task.canDownload();
      if (task.isOutstanding()) {
        stage.outstandingTaskCount++;
        if (task.canDownload()) {
          cancelBlockedReruns(task);
        }
        if (task.needsInputs()) {
          demandInputs(task, demands, slice -> stage.pushedInputs.needsMaps(task, slice));
        }
      } else if (task.isOutputAvailable()) {
        attempts.cancelProducers(task);
      }
    }
    if (stage.outstandingTaskCount > 0) {
      for (int producerId : stage.producerIds) {
        demands[producerId].depth = Math.max(demands[producerId].depth, stage.remainingDepth + 1);
      }
    }
    if (!coversAncestors) {
      stage.producerIds.forEach(producerId -> demands[producerId].isPossible = true);
    }
  }

  /**
   * A rerun that started before its output's upload ended may wait for inputs that are released.
   */
  private void cancelBlockedReruns(ScheduledTask task) {
    task.attempts.stream()
        .filter(attempt -> attempt.kind == Assignment.Kind.COMPUTE && attempt.hasBeenBlocked)
        .forEach(attempts::cancelAttempt);
  }

  private static void demandInputs(
      ScheduledTask task, Demand[] demands, Predicate<ExchangeSlice> needsMaps) {
    for (ScheduledStage producer : task.stage.getRequiredBroadcastProducers()) {
      demands[producer.id].coversAllOutputs = true;
    }
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      if (!needsMaps.test(slice)) {
        continue;
      }
      ScheduledStage producer = task.stage.getProducer(slice);
      if (slice.getMapEnd() - slice.getMapStart() == producer.tasks.length) {
        demands[producer.id].coversAllOutputs = true;
      } else {
        demands[producer.id].outputs.set(slice.getMapStart(), slice.getMapEnd());
      }
    }
  }

  /** Stops the stage's attempts and deletes its outputs on all workers. */
  void releaseStage(ScheduledStage stage) {
    if (stage.involvedWorkers.isEmpty() && stage.outstandingTaskCount == 0) {
      return;
    }
    for (ScheduledTask task : stage.tasks) {
      task.attempts.forEach(attempts::cancelAttempt);
      task.isOutputNeeded = false;
      task.isQueued = false;
    }
    stage.outstandingTaskCount = 0;
    stage.outputs.releaseOutputs();
    stage.pushedExchanges.values().forEach(PushedExchange::forgetOwnerships);
    stage.involvedWorkers.stream().forEach(index -> outbox.releaseStage(index, stage.key));
    stage.involvedWorkers.clear();
    stage.definitionRecipients.clear();
  }
}
