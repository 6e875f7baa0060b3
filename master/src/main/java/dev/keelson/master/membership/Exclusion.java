package dev.keelson.master.membership;

/**
 * Why a worker gets no new tasks although it is alive.
 *
 * @param reason completes the sentence "The worker is excluded: ..."
 * @param outputBytesPerSecond the rate at which the worker can send its outputs, as far as it is
 *     measured
 */
public record Exclusion(
    Cause cause, String reason, OutputAccess outputAccess, double outputBytesPerSecond) {
  public enum Cause {
    /** Batch tasks or fetches fail. The exclusion ends after a time, and running tasks stay. */
    FAILURES,
    /** A stalled operation is still blocked. The exclusion ends when its threads continue. */
    HANG,
    /**
     * The machine is slow. All work leaves it, until {@link SlowWorkerDetector} sees it recover.
     */
    SLOWNESS
  }

  /** How tasks get the outputs that the excluded worker holds. */
  public enum OutputAccess {
    /** They fetch them as usual. */
    DIRECT,
    /** Other workers copy the outputs, and each copy replaces its original. */
    COPIED,
    /** The outputs count as unavailable, and are recomputed. */
    NONE
  }

  Exclusion withOutputAccess(OutputAccess access) {
    return new Exclusion(cause, reason, access, outputBytesPerSecond);
  }
}
