package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Has workers fetch the available part of a shuffle for the tasks that wait for the rest of it,
 * during the maps' first run or their recomputation. After a loss, all stages that must run again
 * prefetch at once, so only their tasks remain serial. A prefetch is only a hint: it is no attempt,
 * and the task merely prefers that worker later. See journal/recovery-latency.md.
 */
final class PrefetchPlanner {
  // The first round starts when at most this share of each producer's maps is missing. A later one
  // starts when a producer's missing maps have fallen to this share of those at the previous round.
  private static final double MISSING_SHARE = 0.4;
  // Early rounds cost one request per source and reader, which only large answers justify.
  private static final long MIN_REQUEST_BYTES = 128 << 10;
  private static final int MIN_SOURCE_COUNT = 16;
  private static final int MAX_TASKS_PER_SLOT = 64;
  // A share that is this close to a further task includes it.
  private static final double SHARE_TOLERANCE_TASKS = 0.25;
  // Each request of a later round lists the missing maps.
  private static final int MAX_MISSING_MAP_COUNT = 4096;
  // Each prefetch for another stage makes a worker count as this much slower.
  private static final double SLOWDOWN_PER_PREFETCH = 0.25;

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
      if (isWorthPrefetching(stage) && isRoundDue(stage)) {
        startRound(stage);
      }
    }
  }

  private boolean isWorthPrefetching(ScheduledStage stage) {
    List<ScheduledStage> producers =
        stage.getProducers().stream()
            .filter(producer -> producer.outstandingTaskCount > 0)
            .toList();
    // Such reruns leave slots idle, so their requests delay nothing.
    boolean isSmallRerun =
        stage.isFinished() && stage.outstandingTaskCount <= workers.getSlotCount();
    return isSmallRerun
        ? producers.stream().anyMatch(PrefetchPlanner::isMostlyAvailable)
        : !producers.isEmpty()
            && producers.stream()
                .allMatch(producer -> isMostlyAvailable(producer) && hasLargeAnswers(producer));
  }

  private static boolean isMostlyAvailable(ScheduledStage producer) {
    return producer.outputs.countSources() >= MIN_SOURCE_COUNT
        && producer.outputs.countUnavailableOutputs()
            <= Math.min(MAX_MISSING_MAP_COUNT, MISSING_SHARE * producer.tasks.length);
  }

  private boolean hasLargeAnswers(ScheduledStage producer) {
    return producer.estimateOutputBytes(producer.tasks.length)
        >= MIN_REQUEST_BYTES * producer.outputs.countSources() * workers.getUsableWorkers().size();
  }

  private static boolean isRoundDue(ScheduledStage stage) {
    int[] previousCounts = stage.prefetchMissingCounts;
    int[] counts = countMissingMaps(stage);
    // A count rises after a further loss, which may have added tasks to this stage too.
    return previousCounts == null
        || IntStream.range(0, counts.length)
            .anyMatch(
                index ->
                    counts[index] > previousCounts[index]
                        || counts[index] < MISSING_SHARE * previousCounts[index]);
  }

  private static int[] countMissingMaps(ScheduledStage stage) {
    return stage.getProducers().stream()
        .mapToInt(producer -> producer.outstandingTaskCount)
        .toArray();
  }

  private void startRound(ScheduledStage stage) {
    stage.prefetchMissingCounts = countMissingMaps(stage);
    List<ScheduledTask> tasks =
        Arrays.stream(stage.tasks)
            .filter(
                task ->
                    task.needsAttempt()
                        && !task.canDownload()
                        && !listShuffleSlices(task).isEmpty())
            .toList();
    if (!stage.placement.isLimited()) {
      chooseWorkers(stage, tasks);
    }
    Set<ScheduledWorker> recipients = new LinkedHashSet<>();
    for (ScheduledTask task : tasks) {
      ScheduledWorker worker = task.prefetchWorker;
      if (worker != null && worker.canRunTasks()) {
        recipients.add(worker);
      }
    }
    for (ScheduledStage producer : stage.getProducers()) {
      outbox.sendPrefetchSources(producer, recipients);
    }
    for (ScheduledTask task : tasks) {
      if (task.prefetchWorker != null && recipients.contains(task.prefetchWorker)) {
        outbox.sendPrefetch(task, task.prefetchWorker, listShuffleSlices(task));
      }
    }
  }

  /**
   * Leaves the tasks beyond each worker's share, by speed, to the workers that finish theirs first.
   */
  private void chooseWorkers(ScheduledStage stage, List<ScheduledTask> tasks) {
    Multiset<ScheduledWorker> ownCounts = countPrefetches(List.of(stage));
    Multiset<ScheduledWorker> jobCounts = countPrefetches(stage.job.stages);
    PriorityQueue<ScheduledWorker> candidates =
        new PriorityQueue<>(
            Comparator.<ScheduledWorker>comparingDouble(
                    worker -> (double) ownCounts.count(worker) / worker.getSlotCount())
                .thenComparingDouble(
                    worker ->
                        worker.speed.getSlowdown()
                            + SLOWDOWN_PER_PREFETCH * jobCounts.count(worker))
                .thenComparingInt(worker -> worker.index));
    workers.getUsableWorkers().stream()
        .filter(worker -> worker.acceptsTasksOf(stage) && !worker.disk.isUnderPressure())
        .forEach(candidates::add);
    double tasksPerSlot =
        tasks.size()
            / candidates.stream()
                .mapToDouble(worker -> worker.getSlotCount() / worker.getSlowdown(stage))
                .sum();
    Predicate<ScheduledWorker> hasShare =
        worker -> ownCounts.count(worker) >= computeShare(worker, stage, tasksPerSlot);
    candidates.removeIf(hasShare);
    for (ScheduledTask task : tasks) {
      if (task.prefetchWorker != null && task.prefetchWorker.canRunTasks()) {
        continue;
      }
      ScheduledWorker worker = candidates.peek();
      if (listShuffleSlices(task).size() < task.getDefinition().getSlicesCount()) {
        task.prefetchWorker = stage.isFinished() ? predictInputHolder(task) : null;
      } else if (worker != null) {
        task.prefetchWorker = candidates.remove();
        ownCounts.add(worker);
        if (!hasShare.test(worker)) {
          candidates.add(worker);
        }
      }
    }
  }

  private static int computeShare(
      ScheduledWorker worker, ScheduledStage stage, double tasksPerSlot) {
    long count = (long) (tasksPerSlot / worker.getSlowdown(stage) + SHARE_TOLERANCE_TASKS);
    return worker.getSlotCount() * Math.clamp(count, 1, MAX_TASKS_PER_SLOT);
  }

  private static Multiset<ScheduledWorker> countPrefetches(List<ScheduledStage> stages) {
    return stages.stream()
        .filter(stage -> stage.prefetchMissingCounts != null)
        .flatMap(stage -> Arrays.stream(stage.tasks))
        .flatMap(task -> Stream.ofNullable(task.prefetchWorker))
        .collect(Collectors.toCollection(HashMultiset::create));
  }

  /** Returns the worker that has, or will probably have, a stored output that the task reads. */
  private static @Nullable ScheduledWorker predictInputHolder(ScheduledTask task) {
    for (ScheduledTask input : task.listForwardedInputs()) {
      OutputCopy copy = input.findReachableCopy();
      if (copy != null) {
        return copy.worker();
      }
      Optional<Attempt> attempt = input.attempts.stream().filter(Attempt::isReliable).findFirst();
      ScheduledWorker worker = attempt.isPresent() ? attempt.get().worker : input.prefetchWorker;
      if (worker != null) {
        return worker;
      }
    }
    return null;
  }

  /**
   * For other slices, a task asks only a few sources, or each round would make the sources split a
   * partition again.
   */
  private static List<ExchangeSlice> listShuffleSlices(ScheduledTask task) {
    return task.getDefinition().getSlicesList().stream()
        .filter(
            slice -> slice.getMapEnd() - slice.getMapStart() > AttemptTracker.MAX_HINTED_MAP_COUNT)
        .filter(slice -> task.stage.inputs.getSubPartitionCount(slice.getNodeIndex()) == 0)
        .filter(slice -> !task.stage.pushedInputs.usesOwners(task, slice))
        .toList();
  }

  /** Also covers reruns that have become unnecessary because a suspect worker is back. */
  private void endPrefetches(ScheduledStage stage) {
    if (stage.prefetchMissingCounts != null) {
      stage.prefetchMissingCounts = null;
      Arrays.stream(stage.tasks).forEach(task -> task.prefetchWorker = null);
      outbox.sendCompletion(stage);
    }
  }
}
