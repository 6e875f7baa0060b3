package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * The first runs of a stage's ranges of sub-partitions. It gives the ranges of one partition to few
 * workers, because the rerun of any range makes all sources read the whole partition again. See
 * journal/range-placement.md.
 */
final class RangeQueue {
  /** The sources read at most this multiple of a lost worker's input again. */
  private static final int MAX_WORKERS_PER_PARTITION = 4;

  /** The partition from which each worker has last got a range. It outlives the queues. */
  static final class Membership {
    private final Map<ScheduledWorker, Integer> partitionsByWorker = new HashMap<>();
    private final SetMultimap<Integer, ScheduledWorker> workersByPartition = HashMultimap.create();

    private void moveWorker(ScheduledWorker worker, int partition) {
      workersByPartition.remove(partitionsByWorker.put(worker, partition), worker);
      workersByPartition.put(partition, worker);
    }

    private long countWorkers(int partition) {
      return workersByPartition.get(partition).stream()
          .filter(ScheduledWorker::canRunTasks)
          .count();
    }
  }

  private final Membership membership;
  // No deque in it is empty.
  private final Map<Integer, Deque<ScheduledTask>> tasksByPartition = new LinkedHashMap<>();

  RangeQueue(Membership membership) {
    this.membership = membership;
  }

  boolean isEmpty() {
    return tasksByPartition.isEmpty();
  }

  void addTask(ScheduledTask task, int partition) {
    tasksByPartition.computeIfAbsent(partition, _ -> new ArrayDeque<>()).add(task);
  }

  void drainTasks(List<ScheduledTask> target) {
    tasksByPartition.values().forEach(target::addAll);
    tasksByPartition.clear();
  }

  /** Removes the next task for {@code worker}. The queue must not be empty. */
  ScheduledTask removeTask(ScheduledWorker worker) {
    Integer partition = membership.partitionsByWorker.get(worker);
    if (partition == null || !tasksByPartition.containsKey(partition)) {
      partition = choosePartition(worker);
      membership.moveWorker(worker, partition);
    }
    Deque<ScheduledTask> tasks = Objects.requireNonNull(tasksByPartition.get(partition));
    if (tasks.size() == 1) {
      tasksByPartition.remove(partition);
    }
    return tasks.removeFirst();
  }

  /** Returns the first partition that lacks workers, or else the one that would finish last. */
  private int choosePartition(ScheduledWorker worker) {
    int slowestPartition = -1;
    double maxTasksPerWorker = 0;
    for (Map.Entry<Integer, Deque<ScheduledTask>> entry : tasksByPartition.entrySet()) {
      long workerCount = membership.countWorkers(entry.getKey());
      if (workerCount < MAX_WORKERS_PER_PARTITION
          && workerCount < computeMinWorkerCount(entry.getValue().getFirst(), worker)) {
        return entry.getKey();
      }
      double tasksPerWorker = (double) entry.getValue().size() / workerCount;
      if (tasksPerWorker > maxTasksPerWorker) {
        maxTasksPerWorker = tasksPerWorker;
        slowestPartition = entry.getKey();
      }
    }
    return slowestPartition;
  }

  /**
   * With n workers per partition, each source keeps splits of an nth of a partition's size. These
   * should fit its page cache, which is assumed to be as large as its task memory.
   */
  private static long computeMinWorkerCount(ScheduledTask range, ScheduledWorker worker) {
    return Math.ceilDiv(
        range.stage.inputs.estimatePartitionBytes(range),
        Math.max(1, worker.status.descriptor().getTaskMemoryBytes()));
  }
}
