package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorInput;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.galvor.NightlyChecks;
import dev.keelson.examples.nightrun.BillingEndpoints;
import dev.keelson.examples.nightrun.Fault;
import dev.keelson.examples.nightrun.NightRun;
import dev.keelson.examples.nightrun.NightRunReport;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.FaultInjector;
import dev.keelson.systemtests.harness.FaultSchedule;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.SampleOracle;
import java.io.IOException;
import java.io.PrintWriter;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command behind {@code benchmarks/night-run}. */
@Command(
    name = "night-run",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Runs the nightly batch beside the Kafka-to-PostgreSQL billing stream and periodic small jobs, without and with the fault schedule. Verifies every result and prints the figures.",
      "Starts a local cluster, Kafka and PostgreSQL, except those that options name. --events-per-second 0 runs without the stream."
    })
public final class NightRunBenchmark implements Callable<Integer> {
  private static final double MIN_RATE_FRACTION = 0.95;
  private static final long SAMPLE_SHIPMENT_COUNT = 100_000;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Mixin private LocalClusterOptions localCluster = new LocalClusterOptions(8);
  @Mixin private StreamLoadOptions load = new StreamLoadOptions(2000);

  @Option(names = "--scans", paramLabel = "N", description = "The size of the input to generate.")
  private long scanCount = 20_000_000;

  @Option(
      names = "--input",
      paramLabel = "URI",
      description = "Existing input, instead of generated input.")
  private @Nullable String input;

  @Option(
      names = "--computed-input",
      description = "Compute the input in the job's scans, so that it needs no storage.")
  private boolean computesInput;

  @Option(
      names = "--separate-hosts",
      description =
          "Give each local worker its own cores, of uneven speed, and no access to the others' files.")
  private boolean separatesHosts;

  @Option(
      names = "--worker-metrics",
      split = ",",
      paramLabel = "URL",
      description = "For an existing cluster: the workers' HTTP servers. Needs KEELSON_TOKEN.")
  private List<URI> workerUris = List.of();

  @Option(
      names = "--data",
      paramLabel = "URI",
      description =
          "A new directory for generated input and for output, which all nodes reach. Default: a temporary one.")
  private @Nullable String data;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Chooses the data, the events, and the faults' times and victims.")
  private long seed = 1;

  @Option(
      names = "--warmup-runs",
      paramLabel = "N",
      description = "Unmeasured runs of the batch. With 0, only the second run has warm JVMs.")
  private int warmupRunCount = 1;

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      description = "An option of the batch job, such as batch.shuffle.partitions=2000.")
  private Map<String, String> batchOptions = new LinkedHashMap<>();

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Some of ${COMPLETION-CANDIDATES}.")
  private Set<FaultSchedule.Kind> faultKinds = EnumSet.allOf(FaultSchedule.Kind.class);

  @Option(names = "--no-faults", description = "Skip the run with faults.")
  private boolean skipFaults;

  @Option(names = "--faults-first", description = "Run the batch with faults before the other.")
  private boolean runsFaultsFirst;

  @Option(
      names = "--fault-command",
      paramLabel = "PROGRAM",
      description =
          "For an existing cluster: is called as PROGRAM pause|resume|isolate|reconnect|destroy|silence NODE_ID...")
  private @Nullable String faultCommand;

  @Option(
      names = "--oracle",
      description =
          "Also compare the output with DuckDB's. Needs local files, and about 400 bytes of memory per scan.")
  private boolean useOracle;

  @Option(
      names = "--sample-oracle",
      description =
          "Also recompute the invoices of a sample of customers with DuckDB. Works at any size; costs one more job.")
  private boolean useSampleOracle;

  @Option(
      names = "--kafka-partitions",
      paramLabel = "N",
      description = "The partition count of the new topic.")
  private int partitionCount = 4;

  @Mixin private ServiceOptions services = new ServiceOptions();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  @Option(names = "--debug", description = "Print the stack trace of an error.")
  private boolean debug;

  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  public static void main(String[] arguments) {
    NightRunBenchmark benchmark = new NightRunBenchmark();
    System.exit(
        KeelsonCommand.execute(
            new CommandLine(benchmark),
            () -> benchmark.debug,
            new PrintWriter(System.out, true, UTF_8),
            new PrintWriter(System.err, true, UTF_8),
            arguments));
  }

  @Override
  public Integer call() throws Exception {
    if (connection.hasCluster()
        && (data == null
            || (faultCommand == null && !skipFaults)
            || (load.eventsPerSecond > 0 && !services.hasExistingDatabase()))) {
      throw CommandException.createUsageError(
          "An existing cluster needs --data; --fault-command or --no-faults; and --postgres or --events-per-second 0");
    }
    if (computesInput && (input != null || useOracle)) {
      throw CommandException.createUsageError(
          "--computed-input excludes --input and --oracle; use --sample-oracle");
    }
    try {
      Path temporaryDirectory = Files.createTempDirectory("keelson-night-run-");
      resources.push(
          () ->
              MoreFiles.deleteRecursively(
                  temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE));
      return runBenchmark(temporaryDirectory);
    } finally {
      while (!resources.isEmpty()) {
        resources.pop().close();
      }
    }
  }

  private int runBenchmark(Path temporaryDirectory) throws Exception {
    PrintWriter output = spec.commandLine().getOut();
    String password = register(services).getDatabasePassword();
    BillingEndpoints endpoints =
        load.eventsPerSecond == 0
            ? null
            : register(services.createBillingEndpoints(services.createTopic(partitionCount, 1)));

    KeelsonClient client;
    FaultInjector injector;
    WorkerMetrics metrics;
    if (connection.hasCluster()) {
      client = register(connection.createClient());
      injector = new CommandFaultInjector(Objects.requireNonNullElse(faultCommand, ""));
      metrics =
          register(
              new WorkerMetrics(workerUris, System.getenv().getOrDefault("KEELSON_TOKEN", "")));
    } else {
      output.println("Starting " + localCluster.describeCluster() + ".");
      ProcessCluster cluster =
          register(
              localCluster.startCluster(
                  temporaryDirectory,
                  ProxyNetwork.Scope.MASTER_LINKS_WITH_METRICS,
                  Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, password)));
      client = cluster.getClient();
      injector = cluster;
      metrics = register(WorkerMetrics.sampleLocalCluster(cluster));
      if (separatesHosts) {
        register(new SeparateHosts(cluster));
      }
    }
    String dataUri =
        ObjectUris.resolveUri(
            Objects.requireNonNullElse(data, temporaryDirectory.toString()), Path.of(""));
    GalvorInput tables = prepareInput(client, dataUri + "/input");
    List<Fault> faults =
        skipFaults ? List.of() : FaultSchedule.createFaults(client, injector, faultKinds, seed);
    FaultObserver observer = new FaultObserver(client.getCluster());
    boolean observesFaults = connection.hasCluster() && !skipFaults;
    if (observesFaults) {
      register(
          new PeriodicTask(
              "fault observer",
              FaultObserver.SAMPLE_INTERVAL,
              () -> sampleCluster(client, observer)));
    }
    NightRunReport report =
        new NightRun(
                tables,
                dataUri + "/output",
                batchOptions,
                warmupRunCount,
                endpoints,
                load.eventsPerSecond,
                Duration.ofMillis(load.checkpointMillis),
                Duration.ofSeconds(5),
                faults,
                runsFaultsFirst,
                seed)
            .execute(client, output::println, job -> JobReport.printDetails(job, output));
    report.print(output);
    if (input == null) {
      metrics.printTable(
          report.measurements().stream().map(NightRunReport.Measurement::batch).toList(),
          scanCount,
          output);
    }
    if (tables instanceof GalvorInput.Computed computed) {
      output.printf(
          Locale.ROOT,
          "About %,.0f task-seconds of each run computed the input.%n",
          GeneratorCost.estimateTaskSeconds(new JobRunner(client), computed));
    }
    if (report.measurements().stream()
        .anyMatch(run -> run.eventsPerSecond() < MIN_RATE_FRACTION * load.eventsPerSecond)) {
      output.printf(
          Locale.ROOT,
          "Warning: the producer did not reach %,d events/s, so the stream's figures are for a lower load.%n",
          load.eventsPerSecond);
    }
    verifyBatch(
        new JobRunner(client),
        tables,
        report.measurements().getLast().batch().outputUri(),
        temporaryDirectory);
    if (!report.getMissedFaults().isEmpty()) {
      throw CommandException.createFailure(
          "The run does not count, because a fault missed the job; use more --scans");
    }
    if (observesFaults) {
      output.println(observer.describeObservations());
      List<FaultSchedule.Kind> unobservedKinds = observer.listUnobservedFaults(faultKinds);
      if (!unobservedKinds.isEmpty()) {
        throw CommandException.createFailure(
            "The run does not count, because the cluster did not notice the faults "
                + unobservedKinds);
      }
    }
    return 0;
  }

  private GalvorInput prepareInput(KeelsonClient client, String generatedUri) {
    if (computesInput) {
      return new GalvorInput.Computed(scanCount, seed);
    }
    if (input != null) {
      return new GalvorInput.Stored(ObjectUris.resolveUri(input, Path.of("")));
    }
    spec.commandLine()
        .getOut()
        .printf(Locale.ROOT, "Generating %,d scans in %s.%n", scanCount, generatedUri);
    new JobRunner(client).runJob(GalvorJobs.createGeneratorRequest(scanCount, seed, generatedUri));
    return new GalvorInput.Stored(generatedUri);
  }

  private static void sampleCluster(KeelsonClient client, FaultObserver observer) {
    try {
      observer.addSample(client.getCluster());
    } catch (ClientException _) {
      // There is no leader; a later sample shows the new one.
    }
  }

  private void verifyBatch(
      JobRunner runner, GalvorInput tables, String outputUri, Path temporaryDirectory)
      throws IOException, SQLException {
    PrintWriter output = spec.commandLine().getOut();
    if (input == null) {
      long lineCount = new NightlyChecks(runner).countInvoiceLines(outputUri);
      long shipmentCount = scanCount / GalvorJobs.SCANS_PER_SHIPMENT;
      if (lineCount != shipmentCount) {
        throw CommandException.createFailure(
            "There are %d invoice lines; expected one for each of the %d generated shipments"
                .formatted(lineCount, shipmentCount));
      }
      output.printf(
          Locale.ROOT,
          "Verified: one invoice line for each of the %,d generated shipments.%n",
          shipmentCount);
    }
    if (useSampleOracle) {
      long lineCount =
          new SampleOracle(runner, SAMPLE_SHIPMENT_COUNT, seed)
              .verifySample(
                  tables,
                  outputUri,
                  outputUri + "-sample-" + UUID.randomUUID(),
                  temporaryDirectory.resolve("sample"));
      output.printf(
          Locale.ROOT,
          "Verified: a sample of %,d invoice lines, and their invoices, are identical to DuckDB's.%n",
          lineCount);
    }
    if (useOracle && tables instanceof GalvorInput.Stored(String inputUri)) {
      compareWithOracle(inputUri, outputUri, temporaryDirectory);
      output.println("Verified: the four tables are identical to DuckDB's.");
    }
  }

  private static void compareWithOracle(String inputUri, String outputUri, Path temporaryDirectory)
      throws IOException, SQLException {
    try (DuckDbOracle oracle = new DuckDbOracle(temporaryDirectory.resolve("duckdb"))) {
      oracle.runNightlyJob(ObjectUris.toPath(inputUri));
      Map<String, Long> differences = oracle.findDifferences(ObjectUris.toPath(outputUri));
      if (!differences.isEmpty()) {
        throw CommandException.createFailure(
            "These tables differ from DuckDB's, by the given row counts: " + differences);
      }
    }
  }

  private <T extends AutoCloseable> T register(T resource) {
    resources.push(resource);
    return resource;
  }
}
