package dev.keelson.master.scheduler;

import java.util.Arrays;
import java.util.BitSet;

/**
 * The workers that have finished a task of one stage, and therefore have its broadcasts cached.
 * While outputs of a broadcast are unavailable, the stage's tasks run only on these workers, so
 * they do not wait for those outputs and do not cause their recomputation.
 *
 * <p>A holder may have restarted or dropped a corrupt broadcast. Its attempt then reports the
 * broadcast as missing, and the stage depends on the broadcast's producers again.
 */
final class BroadcastHolders {
  private final BitSet workerIndexes = new BitSet();
  private boolean replacesProducers;

  void addWorker(ScheduledWorker worker) {
    workerIndexes.set(worker.index);
  }

  /** Returns whether the stage's tasks ignore unavailable outputs of its broadcasts. */
  boolean replacesProducers() {
    return replacesProducers;
  }

  boolean admitsWorker(int workerIndex) {
    return !replacesProducers || workerIndexes.get(workerIndex);
  }

  /** Decides {@link #replacesProducers}. The producers' unavailable outputs must be up to date. */
  void updateDecision(ScheduledStage stage, WorkerPool workers) {
    replacesProducers =
        stage.broadcastProducers.stream()
                .anyMatch(producer -> producer.outputs.countUnavailableOutputs() > 0)
            && hasEnoughHolders(stage, workers)
            && Arrays.stream(stage.tasks)
                .flatMap(task -> task.attempts.stream())
                .noneMatch(attempt -> attempt.hasMissedBroadcast && attempt.isReliable());
  }

  /** With fewer holders, the stage would lose over half of its parallelism. */
  private boolean hasEnoughHolders(ScheduledStage stage, WorkerPool workers) {
    long holderCount =
        workers.getUsableWorkers().stream()
            .filter(worker -> workerIndexes.get(worker.index) && !worker.isAvoidedForDiskSpace)
            .count();
    int readerCount =
        stage.isFinished()
            ? workerIndexes.cardinality()
            : Math.min(stage.tasks.length, workers.getUsableWorkers().size());
    return 2 * holderCount > readerCount;
  }
}
