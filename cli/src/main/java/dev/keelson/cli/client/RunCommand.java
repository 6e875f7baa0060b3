package dev.keelson.cli.client;

import dev.keelson.api.client.EditReport;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.OutputFormat;
import dev.keelson.spi.option.ResumeOptions;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code keelson run}. */
@Command(
    name = "run",
    sortOptions = false,
    description = {
      "Submits a SQL script as one job and waits for it.",
      "Without --cluster or --server, it runs on a temporary local cluster."
    })
public final class RunCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Parameters(paramLabel = "JOB.sql", description = "The script; - reads standard input.")
  private Path scriptFile = Path.of("");

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      description = "A job option, or the value of $${KEY} in a string literal.")
  private Map<String, String> options = new LinkedHashMap<>();

  @Option(names = "--detach", description = "Print the job id and exit once the job is accepted.")
  private boolean detach;

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Submissions with the same id create one job (default: random).")
  private @Nullable String requestId;

  @Option(
      names = "--resume",
      paramLabel = "JOB_ID|SAVEPOINT",
      description =
          "Continue an ended stream job, or the URI of a savepoint, and take over its sinks.")
  private @Nullable String resumeJobId;

  @Option(
      names = "--replace",
      paramLabel = "JOB_ID",
      description = "Take over the state, offsets and sinks of a running stream job.")
  private @Nullable String replacedJobId;

  @Option(
      names = "--dry-run",
      description =
          "With --replace or --resume: only print what is kept, changed, new and dropped.")
  private boolean isDryRun;

  @Option(
      names = "--allow-new-state",
      description = "Accept added aggregates and sinks, which count from now on.")
  private boolean allowsNewState;

  @Option(names = "--allow-dropped-state", description = "Accept removed aggregates and sinks.")
  private boolean allowsDroppedState;

  @Option(
      names = "--allow-changed-input",
      description = "Accept aggregates that keep their totals and get another formula.")
  private boolean allowsChangedInput;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    String script = ClientSession.readScript(scriptFile);
    SubmitJobRequest request = createRequest(script);
    if (replacedJobId != null && !connection.hasCluster()) {
      throw ClientSession.createTemporaryClusterError("--replace needs");
    }
    if ((detach || resumeJobId != null) && !connection.hasCluster()) {
      throw ClientSession.createTemporaryClusterError("--detach and --resume need");
    }
    String submittedRequestId = ClientSession.resolveRequestId(requestId, connection);
    try (ClientSession session =
        new ClientSession(connection, script + options.values(), spec.commandLine())) {
      if (isDryRun) {
        return printEdit(session.getClient().checkEdit(request));
      }
      SubmittedJob submitted = session.submitJob(request.withRequestId(submittedRequestId));
      if (detach) {
        spec.commandLine().getOut().println(submitted.jobId());
        return 0;
      }
      PrintWriter errorOutput = spec.commandLine().getErr();
      errorOutput.println(
          "Job "
              + submitted.jobId()
              + " submitted."
              + (connection.hasCluster()
                  ? " It keeps running if this command is interrupted."
                  : ""));
      JobStatus job = session.followJob(submitted, OutputFormat.ALIGNED);
      ClientSession.requireSuccess(job);
      errorOutput.println(JobReport.formatOutcome(job));
      return 0;
    }
  }

  private SubmitJobRequest createRequest(String script) {
    Map<String, String> allOptions = new LinkedHashMap<>(options);
    Map.of(
            ResumeOptions.ALLOW_NEW_STATE,
            allowsNewState,
            ResumeOptions.ALLOW_DROPPED_STATE,
            allowsDroppedState,
            ResumeOptions.ALLOW_CHANGED_INPUT,
            allowsChangedInput)
        .forEach(
            (option, isSet) -> {
              if (isSet) {
                allOptions.put(option.key(), "true");
              }
            });
    if (resumeJobId != null && replacedJobId != null) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "Specify only one of --resume and --replace");
    }
    if (resumeJobId == null
        && replacedJobId == null
        && (isDryRun || allowsNewState || allowsDroppedState || allowsChangedInput)) {
      throw new CommandLine.ParameterException(
          spec.commandLine(), "--dry-run and the --allow options need --replace or --resume");
    }
    SubmitJobRequest request = SubmitJobRequest.forScript(script).withOptions(allOptions);
    return replacedJobId == null
        ? request.withResumeJobId(resumeJobId)
        : request.withReplacedJobId(replacedJobId);
  }

  /** Returns the exit status. */
  private int printEdit(EditReport report) {
    PrintWriter output = spec.commandLine().getOut();
    report
        .changes()
        .forEach(change -> output.printf("%-8s %s%n", change.kind(), change.description()));
    report
        .addedColumns()
        .forEach(column -> output.printf("%-8s the column %s%n", EditReport.Kind.NEW, column));
    output.flush();
    if (report.refusal() == null) {
      return 0;
    }
    spec.commandLine().getErr().println("error: " + report.refusal());
    return CommandLine.ExitCode.USAGE;
  }
}
