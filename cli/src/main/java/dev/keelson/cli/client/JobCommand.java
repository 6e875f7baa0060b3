package dev.keelson.cli.client;

import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.JobList;
import dev.keelson.api.client.JobLog;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SavepointStatus;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.TextTable;
import java.io.IOException;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelson job}. */
@Command(name = "job", description = "Inspects and controls jobs.")
public final class JobCommand {
  private static final String JOB_ID_DESCRIPTION = "As printed by 'run' and 'job list'.";

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  static final class ListOptions {
    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Mixin ConnectionOptions connection = new ConnectionOptions();
  }

  @Command(name = "list", description = "Lists the running jobs and the job history.")
  void listJobs(
      @Option(
              names = "--search",
              paramLabel = "TEXT",
              defaultValue = "",
              description =
                  "Only jobs with this text in their id, name, tables, group, user or error.")
          String searchText,
      @Option(
              names = "--state",
              paramLabel = "STATE",
              description = "Only jobs in this state: ${COMPLETION-CANDIDATES}.")
          @Nullable JobState state,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      JobList list = client.searchJobs(searchText, state);
      print(options, list, output -> JobReport.printList(list.jobs(), output));
    }
  }

  @Command(
      name = "status",
      description = "Shows a job's progress, its stages and what it waits for.")
  void showStatus(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      JobStatus job = client.getJob(jobId);
      print(options, job, output -> JobReport.printDetails(job, output));
    }
  }

  @Command(
      name = "wait",
      description =
          "Waits until a job ends. The exit status is 1 unless it succeeded, or was stopped without an error.")
  void waitForJob(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    endJob(jobId, options, _ -> {}, ClientSession::isSuccessful);
  }

  @Command(name = "logs", description = "Prints a job's events.")
  void printLog(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      List<JobLog.Entry> entries = client.getJobLog(jobId);
      print(
          options,
          new JobLog(entries),
          output ->
              entries.forEach(
                  entry ->
                      output.printf(
                          "%s %-5s %s%n",
                          Instant.ofEpochMilli(entry.timeMillis()),
                          entry.level(),
                          TextTable.escapeControlCharacters(entry.message()))));
    }
  }

  @Command(
      name = "cancel",
      description = "Cancels a job. The exit status is 1 if its commit was already decided.")
  void cancelJob(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      JobStatus job = client.cancelJob(jobId);
      if (job.state() != JobState.COMMITTING) {
        reportOutcome(job, options, status -> status.state() == JobState.CANCELLED);
      } else if (job.stream() != null) {
        print(
            options,
            job,
            output ->
                output.printf(
                    "Job %s reads no more input, and is COMMITTING while it publishes its decided checkpoints.%n",
                    jobId));
      } else {
        throw CommandException.createFailure(
            "Job %s cannot be cancelled: its commit is decided. It ends as CANCELLED only if the commit stalls before any table changes"
                .formatted(jobId));
      }
    }
  }

  @Command(
      name = "stop",
      description = "Stops a stream job. 'run --resume' continues from its last checkpoint.")
  void stopJob(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    endJob(
        jobId,
        options,
        client -> client.stopJob(jobId),
        status -> status.state() == JobState.STOPPED);
  }

  @Command(
      name = "savepoint",
      description =
          "Copies a stream job's state to a savepoint, and prints the URI for 'run --resume'.")
  void createSavepoint(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      SavepointStatus savepoint = client.createSavepoint(jobId);
      print(options, savepoint, output -> output.println(savepoint.uri()));
    }
  }

  @Command(
      name = "delete",
      description = "Deletes the checkpoint of an ended stream job, which then cannot be resumed.")
  void deleteJob(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      print(
          options,
          client.deleteJob(jobId),
          output ->
              output.printf(
                  "Job %s is deleted. Its files are removed in the background.%n", jobId));
    }
  }

  @Command(
      name = "resolve",
      description =
          "Ends a COMMITTING job as ABANDONED, and lists the tables that hold its commit.")
  void resolveJob(
      @Parameters(paramLabel = "JOB_ID", description = JOB_ID_DESCRIPTION) String jobId,
      @Mixin ListOptions options)
      throws IOException {
    endJob(jobId, options, client -> client.resolveJob(jobId), _ -> true);
  }

  /**
   * Performs {@code action}, waits until the job ends, and fails unless it ends in an expected
   * state.
   */
  private void endJob(
      String jobId,
      ListOptions options,
      Consumer<KeelsonClient> action,
      Predicate<JobStatus> expectation)
      throws IOException {
    try (KeelsonClient client = options.connection.createClient()) {
      action.accept(client);
      reportOutcome(
          ClientSession.waitForJob(client, jobId, spec.commandLine().getErr()),
          options,
          expectation);
    }
  }

  private void reportOutcome(JobStatus job, ListOptions options, Predicate<JobStatus> expectation) {
    boolean isExpected = expectation.test(job);
    if (isExpected || options.json) {
      print(options, job, output -> output.println(JobReport.formatOutcome(job)));
    }
    if (!isExpected) {
      throw CommandException.createFailure(JobReport.formatOutcome(job));
    }
  }

  private void print(ListOptions options, Object jsonValue, Consumer<PrintWriter> textPrinter) {
    PrintWriter output = spec.commandLine().getOut();
    if (options.json) {
      output.println(ApiJson.format(jsonValue));
    } else {
      textPrinter.accept(output);
    }
  }
}
