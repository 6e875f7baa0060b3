package dev.keelson.master.membership;

import dev.keelson.protocol.control.WorkerState;

/** What the failure detector concludes about a worker. */
public enum Liveness {
  RESPONSIVE(WorkerState.ALIVE),
  /**
   * Silent for two thirds of the suspect timeout. Stream tasks and publishers already leave the
   * worker, because one silent worker stops a whole stream job, and a move discards little.
   */
  SILENT(WorkerState.ALIVE),
  /** Silent for the suspect timeout. A heartbeat makes the worker RESPONSIVE again. */
  SUSPECT(WorkerState.SUSPECT),
  /** The control connection has closed. Only a registration ends this and the later values. */
  DISCONNECTED(WorkerState.SUSPECT),
  /** The process has ended. Its outputs stay registered for the restart grace period. */
  EXITED(WorkerState.SUSPECT),
  LOST_AFTER_SILENCE(WorkerState.LOST),
  LOST_AFTER_EXIT(WorkerState.LOST);

  private final WorkerState state;

  Liveness(WorkerState state) {
    this.state = state;
  }

  /** Returns the state that workers and operators see. */
  public WorkerState getState() {
    return state;
  }

  public boolean isConnected() {
    return this == RESPONSIVE || this == SILENT || this == SUSPECT;
  }

  public boolean hasExited() {
    return this == EXITED || this == LOST_AFTER_EXIT;
  }
}
