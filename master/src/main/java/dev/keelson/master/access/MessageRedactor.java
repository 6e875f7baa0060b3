package dev.keelson.master.access;

import com.google.common.collect.Lists;
import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.TableStatus;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;

/**
 * Hides the messages of other users' jobs from {@code caller}, because they can quote any value.
 */
public record MessageRedactor(Caller caller) {
  private static final String PLACEHOLDER =
      "(only the job's user, operators and the submitter token can read this message)";

  /** The reason can be the error of any job, and appears in the status and log of the others. */
  private static final Pattern EXCLUSION_REASON = Pattern.compile("(?s)(?<= is excluded): .*");

  /** Returns what the caller may read of a message of a job of {@code ownerName}. */
  public String redactMessage(String ownerName, String message) {
    return caller.controlsJobsOf(ownerName) ? redactWorkerMessage(message) : PLACEHOLDER;
  }

  public String redactWorkerMessage(String message) {
    return caller.controlsAllJobs() ? message : EXCLUSION_REASON.matcher(message).replaceFirst("");
  }

  public JobStatus redactStatus(JobStatus job) {
    String ownerName = Objects.requireNonNullElse(job.user(), "");
    return new JobStatus(
        job.id(),
        job.name(),
        job.user(),
        job.state(),
        job.progress(),
        job.submitTimeMillis(),
        job.endTimeMillis(),
        job.error() instanceof ApiError error
            ? new ApiError(error.code(), redactMessage(ownerName, error.message()))
            : null,
        redactMessages(ownerName, job.waitCauses()),
        redactMessages(ownerName, job.warnings()),
        job.hasResult(),
        job.tasks(),
        job.stages(),
        job.stream(),
        job.tables().stream().map(table -> redactTable(ownerName, table)).toList());
  }

  private List<String> redactMessages(String ownerName, List<String> messages) {
    return Lists.transform(messages, message -> redactMessage(ownerName, message));
  }

  private TableStatus redactTable(String ownerName, TableStatus table) {
    return table.cause() instanceof String cause
        ? new TableStatus(
            table.name(), table.location(), table.state(), redactMessage(ownerName, cause))
        : table;
  }
}
