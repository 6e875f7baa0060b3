package dev.keelson.systemtests.soak;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.nightrun.PeriodicTask;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.ThreadSuspension;
import dev.keelson.systemtests.nemesis.MasterNemesis;
import dev.keelson.systemtests.nemesis.Nemesis;
import dev.keelson.systemtests.nemesis.Retries;
import dev.keelson.systemtests.nemesis.ServerNemesis;
import dev.keelson.systemtests.nemesis.WorkerNemesis;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** The command behind {@code system-tests/soak}. */
@Command(
    name = "soak",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Runs the billing stream and the repeating nightly batch on a local cluster under random faults. Exits with 1 if a result is wrong or a resource grows.")
public final class SoakCommand implements Callable<Integer> {
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(20);

  /** Lets a batch run that the previous fault has hit finish, so that faults hit all its stages. */
  private static final int MAX_FAULT_GAP_MILLIS = 30_000;

  private static final String KAFKA_RETENTION =
      """
      log.retention.ms=240000
      log.retention.check.interval.ms=10000
      log.segment.bytes=33554432
      log.segment.delete.delay.ms=1000
      """;

  @Spec
  @SuppressWarnings("NullAway.Init")
  private CommandSpec spec;

  @Option(names = "--minutes", paramLabel = "N", description = "The duration of the load.")
  private long totalMinutes = 60;

  @Option(names = "--seed", paramLabel = "N", description = "Chooses the input and the faults.")
  private long seed = 1;

  @Option(
      names = "--directory",
      paramLabel = "DIR",
      required = true,
      description = "A new directory for the cluster, the tables and samples.csv.")
  private Path directory = Path.of("");

  @Option(names = "--scans", paramLabel = "N", description = "The size of the batch input.")
  private long scanCount = 5_000_000;

  @Option(names = "--events-per-second", paramLabel = "N", description = "The stream's rate.")
  private int eventsPerSecond = 50_000;

  @Option(
      names = "--no-faults",
      description = "Inject no faults. One epoch then lasts, and shows the leaks of a leader.")
  private boolean skipFaults;

  private final Multiset<String> faultKinds = ConcurrentHashMultiset.create();

  public static void main(String[] arguments) {
    PrintWriter output = new PrintWriter(System.out, true, UTF_8);
    System.exit(
        KeelsonCommand.execute(
            new CommandLine(new SoakCommand()), () -> true, output, output, arguments));
  }

  @Override
  public Integer call() throws Exception {
    directory = Files.createDirectories(directory).toAbsolutePath();
    try (KafkaServer kafka = KafkaServer.start(_ -> KAFKA_RETENTION);
        PostgresServer postgres = PostgresServer.start();
        KafkaBillingEndpoints endpoints =
            new KafkaBillingEndpoints(
                kafka.getBootstrapServers(),
                4,
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                PostgresServer.PASSWORD);
        ProcessCluster cluster =
            new ProcessCluster(
                directory.resolve("cluster"),
                ClusterSettings.create(3, 4).withWorkerSize(2, MemorySize.parse("1g")),
                ProxyNetwork.Scope.ALL_LINKS,
                Map.of(
                    KafkaBillingEndpoints.PASSWORD_VARIABLE,
                    PostgresServer.PASSWORD,
                    "JDK_JAVA_OPTIONS",
                    ThreadSuspension.JVM_OPTION));
        KeelsonClient client = cluster.getLocalCluster().createClient(Retries.TIMEOUT);
        SoakLoad load =
            new SoakLoad(
                client,
                kafka.getBootstrapServers(),
                endpoints,
                new SoakLoad.Size(scanCount, eventsPerSecond),
                directory,
                seed)) {
      return runSoak(cluster, kafka, load);
    }
  }

  private int runSoak(ProcessCluster cluster, KafkaServer kafka, SoakLoad load) throws Exception {
    PrintWriter output = spec.commandLine().getOut();
    LocalCluster nodes = cluster.getLocalCluster();
    Map<String, Long> pidsByLongLivedId = selectLongLivedNodes(cluster);
    Set<String> longLivedIds = pidsByLongLivedId.keySet();
    ResourceMonitor monitor =
        new ResourceMonitor(
            nodes,
            longLivedIds,
            Map.of(
                "storage",
                new ResourceMonitor.Directory(
                    nodes.getDirectory().resolve("storage"), Duration.ZERO),
                "output",
                new ResourceMonitor.Directory(load.getOutputDirectory(), Duration.ZERO),
                "expired",
                new ResourceMonitor.Directory(
                    load.getStreamTableDirectory(), StatefulStream.MAX_FILE_AGE)),
            directory.resolve("samples.csv"));
    try (KeelsonClient client = nodes.createClient(Duration.ofSeconds(2))) {
      List<PeriodicTask> faultTasks =
          skipFaults ? List.of() : startFaults(cluster, client, kafka, longLivedIds);
      try {
        repeatBatch(load, monitor, faultTasks);
      } finally {
        faultTasks.forEach(PeriodicTask::close);
      }
    }
    load.finishAndVerify();
    output.printf(
        "Both streams' totals and all small jobs are exact. %s.%n%s%n  faults: %s%n  epoch: %d%nMedians by quarter:%n%s%n",
        load.formatProgress(),
        load.formatLatencies(),
        faultKinds,
        cluster.getClient().getCluster().epoch(),
        monitor.formatTable());
    List<String> violations = new ArrayList<>(monitor.findViolations());
    pidsByLongLivedId.forEach(
        (nodeId, pid) -> {
          if (ProcessHandle.of(pid).isEmpty()) {
            violations.add(nodeId + " has exited");
          }
        });
    violations.forEach(output::println);
    output.println(violations.isEmpty() ? "PASSED: no resource grows." : "FAILED.");
    return violations.isEmpty() ? 0 : 1;
  }

  /** Samples between two runs, when the nodes should hold no data of a batch job. */
  private void repeatBatch(SoakLoad load, ResourceMonitor monitor, List<PeriodicTask> faultTasks)
      throws IOException, SQLException, InterruptedException {
    Stopwatch totalTime = Stopwatch.createStarted();
    Stopwatch timeSinceSample = Stopwatch.createStarted();
    while (totalTime.elapsed().toMinutes() < totalMinutes) {
      load.runBatch();
      faultTasks.forEach(PeriodicTask::checkFailure);
      if (timeSinceSample.elapsed().compareTo(SAMPLE_INTERVAL) > 0) {
        timeSinceSample.reset().start();
        monitor.sampleResources();
        spec.commandLine()
            .getOut()
            .printf(
                "%d s, %d faults: %s%n",
                totalTime.elapsed().toSeconds(), faultKinds.size(), load.formatProgress());
      }
    }
  }

  /** Returns the pids of the first leader and of one worker, which no fault kills. */
  private static Map<String, Long> selectLongLivedNodes(ProcessCluster cluster) {
    LocalCluster nodes = cluster.getLocalCluster();
    return Stream.of(cluster.getLeaderId(), nodes.getDefinition().listWorkers().getFirst().id())
        .collect(
            Collectors.toMap(
                nodeId -> nodeId,
                nodeId -> nodes.getProcess(nodeId).findProcess().orElseThrow().pid()));
  }

  private List<PeriodicTask> startFaults(
      ProcessCluster cluster, KeelsonClient client, KafkaServer kafka, Set<String> longLivedIds) {
    // A disk image of a worker with a batch job's shuffle files would not fit in this process.
    List<WorkerNemesis.Kind> workerFaults = new ArrayList<>(WorkerNemesis.Kind.listDefaults());
    workerFaults.remove(WorkerNemesis.Kind.ROLL_BACK_WORKER_DISK);
    // These need a Kafka sink.
    workerFaults.removeAll(
        List.of(WorkerNemesis.Kind.PAUSE_PUBLISHER, WorkerNemesis.Kind.KILL_PUBLISHER));
    Random seeds = new Random(seed);
    return Stream.of(
            new MasterNemesis(cluster, client, List.of(MasterNemesis.Kind.values()), longLivedIds),
            new WorkerNemesis(cluster, workerFaults, longLivedIds, null, _ -> {}),
            new ServerNemesis(kafka, null))
        .map(nemesis -> startNemesis(nemesis, new Random(seeds.nextLong())))
        .toList();
  }

  private PeriodicTask startNemesis(Nemesis nemesis, Random random) {
    return new PeriodicTask(
        nemesis.getClass().getSimpleName(),
        Duration.ZERO,
        () -> {
          Thread.sleep(random.nextInt(MAX_FAULT_GAP_MILLIS));
          try {
            nemesis.injectFault(random).ifPresent(fault -> faultKinds.add(fault.kind()));
          } catch (Exception | Error e) {
            // An unrepaired fault blocks the load and its cleanup. Shutdown hooks stop the servers.
            PrintWriter output = spec.commandLine().getOut();
            output.printf(
                "FAILED: %s threw %s%n",
                nemesis.getClass().getSimpleName(), Throwables.getStackTraceAsString(e));
            System.exit(1);
          }
        });
  }
}
