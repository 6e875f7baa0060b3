package dev.keelson.api.client;

import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The body of {@code POST /api/v1/jobs}.
 *
 * @param requestId identifies the submission; a retry with the same id creates one job
 * @param script the SQL statements of the job
 * @param options job options, and the values of {@code ${key}} in string literals
 * @param baseDirectory the absolute directory against which relative paths in {@code script}
 *     resolve
 * @param resumeJobId the ended stream job whose last checkpoint and sinks the new job takes over,
 *     or the URI of a savepoint
 * @param replace true if that job is running, and is to stop in the decision that starts the new
 *     job
 */
public record SubmitJobRequest(
    String requestId,
    String script,
    Map<String, String> options,
    @Nullable String baseDirectory,
    @Nullable String resumeJobId,
    @Nullable Boolean replace) {
  /**
   * The HTTP header that makes a refusal final for the earlier attempts of a request. An attempt
   * carries the value of the client's last response, or 0. {@link KeelsonClient} handles it.
   */
  public static final String GENERATION_HEADER = "Keelson-Generation";

  /** Creates a request that replaces no running job. */
  public SubmitJobRequest(
      String requestId,
      String script,
      Map<String, String> options,
      @Nullable String baseDirectory,
      @Nullable String resumeJobId) {
    this(requestId, script, options, baseDirectory, resumeJobId, null);
  }

  /** Returns a request with a random id, no options and the current directory as its base. */
  public static SubmitJobRequest forScript(String script) {
    return new SubmitJobRequest(
        UUID.randomUUID().toString(),
        script,
        Map.of(),
        Path.of("").toAbsolutePath().toString(),
        null);
  }

  public SubmitJobRequest withOptions(Map<String, String> newOptions) {
    return new SubmitJobRequest(requestId, script, newOptions, baseDirectory, resumeJobId, replace);
  }

  public SubmitJobRequest withRequestId(String newRequestId) {
    return new SubmitJobRequest(newRequestId, script, options, baseDirectory, resumeJobId, replace);
  }

  public SubmitJobRequest withResumeJobId(@Nullable String newResumeJobId) {
    return new SubmitJobRequest(requestId, script, options, baseDirectory, newResumeJobId);
  }

  /**
   * Returns a request that takes over the state, offsets and sinks of the running stream job {@code
   * jobId}.
   */
  public SubmitJobRequest withReplacedJobId(String jobId) {
    return new SubmitJobRequest(requestId, script, options, baseDirectory, jobId, true);
  }

  public boolean replacesRunningJob() {
    return Boolean.TRUE.equals(replace);
  }
}
