package dev.keelson.api.client;

/** The life cycle of a job. */
public enum JobState {
  QUEUED,
  RUNNING,
  /** The commit is decided and the outputs are being published. */
  COMMITTING,
  SUCCEEDED,
  /** A batch job in this state has no output, and never gets any. */
  FAILED,
  /** A batch job in this state has no output, and never gets any. */
  CANCELLED,
  /** A stream job that {@code job stop} ended. */
  STOPPED,
  /** {@code job resolve} has given up a decided commit; see {@link JobStatus#tables}. */
  ABANDONED;

  public boolean isTerminal() {
    return this != QUEUED && this != RUNNING && this != COMMITTING;
  }
}
