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
 * @param resumeJobId the ended stream job whose last checkpoint and sinks the new job takes over
 */
public record SubmitJobRequest(
    String requestId,
    String script,
    Map<String, String> options,
    @Nullable String baseDirectory,
    @Nullable String resumeJobId) {
  /**
   * The HTTP header that makes a refusal final for the earlier attempts of a request. An attempt
   * carries the value of the client's last response, or 0. {@link KeelsonClient} handles it.
   */
  public static final String GENERATION_HEADER = "Keelson-Generation";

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
    return new SubmitJobRequest(requestId, script, newOptions, baseDirectory, resumeJobId);
  }

  public SubmitJobRequest withRequestId(String newRequestId) {
    return new SubmitJobRequest(newRequestId, script, options, baseDirectory, resumeJobId);
  }

  public SubmitJobRequest withResumeJobId(@Nullable String newResumeJobId) {
    return new SubmitJobRequest(requestId, script, options, baseDirectory, newResumeJobId);
  }
}
