package dev.keelson.execution.memory;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import java.util.ArrayList;
import java.util.List;

/**
 * Divides one worker's operator memory among its tasks. Thread-safe. No call waits for memory: an
 * owner that is refused spills, so tasks cannot deadlock.
 *
 * <p>Spillable memory is granted up to {@code spillLimitBytes}:
 *
 * <ul>
 *   <li>Stream tasks have equal shares of half of it, which batch tasks do not reduce. While any
 *       exists, batch tasks leave them at least a quarter of it.
 *   <li>Each batch slot has a guaranteed share, even while it is idle. A batch task may grow beyond
 *       that, up to an equal share of the memory that stream tasks and shared data leave.
 *   <li>Within a task, one reservation leaves a quarter of the task's free memory to the others.
 * </ul>
 *
 * <p>Memory that cannot be spilled is granted up to {@code capacityBytes}.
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
  private final long guaranteedBatchBytes;

  // All mutable state, including that of the inner classes, is guarded by this manager's monitor.
  private final List<TaskMemory> tasks = new ArrayList<>();
  private long reservedBytes;
  private long sharedBytes;

  /** Creates a manager that keeps a quarter of {@code capacityBytes} for unspillable memory. */
  public MemoryManager(long capacityBytes, int slotCount) {
    this(capacityBytes, capacityBytes / 4 * 3, slotCount);
  }

  public MemoryManager(long capacityBytes, long spillLimitBytes, int slotCount) {
    this.capacityBytes = capacityBytes;
    this.spillLimitBytes = spillLimitBytes;
    this.slotCount = Math.max(1, slotCount);
    this.guaranteedBatchBytes = spillLimitBytes / 2 / this.slotCount;
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  public synchronized long getReservedBytes() {
    return reservedBytes;
  }

  public synchronized boolean hasStreamTasks() {
    return tasks.stream().anyMatch(task -> task.kind == TaskKind.STREAM);
  }

  public synchronized TaskMemory createTaskMemory(TaskKind kind) {
    TaskMemory task = new TaskMemory(kind);
    tasks.add(task);
    return task;
  }

  /**
   * Creates a reservation that belongs to no task, for data such as a shared hash table or a cache.
   * Together these get at most two thirds of the spillable memory that stream tasks leave. Any
   * thread may call it.
   */
  public MemoryReservation createSharedReservation(String ownerName) {
    return new SharedReservation(ownerName);
  }

  private long computeTaskLimit(TaskMemory task) {
    int peerCount = 0;
    long streamBytes = 0;
    long streamReserveBytes = 0;
    long otherBatchBytes = 0;
    for (TaskMemory other : tasks) {
      peerCount += other.kind == task.kind ? 1 : 0;
      if (other.kind == TaskKind.STREAM) {
        streamBytes += other.taskBytes;
        streamReserveBytes = spillLimitBytes / 4;
      } else if (other != task) {
        otherBatchBytes += Math.max(other.taskBytes, guaranteedBatchBytes);
      }
    }
    peerCount = Math.max(1, peerCount);
    if (task.kind == TaskKind.STREAM) {
      return spillLimitBytes / 2 / peerCount;
    }
    long poolBytes = spillLimitBytes - Math.max(streamBytes, streamReserveBytes) - sharedBytes;
    long idleSlotBytes = Math.max(0, slotCount - peerCount) * guaranteedBatchBytes;
    long freeBytes = poolBytes - otherBatchBytes - idleSlotBytes;
    return Math.max(guaranteedBatchBytes, Math.min(poolBytes / peerCount, freeBytes));
  }

  /** One task's memory. Closing it releases every reservation that it created. */
  public final class TaskMemory implements AutoCloseable {
    private final TaskKind kind;
    private final List<TaskReservation> reservations = new ArrayList<>();
    private long taskBytes;
    private long peakBytes;

    private TaskMemory(TaskKind kind) {
      this.kind = kind;
    }

    public MemoryReservation createReservation(String ownerName) {
      synchronized (MemoryManager.this) {
        TaskReservation reservation = new TaskReservation(ownerName, this);
        reservations.add(reservation);
        return reservation;
      }
    }

    public long getPeakBytes() {
      synchronized (MemoryManager.this) {
        return peakBytes;
      }
    }

    @Override
    public void close() {
      synchronized (MemoryManager.this) {
        List.copyOf(reservations).forEach(TaskReservation::close);
        tasks.remove(this);
      }
    }
  }

  private abstract class Reservation implements MemoryReservation {
    private final String ownerName;
    private long ownedBytes;

    Reservation(String ownerName) {
      this.ownerName = ownerName;
    }

    /** Returns the size up to which this reservation may hold spillable memory. */
    abstract long computeLimit();

    abstract void recordGrowth(long growthBytes);

    @Override
    public final boolean tryResize(long byteCount) {
      synchronized (MemoryManager.this) {
        if (byteCount > ownedBytes && (byteCount > computeLimit() || exceedsCapacity(byteCount))) {
          return false;
        }
        setSize(byteCount);
        return true;
      }
    }

    @Override
    public final void resize(long byteCount) {
      synchronized (MemoryManager.this) {
        if (byteCount > ownedBytes && exceedsCapacity(byteCount)) {
          throw new KeelsonException(
              ErrorCode.OUT_OF_MEMORY,
              "%s needs %d bytes that cannot be spilled; other owners hold %d of the worker's %d bytes"
                  .formatted(ownerName, byteCount, reservedBytes - ownedBytes, capacityBytes));
        }
        setSize(byteCount);
      }
    }

    @Override
    public final long getReservedBytes() {
      synchronized (MemoryManager.this) {
        return ownedBytes;
      }
    }

    @Override
    public void close() {
      resize(0);
    }

    private boolean exceedsCapacity(long byteCount) {
      return byteCount - ownedBytes > capacityBytes - reservedBytes;
    }

    private void setSize(long byteCount) {
      recordGrowth(byteCount - ownedBytes);
      reservedBytes += byteCount - ownedBytes;
      ownedBytes = byteCount;
    }
  }

  private final class TaskReservation extends Reservation {
    private final TaskMemory task;

    TaskReservation(String ownerName, TaskMemory task) {
      super(ownerName);
      this.task = task;
    }

    @Override
    long computeLimit() {
      long taskLimit = computeTaskLimit(task);
      long freeBytes = taskLimit - (task.taskBytes - getReservedBytes());
      // The minimum overcommits a task by at most a quarter, which capacityBytes still bounds.
      long minimumBytes = taskLimit / 4 / Math.max(1, task.reservations.size());
      return Math.max(minimumBytes, freeBytes / 4 * 3);
    }

    @Override
    void recordGrowth(long growthBytes) {
      task.taskBytes += growthBytes;
      task.peakBytes = Math.max(task.peakBytes, task.taskBytes);
    }

    @Override
    public void close() {
      synchronized (MemoryManager.this) {
        super.close();
        task.reservations.remove(this);
      }
    }
  }

  private final class SharedReservation extends Reservation {
    SharedReservation(String ownerName) {
      super(ownerName);
    }

    @Override
    long computeLimit() {
      long poolBytes = spillLimitBytes;
      for (TaskMemory task : tasks) {
        poolBytes -= task.kind == TaskKind.STREAM ? task.taskBytes : 0;
      }
      return poolBytes / 3 * 2 - (sharedBytes - getReservedBytes());
    }

    @Override
    void recordGrowth(long growthBytes) {
      sharedBytes += growthBytes;
    }
  }
}
