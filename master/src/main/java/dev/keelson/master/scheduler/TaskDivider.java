package dev.keelson.master.scheduler;

import dev.keelson.protocol.plan.ExchangeSlice;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides tasks of one stage among workers so that all finish at about the same time, given their
 * speeds and queues. A worker gets consecutive tasks, because those share their reads.
 */
final class TaskDivider {
  // The share of a mean task's time that does not depend on its input.
  private static final double FIXED_COST_SHARE = 0.2;
  private static final double MIN_LARGE_TASK_COST = 1.5;
  // A task is large only if it also takes this share of a slot's time.
  private static final double MIN_LARGE_TASK_SHARE = 0.25;
  private static final double DURATION_PRECISION = 0.005;

  /** One worker's tasks. The unit of time is a mean task on an average worker. */
  private static final class Share {
    final ScheduledWorker worker;
    final double slowdown;
    final List<ScheduledTask> tasks = new ArrayList<>();
    // When the worker finishes its queue and its large tasks.
    double startTime;

    Share(ScheduledWorker worker, double taskSeconds, double maxStartTime) {
      this.worker = worker;
      this.slowdown = worker.speed.getSlowdown();
      for (Attempt attempt : worker.slotAttempts) {
        addCost(getCost(attempt.task) * attempt.task.stage.getMeanTaskSeconds() / taskSeconds);
      }
      startTime = Math.min(startTime, maxStartTime);
    }

    void addCost(double cost) {
      startTime += cost * slowdown / worker.getSlotCount();
    }

    double getEndTime(double cost, int taskCount) {
      return startTime
          + slowdown * cost / taskCount * Math.ceilDiv(taskCount, worker.getSlotCount());
    }
  }

  private TaskDivider() {}

  /** Returns the tasks of each worker, in running order. It uses at most {@code maxWorkerCount}. */
  static Map<ScheduledWorker, List<ScheduledTask>> divideTasks(
      List<ScheduledTask> tasks, List<ScheduledWorker> workers, int maxWorkerCount) {
    double taskSeconds = Math.max(1e-4, tasks.getFirst().stage.getMeanTaskSeconds());
    double totalCost = tasks.stream().mapToDouble(TaskDivider::getCost).sum();
    // A queue counts for at most a mean share. Otherwise a wrong estimate, or another job whose
    // tasks the worker would suspend, could put nearly all tasks on a few idle workers.
    double maxStartTime =
        totalCost / workers.stream().mapToInt(ScheduledWorker::getSlotCount).sum();
    List<Share> shares =
        workers.stream()
            .map(worker -> new Share(worker, taskSeconds, maxStartTime))
            .sorted(Comparator.comparingDouble(share -> share.getEndTime(1, 1)))
            .limit(maxWorkerCount)
            .toList();
    int slotCount = shares.stream().mapToInt(share -> share.worker.getSlotCount()).sum();
    double minLargeCost =
        Math.max(MIN_LARGE_TASK_COST, MIN_LARGE_TASK_SHARE * totalCost / slotCount);
    tasks.stream()
        .filter(task -> getCost(task) >= minLargeCost)
        .sorted(Comparator.comparingDouble(TaskDivider::getCost).reversed())
        .forEachOrdered(task -> addLargeTask(task, shares));
    addConsecutiveTasks(
        tasks.stream()
            .filter(task -> getCost(task) < minLargeCost)
            .sorted(
                Comparator.comparingInt(TaskDivider::getFirstPartition)
                    .thenComparingInt(task -> task.index))
            .toList(),
        shares);
    Map<ScheduledWorker, List<ScheduledTask>> result = new LinkedHashMap<>();
    shares.forEach(share -> result.put(share.worker, share.tasks));
    return result;
  }

  private static void addLargeTask(ScheduledTask task, List<Share> shares) {
    double cost = getCost(task);
    Share share =
        Collections.min(shares, Comparator.comparingDouble(other -> other.getEndTime(cost, 1)));
    share.tasks.add(task);
    share.addCost(cost);
  }

  /** Searches for the shortest duration in which {@code shares} can run all {@code tasks}. */
  private static void addConsecutiveTasks(List<ScheduledTask> tasks, List<Share> shares) {
    double[] costs = tasks.stream().mapToDouble(TaskDivider::getCost).toArray();
    double low = 0;
    double high = 2 * shares.getFirst().getEndTime(Arrays.stream(costs).sum(), 1);
    while (costs.length > 0 && high - low > DURATION_PRECISION * high) {
      double middle = (low + high) / 2;
      if (findBoundaries(costs, shares, middle)[shares.size()] == costs.length) {
        high = middle;
      } else {
        low = middle;
      }
    }
    int[] boundaries = findBoundaries(costs, shares, high);
    for (int index = 0; index < shares.size(); index++) {
      shares.get(index).tasks.addAll(tasks.subList(boundaries[index], boundaries[index + 1]));
    }
  }

  /**
   * Returns where each share starts if it takes all that it can finish, and where the last ends.
   */
  private static int[] findBoundaries(double[] costs, List<Share> shares, double duration) {
    int[] boundaries = new int[shares.size() + 1];
    int end = 0;
    for (int index = 0; index < shares.size(); index++) {
      double cost = 0;
      while (end < costs.length
          && shares.get(index).getEndTime(cost + costs[end], end + 1 - boundaries[index])
              <= duration) {
        cost += costs[end++];
      }
      boundaries[index + 1] = end;
    }
    return boundaries;
  }

  private static double getCost(ScheduledTask task) {
    return FIXED_COST_SHARE + (1 - FIXED_COST_SHARE) * task.stage.getRelativeSize(task);
  }

  private static int getFirstPartition(ScheduledTask task) {
    int partition = 0;
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      partition = Math.max(partition, slice.getPartitionStart());
    }
    return partition;
  }
}
