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
   * @param allowsShards whether several tasks read each partition
   * @param preferredOwners returns the worker that has a partition's other input, or null
   */
  SortedMap<Integer, List<ScheduledWorker>> chooseOwners(
      PushedExchange exchange,
      List<Integer> partitions,
      boolean allowsShards,
      IntFunction<@Nullable ScheduledWorker> preferredOwners) {
    long requiredBytes =
        MIN_FREE_SPACE_FACTOR
            * exchange.estimatePartitionBytes()
            * Math.ceilDiv(partitions.size(), Math.max(1, workers.getUsableWorkers().size()));
    Set<ScheduledWorker> slowOwners = exchange.findOverdueOwners();
    List<ScheduledWorker> candidates =
        workers.getUsableWorkers().stream()
            .filter(worker -> !slowOwners.contains(worker))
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
      List<ScheduledWorker> futureReaders = new ArrayList<>(candidates);
      if (!exchange.producer.isFinished()) {
        workers.getWorkers().stream().filter(OwnerChooser::mayBePaused).forEach(futureReaders::add);
      }
      divideByCapacity(exchange.producer, unplacedPartitions, futureReaders, owners);
    } else {
      int shardCount =
          Math.clamp(candidates.size() / partitions.size(), 1, allowsShards ? MAX_SHARD_COUNT : 1);
      for (int partition : unplacedPartitions) {
        owners.put(partition, takeNextWorkers(shardCount, candidateSet::contains));
      }
    }
    return owners;
  }

  /**
   * Without partitions, such a worker would fetch all its input from other owners once it is back.
   */
  private static boolean mayBePaused(ScheduledWorker worker) {
    return !worker.isAlive()
        && !worker.hasEnded
        && !worker.isReserved
        && !worker.status.isLeaving()
        && !worker.status.isExcluded();
  }

  /** Gives each worker consecutive partitions, which it fetches with one read per source. */
  private static void divideByCapacity(
      ScheduledStage producer,
      List<Integer> partitions,
      List<ScheduledWorker> candidates,
      SortedMap<Integer, List<ScheduledWorker>> owners) {
    Multiset<ScheduledWorker> counts = HashMultiset.create();
    PriorityQueue<ScheduledWorker> queue =
        new PriorityQueue<>(
            Comparator.<ScheduledWorker>comparingDouble(
                    worker ->
                        (counts.count(worker) + 0.5)
                            * estimateSlowdown(worker, producer)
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

  /**
   * Each range that a faster worker takes over crosses the network twice, so the first shuffle of a
   * job must not wait for the speeds of a finished stage. Maps that wait for storage show no speed.
   */
  private static double estimateSlowdown(ScheduledWorker worker, ScheduledStage producer) {
    WorkerSpeed.Sample sample = producer.readsAhead ? null : producer.speedSamples.get(worker);
    return sample == null
        ? worker.speed.getSlowdown()
        : worker.speed.estimateSlowdown(sample, producer.getMeanTaskSeconds());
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
