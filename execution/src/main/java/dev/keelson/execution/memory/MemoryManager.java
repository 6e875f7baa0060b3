package dev.keelson.execution.memory;

import dev.keelson.columnar.MemoryReservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Divides one worker's reservable memory among its tasks. Thread-safe.
 *
 * <p>Spillable memory is granted up to {@code spillLimitBytes}, and a request for it never waits:
 *
 * <ul>
 *   <li>Stream tasks have equal shares of half of it, which batch tasks do not reduce. While any
 *       exists, batch tasks leave them at least a quarter of it.
 *   <li>Each batch slot has a guaranteed share, even while it is idle. A batch task may grow beyond
 *       that, up to an equal share of the memory that stream tasks and shared data leave. When a
 *       task is refused, the tasks that hold more than an equal share are asked to spill.
 *   <li>Within a task, one reservation leaves a quarter of the task's free memory to the others.
 * </ul>
 *
 * <p>Memory that cannot be spilled is granted up to {@code capacityBytes}. A request that does not
 * fit revokes the spillable memory of batch tasks, and waits for them to spill or finish. Among
 * tasks that wait for each other, the one that holds the most fails.
 */
public final class MemoryManager {
  /** The scheduling class of a task. */
  public enum TaskKind {
    BATCH,
    STREAM
  }

  private final long capacityBytes;
  private final long spillLimitBytes;
  private final int slotCount;
  private volatile Map<String, Double> jobWeights = Map.of();

  // This manager's monitor guards these fields, and the sizes of all tasks and reservations.
  private final List<TaskMemory> batchTasks = new ArrayList<>();
  private final List<TaskMemory> streamTasks = new ArrayList<>();
  private long reservedBytes;
  private LongConsumer idleBytesListener = _ -> {};

  /** Creates a manager that keeps a quarter of {@code capacityBytes} for unspillable memory. */
  public MemoryManager(long capacityBytes, int slotCount) {
    this(capacityBytes, capacityBytes / 4 * 3, slotCount);
  }

  public MemoryManager(long capacityBytes, long spillLimitBytes, int slotCount) {
    this.capacityBytes = capacityBytes;
    this.spillLimitBytes = spillLimitBytes;
    this.slotCount = Math.max(1, slotCount);
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public int getSlotCount() {
    return slotCount;
  }

  public long getSlotShareBytes() {
    return capacityBytes / slotCount;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized boolean hasStreamTasks() {
    return !streamTasks.isEmpty();
  }

  /** Sets the fraction of an equal share that each batch task of a job gets. The default is 1. */
  public void setJobWeights(Map<String, Double> weightsByJobId) {
    jobWeights = weightsByJobId;
  }

  /**
   * Lends the spillable memory that nobody has reserved to a cache. {@code listener} gets its size
   * now and at each change, under this manager's monitor, and must have freed any excess when it
   * returns. The cache thus never makes an operator spill or wait.
   */
  public synchronized void setIdleBytesListener(LongConsumer listener) {
    idleBytesListener = listener;
    addReservedBytes(0);
  }

  public TaskMemory createTaskMemory(TaskKind kind) {
    return createTaskMemory(kind, "");
  }

  public synchronized TaskMemory createTaskMemory(TaskKind kind, String jobId) {
    TaskMemory task = new TaskMemory(this, kind, jobId);
    (kind == TaskKind.BATCH ? batchTasks : streamTasks).add(task);
    return task;
  }

  /**
   * Creates a reservation that belongs to no task, for data such as a shared hash table or a cache.
   * Together these get at most two thirds of the spillable memory that stream tasks leave. Any
   * thread may call it.
   */
  public MemoryReservation createSharedReservation(String ownerName) {
    return new ManagedReservation(this, ownerName, null, () -> false);
  }

  synchronized void removeTask(TaskMemory task) {
    batchTasks.remove(task);
    streamTasks.remove(task);
  }

  synchronized long getFreeBytes() {
    return capacityBytes - reservedBytes;
  }

  synchronized void addReservedBytes(long growthBytes) {
    reservedBytes += growthBytes;
    idleBytesListener.accept(Math.max(0, spillLimitBytes - reservedBytes));
  }

  /** Returns the spillable memory that the shared reservations may add to what they hold. */
  synchronized long computeFreeSharedBytes() {
    return (spillLimitBytes - sumBytes(streamTasks)) / 3 * 2 - getSharedBytes();
  }

  /** Returns the spillable memory that {@code task} may hold. */
  synchronized long computeTaskLimit(TaskMemory task) {
    if (task.kind == TaskKind.STREAM) {
      return spillLimitBytes / 2 / Math.max(1, streamTasks.size());
    }
    // Tiny and suspended tasks can make the tasks outnumber the slots.
    double shareCount = countBatchShares();
    double guaranteedBytes = spillLimitBytes / 2.0 / Math.max(slotCount, shareCount);
    double freeBytes =
        computeBatchPoolBytes() - Math.max(0, slotCount - shareCount) * guaranteedBytes;
    for (TaskMemory other : batchTasks) {
      freeBytes -=
          other.equals(task)
              ? 0
              : Math.max(
                  (double) other.reservedBytes,
                  other.hasYieldedShare ? 0 : getWeight(other) * guaranteedBytes);
    }
    return (long)
        Math.max(
            getWeight(task) * guaranteedBytes,
            Math.min(getWeight(task) * computeEqualShareBytes(), freeBytes));
  }

  /**
   * Returns one stream task's part of the heap that no reservation covers, which is at least as
   * large as the capacity. The slots do not limit the count of stream tasks.
   */
  synchronized long computeUnreservedLimit() {
    return streamTasks.size() <= slotCount ? Long.MAX_VALUE : capacityBytes / streamTasks.size();
  }

  private double getWeight(TaskMemory task) {
    return jobWeights.getOrDefault(task.jobId, 1.0);
  }

  /** Asks the batch tasks other than {@code requester} to spill what exceeds an equal share. */
  synchronized void requestEqualShares(TaskMemory requester) {
    double equalShareBytes = computeEqualShareBytes();
    for (TaskMemory task : batchTasks) {
      long shareBytes = (long) (getWeight(task) * equalShareBytes);
      if (!task.equals(requester) && task.reservedBytes > shareBytes) {
        task.requestRevocation(shareBytes);
      }
    }
  }

  /**
   * Asks batch tasks other than {@code requester} to spill until {@code byteCount} bytes are free.
   *
   * @return whether those bytes will be free once the running tasks have spilled or finished
   */
  synchronized boolean requestFreeBytes(@Nullable TaskMemory requester, long byteCount) {
    long missingBytes = byteCount - getFreeBytes();
    List<TaskMemory> holders =
        batchTasks.stream()
            .filter(task -> !task.equals(requester) && task.reservedBytes > 0)
            .sorted(Comparator.comparingLong(TaskMemory::getRevocableBytes).reversed())
            .toList();
    if (holders.stream().mapToLong(TaskMemory::getRevocableBytes).sum() < missingBytes) {
      return sumBytes(holders.stream().filter(task -> canWaitFor(requester, task)).toList())
          >= missingBytes;
    }
    for (TaskMemory task : holders) {
      long revokedBytes = Math.min(missingBytes, task.getRevocableBytes());
      if (revokedBytes > 0) {
        task.requestRevocation(task.reservedBytes - revokedBytes);
        missingBytes -= revokedBytes;
      }
    }
    return true;
  }

  /**
   * Of two batch tasks that need each other's memory, only the smaller waits, so the larger fails.
   */
  private static boolean canWaitFor(@Nullable TaskMemory requester, TaskMemory holder) {
    return !holder.isWaiting
        || requester == null
        || requester.kind == TaskKind.STREAM
        || requester.reservedBytes < holder.reservedBytes;
  }

  private double computeEqualShareBytes() {
    return computeBatchPoolBytes() / Math.max(1, countBatchShares());
  }

  private double countBatchShares() {
    double shareCount = 0;
    for (TaskMemory task : batchTasks) {
      shareCount += task.hasYieldedShare ? 0 : getWeight(task);
    }
    return shareCount;
  }

  private long computeBatchPoolBytes() {
    long streamBytes =
        streamTasks.isEmpty() ? 0 : Math.max(sumBytes(streamTasks), spillLimitBytes / 4);
    return spillLimitBytes - streamBytes - getSharedBytes();
  }

  private long getSharedBytes() {
    return reservedBytes - sumBytes(batchTasks) - sumBytes(streamTasks);
  }

  private static long sumBytes(List<TaskMemory> tasks) {
    long byteCount = 0;
    for (TaskMemory task : tasks) {
      byteCount += task.reservedBytes;
    }
    return byteCount;
  }
}
