package dev.keelson.execution.join;

import dev.keelson.execution.memory.MemoryManager;

/**
 * The join tables that the tasks of one stage share on one worker. Thread-safe. The worker creates
 * one per stage and closes it once the stage has no more tasks there.
 */
public final class SharedJoinBuilds implements AutoCloseable {
  private final dev.keelson.columnar.MemoryReservation reservation;

  public SharedJoinBuilds(MemoryManager memoryManager) {
    this.reservation = memoryManager.createSharedReservation("Shared join tables");
  }

  @Override
  public void close() {
    reservation.close();
  }
}
