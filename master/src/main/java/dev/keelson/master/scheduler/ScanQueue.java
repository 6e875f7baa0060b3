package dev.keelson.master.scheduler;

import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;

/**
 * The task indexes of a scan, of which each worker prefers a consecutive share. Scans of one table
 * then give a worker the same rows whatever their task counts, so it finds their pages in its
 * cache. No task waits for its preferred worker.
 */
final class ScanQueue {
  private final int taskCount;
  private final NavigableSet<Integer> taskIndexes = new TreeSet<>();

  ScanQueue(int taskCount) {
    this.taskCount = taskCount;
  }

  boolean isEmpty() {
    return taskIndexes.isEmpty();
  }

  void addTask(int taskIndex) {
    taskIndexes.add(taskIndex);
  }

  /**
   * Removes the first task between the fractions {@code shareStart} and {@code shareEnd} of the
   * scan. If there is none, it removes the last task of the nearest preceding share, so that few
   * tasks ever run on a second worker.
   */
  int removeTask(double shareStart, double shareEnd) {
    int startIndex = (int) Math.round(shareStart * taskCount);
    Integer taskIndex = taskIndexes.ceiling(startIndex);
    if (taskIndex == null || taskIndex >= Math.round(shareEnd * taskCount)) {
      taskIndex = Objects.requireNonNullElseGet(taskIndexes.lower(startIndex), taskIndexes::last);
    }
    taskIndexes.remove(taskIndex);
    return taskIndex;
  }
}
