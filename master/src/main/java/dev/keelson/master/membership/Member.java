package dev.keelson.master.membership;

import dev.keelson.protocol.control.WorkerDescriptor;
import dev.keelson.protocol.control.WorkerState;

/**
 * What the leader knows about a worker at one moment.
 *
 * @param index the worker's number in this epoch; consecutive from 0 and never reused
 * @param hasExited whether this incarnation's process is known to have ended
 * @param stateSinceMillis when the worker entered {@code state}
 * @param lastContactMillis when the leader had last heard from the worker at that moment
 */
public record Member(
    int index,
    WorkerDescriptor descriptor,
    WorkerState state,
    boolean hasExited,
    long stateSinceMillis,
    long lastContactMillis) {
  public String getWorkerId() {
    return descriptor.getWorkerId();
  }
}
