package dev.keelson.planner.migration;

import dev.keelson.protocol.plan.Expression;
import dev.keelson.protocol.plan.WindowCall;
import dev.keelson.spi.function.Release;
import java.util.function.Predicate;

/**
 * A difference between two releases in what a stream job computes. An affected job of an earlier
 * release stops until its user accepts the change. A predicate must be true if the stored job does
 * not show whether it is affected.
 *
 * @param id names the change in {@code stream.resume.accept-changes}; the master log stores it
 * @param release the first release with the new meaning
 * @param description a sentence for the error message, without a final period
 */
public record MeaningChange(
    String id,
    Release release,
    String description,
    Predicate<Expression> affectsCall,
    Predicate<WindowCall> affectsAggregate,
    Predicate<StoredJob> affectsJob) {
  /**
   * Declares a change of scalar calls. If their kernel has changed, {@code FormerKernels} must keep
   * it.
   */
  static MeaningChange declareForCalls(
      String id, Release release, String description, Predicate<Expression> affectsCall) {
    return new MeaningChange(id, release, description, affectsCall, _ -> false, _ -> false);
  }

  /** Declares a change of window calls, and of aggregate calls, which have no frame. */
  static MeaningChange declareForAggregates(
      String id, Release release, String description, Predicate<WindowCall> affectsAggregate) {
    return new MeaningChange(id, release, description, _ -> false, affectsAggregate, _ -> false);
  }

  /** Returns this change, which also affects the jobs that {@code isAffected} selects. */
  MeaningChange includeJobs(Predicate<StoredJob> isAffected) {
    return new MeaningChange(
        id, release, description, affectsCall, affectsAggregate, affectsJob.or(isAffected));
  }

  /** Declares a change whose former behavior no longer exists. */
  static MeaningChange declareForJobs(
      String id, Release release, String description, Predicate<StoredJob> affectsJob) {
    return new MeaningChange(id, release, description, _ -> false, _ -> false, affectsJob);
  }
}
