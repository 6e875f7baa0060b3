package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Prefetch;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Has workers fetch the available part of a large shuffle for the tasks that wait for the rest of
 * it, during the maps' first run or their recomputation. A prefetch is only a hint: it is no
 * attempt, and the task merely prefers that worker later. See journal/stage-latency.md.
 */
final class PrefetchPlanner {
  // The shares of available maps at which the workers ask the sources.
  private static final double[] ROUND_SHARES = {0.6, 0.85};
  // A round costs one request per source and reader, which only large answers justify.
  private static final long MIN_REQUEST_BYTES = 128 << 10;
  private static final int MIN_SOURCE_COUNT = 16;
  private static final int MAX_TASKS_PER_SLOT = 64;
  // Each request of a later round lists the missing maps.
  private static final int MAX_MISSING_MAP_COUNT = 4096;

  private final WorkerPool workers;
  private final Outbox outbox;

  PrefetchPlanner(WorkerPool workers, Outbox outbox) {
    this.workers = workers;
    this.outbox = outbox;
  }

  /** Starts the rounds that are due. The lineage of {@code job} must be up to date. */
  void advancePrefetches(ScheduledJob job) {
    for (ScheduledStage stage : job.stages) {
      if (stage.outstandingTaskCount == 0) {
        endPrefetches(stage);
        continue;
      }
      int dueRoundCount = countDueRounds(stage);
      if (dueRoundCount > stage.prefetchRoundCount) {
        startRound(stage);
        stage.prefetchRoundCount = dueRoundCount;
      }
    }
  }

  private int countDueRounds(ScheduledStage stage) {
    double availableShare =
        stage.getProducers().stream()
            .filter(producer -> !producer.unavailableOutputs.isEmpty())
            .mapToDouble(
                producer ->
                    isWorthPrefetching(producer)
                        ? 1
                            - (double) producer.unavailableOutputs.cardinality()
                                / producer.tasks.length
                        : 0)
            .min()
            .orElse(0);
    return (int) Arrays.stream(ROUND_SHARES).filter(share -> share <= availableShare).count();
  }

  /** A producer that has not started would leave its readers' memory occupied for too long. */
  private boolean isWorthPrefetching(ScheduledStage producer) {
    long sourceCount = producer.sourceWorkers.cardinality();
    return sourceCount >= MIN_SOURCE_COUNT
        && producer.unavailableOutputs.cardinality() <= MAX_MISSING_MAP_COUNT
        && producer.estimateOutputBytes(producer.tasks.length)
            >= MIN_REQUEST_BYTES * sourceCount * workers.getUsableWorkers().size()
        && producer.unavailableOutputs.stream()
            .anyMatch(
                index -> producer.tasks[index].attempts.stream().anyMatch(Attempt::isReliable));
  }

  private void startRound(ScheduledStage stage) {
    List<ScheduledTask> tasks =
        Arrays.stream(stage.tasks)
            .filter(task -> task.needsAttempt() && readsOnlyShuffles(task))
            .toList();
    if (stage.prefetchRoundCount == 0 && !stage.workerLimit.isLimited()) {
      chooseWorkers(stage, tasks);
    }
    for (ScheduledTask task : tasks) {
      ScheduledWorker worker = task.prefetchWorker;
      if (worker != null && worker.canRunTasks()) {
        outbox.sendDefinition(stage, worker);
        outbox.sendInputSources(stage, worker);
        outbox
            .getWorkerCommand(worker)
            .addPrefetches(
                Prefetch.newBuilder()
                    .setStage(stage.key)
                    .setTaskIndex(task.index)
                    .setTask(task.getDefinition()));
      }
    }
  }

  /** Leaves the tasks beyond an even share to the workers that finish theirs first. */
  private void chooseWorkers(ScheduledStage stage, List<ScheduledTask> tasks) {
    List<ScheduledWorker> candidates = new ArrayList<>(workers.getUsableWorkers());
    candidates.removeIf(worker -> !worker.acceptsTasksOf(stage) || worker.disk.isUnderPressure());
    candidates.sort(ScheduledWorker.PREFERENCE_ORDER);
    List<ScheduledWorker> slots = new ArrayList<>();
    for (int slotCount = 1; !candidates.isEmpty(); slotCount++) {
      slots.addAll(candidates);
      int usedCount = slotCount;
      candidates.removeIf(worker -> worker.getSlotCount() <= usedCount);
    }
    int tasksPerSlot =
        Math.clamp(tasks.size() / Math.max(1, workers.getSlotCount()), 1, MAX_TASKS_PER_SLOT);
    for (int index = 0; index < Math.min(tasks.size(), tasksPerSlot * slots.size()); index++) {
      tasks.get(index).prefetchWorker = slots.get(index % slots.size());
    }
  }

  /** Other tasks run where their stored input is, or ask only a few sources. */
  private static boolean readsOnlyShuffles(ScheduledTask task) {
    List<ExchangeSlice> slices = task.getDefinition().getSlicesList();
    return !slices.isEmpty()
        && slices.stream()
            .allMatch(
                slice ->
                    slice.getMapEnd() - slice.getMapStart() > AttemptTracker.MAX_HINTED_MAP_COUNT);
  }

  /** Also covers reruns that have become unnecessary because a suspect worker is back. */
  private void endPrefetches(ScheduledStage stage) {
    if (stage.prefetchRoundCount > 0) {
      stage.prefetchRoundCount = 0;
      Arrays.stream(stage.tasks).forEach(task -> task.prefetchWorker = null);
      outbox.sendCompletion(stage);
    }
  }
}
