package dev.keelson.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.ApiError;
import dev.keelson.api.client.ApiJson;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.ResultPage;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.api.client.SubmitJobResponse;
import dev.keelson.cli.client.JobCommand;
import dev.keelson.cli.client.NodeCommand;
import dev.keelson.cli.client.RunCommand;
import dev.keelson.cli.client.SqlCommand;
import dev.keelson.cli.cluster.ClusterCommand;
import dev.keelson.cli.cluster.ClusterDefinition;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.node.MasterCommand;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.node.WorkerCommand;
import dev.keelson.cli.output.Utf8Output;
import dev.keelson.cli.security.CredentialsCommand;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.PrintWriter;
import java.net.URI;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import picocli.AutoComplete;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The entry point of the {@code keelson} command. */
@Command(
    name = "keelson",
    description = "Runs batch and stream SQL jobs on a fault-tolerant cluster.",
    mixinStandardHelpOptions = true,
    scope = CommandLine.ScopeType.INHERIT,
    versionProvider = KeelsonCommand.VersionProvider.class)
public final class KeelsonCommand {
  /** Adds a subcommand from another module, through {@link ServiceLoader}. */
  public interface Extension extends Callable<Integer> {}

  @Option(
      names = "--debug",
      scope = CommandLine.ScopeType.INHERIT,
      description = "Print the stack trace of an error.")
  private boolean debug;

  private KeelsonCommand() {}

  public static void main(String[] arguments) {
    // Formatted numbers become file names and SQL, so they must not use the digits of a locale.
    Locale.setDefault(Locale.ROOT);
    // The default of 16 KiB makes the download of a large result CPU-bound.
    System.setProperty("jdk.httpclient.bufsize", Integer.toString(256 << 10));
    if (arguments.length > 0 && Set.of("run", "sql", "job", "node").contains(arguments[0])) {
      Thread.ofPlatform().name("client-warmup").daemon().start(KeelsonCommand::prepareClient);
    }
    System.exit(
        execute(new Utf8Output(System.out), new PrintWriter(System.err, true, UTF_8), arguments));
  }

  /** Initializes the JSON codecs and the HTTP client while picocli, which is as slow, starts. */
  private static void prepareClient() {
    ApiJson.prepareCodecs(ClusterDefinition.class);
    new KeelsonClient(List.of(URI.create("http://localhost")), "").close();
    Stream.of(
            SubmitJobRequest.class,
            SubmitJobResponse.class,
            ApiError.class,
            JobStatus.class,
            ResultPage.class)
        .forEach(ApiJson::prepareCodecs);
  }

  /** Runs one command and returns its exit status. */
  public static int execute(PrintWriter output, PrintWriter errorOutput, String... arguments) {
    KeelsonCommand root = new KeelsonCommand();
    CommandLine commandLine = new CommandLine(root);
    addSubcommands(commandLine, arguments.length == 0 ? "" : arguments[0]);
    return execute(commandLine, () -> root.debug, output, errorOutput, arguments);
  }

  /**
   * Runs {@code commandLine} with the parsing rules, error messages and exit statuses of Keelson.
   */
  public static int execute(
      CommandLine commandLine,
      BooleanSupplier debug,
      PrintWriter output,
      PrintWriter errorOutput,
      String... arguments) {
    int exitStatus =
        commandLine
            .setOut(output)
            .setErr(errorOutput)
            .setExpandAtFiles(false)
            .setCaseInsensitiveEnumValuesAllowed(true)
            .registerConverter(MemorySize.class, text -> convertValue(text, MemorySize::parse))
            .registerConverter(NodeAddress.class, text -> convertValue(text, NodeAddress::parse))
            .setParameterExceptionHandler(
                (exception, _) -> {
                  errorOutput.println("error: " + exception.getMessage());
                  if (!CommandLine.UnmatchedArgumentException.printSuggestions(
                          exception, errorOutput)
                      && !exception.getCommandLine().getSubcommands().isEmpty()) {
                    exception.getCommandLine().usage(errorOutput);
                    return CommandException.USAGE_STATUS;
                  }
                  errorOutput.printf(
                      "Run '%s --help' for the usage.%n",
                      exception.getCommandLine().getCommandSpec().qualifiedName());
                  return CommandException.USAGE_STATUS;
                })
            .setExecutionExceptionHandler(
                (exception, _, _) -> {
                  if (debug.getAsBoolean()) {
                    exception.printStackTrace(errorOutput);
                  }
                  CommandException failure = CommandException.translate(exception);
                  errorOutput.println("error: " + failure.getMessage());
                  return failure.getExitStatus();
                })
            .execute(arguments);
    // A PrintWriter discards write errors. The check also flushes.
    if (output.checkError() && exitStatus == 0) {
      errorOutput.println("error: " + CommandException.createOutputFailure().getMessage());
      exitStatus = CommandException.FAILURE_STATUS;
    }
    errorOutput.flush();
    return exitStatus;
  }

  /** Adds only {@code selectedName} if it is a built-in command, which shortens the start-up. */
  private static void addSubcommands(CommandLine commandLine, String selectedName) {
    Map<String, Supplier<Object>> factories = new LinkedHashMap<>();
    factories.put("run", RunCommand::new);
    factories.put("sql", SqlCommand::new);
    factories.put("job", JobCommand::new);
    factories.put("cluster", ClusterCommand::new);
    factories.put("node", NodeCommand::new);
    factories.put("master", MasterCommand::new);
    factories.put("worker", WorkerCommand::new);
    factories.put("credentials", CredentialsCommand::new);
    factories.put("optimize", OptimizeCommand::new);
    Supplier<Object> selected = factories.get(selectedName);
    if (selected != null) {
      commandLine.addSubcommand(selected.get());
      return;
    }
    ServiceLoader.load(Extension.class).forEach(commandLine::addSubcommand);
    factories.values().forEach(factory -> commandLine.addSubcommand(factory.get()));
    commandLine.addSubcommand("completion", new AutoComplete.GenerateCompletion());
  }

  private static <T> T convertValue(String text, Function<String, T> parser) {
    try {
      return parser.apply(text);
    } catch (IllegalArgumentException e) {
      throw new CommandLine.TypeConversionException(e.getMessage());
    }
  }

  static final class VersionProvider implements CommandLine.IVersionProvider {
    @Override
    public String[] getVersion() {
      return new String[] {
        "keelson "
            + Objects.requireNonNullElse(
                KeelsonCommand.class.getPackage().getImplementationVersion(), "(development build)")
      };
    }
  }
}
