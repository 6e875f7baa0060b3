package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * The body of every response with a status of 400 or more, and the cause of a failed job.
 *
 * @param code the name of an error code
 * @param leaderUrl with {@link #NOT_LEADER_STATUS}, the base URL of the leader if it is known
 */
public record ApiError(String code, String message, @Nullable String leaderUrl) {
  /** The request or its SQL is invalid. */
  public static final int INVALID_REQUEST_STATUS = 400;

  /** The request had no effect; see {@link SubmitJobRequest#GENERATION_HEADER}. */
  public static final int STALE_GENERATION_STATUS = 412;

  /** This master is not the leader. The request had no effect. */
  public static final int NOT_LEADER_STATUS = 421;

  /** The masters have no quorum. The request had no effect. */
  public static final int NO_QUORUM_STATUS = 503;

  /** The request entered the replicated log, and it is unknown whether it committed. */
  public static final int OUTCOME_UNKNOWN_STATUS = 504;

  public ApiError(String code, String message) {
    this(code, message, null);
  }
}
