package dev.keelson.execution.memory;

import dev.keelson.columnar.MemoryReservation;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;

/**
 * One task's memory. Closing it releases every reservation that it created. Other tasks only
 * request a revocation; the task's own thread carries it out in {@link #revokeRequestedMemory}.
 */
public final class TaskMemory implements AutoCloseable {
  private static final long NO_REVOCATION = Long.MAX_VALUE;

  final MemoryManager.TaskKind kind;
  final String jobId;

  // Only the task's thread writes these fields, and it holds the manager's monitor to do so.
  final List<ManagedReservation> reservations = new ArrayList<>();
  long reservedBytes;
  boolean isWaiting;
  boolean hasYieldedShare;
  private long peakBytes;

  private final MemoryManager manager;
  private final AtomicLong revocationTargetBytes = new AtomicLong(NO_REVOCATION);
  private Runnable waitAction = this::revokeRequestedMemory;
  private boolean isRevoking;

  TaskMemory(MemoryManager manager, MemoryManager.TaskKind kind, String jobId) {
    this.jobId = jobId;
    this.manager = manager;
    this.kind = kind;
  }

  /** Creates a reservation that is never revoked. */
  public MemoryReservation createReservation(String ownerName) {
    return createReservation(ownerName, () -> false);
  }

  /** Creates a reservation whose revocation handler may run whenever {@code isOwnerIdle} holds. */
  public MemoryReservation createReservation(String ownerName, BooleanSupplier isOwnerIdle) {
    synchronized (manager) {
      ManagedReservation reservation =
          new ManagedReservation(manager, ownerName, this, isOwnerIdle);
      reservations.add(reservation);
      return reservation;
    }
  }

  /**
   * Sets what the task's thread does periodically while it waits for memory. The action must call
   * {@link #revokeRequestedMemory}, and may throw to end the wait.
   */
  public void setWaitAction(Runnable action) {
    waitAction = action;
  }

  /** Makes idle owners spill if another task has asked for memory. */
  public void revokeRequestedMemory() {
    if (revocationTargetBytes.get() != NO_REVOCATION) {
      revokeMemory(reservedBytes - revocationTargetBytes.getAndSet(NO_REVOCATION), 1);
    }
  }

  /** Declares that the task is about to end, so that it no longer reduces the others' shares. */
  public void yieldShare() {
    synchronized (manager) {
      hasYieldedShare = true;
    }
  }

  /** Returns the spillable memory that the task may hold at present. */
  public long getShareBytes() {
    return manager.computeTaskLimit(this);
  }

  /** See {@link MemoryManager#computeUnreservedLimit}. */
  public long getUnreservedLimitBytes() {
    return manager.computeUnreservedLimit();
  }

  public long getPeakBytes() {
    synchronized (manager) {
      return peakBytes;
    }
  }

  /** Asks the task to shrink to {@code targetBytes}. Any thread may call it. */
  public void requestRevocation(long targetBytes) {
    revocationTargetBytes.accumulateAndGet(targetBytes, Math::min);
  }

  void runWaitAction() {
    waitAction.run();
  }

  /**
   * Revokes idle reservations of at least {@code minReservationBytes}, the largest first, until
   * they have released {@code byteCount} bytes. Returns whether they have released any.
   */
  boolean revokeMemory(long byteCount, long minReservationBytes) {
    // A handler may itself reserve memory, while its owner still counts as idle.
    if (isRevoking || kind == MemoryManager.TaskKind.STREAM) {
      return false;
    }
    long initialBytes = reservedBytes;
    List<ManagedReservation> candidates = new ArrayList<>(reservations);
    candidates.sort(Comparator.comparingLong(ManagedReservation::getReservedBytes).reversed());
    isRevoking = true;
    try {
      for (ManagedReservation candidate : candidates) {
        if (initialBytes - reservedBytes < byteCount
            && candidate.getReservedBytes() >= minReservationBytes) {
          candidate.revokeIfIdle();
        }
      }
    } finally {
      isRevoking = false;
    }
    return reservedBytes < initialBytes;
  }

  long getRevocableBytes() {
    return reservations.stream().mapToLong(ManagedReservation::getRevocableBytes).sum();
  }

  void addReservedBytes(long growthBytes) {
    reservedBytes += growthBytes;
    peakBytes = Math.max(peakBytes, reservedBytes);
  }

  @Override
  public void close() {
    synchronized (manager) {
      List.copyOf(reservations).forEach(ManagedReservation::close);
      manager.removeTask(this);
    }
  }
}
