package dev.keelson.master.scheduler;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The tasks of one job that need an attempt. Each is either in a {@link TaskQueue} or watches one
 * unavailable input, so a finished task costs time only for the tasks that watch it. An entry may
 * be outdated; the dispatcher checks each task again.
 */
final class ReadyTasks {
  // A task with this many times the mean input starts first, so that it does not end the stage.
  private static final double LARGE_TASK_FACTOR = 1.5;

  private final TreeMap<TaskQueue, TaskQueue> queues = new TreeMap<>(TaskQueue.DISPATCH_ORDER);
  private final Map<ScheduledTask, List<ScheduledTask>> watchersByInput = new HashMap<>();

  /** Forgets all tasks. The caller resets their {@code isQueued} flags. */
  void clear() {
    queues.clear();
    watchersByInput.clear();
  }

  boolean isEmpty() {
    return queues.isEmpty();
  }

  boolean hasFirstRuns() {
    return queues.keySet().stream().anyMatch(queue -> queue.reason == AttemptReason.FIRST_RUN);
  }

  boolean hasFirstRuns(ScheduledStage stage) {
    return queues.containsKey(new TaskQueue(stage, AttemptReason.FIRST_RUN));
  }

  /** Returns a copy of the queues that have tasks, in dispatch order. */
  List<TaskQueue> listQueues() {
    return new ArrayList<>(queues.keySet());
  }

  void addTask(ScheduledTask task) {
    if (task.isQueued || !task.needsAttempt() || task.stage.job.delayedTasks.contains(task)) {
      return;
    }
    boolean isDownload = task.canDownload();
    if (!isDownload && task.stage.pushedInputs.awaitsOwners(task)) {
      // The end of the transfer adds it again.
      return;
    }
    task.isQueued = true;
    ScheduledTask input = isDownload ? null : task.findUnavailableInput();
    if (input != null) {
      watchersByInput.computeIfAbsent(input, _ -> new ArrayList<>(1)).add(task);
      return;
    }
    queues
        .computeIfAbsent(new TaskQueue(task.stage, task.getAttemptReason()), queue -> queue)
        .addTask(
            task,
            isDownload || task.stage.placement.isLimited() ? null : findInputHolder(task),
            startsEarly(task));
  }

  static boolean startsEarly(ScheduledTask task) {
    return task.stage.getRelativeSize(task) > LARGE_TASK_FACTOR;
  }

  /** Reconsiders the tasks that watched {@code input}, whose output is now available. */
  void wakeWatchers(ScheduledTask input) {
    List<ScheduledTask> watchers = watchersByInput.remove(input);
    if (watchers != null) {
      for (ScheduledTask watcher : watchers) {
        watcher.isQueued = false;
        addTask(watcher);
      }
    }
  }

  /** Removes a task that can start now on {@code worker}; see {@link TaskQueue#pollTask}. */
  @Nullable ScheduledTask pollTask(
      TaskQueue queue,
      ScheduledWorker worker,
      boolean allowsRemoteInput,
      FinishEstimator estimator) {
    while (queue.getSize() > 0) {
      ScheduledTask task = queue.pollTask(worker, allowsRemoteInput, estimator);
      if (task == null) {
        return null;
      }
      if (queue.getSize() == 0) {
        queues.remove(queue);
      }
      task.isQueued = false;
      if (task.needsAttempt() && (task.canDownload() || task.findUnavailableInput() == null)) {
        return task;
      }
      addTask(task);
    }
    return null;
  }

  /**
   * Returns a usable worker that holds the largest output that only few tasks read, or owns the
   * task's partition.
   */
  static @Nullable ScheduledWorker findInputHolder(ScheduledTask task) {
    ScheduledWorker holder = findForwardedInputHolder(task);
    return holder != null ? holder : task.stage.pushedInputs.findOwner(task);
  }

  static @Nullable ScheduledWorker findForwardedInputHolder(ScheduledTask task) {
    for (ScheduledTask input : task.listForwardedInputs()) {
      OutputCopy copy = input.findReachableCopy();
      if (copy != null && copy.worker().canRunTasks()) {
        return copy.worker();
      }
    }
    return null;
  }
}
