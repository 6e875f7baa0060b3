package dev.keelson.cli.client;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.OutputFormat;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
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
      paramLabel = "JOB_ID",
      description =
          "Continue from the last checkpoint of an ended stream job and take over its sinks.")
  private @Nullable String resumeJobId;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    String script = ClientSession.readScript(scriptFile);
    if ((detach || resumeJobId != null) && !connection.hasCluster()) {
      throw ClientSession.createTemporaryClusterError("--detach and --resume need");
    }
    String submittedRequestId = ClientSession.resolveRequestId(requestId, connection);
    try (ClientSession session =
        new ClientSession(connection, script + options.values(), spec.commandLine())) {
      SubmittedJob submitted =
          session.submitJob(
              SubmitJobRequest.forScript(script)
                  .withOptions(options)
                  .withRequestId(submittedRequestId)
                  .withResumeJobId(resumeJobId));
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
}
