package dev.keelson.api.client;

/**
 * Totals over the task attempts of a job.
 *
 * @param taskSeconds the run time of all attempts
 * @param recomputedTaskCount attempts that reran a task whose finished output was lost
 * @param recomputedTaskSeconds the run time of those attempts
 * @param failedAttemptCount attempts that ended with an error or with the loss of their worker
 * @param partial whether the totals are only lower bounds, as after a failover
 */
public record TaskTotals(
    long finishedTaskCount,
    double taskSeconds,
    long recomputedTaskCount,
    double recomputedTaskSeconds,
    long failedAttemptCount,
    long spilledBytes,
    boolean partial) {
  public static final TaskTotals EMPTY = new TaskTotals(0, 0, 0, 0, 0, 0, false);
}
