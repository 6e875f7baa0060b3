package dev.keelson.master.membership;

/**
 * The timeouts of the failure detector.
 *
 * @param suspectTimeoutMillis the silence after which a worker is SUSPECT
 * @param lostTimeoutMillis the silence after which a worker is LOST
 * @param rackLostTimeoutMillis the same, when at least half of its rack is silent
 * @param restartGraceMillis how long the outputs of an exited worker stay registered
 */
public record MembershipSettings(
    long suspectTimeoutMillis,
    long lostTimeoutMillis,
    long rackLostTimeoutMillis,
    long restartGraceMillis) {
  public static final MembershipSettings DEFAULT =
      new MembershipSettings(3_000, 35_000, 60_000, 5_000);

  // Twice the workers' heartbeat interval.
  private static final long MIN_CORRELATED_TIMEOUT_MILLIS = 1_000;

  /**
   * Returns the silence after which stream tasks and publishers leave a worker. It is shorter than
   * the suspect timeout, because one silent worker stops a whole stream job, and a move discards
   * little.
   */
  long getRelocationTimeoutMillis() {
    return suspectTimeoutMillis * 2 / 3;
  }

  /**
   * Returns the silence after which a worker is SUSPECT if other workers failed at the same time,
   * which a garbage collection or a lost packet would not explain.
   */
  long getCorrelatedTimeoutMillis() {
    return Math.max(MIN_CORRELATED_TIMEOUT_MILLIS, suspectTimeoutMillis / 3);
  }
}
