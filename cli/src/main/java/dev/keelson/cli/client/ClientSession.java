package dev.keelson.cli.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.TemporaryCluster;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.OutputFormat;
import dev.keelson.cli.output.ProgressLine;
import dev.keelson.cli.output.ResultPrinter;
import dev.keelson.cli.output.TextTable;
import dev.keelson.cli.output.Utf8Output;
import dev.keelson.planner.analysis.ScriptOptions;
import dev.keelson.spi.option.BatchOptions;
import dev.keelson.spi.option.CommonOptions;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;

/** A connection to the cluster that the options name, or else to a temporary local cluster. */
public final class ClientSession implements AutoCloseable {
  private static final Pattern VARIABLE_REFERENCE = Pattern.compile("\\$\\{env:(\\w+)}");
  private static final int MAX_SCRIPT_BYTES = 16 << 20;

  private final KeelsonClient client;
  private final @Nullable TemporaryCluster temporaryCluster;
  private final List<String> temporaryVariableNames;
  private final PrintWriter output;
  private final PrintWriter errorOutput;

  /** The warnings of the latest job that have been printed. */
  private final Set<String> printedWarnings = new HashSet<>();

  /**
   * A temporary cluster may read the variables that {@code script} names: its user is its operator.
   */
  public ClientSession(ConnectionOptions connection, String script, CommandLine commandLine)
      throws IOException {
    output = commandLine.getOut();
    errorOutput = commandLine.getErr();
    if (connection.hasCluster()) {
      temporaryCluster = null;
      temporaryVariableNames = List.of();
      client = connection.createClient();
    } else {
      temporaryVariableNames =
          VARIABLE_REFERENCE
              .matcher(script)
              .results()
              .map(match -> match.group(1))
              .distinct()
              .toList();
      temporaryCluster =
          new TemporaryCluster(
              ClusterSettings.createWithOneWorker(1)
                  .withAllowedVariableNames(temporaryVariableNames),
              LocalCluster.LaunchOptions.ATTACHED);
      client = temporaryCluster.getCluster().createClient(KeelsonClient.DEFAULT_RETRY_TIMEOUT);
    }
  }

  /** Reads a UTF-8 script from {@code file}, or from standard input if it is {@code -}. */
  static String readScript(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw CommandException.createUsageError(file + " is a directory; expected a SQL file");
    }
    try (InputStream input = file.toString().equals("-") ? System.in : Files.newInputStream(file)) {
      byte[] content = input.readNBytes(MAX_SCRIPT_BYTES + 1);
      if (content.length > MAX_SCRIPT_BYTES) {
        throw CommandException.createUsageError(
            "%s is larger than %d bytes; expected a SQL script".formatted(file, MAX_SCRIPT_BYTES));
      }
      String script = UTF_8.newDecoder().decode(ByteBuffer.wrap(content)).toString();
      return script.startsWith("\uFEFF") ? script.substring(1) : script;
    } catch (CharacterCodingException e) {
      throw CommandException.createUsageError(file + " is not UTF-8 text");
    }
  }

  /** Returns {@code requestId}, or a random id if it is null. */
  static String resolveRequestId(@Nullable String requestId, ConnectionOptions connection) {
    if (requestId != null && !connection.hasCluster()) {
      throw createTemporaryClusterError("--request-id needs");
    }
    return requestId == null ? UUID.randomUUID().toString() : requestId;
  }

  static CommandException createTemporaryClusterError(String messagePrefix) {
    return CommandException.createUsageError(
        messagePrefix + " a cluster that outlives the command; pass --cluster DIR or --server URL");
  }

  public KeelsonClient getClient() {
    return client;
  }

  /** Submits a job, and prints the warnings of its planning. */
  public SubmittedJob submitJob(SubmitJobRequest request) {
    if (temporaryCluster != null
        && ScriptOptions.findValue(BatchOptions.LOAD_KEY, request.script(), request.options())
            .isPresent()) {
      throw createTemporaryClusterError("Option '%s' needs".formatted(BatchOptions.LOAD_KEY));
    }
    String jobId = client.submitJob(addLocationVariables(request));
    printedWarnings.clear();
    try {
      client.getJobLog(jobId).stream()
          .filter(entry -> entry.level().equals("WARN"))
          .forEach(entry -> printWarning(entry.message(), printedWarnings, errorOutput));
    } catch (RuntimeException e) {
      // The job exists, so this must not look like a failed submission.
      errorOutput.printf("warning: cannot read the log of job %s: %s%n", jobId, e.getMessage());
    }
    return new SubmittedJob(jobId, request.requestId());
  }

  /** A temporary cluster's files are deleted with it, and only its user sees its errors. */
  private SubmitJobRequest addLocationVariables(SubmitJobRequest request) {
    if (temporaryVariableNames.isEmpty()) {
      return request;
    }
    Map<String, String> options = new HashMap<>(request.options());
    options.putIfAbsent(
        CommonOptions.LOCATION_VARIABLES.key(), String.join(",", temporaryVariableNames));
    return request.withOptions(options);
  }

  /**
   * Waits for a job while showing its progress, prints its rows if it has any, and returns its
   * final status.
   */
  public JobStatus followJob(SubmittedJob job, OutputFormat format) {
    JobStatus status = waitForOutcome(job);
    printResult(job, status, format);
    return status;
  }

  /** The job exists, so no failure here has an exit status that means "no effect". */
  JobStatus waitForOutcome(SubmittedJob job) {
    try {
      return waitForJob(client, job.jobId(), printedWarnings, errorOutput);
    } catch (ClientException e) {
      throw createRetryableFailure(
          job,
          "Job %s was submitted, but its outcome is unknown: %s"
              .formatted(job.jobId(), e.getMessage()));
    }
  }

  void printResult(SubmittedJob job, JobStatus status, OutputFormat format) {
    if (status.state() != JobState.SUCCEEDED || !status.hasResult()) {
      return;
    }
    String prefix =
        "Job %s succeeded and any writes are committed, but its printed result is incomplete: "
            .formatted(job.jobId());
    try {
      boolean isCsv = format == OutputFormat.CSV || format == OutputFormat.CSV_HEADER;
      if (!isCsv
          || !client.tryReadCsvResult(
              job.jobId(),
              format == OutputFormat.CSV_HEADER,
              rows -> Utf8Output.writeText(output, rows))) {
        client.readResult(job.jobId(), new ResultPrinter(format, output));
      }
    } catch (CommandException e) {
      throw CommandException.createFailure(prefix + e.getMessage());
    } catch (ClientException e) {
      if (e.getKind() == ClientException.Kind.NO_QUORUM) {
        throw createRetryableFailure(job, prefix + "The masters have no quorum");
      }
      throw e.getCode().equals("SERVER_UNREACHABLE")
          ? createRetryableFailure(job, prefix + e.getMessage())
          : CommandException.createFailure(prefix + e.getMessage());
    }
  }

  /** A request id does not outlive a temporary cluster. */
  private CommandException createRetryableFailure(SubmittedJob job, String message) {
    return temporaryCluster != null
        ? CommandException.createFailure(message)
        : CommandException.createUnknownOutcome(
            "%s. Retry with --request-id %s".formatted(message, job.requestId()));
  }

  static JobStatus waitForJob(KeelsonClient client, String jobId, PrintWriter errorOutput) {
    return waitForJob(client, jobId, new HashSet<>(), errorOutput);
  }

  private static JobStatus waitForJob(
      KeelsonClient client, String jobId, Set<String> printedWarnings, PrintWriter errorOutput) {
    try (ProgressLine progressLine = new ProgressLine(errorOutput)) {
      Consumer<JobStatus> warningPrinter =
          status -> {
            if (!printedWarnings.containsAll(status.warnings())) {
              progressLine.eraseLine();
              status
                  .warnings()
                  .forEach(warning -> printWarning(warning, printedWarnings, errorOutput));
            }
          };
      JobStatus finalStatus = client.waitForJob(jobId, warningPrinter.andThen(progressLine));
      warningPrinter.accept(finalStatus);
      return finalStatus;
    }
  }

  /** A warning can quote a file's text, which must not control the terminal. */
  private static void printWarning(
      String warning, Set<String> printedWarnings, PrintWriter errorOutput) {
    if (printedWarnings.add(warning)) {
      errorOutput.println("warning: " + TextTable.escapeControlCharacters(warning));
    }
  }

  /** A stopped job has an error if it was to end by itself, as the refresh of a view does. */
  static boolean isSuccessful(JobStatus job) {
    return job.state() == JobState.SUCCEEDED
        || (job.state() == JobState.STOPPED && job.error() == null);
  }

  /** Throws unless {@code job} succeeded, or was stopped without an error. */
  public static void requireSuccess(JobStatus job) {
    if (!isSuccessful(job)) {
      throw CommandException.createFailure(JobReport.formatOutcome(job));
    }
  }

  @Override
  public void close() {
    client.close();
    if (temporaryCluster != null) {
      temporaryCluster.close();
    }
  }
}
