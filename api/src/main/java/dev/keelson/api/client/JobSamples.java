package dev.keelson.api.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@code GET /api/v1/jobs/{id}/samples}: the job's recent figures, oldest first.
 */
public record JobSamples(List<Sample> samples) {
  /**
   * The figures at one time. Those of a stream are null for a batch job, and while they are
   * unknown.
   */
  public record Sample(
      long timeMillis,
      double progress,
      double recomputedTaskSeconds,
      double lostTaskSeconds,
      @Nullable Double eventsPerSecond,
      @Nullable Long lagMillis,
      @Nullable Long checkpointDurationMillis) {}
}
