package dev.keelson.execution.join;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.MemoryManager;
import java.util.HashMap;
import java.util.Map;

/**
 * The join tables that the tasks of one stage share on one worker. Thread-safe. The worker creates
 * one per stage and closes it once the stage has no more tasks there.
 *
 * <p>The first task builds a table while the others wait. Tasks claim tables in descending node
 * order and build only after their last claim, so their waits form no cycle.
 */
public final class SharedJoinBuilds implements AutoCloseable {
  private static final long CANCELLATION_POLL_MILLIS = 50;

  /** What a task has to do to get a table. */
  sealed interface Claim {}

  /** The table exists. */
  record Available(JoinTable table) implements Claim {}

  /** The task builds the table, then calls {@link #tryPublishTable} or {@link #releaseClaim}. */
  record Claimed() implements Claim {}

  /** The table is too large to share, so each task builds its own. */
  record Unshared() implements Claim {}

  private final MemoryReservation reservation;
  private final Map<Integer, Claim> states = new HashMap<>();
  private boolean isClosed;

  public SharedJoinBuilds(MemoryManager memoryManager) {
    this.reservation = memoryManager.createSharedReservation("Shared join tables");
  }

  /** Waits until no other task is building the table of {@code nodeIndex}. */
  synchronized Claim claimTable(int nodeIndex, OperatorContext context) {
    while (states.get(nodeIndex) instanceof Claimed) {
      context.checkCancellation();
      try {
        wait(CANCELLATION_POLL_MILLIS);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new KeelsonException(
            ErrorCode.CANCELLED, "The task was interrupted while it waited for a join table", e);
      }
    }
    return states.computeIfAbsent(nodeIndex, _ -> new Claimed());
  }

  /** Ends a claim. If it returns true, the table's memory is now accounted for here. */
  synchronized boolean tryPublishTable(int nodeIndex, JoinTable table) {
    boolean isShared =
        !isClosed
            && reservation.tryResize(reservation.getReservedBytes() + table.getRetainedBytes());
    states.put(nodeIndex, isShared ? new Available(table) : new Unshared());
    notifyAll();
    return isShared;
  }

  /** Ends a claim without a table. Unless it is too large, the next task claims it. */
  synchronized void releaseClaim(int nodeIndex, boolean isTooLarge) {
    if (isTooLarge) {
      states.put(nodeIndex, new Unshared());
    } else {
      states.remove(nodeIndex);
    }
    notifyAll();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    states.values().removeIf(Available.class::isInstance);
    reservation.close();
  }
}
