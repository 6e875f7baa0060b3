package dev.keelson.master.scheduler;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The runnable tasks of one stage that run for the same reason. */
final class TaskQueue {
  // Each stage of a sequence ends with idle slots, so the longest sequence goes first, and the
  // other
  // stages fill those slots. Sinks go before it, because they may be limited by their systems.
  // See journal/schedule-estimates.md.
  static final Comparator<TaskQueue> DISPATCH_ORDER =
      Comparator.<TaskQueue, AttemptReason>comparing(queue -> queue.reason)
          .thenComparing(queue -> !queue.stage.isReadyLeaf)
          .thenComparingInt(queue -> -queue.stage.remainingDepth)
          .thenComparingDouble(queue -> queue.stage.definition.getEstimatedCost())
          .thenComparingInt(queue -> queue.stage.id);

  final ScheduledStage stage;
  final AttemptReason reason;
  private final Deque<ScheduledTask> unplacedTasks = new ArrayDeque<>();
  // Tasks by the worker that holds their input. No deque in it is empty.
  private final LinkedHashMap<ScheduledWorker, Deque<ScheduledTask>> localTasks =
      new LinkedHashMap<>();
  private final ScanQueue scans;
  private int size;

  TaskQueue(ScheduledStage stage, AttemptReason reason) {
    this.stage = stage;
    this.reason = reason;
    this.scans = new ScanQueue(stage.tasks.length);
  }

  int getSize() {
    return size;
  }

  void addTask(ScheduledTask task, @Nullable ScheduledWorker inputHolder, boolean isLarge) {
    size++;
    // Reruns are few and urgent, so they spread over all workers.
    if (inputHolder == null && !isLarge && reason == AttemptReason.FIRST_RUN && stage.hasScans) {
      scans.addTask(task.index);
      return;
    }
    Deque<ScheduledTask> tasks =
        inputHolder == null
            ? unplacedTasks
            : localTasks.computeIfAbsent(inputHolder, _ -> new ArrayDeque<>());
    if (isLarge) {
      tasks.addFirst(task);
    } else {
      tasks.addLast(task);
    }
  }

  /** Removes the tasks that can run anywhere. */
  List<ScheduledTask> removeUnplacedTasks() {
    List<ScheduledTask> tasks = new ArrayList<>(unplacedTasks);
    while (!scans.isEmpty()) {
      tasks.add(stage.tasks[scans.removeTask(0, 1)]);
    }
    unplacedTasks.clear();
    size -= tasks.size();
    return tasks;
  }

  int countLocalTasks(ScheduledWorker worker) {
    Deque<ScheduledTask> tasks = localTasks.get(worker);
    return tasks == null ? 0 : tasks.size();
  }

  /** Returns a worker that holds the input of a task, unless some task can run anywhere. */
  @Nullable ScheduledWorker findInputHolder() {
    return unplacedTasks.isEmpty() && scans.isEmpty() && !localTasks.isEmpty()
        ? localTasks.firstEntry().getKey()
        : null;
  }

  /**
   * Removes a task for {@code worker}.
   *
   * @param allowsRemoteInput whether to take, if there is no other, a task that would read its
   *     input locally on another worker
   */
  @Nullable ScheduledTask pollTask(
      ScheduledWorker worker, boolean allowsRemoteInput, FinishEstimator estimator) {
    ScheduledTask task;
    if (localTasks.containsKey(worker)) {
      task = pollLocalTask(worker, true);
    } else if (!unplacedTasks.isEmpty()) {
      task = unplacedTasks.removeFirst();
    } else if (!scans.isEmpty()) {
      task = stage.tasks[scans.removeTask(worker.shareStart, worker.shareEnd)];
    } else if (!localTasks.isEmpty() && stage.pushedInputs.hasOwners()) {
      ScheduledWorker owner = findOverloadedOwner(worker, allowsRemoteInput);
      if (owner != null && !isFasterRemotely(owner, worker, estimator)) {
        owner =
            allowsRemoteInput && tryFindBusyHolder(worker, estimator)
                ? localTasks.firstEntry().getKey()
                : null;
      }
      if (owner == null) {
        return null;
      }
      task = pollLocalTask(owner, false);
    } else if (allowsRemoteInput && tryFindBusyHolder(worker, estimator)) {
      task = pollLocalTask(localTasks.firstEntry().getKey(), false);
    } else {
      return null;
    }
    size--;
    return task;
  }

  /**
   * Returns the owner from which {@code worker}, which has no task of its own left, takes one. If
   * the owner has a backlog, the worker does so before it is idle, and fetches while it computes.
   */
  private @Nullable ScheduledWorker findOverloadedOwner(ScheduledWorker worker, boolean isIdle) {
    boolean mayHaveBacklog = size > localTasks.size();
    if (!(isIdle || mayHaveBacklog)
        || (reason == AttemptReason.FIRST_RUN && stage.pushedInputs.isFetching(worker))) {
      return null;
    }
    ScheduledWorker owner = findBusiestHolder();
    boolean hasBacklog =
        countLocalTasks(owner) / owner.getSlotCount()
            > worker.slotAttempts.size() / worker.getSlotCount();
    return isIdle || hasBacklog ? owner : null;
  }

  /** Rotates the holders until the first is one from which {@code worker} should take a task. */
  private boolean tryFindBusyHolder(ScheduledWorker worker, FinishEstimator estimator) {
    for (int count = localTasks.size(); count > 0; count--) {
      Map.Entry<ScheduledWorker, Deque<ScheduledTask>> first = localTasks.firstEntry();
      if (isFasterRemotely(first.getKey(), worker, estimator)) {
        return true;
      }
      localTasks.putLast(first.getKey(), first.getValue());
    }
    return false;
  }

  private boolean isFasterRemotely(
      ScheduledWorker holder, ScheduledWorker worker, FinishEstimator estimator) {
    Deque<ScheduledTask> tasks = Objects.requireNonNull(localTasks.get(holder));
    return estimator.isFasterRemotely(tasks.getLast(), holder, tasks.size(), worker);
  }

  private ScheduledWorker findBusiestHolder() {
    return Collections.max(
        localTasks.keySet(),
        Comparator.comparingDouble(
            holder -> (double) countLocalTasks(holder) / holder.getSlotCount()));
  }

  private ScheduledTask pollLocalTask(ScheduledWorker holder, boolean isForHolder) {
    // Reinserting the holder rotates the workers that tasks are taken from.
    Deque<ScheduledTask> tasks = Objects.requireNonNull(localTasks.remove(holder));
    ScheduledTask task = isForHolder ? tasks.removeFirst() : tasks.removeLast();
    if (!tasks.isEmpty()) {
      localTasks.put(holder, tasks);
    }
    return task;
  }
}
