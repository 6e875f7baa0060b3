package dev.keelson.master.membership;

/** How far one process of a worker is from leaving the cluster. It only advances. */
public enum Lifecycle {
  ACTIVE,
  /** The operator has requested a drain, which has no deadline. */
  DRAINING,
  /**
   * The process has received SIGTERM, and drains until {@link WorkerStatus#drainDeadlineMillis}.
   */
  TERMINATING,
  /** The process has sent the last message of an orderly shutdown. */
  STOPPED;

  /** Returns whether the end of the process is announced, so that it counts as no task's crash. */
  public boolean isExitAnnounced() {
    return this == TERMINATING || this == STOPPED;
  }
}
