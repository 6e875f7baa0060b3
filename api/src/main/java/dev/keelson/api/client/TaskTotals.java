package dev.keelson.api.client;

/**
 * Totals over the task attempts of a job.
 *
 * @param taskSeconds the run time of all attempts, with an estimate for those that are running
 * @param recomputedTaskCount attempts that reran a task whose finished output was lost
 * @param recomputedTaskSeconds the run time of those attempts
 * @param lostTaskSeconds how long attempts had run when their workers failed
 * @param failedAttemptCount attempts that ended with an error or with the loss of their worker
 * @param partial whether the totals are only lower bounds, as after a failover
 */
public record TaskTotals(
    long finishedTaskCount,
    double taskSeconds,
    long recomputedTaskCount,
    double recomputedTaskSeconds,
    double lostTaskSeconds,
    long failedAttemptCount,
    long spilledBytes,
    boolean partial) {
  public static final TaskTotals EMPTY = new TaskTotals(0, 0, 0, 0, 0, 0, 0, false);
}
