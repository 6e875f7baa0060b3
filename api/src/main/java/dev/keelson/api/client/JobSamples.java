package dev.keelson.api.client;

import java.util.List;

/**
 * The response to {@code GET /api/v1/jobs/{id}/samples}: the job's recent figures, oldest first, as
 * far as the current leader has observed them.
 */
public record JobSamples(List<Sample> samples) {
  /** The figures at one time. Those of the other kind of job are 0. */
  public record Sample(
      long timeMillis,
      double progress,
      double recomputedTaskSeconds,
      double eventsPerSecond,
      long lagMillis,
      long checkpointDurationMillis) {}
}
