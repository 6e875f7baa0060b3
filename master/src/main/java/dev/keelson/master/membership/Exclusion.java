package dev.keelson.master.membership;

/**
 * Why a worker gets no new tasks although it is alive.
 *
 * @param reason completes the sentence "The worker is excluded: ..."
 */
public record Exclusion(String reason, OutputAccess outputAccess) {
  /** How tasks get the outputs that the excluded worker holds. */
  public enum OutputAccess {
    /** They fetch them as usual. */
    DIRECT,
    /** Other workers copy the outputs, and each copy replaces its original. */
    COPIED,
    /** The outputs count as unavailable, and are recomputed. */
    NONE
  }
}
