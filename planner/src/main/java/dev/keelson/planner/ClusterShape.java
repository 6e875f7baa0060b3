package dev.keelson.planner;

/**
 * The capacity that a plan is sized for. Counts below 1 are raised to 1, so that a job can be
 * planned before any worker has registered.
 *
 * @param slotCount the total over all workers
 */
public record ClusterShape(int workerCount, int slotCount, long taskMemoryBytesPerSlot) {
  private static final long MIN_TASK_MEMORY_BYTES = 1 << 20;

  public ClusterShape {
    workerCount = Math.max(1, workerCount);
    slotCount = Math.max(workerCount, slotCount);
    taskMemoryBytesPerSlot = Math.max(MIN_TASK_MEMORY_BYTES, taskMemoryBytesPerSlot);
  }

  public long getTaskMemoryBytesPerWorker() {
    return taskMemoryBytesPerSlot * slotCount / workerCount;
  }
}
