package dev.keelson.cli.client;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.OutputFormat;
import java.io.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code keelson sql}. */
@Command(
    name = "sql",
    sortOptions = false,
    description = {
      "Runs SQL and prints its result. Without -c or -f, reads standard input, interactively on a terminal.",
      "Without --cluster or --server, it runs on a temporary local cluster."
    })
public final class SqlCommand implements Callable<Integer> {
  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = {"-c", "--command"},
      paramLabel = "SQL",
      description = "The statements to run.")
  private @Nullable String statements;

  @Option(
      names = {"-f", "--file"},
      paramLabel = "FILE",
      description = "A file of statements to run.")
  private @Nullable Path scriptFile;

  @Option(
      names = "--output-format",
      paramLabel = "FORMAT",
      description = "${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
  private OutputFormat format = OutputFormat.ALIGNED;

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      description = "A job option, or the value of $${KEY} in a string literal.")
  private Map<String, String> options = new LinkedHashMap<>();

  @Option(
      names = "--request-id",
      paramLabel = "ID",
      description = "Submissions with the same id create one job (default: random).")
  private @Nullable String requestId;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Override
  public Integer call() throws IOException {
    if (statements != null && scriptFile != null) {
      throw CommandException.createUsageError("-c and -f exclude each other");
    }
    if (statements == null && scriptFile == null && isInteractive()) {
      if (requestId != null) {
        throw CommandException.createUsageError("--request-id identifies one job; pass -c or -f");
      }
      try (ClientSession session = new ClientSession(connection, "", spec.commandLine())) {
        new SqlShell(session, options, format, spec.commandLine().getErr()).run();
      }
      return 0;
    }
    String submittedRequestId = ClientSession.resolveRequestId(requestId, connection);
    String script =
        statements != null
            ? statements
            : ClientSession.readScript(Objects.requireNonNullElse(scriptFile, Path.of("-")));
    try (ClientSession session =
        new ClientSession(connection, script + options.values(), spec.commandLine())) {
      SubmitJobRequest request =
          SubmitJobRequest.forScript(script).withOptions(options).withRequestId(submittedRequestId);
      // Nobody can read the result of an interrupted query, so the job is cancelled.
      JobCanceller canceller = new JobCanceller(session.getClient(), spec.commandLine().getErr());
      Thread cancelHook = new Thread(canceller::cancelJob, "cancel-job");
      if (connection.hasCluster()) {
        Runtime.getRuntime().addShutdownHook(cancelHook);
      }
      JobStatus job;
      try {
        job = session.followJob(canceller.runSubmission(() -> session.submitJob(request)), format);
      } finally {
        removeShutdownHook(cancelHook);
      }
      ClientSession.requireSuccess(job);
    }
    return 0;
  }

  private static void removeShutdownHook(Thread hook) {
    try {
      Runtime.getRuntime().removeShutdownHook(hook);
    } catch (IllegalStateException e) {
      // The JVM is shutting down and the hook is running.
    }
  }

  @SuppressWarnings("SystemConsoleNull") // JDK 25 again returns null without a terminal.
  private static boolean isInteractive() {
    Console console = System.console();
    return console != null && console.isTerminal();
  }
}
