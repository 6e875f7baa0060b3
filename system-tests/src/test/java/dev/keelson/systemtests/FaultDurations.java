package dev.keelson.systemtests;

import java.time.Duration;

/** The lengths of long faults, which are short unless a system property gives them in seconds. */
final class FaultDurations {
  /** How long storage, Kafka or PostgreSQL is down. */
  static final Duration OUTAGE = readSeconds("keelson.test.outage-seconds");

  /** How long an input partition is stalled, or an operator slow. */
  static final Duration STALL = readSeconds("keelson.test.stall-seconds");

  private FaultDurations() {}

  private static Duration readSeconds(String property) {
    return Duration.ofSeconds(Long.getLong(property, 5));
  }
}
