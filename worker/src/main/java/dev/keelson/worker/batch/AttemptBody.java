package dev.keelson.worker.batch;

/** The blocking work of an attempt. */
interface AttemptBody {
  /** Does the work on a task thread. */
  AttemptOutcome.Succeeded runBody();

  /** Returns a counter that changes while the work advances. Any thread may call it. */
  default long getProgressCount() {
    return 0;
  }

  /** Asks the work to stop soon. Any thread may call it. */
  default void cancelBody() {}

  /** Asks the work to pause soon, or to continue. Any thread may call it. */
  default void setSuspended(boolean isSuspended) {}

  /**
   * Returns where in its input the work is, or nothing, for error messages. Any thread may call it.
   */
  default String describePosition() {
    return "";
  }
}
