package dev.keelson.planner;

/**
 * The capacity that a plan is sized for. Counts below 1 are raised to 1, so that a job can be
 * planned before any worker has registered.
 *
 * @param slotCount the total over all workers
 * @param byteSeconds the time for which a shuffled byte occupies its sender and its receiver
 */
public record ClusterShape(
    int workerCount, int slotCount, long taskMemoryBytesPerSlot, double byteSeconds) {
  private static final long MIN_TASK_MEMORY_BYTES = 1 << 20;

  public ClusterShape {
    workerCount = Math.max(1, workerCount);
    slotCount = Math.max(workerCount, slotCount);
    taskMemoryBytesPerSlot = Math.max(MIN_TASK_MEMORY_BYTES, taskMemoryBytesPerSlot);
  }

  /** Creates the shape of workers on one machine. */
  public ClusterShape(int workerCount, int slotCount, long taskMemoryBytesPerSlot) {
    this(workerCount, slotCount, taskMemoryBytesPerSlot, 0);
  }

  public long getTaskMemoryBytesPerWorker() {
    return taskMemoryBytesPerSlot * slotCount / workerCount;
  }
}
