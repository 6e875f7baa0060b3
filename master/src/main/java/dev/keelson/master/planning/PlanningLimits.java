package dev.keelson.master.planning;

import java.time.Duration;

/**
 * The budget of one call of a planner.
 *
 * @param maxCpuTime of the planning thread
 * @param timeout also counts the time spent waiting for storage and other servers
 */
public record PlanningLimits(Duration maxCpuTime, Duration timeout) {
  /** The timeout is below that of the client, so that the client learns the cause. */
  public static final PlanningLimits DEFAULT =
      new PlanningLimits(Duration.ofMinutes(1), Duration.ofMinutes(4));
}
