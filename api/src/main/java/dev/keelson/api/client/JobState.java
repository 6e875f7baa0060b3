package dev.keelson.api.client;

/** The life cycle of a job. */
public enum JobState {
  QUEUED,
  RUNNING,
  /** The commit is decided and the outputs are being published. */
  COMMITTING,
  SUCCEEDED,
  FAILED,
  CANCELLED,
  /** A stream job that {@code job stop} ended. */
  STOPPED;

  public boolean isTerminal() {
    return this != QUEUED && this != RUNNING && this != COMMITTING;
  }
}
