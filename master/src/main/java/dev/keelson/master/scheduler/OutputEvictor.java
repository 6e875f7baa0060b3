package dev.keelson.master.scheduler;

import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Frees disk space by deleting the outputs and cached broadcasts that only a recovery could read
 * again. It evicts on the workers that are short of space, and on all workers once a task has
 * failed for lack of space. {@link Lineage} treats an evicted output as a lost one. See
 * journal/disk-pressure.md.
 */
final class OutputEvictor {
  private final WorkerPool workers;
  private final Outbox outbox;
  private boolean isFullEvictionRequested;
  private long lastEvictionMillis = Long.MIN_VALUE;

  OutputEvictor(WorkerPool workers, Outbox outbox) {
    this.workers = workers;
    this.outbox = outbox;
  }

  /** Makes the next pass delete every output that no job has to read, on every worker. */
  void requestFullEviction() {
    isFullEvictionRequested = true;
  }

  boolean hasEvictedSince(long timeMillis) {
    return lastEvictionMillis >= timeMillis;
  }

  /** Runs one pass. The lineage of all {@code jobs} must be up to date. */
  void evictOutputs(Collection<ScheduledJob> jobs, long nowMillis) {
    BitSet workerIndexes = new BitSet();
    for (ScheduledWorker worker : workers.getWorkers()) {
      workerIndexes.set(
          worker.index,
          worker.isAlive() && (isFullEvictionRequested || worker.disk.isUnderPressure()));
    }
    if (!workerIndexes.isEmpty()) {
      jobs.forEach(job -> evictBroadcasts(job, workerIndexes, nowMillis));
      evictStages(jobs, workerIndexes, nowMillis);
    }
    isFullEvictionRequested = false;
  }

  /**
   * The last resort of a recovery that has no space to recompute {@code root}: deletes the outputs
   * of all its descendants, so that the job continues from {@code root} as in its first run. It
   * acts once per stage, so a job that cannot fit does not recompute for ever.
   *
   * @return whether it has evicted an output
   */
  boolean tryEvictDescendants(ScheduledStage root, long nowMillis) {
    if (root.hasEvictedDescendants) {
      return false;
    }
    BitSet stageIds = new BitSet();
    stageIds.set(root.id);
    for (ScheduledStage stage : root.job.stages) {
      if (stage.producerIds.stream().anyMatch(stageIds::get)) {
        stageIds.set(stage.id);
        BitSet sourceWorkers = stage.outputs.getSourceWorkers();
        for (ScheduledTask task : stage.tasks) {
          root.hasEvictedDescendants |= !task.getCopies().isEmpty();
          evictCopies(task, sourceWorkers, nowMillis);
        }
      }
    }
    return root.hasEvictedDescendants;
  }

  private void evictBroadcasts(ScheduledJob job, BitSet workerIndexes, long nowMillis) {
    Set<ScheduledStage> producers = new LinkedHashSet<>();
    job.stages.forEach(stage -> producers.addAll(stage.broadcastProducers));
    job.stages.stream()
        .filter(stage -> stage.outstandingTaskCount > 0)
        .forEach(stage -> stage.broadcastProducers.forEach(producers::remove));
    for (ScheduledStage producer : producers) {
      workerIndexes.stream()
          .filter(index -> !producer.broadcastEvictionRecipients.get(index))
          .forEach(
              index -> {
                outbox.getWorkerCommand(index).addBroadcastEvictions(producer.key);
                lastEvictionMillis = nowMillis;
              });
      producer.broadcastEvictionRecipients.or(workerIndexes);
    }
  }

  /** Evicts first what is cheapest to recompute, and no further stage once a worker has space. */
  private void evictStages(Collection<ScheduledJob> jobs, BitSet workerIndexes, long nowMillis) {
    Map<ScheduledJob, Predicate<ScheduledTask>> liveOutputs = new HashMap<>();
    List<ScheduledStage> stages =
        jobs.stream()
            .flatMap(job -> job.stages.stream())
            .sorted(
                Comparator.comparingDouble(
                    stage ->
                        stage.statistics.getFirstRunSeconds()
                            / Math.max(1, stage.statistics.getByteCount())))
            .toList();
    for (ScheduledStage stage : stages) {
      if (!stage.outputs.getSourceWorkers().intersects(workerIndexes)) {
        continue;
      }
      Predicate<ScheduledTask> isLive =
          liveOutputs.computeIfAbsent(stage.job, Lineage::findLiveOutputs);
      for (ScheduledTask task : stage.tasks) {
        // Recomputing a nondeterministic output may restart its descendants, so it is evicted last.
        boolean isRepeatable = !stage.needsChosenOutputs() || task.canDownload();
        if (!isLive.test(task) && (isRepeatable || isFullEvictionRequested)) {
          evictCopies(task, workerIndexes, nowMillis);
        }
      }
      for (ScheduledWorker worker : workers.getWorkers()) {
        if (!isFullEvictionRequested && !worker.disk.isUnderPressure()) {
          workerIndexes.clear(worker.index);
        }
      }
    }
  }

  private void evictCopies(ScheduledTask task, BitSet workerIndexes, long nowMillis) {
    for (OutputCopy copy : task.getCopies()) {
      if (workerIndexes.get(copy.worker().index)) {
        outbox.getWorkerCommand(copy.worker()).addRejections(copy.attemptId());
        task.stage.outputs.removeCopies(task, copy::equals);
        copy.worker().disk.recordEviction(task.stage.estimateOutputBytes(1));
        task.stage.hasEvictedOutputs = true;
        lastEvictionMillis = nowMillis;
      }
    }
  }
}
