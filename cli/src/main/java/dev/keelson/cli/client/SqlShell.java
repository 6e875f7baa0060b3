package dev.keelson.cli.client;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.cli.output.OutputFormat;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import java.util.regex.Pattern;
import org.jline.reader.EOFError;
import org.jline.reader.EndOfFileException;
import org.jline.reader.LineReader;
import org.jline.reader.LineReaderBuilder;
import org.jline.reader.ParsedLine;
import org.jline.reader.UserInterruptException;
import org.jline.reader.impl.DefaultParser;
import org.jline.reader.impl.history.DefaultHistory;
import org.jline.terminal.Size;
import org.jline.terminal.Terminal;
import org.jline.terminal.TerminalBuilder;
import org.jspecify.annotations.Nullable;

/**
 * The interactive mode of {@code keelson sql}: line editing, history, and Ctrl-C to cancel a query.
 */
final class SqlShell {
  private static final Pattern EXIT_COMMAND =
      Pattern.compile("\\s*(exit|quit|\\\\q)\\s*;?\\s*", Pattern.CASE_INSENSITIVE);

  /** Statements that may hold a password stay out of the history file. */
  private static final Pattern SECRET_OPTION =
      Pattern.compile("password|secret|jaas|token", Pattern.CASE_INSENSITIVE);

  private final ClientSession session;
  private final Map<String, String> options;
  private final OutputFormat format;
  private final PrintWriter errorOutput;
  private final ShellScript script = new ShellScript();
  private volatile @Nullable String runningJobId;

  SqlShell(
      ClientSession session,
      Map<String, String> options,
      OutputFormat format,
      PrintWriter errorOutput) {
    this.session = session;
    this.options = options;
    this.format = format;
    this.errorOutput = errorOutput;
  }

  void run() throws IOException {
    try (Terminal terminal = TerminalBuilder.builder().system(true).build()) {
      if (terminal.getWidth() == 0) {
        terminal.setSize(new Size(80, 24));
      }
      terminal.handle(Terminal.Signal.INT, _ -> cancelRunningJob());
      LineReader reader =
          LineReaderBuilder.builder()
              .terminal(terminal)
              .parser(new StatementParser())
              .history(
                  new DefaultHistory() {
                    @Override
                    public void add(Instant time, String line) {
                      if (!SECRET_OPTION.matcher(line).find()) {
                        super.add(time, line);
                      }
                    }
                  })
              .variable(
                  LineReader.HISTORY_FILE,
                  Path.of(
                      System.getenv().getOrDefault("HOME", System.getProperty("user.home")),
                      ".keelson_history"))
              .variable(LineReader.SECONDARY_PROMPT_PATTERN, "      -> ")
              .option(LineReader.Option.DISABLE_EVENT_EXPANSION, true)
              .option(LineReader.Option.INSERT_TAB, true)
              .build();
      errorOutput.println("End a statement with ';'. Ctrl-C cancels it and Ctrl-D exits.");
      while (true) {
        try {
          String text = reader.readLine("keelson> ");
          if (EXIT_COMMAND.matcher(text).matches()) {
            return;
          }
          ShellScript.splitStatements(text).forEach(this::runStatement);
        } catch (UserInterruptException e) {
          // Ctrl-C at the prompt discards the line.
        } catch (EndOfFileException e) {
          return;
        } catch (ClientException | CommandException e) {
          errorOutput.println("error: " + script.adjustPositions(String.valueOf(e.getMessage())));
        }
      }
    }
  }

  private void runStatement(String statement) {
    String jobId =
        session.submitJob(
            SubmitJobRequest.forScript(script.buildScript(statement)).withOptions(options));
    runningJobId = jobId;
    try {
      JobStatus job =
          ShellScript.isDefinition(statement)
              ? session.getClient().waitForJob(jobId, _ -> {})
              : session.followJob(jobId, format);
      ClientSession.requireSuccess(job);
      script.recordStatement(statement);
      errorOutput.println(
          ShellScript.isDefinition(statement) ? "OK" : JobReport.formatOutcome(job));
    } finally {
      runningJobId = null;
    }
  }

  private void cancelRunningJob() {
    String jobId = runningJobId;
    if (jobId != null) {
      session.getClient().cancelJob(jobId);
    }
  }

  /** Asks for more lines until the input ends with a semicolon. */
  private static final class StatementParser extends DefaultParser {
    StatementParser() {
      setEscapeChars(null);
    }

    @Override
    public ParsedLine parse(String line, int cursor, ParseContext context) {
      if (context == ParseContext.ACCEPT_LINE
          && !line.isBlank()
          && !ShellScript.isComplete(line)
          && !EXIT_COMMAND.matcher(line).matches()) {
        throw new EOFError(-1, -1, "The statement has no terminating semicolon");
      }
      return super.parse(line, cursor, context);
    }
  }
}
