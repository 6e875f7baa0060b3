package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * Whether one table holds the commit that an {@code ABANDONED} job has given up. For a stream job,
 * that is its first unpublished checkpoint.
 *
 * @param name the table's name in the script
 * @param location its path, topic or name in a database
 * @param cause why {@code state} is {@code UNKNOWN}; otherwise null
 */
public record TableStatus(String name, String location, State state, @Nullable String cause) {
  /** Only {@code UNKNOWN} can change. */
  public enum State {
    PUBLISHED,
    /** The table lacks the commit, and never gets it from this job. */
    UNPUBLISHED,
    /** A write may have been sent. The leader probes the table until it shows the outcome. */
    UNKNOWN
  }
}
