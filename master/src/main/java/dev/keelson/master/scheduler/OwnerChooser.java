package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Chooses the owners of partitions. */
final class OwnerChooser {
  /** A task sends one request per shard. */
  private static final int MAX_SHARD_COUNT = 16;

  /** An owner needs space for its runs, and for the output of the tasks that read them. */
  private static final int MIN_FREE_SPACE_FACTOR = 2;

  private final WorkerPool workers;

  OwnerChooser(WorkerPool workers) {
    this.workers = workers;
  }

  /**
   * Returns the owners of each of {@code partitions}, one per shard. It is empty if no worker has
   * space.
   *
   * @param preferredOwners returns the worker that has a partition's other input, or null
   */
  SortedMap<Integer, List<ScheduledWorker>> chooseOwners(
      List<Integer> partitions,
      long partitionBytes,
      IntFunction<@Nullable ScheduledWorker> preferredOwners) {
    long requiredBytes =
        MIN_FREE_SPACE_FACTOR
            * partitionBytes
            * Math.ceilDiv(partitions.size(), Math.max(1, workers.getUsableWorkers().size()));
    List<ScheduledWorker> candidates =
        workers.getUsableWorkers().stream()
            .filter(worker -> !worker.disk.isFull() && worker.disk.hasFreeSpace(requiredBytes))
            .toList();
    SortedMap<Integer, List<ScheduledWorker>> owners = new TreeMap<>();
    if (candidates.isEmpty()) {
      return owners;
    }
    Set<ScheduledWorker> candidateSet = new HashSet<>(candidates);
    List<Integer> unplacedPartitions = new ArrayList<>();
    for (int partition : partitions) {
      ScheduledWorker preferred = preferredOwners.apply(partition);
      if (preferred != null && candidateSet.contains(preferred)) {
        owners.put(partition, List.of(preferred));
      } else {
        unplacedPartitions.add(partition);
      }
    }
    if (unplacedPartitions.size() >= candidates.size()) {
      divideByCapacity(unplacedPartitions, candidates, owners);
    } else {
      int shardCount = Math.clamp(candidates.size() / partitions.size(), 1, MAX_SHARD_COUNT);
      for (int partition : unplacedPartitions) {
        owners.put(partition, takeNextWorkers(shardCount, candidateSet::contains));
      }
    }
    return owners;
  }

  /** Gives each worker consecutive partitions, which it fetches with one read per source. */
  private static void divideByCapacity(
      List<Integer> partitions,
      List<ScheduledWorker> candidates,
      SortedMap<Integer, List<ScheduledWorker>> owners) {
    Multiset<ScheduledWorker> counts = HashMultiset.create();
    PriorityQueue<ScheduledWorker> queue =
        new PriorityQueue<>(
            Comparator.<ScheduledWorker>comparingDouble(
                    worker ->
                        (counts.count(worker) + 0.5)
                            * worker.speed.getSlowdown()
                            / worker.getSlotCount())
                .thenComparingInt(worker -> worker.index));
    queue.addAll(candidates);
    for (int count = 0; count < partitions.size(); count++) {
      ScheduledWorker worker = queue.remove();
      counts.add(worker);
      queue.add(worker);
    }
    Iterator<Integer> remaining = partitions.iterator();
    for (ScheduledWorker worker : candidates) {
      for (int count = 0; count < counts.count(worker); count++) {
        owners.put(remaining.next(), List.of(worker));
      }
    }
  }

  /** The round-robin order continues across exchanges, so the levels of a recovery spread out. */
  private List<ScheduledWorker> takeNextWorkers(int count, Predicate<ScheduledWorker> condition) {
    List<ScheduledWorker> result = new ArrayList<>();
    while (result.size() < count
        && workers.findNextWorker(condition) instanceof ScheduledWorker next) {
      result.add(next);
    }
    return result;
  }
}
