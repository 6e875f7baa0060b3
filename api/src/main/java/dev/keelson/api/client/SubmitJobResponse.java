package dev.keelson.api.client;

import org.jspecify.annotations.Nullable;

/**
 * The response to a submission, sent after the job is committed to the replicated log.
 *
 * @param state the job's state if it has already ended, as a short query usually has
 */
public record SubmitJobResponse(String jobId, @Nullable JobState state) {
  public SubmitJobResponse(String jobId) {
    this(jobId, null);
  }
}
