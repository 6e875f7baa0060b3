package dev.keelson.worker.batch;

import dev.keelson.protocol.control.Assignment;

/** Counts the running attempts and decides whether another may start. Belongs to the event loop. */
final class SlotPool {
  private static final int MAX_COPY_COUNT = 2;

  private final int slotCount;
  private int taskCount;
  private int tinyTaskCount;
  private int copyCount;
  private boolean isIsolated;

  SlotPool(int slotCount) {
    this.slotCount = slotCount;
  }

  int getRunningTaskCount() {
    return taskCount;
  }

  boolean canStart(Attempt attempt) {
    if (attempt.assignment.getKind() != Assignment.Kind.COMPUTE) {
      return copyCount < MAX_COPY_COUNT;
    }
    if (isIsolated || attempt.assignment.getIsIsolated()) {
      return taskCount == 0;
    }
    // A tiny task may take one of as many extra slots as there are regular ones.
    return taskCount < slotCount || (attempt.isTiny && tinyTaskCount < slotCount);
  }

  void acquireSlot(Attempt attempt) {
    changeCounts(attempt, 1);
  }

  void releaseSlot(Attempt attempt) {
    changeCounts(attempt, -1);
  }

  private void changeCounts(Attempt attempt, int change) {
    if (attempt.assignment.getKind() != Assignment.Kind.COMPUTE) {
      copyCount += change;
      return;
    }
    taskCount += change;
    tinyTaskCount += attempt.isTiny ? change : 0;
    isIsolated = attempt.assignment.getIsIsolated() && change > 0;
  }
}
