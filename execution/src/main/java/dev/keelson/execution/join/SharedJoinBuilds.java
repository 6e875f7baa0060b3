package dev.keelson.execution.join;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.columnar.MemoryReservation;
import dev.keelson.execution.KeyFilter;
import dev.keelson.execution.OperatorContext;
import dev.keelson.execution.memory.MemoryManager;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The join tables that the tasks of one stage share on one worker. Thread-safe. The worker creates
 * one per stage and closes it once the stage has no more tasks there.
 *
 * <p>The first task builds a table, and the others run parts of its loops while they wait. Tasks
 * claim tables in descending node order and build only after their last claim, so their waits form
 * no cycle.
 */
public final class SharedJoinBuilds implements AutoCloseable {
  private static final long CANCELLATION_POLL_MILLIS = 50;

  /** What a task has to do to get a table. */
  sealed interface Claim {}

  /** The table exists. */
  record Available(JoinTable table, List<KeyFilter> keyFilters) implements Claim {}

  /** The task builds the table in {@code reservation}, then publishes it or releases the claim. */
  record Claimed(MemoryReservation reservation) implements Claim {}

  /** The table is too large to share, so each task builds its own. */
  record Unshared() implements Claim {}

  private final MemoryManager memoryManager;
  private final List<MemoryReservation> tableReservations = new ArrayList<>();
  private final Map<Integer, Claim> states = new HashMap<>();
  private final List<ParallelLoop> runningLoops = new ArrayList<>();
  private boolean isClosed;

  public SharedJoinBuilds(MemoryManager memoryManager) {
    this.memoryManager = memoryManager;
  }

  /** Waits until no other task is building the table of {@code nodeIndex}. */
  Claim claimTable(int nodeIndex, OperatorContext context) {
    Claim claim;
    while ((claim = tryClaimTable(nodeIndex)) == null) {
      context.checkCancellation();
      findUnfinishedLoop().ifPresent(ParallelLoop::runIterations);
    }
    return claim;
  }

  private synchronized Optional<ParallelLoop> findUnfinishedLoop() {
    return runningLoops.stream().filter(ParallelLoop::hasUnstartedIterations).findFirst();
  }

  /** Runs {@code loop} together with the tasks that wait for a table. */
  void runLoop(ParallelLoop loop) {
    synchronized (this) {
      runningLoops.add(loop);
      notifyAll();
    }
    try {
      ParallelLoop.Runner.SERIAL.runLoop(loop);
    } finally {
      synchronized (this) {
        runningLoops.remove(loop);
      }
    }
  }

  private synchronized @Nullable Claim tryClaimTable(int nodeIndex) {
    if (states.get(nodeIndex) instanceof Claimed) {
      try {
        if (findUnfinishedLoop().isEmpty()) {
          wait(CANCELLATION_POLL_MILLIS);
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new KeelsonException(
            ErrorCode.CANCELLED, "The task was interrupted while it waited for a join table", e);
      }
      return null;
    }
    return states.computeIfAbsent(
        nodeIndex, _ -> new Claimed(memoryManager.createSharedReservation("A shared join table")));
  }

  /** Ends a claim with its table, whose memory stays reserved until {@link #close}. */
  synchronized void publishTable(int nodeIndex, JoinTable table, List<KeyFilter> keyFilters) {
    tableReservations.add(removeClaim(nodeIndex));
    states.put(nodeIndex, new Available(table, keyFilters));
    if (isClosed) {
      close();
    }
    notifyAll();
  }

  /** Ends a claim without a table. Unless it is too large, the next task claims it. */
  synchronized void releaseClaim(int nodeIndex, boolean isTooLarge) {
    removeClaim(nodeIndex).close();
    if (isTooLarge) {
      states.put(nodeIndex, new Unshared());
    }
    notifyAll();
  }

  private MemoryReservation removeClaim(int nodeIndex) {
    return ((Claimed) Objects.requireNonNull(states.remove(nodeIndex))).reservation();
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    states.values().removeIf(Available.class::isInstance);
    tableReservations.forEach(MemoryReservation::close);
  }
}
