package dev.keelson.systemtests.history;

/** The stream jobs of the workload. Each is a chain of jobs that resume one another. */
enum StreamJob {
  /** Aggregates and copies events, of which some are duplicated, malformed or aborted. */
  TOTALS(-2),
  /** Updates the result of every {@link StreamQuery} at each checkpoint. */
  OPERATORS(-3),
  /** Appends windows and interval joins once they are final, and late events as dead letters. */
  EVENT_TIME(-4),
  /** Appends to a table that batch jobs and another engine also append to and rewrite. */
  LEDGER(-7),
  /** Writes rows that its sinks reject, and has a dead-letter table for them. */
  REJECTIONS(-8),
  /** Has no dead-letter table, and a sink that {@link SinkRepairClient} breaks and repairs. */
  REPAIRS(-9);

  private final long batchNumber;

  StreamJob(long batchNumber) {
    this.batchNumber = batchNumber;
  }

  /** Returns the {@link Event.Submission#batchNumber} of the job's submissions. */
  long getBatchNumber() {
    return batchNumber;
  }
}
