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

  boolean canStart(Assignment assignment) {
    if (assignment.getKind() != Assignment.Kind.COMPUTE) {
      return copyCount < MAX_COPY_COUNT;
    }
    if (isIsolated || assignment.getIsIsolated()) {
      return taskCount == 0;
    }
    // A tiny task may take one of as many extra slots as there are regular ones.
    return taskCount < slotCount || (isTiny(assignment) && tinyTaskCount < slotCount);
  }

  void acquireSlot(Assignment assignment) {
    changeCounts(assignment, 1);
  }

  void releaseSlot(Assignment assignment) {
    changeCounts(assignment, -1);
  }

  private void changeCounts(Assignment assignment, int change) {
    if (assignment.getKind() != Assignment.Kind.COMPUTE) {
      copyCount += change;
      return;
    }
    taskCount += change;
    tinyTaskCount += isTiny(assignment) ? change : 0;
    isIsolated = assignment.getIsIsolated() && change > 0;
  }

  private static boolean isTiny(Assignment assignment) {
    return assignment.getPriority() == 0;
  }
}
