package dev.keelson.execution.memory;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A reservation in a {@link MemoryManager}, of a task or shared. */
final class ManagedReservation implements MemoryReservation {
  /**
   * An owner spills for another of its task only if it holds this many times what that one needs.
   */
  private static final int REVOCATION_SIZE_RATIO = 4;

  private static final long POLL_INTERVAL_MILLIS = 10;
  private static final Duration TASK_WAIT_TIMEOUT = Duration.ofMinutes(1);

  /** Short, because the caller may be the task whose memory it waits for. */
  private static final Duration SHARED_WAIT_TIMEOUT = Duration.ofSeconds(2);

  private final MemoryManager manager;
  private final String ownerName;
  private final @Nullable TaskMemory task;
  private final BooleanSupplier isOwnerIdle;
  private volatile @Nullable Runnable revocationHandler;

  // Written under the manager's monitor.
  private volatile long ownedBytes;

  // Whether the owner could not spill when it was last asked, and has not been resized since.
  private volatile boolean isPinned;

  ManagedReservation(
      MemoryManager manager,
      String ownerName,
      @Nullable TaskMemory task,
      BooleanSupplier isOwnerIdle) {
    this.manager = manager;
    this.ownerName = ownerName;
    this.task = task;
    this.isOwnerIdle = isOwnerIdle;
  }

  @Override
  public boolean tryResize(long byteCount) {
    if (tryResizeWithinLimit(byteCount)) {
      return true;
    }
    if (task == null) {
      return false;
    }
    manager.requestEqualShares(task);
    // An owner without a handler, such as a read-ahead buffer, loses too little to justify a spill.
    return revocationHandler != null
        && task.revokeMemory(byteCount - ownedBytes, REVOCATION_SIZE_RATIO * byteCount)
        && tryResizeWithinLimit(byteCount);
  }

  private boolean tryResizeWithinLimit(long byteCount) {
    synchronized (manager) {
      return (byteCount <= ownedBytes || byteCount <= computeLimit()) && trySetSize(byteCount);
    }
  }

  /** Returns the size up to which this reservation may hold spillable memory. */
  private long computeLimit() {
    if (task == null) {
      return ownedBytes + manager.computeFreeSharedBytes();
    }
    long taskLimit = manager.computeTaskLimit(task);
    long freeBytes = taskLimit - (task.reservedBytes - ownedBytes);
    // The minimum overcommits a task by at most a quarter, which the capacity still bounds.
    long minimumBytes = taskLimit / 4 / Math.max(1, task.reservations.size());
    return Math.max(minimumBytes, freeBytes / 4 * 3);
  }

  @Override
  public void resize(long byteCount) {
    if (trySetSize(byteCount)) {
      return;
    }
    if (task != null) {
      task.revokeMemory(byteCount - ownedBytes - manager.getFreeBytes(), 1);
    }
    long deadlineNanos =
        System.nanoTime() + (task == null ? SHARED_WAIT_TIMEOUT : TASK_WAIT_TIMEOUT).toNanos();
    try {
      while (!trySetSizeOrStartWaiting(byteCount, deadlineNanos)) {
        Thread.sleep(POLL_INTERVAL_MILLIS);
        if (task != null) {
          task.runWaitAction();
        }
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new KeelsonException(
          ErrorCode.CANCELLED, ownerName + " was interrupted while it waited for memory", e);
    } finally {
      setWaiting(false);
    }
  }

  /** Is atomic, so that of two tasks that need each other's memory exactly one fails. */
  private boolean trySetSizeOrStartWaiting(long byteCount, long deadlineNanos) {
    synchronized (manager) {
      setWaiting(false);
      if (trySetSize(byteCount)) {
        return true;
      }
      if (System.nanoTime() - deadlineNanos > 0
          || !manager.requestFreeBytes(task, byteCount - ownedBytes)) {
        throw new KeelsonException(
            ErrorCode.OUT_OF_MEMORY,
            "%s needs %d bytes that cannot be spilled; other owners hold %d of the worker's %d bytes"
                .formatted(
                    ownerName,
                    byteCount,
                    manager.getReservedBytes() - ownedBytes,
                    manager.getCapacityBytes()));
      }
      setWaiting(true);
      return false;
    }
  }

  private void setWaiting(boolean isWaiting) {
    synchronized (manager) {
      if (task != null) {
        task.isWaiting = isWaiting;
      }
    }
  }

  private boolean trySetSize(long byteCount) {
    synchronized (manager) {
      long growthBytes = byteCount - ownedBytes;
      if (growthBytes > manager.getFreeBytes()) {
        return false;
      }
      manager.addReservedBytes(growthBytes);
      if (task != null) {
        task.addReservedBytes(growthBytes);
      }
      ownedBytes = byteCount;
      isPinned = false;
      return true;
    }
  }

  @Override
  public long getReservedBytes() {
    return ownedBytes;
  }

  @Override
  public long getUnreservedLimitBytes() {
    return manager.computeUnreservedLimit();
  }

  @Override
  public void setRevocationHandler(Runnable handler) {
    revocationHandler = handler;
  }

  /**
   * Returns the bytes that a revocation may release, which are none while the last one had no
   * effect.
   */
  long getRevocableBytes() {
    return revocationHandler == null || isPinned ? 0 : ownedBytes;
  }

  void revokeIfIdle() {
    Runnable handler = revocationHandler;
    if (handler != null && isOwnerIdle.getAsBoolean()) {
      handler.run();
    }
    isPinned = ownedBytes > 0;
  }

  @Override
  public void close() {
    synchronized (manager) {
      resize(0);
      if (task != null) {
        task.reservations.remove(this);
      }
    }
  }
}
