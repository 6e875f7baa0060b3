package dev.keelson.systemtests.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Strings;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.security.TlsCertificates;
import dev.keelson.execution.stream.state.StoreSizes;
import dev.keelson.storage.ObjectStores;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.ThreadSuspension;
import dev.keelson.systemtests.history.Event.Drain;
import dev.keelson.systemtests.nemesis.InjectedFault;
import dev.keelson.systemtests.nemesis.MasterNemesis;
import dev.keelson.systemtests.nemesis.Nemesis;
import dev.keelson.systemtests.nemesis.PublisherFaults;
import dev.keelson.systemtests.nemesis.ServerNemesis;
import dev.keelson.systemtests.nemesis.StateNemesis;
import dev.keelson.systemtests.nemesis.WorkerDrain;
import dev.keelson.systemtests.nemesis.WorkerNemesis;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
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

  enum Scenario {
    SINKS,
    STATEMENTS,
    VIEWS
  }

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(
      names = "--scenario",
      paramLabel = "NAME",
      description =
          "SINKS runs batch and stream jobs on all kinds of sinks. STATEMENTS runs corrections, DDL and maintenance on tables of the catalog. VIEWS runs materialized views, edits of a running job and Trino's protocol.")
  private Scenario scenario = Scenario.SINKS;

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

  @Option(
      names = "--master-faults",
      split = ",",
      paramLabel = "KIND",
      description = "The faults of the local masters.")
  private List<MasterNemesis.Kind> masterFaults = List.of(MasterNemesis.Kind.values());

  @Option(
      names = "--no-master-faults",
      description = "Keep one epoch, so that only attempt numbers fence publishers.")
  private boolean skipMasterFaults;

  @Option(
      names = "--worker-faults",
      split = ",",
      paramLabel = "KIND",
      description = "The faults of the local workers.")
  private List<WorkerNemesis.Kind> workerFaults = WorkerNemesis.Kind.listDefaults();

  @Option(
      names = "--damage-state",
      description =
          "Damage stored state files instead of injecting the other faults of workers, and take a savepoint every 20 s.")
  private boolean damagesState;

  @Option(
      names = "--no-stale-writer",
      description =
          "Send no stale commits from this process, so that only replaced publishers test the sinks' fencing.")
  private boolean skipStaleWriter;

  @Option(
      names = "--extra-delta-tables",
      paramLabel = "N",
      description =
          "Further tables for each batch job. A longer commit is more often interrupted by a fault.")
  private int extraTableCount;

  @Option(names = "--tls", description = "Use TLS in the local cluster.")
  private boolean useTls;

  @Option(
      names = "--tiny-stores",
      description =
          "Make half of the local stream tasks evict all their state from memory, and merge its files in part.")
  private boolean useTinyStores;

  @Option(
      names = "--drain",
      paramLabel = "WORKER_ID",
      description =
          "A worker of an existing cluster to drain in the first round. It must not restart meanwhile.")
  private @Nullable String drainedWorkerId;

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
    if (connection.hasCluster()
        && scenario == Scenario.SINKS
        && (data == null || bootstrapServers == null || jdbcUrl == null)) {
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
          new Workload(
              services, "history_" + Long.toHexString(new Random().nextLong()), extraTableCount);
      if (damagesState) {
        workload.setStreamOption("stream.savepoint.interval", "20 s");
      }
      output.printf("Round %d of %d with seed %d starts.%n", round, roundCount, seed);
      History history = new History();
      Duration duration = Duration.ofSeconds(totalSeconds).dividedBy(roundCount);
      List<Nemesis> nemeses = createNemeses(cluster, client, history);
      switch (scenario) {
        case SINKS ->
            new HistoryRound(history, client, workload, !skipStaleWriter, seeds.nextLong())
                .recordHistory(duration, nemeses, directory);
        case STATEMENTS ->
            new StatementRound(history, client, workload.getSchemaName(), seeds.nextLong())
                .recordHistory(duration, nemeses);
        case VIEWS ->
            new ViewRound(history, client, createTrinoClient(cluster), workload.getSchemaName())
                .recordHistory(duration, nemeses, new Random(seeds.nextLong()));
      }
      if (cluster != null) {
        AccessProber.probeAccess(cluster.getLocalCluster(), services, history);
      }
      Path historyFile = directory.resolve("history.jsonl");
      history.writeFile(historyFile);
      output.print(HistorySummary.formatSummary(history));
      List<Violation> violations = HistoryChecker.findViolations(history);
      if (!violations.isEmpty()) {
        violations.stream().limit(MAX_PRINTED_VIOLATION_COUNT).forEach(output::println);
        output.printf(
            "FAILED: %s. The history is in %s.%n",
            HistorySummary.countByKey(violations.stream(), Violation::promise), historyFile);
        return 1;
      }

      if (scenario == Scenario.SINKS) {
        workload.deleteTables();
      }
    }
    output.println("PASSED: no violation.");
    return 0;
  }

  private List<Nemesis> createNemeses(
      @Nullable ProcessCluster cluster, KeelsonClient client, History history) {
    Consumer<WorkerDrain> drainListener =
        drain -> history.addEvent(new Drain(history.getTimeMicros(), drain));
    if (cluster == null || skipFaults) {
      return List.of(random -> drainWorkerOnce(client, drainListener, random));
    }
    List<Nemesis> nemeses = new ArrayList<>();
    if (!skipMasterFaults) {
      nemeses.add(new MasterNemesis(cluster, client, masterFaults, Set.of()));
    }
    nemeses.add(
        damagesState
            ? new StateNemesis(cluster, directory.toAbsolutePath().resolve("cluster/storage"))
            : new WorkerNemesis(
                cluster,
                workerFaults,
                Set.of(),
                kafka == null ? null : new PublisherFaults(cluster, client, kafka),
                drainListener));
    if (scenario == Scenario.SINKS) {
      nemeses.add(new ServerNemesis(kafka, postgres));
    }
    return nemeses;
  }

  private Optional<InjectedFault> drainWorkerOnce(
      KeelsonClient client, Consumer<WorkerDrain> listener, Random random)
      throws InterruptedException {
    Thread.sleep(random.nextInt(5000, 15_000));
    String workerId = drainedWorkerId;
    if (workerId == null) {
      return Optional.empty();
    }
    drainedWorkerId = null;
    listener.accept(WorkerDrain.drainWorker(client, workerId));
    return Optional.of(new InjectedFault(WorkerNemesis.Kind.DRAIN_WORKER.name(), workerId));
  }

  private Services startServices() throws IOException {
    if (bootstrapServers == null && scenario == Scenario.SINKS) {
      kafka = register(KafkaServer.start());
      bootstrapServers = kafka.getBootstrapServers();
    }
    String password = System.getenv().getOrDefault(KafkaBillingEndpoints.PASSWORD_VARIABLE, "");
    if (jdbcUrl == null && scenario == Scenario.SINKS) {
      postgres = register(PostgresServer.start());
      jdbcUrl = postgres.getJdbcUrl();
      password = PostgresServer.PASSWORD;
    }
    return new Services(
        register(new ObjectStores()),
        data == null
            ? ObjectUris.toUri(directory.toAbsolutePath().resolve("data"))
            : ObjectUris.resolveUri(data, Path.of("").toAbsolutePath()),
        Strings.nullToEmpty(bootstrapServers),
        Strings.nullToEmpty(jdbcUrl),
        databaseUser,
        password);
  }

  private TrinoClient createTrinoClient(@Nullable ProcessCluster cluster) throws IOException {
    if (cluster == null || useTls) {
      throw CommandException.createUsageError(
          "--scenario VIEWS starts its own cluster, without --tls");
    }
    return new TrinoClient(
        cluster.getLocalCluster().getServerUrls(),
        cluster.getLocalCluster().getCredentials().readNodeToken());
  }

  private ProcessCluster startCluster(Services services) throws IOException {
    if (useTls) {
      // A local cluster uses TLS if its credentials have certificates.
      TlsCertificates.createCertificates(
          Files.createDirectories(directory.resolve("cluster/credentials")), List.of());
    }
    Map<String, String> environment = new HashMap<>();
    environment.put(KafkaBillingEndpoints.PASSWORD_VARIABLE, services.password());
    environment.put(
        "JDK_JAVA_OPTIONS",
        "%s -D%s=%s"
            .formatted(ThreadSuspension.JVM_OPTION, StoreSizes.TINY_PROPERTY, useTinyStores));
    return register(
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, workerCount).withWorkerSize(2, MemorySize.parse("768m")),
            ProxyNetwork.Scope.ALL_LINKS,
            environment));
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }
}
