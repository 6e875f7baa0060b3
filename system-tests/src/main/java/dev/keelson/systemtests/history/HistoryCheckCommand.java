package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.CommandException;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.history.Event.EpochRead;
import dev.keelson.systemtests.history.Event.Fault;
import dev.keelson.systemtests.history.Event.StaleWrite;
import dev.keelson.systemtests.history.Event.Submission;
import dev.keelson.systemtests.history.Event.TableRead;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command behind {@code system-tests/history-check}. */
@Command(
    name = "history-check",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Records what clients send, are told and can read under batch and stream load, and checks that history against the promises. Exits with 1 on a violation.",
      "Starts a local cluster and injects faults into it. With --server or --cluster, uses that cluster and injects none: inject them from outside."
    })
public final class HistoryCheckCommand implements Callable<Integer> {
  private static final int MAX_PRINTED_VIOLATION_COUNT = 20;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--seconds", paramLabel = "N", description = "The duration of the load.")
  private long totalSeconds = 120;

  @Option(
      names = "--round-seconds",
      paramLabel = "N",
      description = "Longer runs are split into rounds with their own tables and histories.")
  private long roundSeconds = 180;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses the clients' actions and the faults, but not their interleaving.")
  private long seed = 1;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = "A new local directory for the histories and the local cluster's logs.")
  private Path directory = Path.of("");

  @Option(
      names = "--data",
      paramLabel = "URI",
      description = "A directory for Delta tables that all nodes reach. Default: DIR/data.")
  private @Nullable String data;

  @Option(names = "--kafka", paramLabel = "HOST:PORT", description = "An existing Kafka cluster.")
  private @Nullable String bootstrapServers;

  @Option(
      names = "--postgres",
      paramLabel = "JDBC_URL",
      description = "An existing database, with BILLING_PASSWORD set here and on the nodes.")
  private @Nullable String jdbcUrl;

  @Option(names = "--postgres-user", paramLabel = "NAME", description = "Its user.")
  private String databaseUser = PostgresServer.USERNAME;

  @Option(names = "--workers", paramLabel = "N", description = "The local cluster's worker count.")
  private int workerCount = 4;

  @Option(names = "--no-faults", description = "Inject no faults into the local cluster.")
  private boolean skipFaults;

  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private @Nullable KafkaServer kafka;
  private @Nullable PostgresServer postgres;

  public static void main(String[] arguments) {
    System.exit(execute(new PrintWriter(System.out, true, UTF_8), arguments));
  }

  static int execute(PrintWriter output, String... arguments) {
    return KeelsonCommand.execute(
        new CommandLine(new HistoryCheckCommand()), () -> true, output, output, arguments);
  }

  @Override
  public Integer call() throws Exception {
    if (totalSeconds < 1 || roundSeconds < 1) {
      throw CommandException.createUsageError(
          "--seconds is %d and --round-seconds is %d; expected at least 1"
              .formatted(totalSeconds, roundSeconds));
    }
    if (connection.hasCluster() && (data == null || bootstrapServers == null || jdbcUrl == null)) {
      throw CommandException.createUsageError(
          "An existing cluster needs --data, --kafka and --postgres");
    }
    Files.createDirectories(directory);
    try {
      return runRounds(startServices());
    } finally {
      while (!resources.isEmpty()) {
        resources.pop().close();
      }
    }
  }

  private int runRounds(Services services) throws Exception {
    PrintWriter output = spec.commandLine().getOut();
    ProcessCluster cluster = connection.hasCluster() ? null : startCluster(services);
    // The short retry timeout exposes refused submissions and unknown outcomes.
    KeelsonClient client =
        register(
            cluster == null
                ? connection.createClient()
                : cluster.getLocalCluster().createClient(Duration.ofSeconds(2)));
    long roundCount = Math.ceilDiv(totalSeconds, roundSeconds);
    Random seeds = new Random(seed);
    for (long round = 1; round <= roundCount; round++) {
      Workload workload =
          new Workload(services, "history_" + Long.toHexString(new Random().nextLong()));
      output.printf("Round %d of %d with seed %d starts.%n", round, roundCount, seed);
      History history =
          new HistoryRound(client, workload, seeds.nextLong())
              .recordHistory(
                  Duration.ofSeconds(totalSeconds).dividedBy(roundCount),
                  skipFaults || cluster == null
                      ? null
                      : new Nemesis.Targets(cluster, kafka, postgres),
                  directory);
      Path historyFile = directory.resolve("history.jsonl");
      history.writeFile(historyFile);
      printSummary(history, output);
      List<Violation> violations = HistoryChecker.findViolations(history);
      if (!violations.isEmpty()) {
        violations.stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(output::println);
        output.printf(
            "FAILED: %s. The history is in %s.%n",
            countByKey(violations.stream(), Violation::promise), historyFile);
        return 1;
      }
      if (cluster != null && roundCount > 1) {
        output.println(ResourceReport.createTable(cluster.getLocalCluster()));
      }
      workload.deleteTables();
    }
    output.println("PASSED: no violation.");
    return 0;
  }

  private static void printSummary(History history, PrintWriter output) {
    JobChecker jobs = new JobChecker(history);
    List<Submission> submissions = history.listEvents(Submission.class);
    long[] lagMicros = new StreamChecker(history, jobs).computeLagMicros();
    output.printf(
        "  faults: %s%n  submissions: %s%n  jobs: %s%n  table reads: %s%n  epochs: %s%n  stale writes: %s%n",
        countByKey(history.listEvents(Fault.class).stream(), Fault::kind),
        countByKey(submissions.stream(), Submission::outcome),
        countByKey(
            submissions.stream()
                .map(Submission::detail)
                .distinct()
                .flatMap(jobId -> jobs.findFirstTerminalRead(jobId).stream()),
            read -> String.valueOf(read.state())),
        countByKey(
            history.listEvents(TableRead.class).stream(),
            read -> read.queryId().isEmpty() ? "direct" : "through Keelson"),
        history.listEvents(EpochRead.class).stream().map(EpochRead::epoch).distinct().toList(),
        countByKey(
            history.listEvents(StaleWrite.class).stream(),
            write -> Objects.requireNonNullElse(write.errorCode(), "applied")));
    if (lagMicros.length > 0) {
      output.printf(
          "  stream lag, including faults and restarts: median %d ms, maximum %d ms%n",
          lagMicros[lagMicros.length / 2] / 1000, lagMicros[lagMicros.length - 1] / 1000);
    }
  }

  private static <T, K> Map<K, Long> countByKey(Stream<T> values, Function<T, K> keyFunction) {
    return values.collect(Collectors.groupingBy(keyFunction, TreeMap::new, Collectors.counting()));
  }

  private Services startServices() throws IOException {
    if (bootstrapServers == null) {
      kafka = register(KafkaServer.start());
      bootstrapServers = kafka.getBootstrapServers();
    }
    String password = System.getenv().getOrDefault(KafkaBillingEndpoints.PASSWORD_VARIABLE, "");
    if (jdbcUrl == null) {
      postgres = register(PostgresServer.start());
      jdbcUrl = postgres.getJdbcUrl();
      password = PostgresServer.PASSWORD;
    }
    return new Services(
        register(new ObjectStores()),
        data == null
            ? ObjectUris.toUri(directory.toAbsolutePath().resolve("data"))
            : ObjectUris.resolveUri(data, Path.of("").toAbsolutePath()),
        bootstrapServers,
        jdbcUrl,
        databaseUser,
        password);
  }

  private ProcessCluster startCluster(Services services) throws IOException {
    return register(
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, workerCount).withWorkerSize(2, MemorySize.parse("768m")),
            ProxyNetwork.Scope.ALL_LINKS,
            Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, services.password())));
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }
}
