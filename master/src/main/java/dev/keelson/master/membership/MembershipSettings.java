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
}
