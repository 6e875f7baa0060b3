package dev.keelson.master.membership;

import com.google.common.collect.Comparators;
import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;
import java.util.Optional;

/**
 * All that the leader knows about the health of a worker at one moment. Only the {@link
 * WorkerRegistry} derives a new status; batch, stream and publisher placement follow it.
 *
 * @param index a small number that no other worker in the registry has
 * @param unresponsiveSinceMillis when the worker became SILENT or, if later, DISCONNECTED
 * @param lastContactMillis when the leader had last heard from the worker at the latest change of
 *     {@code liveness}
 * @param drainDeadlineMillis when a TERMINATING worker stops; otherwise {@code Long.MAX_VALUE}
 */
public record WorkerStatus(
    int index,
    WorkerDescriptor descriptor,
    Liveness liveness,
    long unresponsiveSinceMillis,
    long lastContactMillis,
    Lifecycle lifecycle,
    long drainDeadlineMillis,
    Optional<Exclusion> exclusion) {
  static WorkerStatus createForRegistration(
      int index, WorkerDescriptor descriptor, long nowMillis) {
    return new WorkerStatus(
        index,
        descriptor,
        Liveness.RESPONSIVE,
        nowMillis,
        nowMillis,
        Lifecycle.ACTIVE,
        Long.MAX_VALUE,
        Optional.empty());
  }

  public String getWorkerId() {
    return descriptor.getWorkerId();
  }

  public WorkerState getState() {
    return liveness.getState();
  }

  public boolean isAlive() {
    return getState() == WorkerState.ALIVE;
  }

  public boolean isLost() {
    return getState() == WorkerState.LOST;
  }

  public boolean isResponsive() {
    return liveness == Liveness.RESPONSIVE;
  }

  /** Returns whether the worker is draining or has stopped. */
  public boolean isLeaving() {
    return lifecycle != Lifecycle.ACTIVE;
  }

  public boolean isExcluded() {
    return exclusion.isPresent();
  }

  public boolean isSlow() {
    return exclusion.isPresent() && exclusion.get().cause() == Exclusion.Cause.SLOWNESS;
  }

  public boolean hasHungThread() {
    return exclusion.isPresent() && exclusion.get().cause() == Exclusion.Cause.HANG;
  }

  /** Returns whether the worker's health and lifecycle allow new tasks. */
  public boolean isAvailable() {
    return isAlive() && !isLeaving() && !isExcluded();
  }

  public Exclusion.OutputAccess getOutputAccess() {
    return exclusion.isPresent() ? exclusion.get().outputAccess() : Exclusion.OutputAccess.DIRECT;
  }

  public boolean hasIncarnationOf(WorkerDescriptor other) {
    return descriptor.getIncarnation() == other.getIncarnation();
  }

  WorkerStatus withLiveness(Liveness newLiveness, long newLastContactMillis, long nowMillis) {
    long sinceMillis =
        isResponsive() || newLiveness == Liveness.DISCONNECTED
            ? nowMillis
            : unresponsiveSinceMillis;
    return new WorkerStatus(
        index,
        descriptor,
        newLiveness,
        sinceMillis,
        newLastContactMillis,
        lifecycle,
        drainDeadlineMillis,
        exclusion);
  }

  WorkerStatus withLifecycle(Lifecycle newLifecycle) {
    return new WorkerStatus(
        index,
        descriptor,
        liveness,
        unresponsiveSinceMillis,
        lastContactMillis,
        Comparators.max(lifecycle, newLifecycle),
        drainDeadlineMillis,
        exclusion);
  }

  WorkerStatus withDrainDeadline(long deadlineMillis) {
    return new WorkerStatus(
        index,
        descriptor,
        liveness,
        unresponsiveSinceMillis,
        lastContactMillis,
        lifecycle,
        deadlineMillis,
        exclusion);
  }

  WorkerStatus withExclusion(Optional<Exclusion> newExclusion) {
    return new WorkerStatus(
        index,
        descriptor,
        liveness,
        unresponsiveSinceMillis,
        lastContactMillis,
        lifecycle,
        drainDeadlineMillis,
        newExclusion);
  }
}
