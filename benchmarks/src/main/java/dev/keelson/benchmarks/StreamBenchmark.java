package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.ClusterStatus;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.client.ConnectionOptions;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.examples.galvor.ScanEvents;
import dev.keelson.examples.nightrun.BillingEndpoints;
import dev.keelson.examples.nightrun.BillingStream;
import dev.keelson.examples.nightrun.Percentiles;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.KafkaEventTopic;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code benchmarks/stream-run}. */
@Command(
    name = "stream-run",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description = {
      "Times the billing stream from Kafka to PostgreSQL, and verifies its totals.",
      "Starts a local cluster, Kafka and PostgreSQL, except those that options name. In an existing cluster, the operator injects the faults."
    })
public final class StreamBenchmark implements Callable<Integer> {

  private static final int APPEND_EVENT_COUNT = 100_000;
  private static final Duration WARMUP_TIME = Duration.ofSeconds(20);
  private static final Duration PAUSE_TIME = Duration.ofSeconds(20);

  private enum FaultKind {
    NONE,
    KILL_WORKER,
    PAUSE_WORKER,
    KILL_LEADER
  }

  @Mixin private LocalClusterOptions localCluster = new LocalClusterOptions(2);
  @Mixin private StreamLoadOptions load = new StreamLoadOptions(1000);

  @Option(names = "--deduplicate", description = "Run the view that ignores retransmissions.")
  private boolean isDeduplicated;

  @Option(
      names = "--kafka-sink",
      description = "Write one row per event to Kafka, instead of totals to PostgreSQL.")
  private boolean hasKafkaSink;

  @Option(
      names = "--kafka-partitions",
      paramLabel = "N",
      description = "The partition count of the new topics.")
  private int partitionCount = 16;

  @Option(
      names = "--producers",
      paramLabel = "N",
      description = "Producer threads. Each reaches about 300,000 events/s.")
  private int producerCount = 1;

  @Option(
      names = "-D",
      paramLabel = "KEY=VALUE",
      description = "An option of the job, such as parallelism.default=8.")
  private Map<String, String> jobOptions = new LinkedHashMap<>();

  @Option(
      names = "--backlog",
      paramLabel = "N",
      description = "Time N existing events, instead of a steady rate.")
  private long backlogEventCount;

  @Option(
      names = "--runs",
      paramLabel = "N",
      description = "Runs over the backlog, on one cluster.")
  private int runCount = 3;

  @Option(
      names = "--peer-command",
      paramLabel = "COMMAND",
      description =
          "A shell command to run after each backlog run, with KAFKA and TOPIC in its environment.")
  private @Nullable String peerCommand;

  @Option(
      names = "--seconds",
      paramLabel = "N",
      description = "The measured time at the steady rate, per fault.")
  private int measuredSeconds = 60;

  @Option(
      names = "--report-seconds",
      paramLabel = "N",
      description = "The time that one line of figures covers.")
  private int reportSeconds = 60;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "A sequence of ${COMPLETION-CANDIDATES}.")
  private List<FaultKind> faults = List.of(FaultKind.NONE);

  @Option(
      names = "--worker-cpus",
      paramLabel = "LIST",
      description = "A taskset list to pin the workers to.")
  private @Nullable String workerCpus;

  @Mixin private ServiceOptions services = new ServiceOptions();
  @Mixin private ConnectionOptions connection = new ConnectionOptions();

  /** Null for an existing cluster. */
  private @Nullable ProcessCluster cluster;

  /** The end of the interval that the last line of figures covers. */
  private long reportedNanos;

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

  public static void main(String[] arguments) {
    BenchmarkLauncher.runCommand(new StreamBenchmark(), arguments);
  }

  @Override
  public Integer call() throws Exception {
    if (connection.hasCluster()
        && (backlogEventCount > 0 || !faults.equals(List.of(FaultKind.NONE)))) {
      throw CommandException.createUsageError("--backlog and --faults need a local cluster");
    }
    if (hasKafkaSink && (backlogEventCount > 0 || isDeduplicated)) {
      throw CommandException.createUsageError("--kafka-sink excludes --backlog and --deduplicate");
    }
    Path temporaryDirectory = Files.createTempDirectory("keelson-stream-run-");
    try (ServiceOptions _ = services) {
      if (connection.hasCluster()) {
        try (KeelsonClient client = connection.createClient()) {
          runBenchmark(client);
        }
      } else {
        try (ProcessCluster started =
            localCluster.startCluster(
                temporaryDirectory,
                ProxyNetwork.Scope.NO_LINKS,
                Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, services.getDatabasePassword()))) {
          cluster = started;
          new WorkerProcesses(started).pinToCpus(workerCpus);
          runBenchmark(started.getClient());
        }
      }
    } finally {
      MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private void runBenchmark(KeelsonClient client) throws Exception {
    KafkaEventTopic topic = services.createTopic(partitionCount, producerCount);
    if (hasKafkaSink) {
      try (KafkaSinkEndpoints endpoints = new KafkaSinkEndpoints(topic)) {
        measureSteadyRate(client, endpoints);
      }
      return;
    }
    try (KafkaBillingEndpoints endpoints = services.createBillingEndpoints(topic)) {
      endpoints.setDeduplicated(isDeduplicated);
      if (backlogEventCount > 0) {
        measureBacklog(Objects.requireNonNull(cluster), endpoints, topic.getBootstrapServers());
      } else {
        measureSteadyRate(client, endpoints);
      }
    }
  }

  private SubmitJobRequest createRequest(BillingEndpoints endpoints) {
    SubmitJobRequest request = endpoints.createRequest(Duration.ofMillis(load.checkpointMillis));
    Map<String, String> options = new HashMap<>(request.options());
    options.putAll(jobOptions);
    return request.withOptions(options);
  }

  /** Each run is timed from the submission until the sink holds all events. */
  private void measureBacklog(
      ProcessCluster cluster, KafkaBillingEndpoints endpoints, String bootstrapServers)
      throws Exception {
    ScanEvents events = new ScanEvents(1, isDeduplicated);
    for (long count = 0; count < backlogEventCount; count += APPEND_EVENT_COUNT) {
      endpoints.appendEvents(
          (int) (count / APPEND_EVENT_COUNT % producerCount),
          Stream.generate(events::generateEvent)
              .limit(Math.min(APPEND_EVENT_COUNT, backlogEventCount - count))
              .toList());
    }
    KeelsonClient client = cluster.getClient();
    for (int run = 1; run <= runCount; run++) {
      endpoints.replaceTable();
      long startNanos = System.nanoTime();
      double startCpuSeconds = new WorkerProcesses(cluster).measureCpuSeconds();
      String jobId = client.submitJob(createRequest(endpoints));
      while (endpoints.readVisibleEventCount() < events.getCountedEventCount()) {
        JobStatus job = client.pollJob(jobId, endpoints.getReadInterval());
        if (job.state().isTerminal()) {
          throw CommandException.createFailure(JobReport.formatOutcome(job));
        }
      }
      double seconds = (System.nanoTime() - startNanos) / 1e9;
      double cpuSeconds = new WorkerProcesses(cluster).measureCpuSeconds() - startCpuSeconds;
      String state = describeState(client, jobId);
      client.stopJob(jobId);
      client.waitForJob(jobId, _ -> {});
      if (!endpoints.readTotals().equals(events.getExpectedTotals())) {
        throw CommandException.createFailure("The totals differ from the expected ones");
      }
      output.printf(
          Locale.ROOT,
          "run %d: %.2f s, %,.0f events/s, %,.0f events per worker CPU-second, %s, totals correct%n",
          run,
          seconds,
          backlogEventCount / seconds,
          backlogEventCount / cpuSeconds,
          state);
      if (peerCommand != null) {
        ProcessBuilder peer = new ProcessBuilder("bash", "-c", peerCommand).inheritIO();
        peer.environment().putAll(Map.of("KAFKA", bootstrapServers, "TOPIC", endpoints.getTopic()));
        peer.start().waitFor();
      }
    }
  }

  private void measureSteadyRate(KeelsonClient client, BillingEndpoints endpoints)
      throws Exception {
    try (BillingStream stream =
        BillingStream.start(client, endpoints, createRequest(endpoints), load.eventsPerSecond, 1)) {
      Thread.sleep(WARMUP_TIME);
      long startNanos = System.nanoTime();
      reportedNanos = startNanos;
      for (FaultKind fault : faults) {
        for (int seconds = 0; seconds < measuredSeconds; seconds += reportSeconds) {
          measureInterval(
              client,
              stream,
              seconds == 0 ? fault : FaultKind.NONE,
              Duration.ofSeconds(Math.min(reportSeconds, measuredSeconds - seconds)));
        }
        if (cluster != null) {
          cluster.restoreAllNodes();
          new WorkerProcesses(cluster).pinToCpus(workerCpus);
        }
      }
      output.println("Whole run: " + describeProgress(stream, startNanos, System.nanoTime()));
      stream.finishAndVerify();
      output.println("totals correct");
    }
  }

  private void measureInterval(
      KeelsonClient client, BillingStream stream, FaultKind fault, Duration time) throws Exception {
    ClusterStatus startStatus = client.getCluster();
    double startCpuSeconds = measureWorkerCpuSeconds();
    long startNanos = System.nanoTime();
    if (fault != FaultKind.NONE) {
      injectFault(Objects.requireNonNull(cluster), stream.getJobId(), fault);
    }
    Thread.sleep(time.minusNanos(System.nanoTime() - startNanos));
    long endNanos = System.nanoTime();
    double seconds = (endNanos - startNanos) / 1e9;
    double workerCoreCount = (measureWorkerCpuSeconds() - startCpuSeconds) / seconds;
    ClusterStatus endStatus = client.getCluster();
    output.printf(
        "%tT %s: %s, %s",
        System.currentTimeMillis(),
        fault,
        describeProgress(stream, reportedNanos, endNanos),
        describeState(client, stream.getJobId()));
    reportedNanos = endNanos;
    if (endStatus.epoch() == startStatus.epoch()) {
      output.printf(
          Locale.ROOT,
          ", %.2f leader cores",
          (endStatus.leaderCpuSeconds() - startStatus.leaderCpuSeconds()) / seconds);
    }
    if (cluster != null && fault == FaultKind.NONE) {
      output.printf(Locale.ROOT, ", %.2f worker cores", workerCoreCount);
    }
    output.println();
  }

  private double measureWorkerCpuSeconds() {
    return cluster == null ? 0 : new WorkerProcesses(cluster).measureCpuSeconds();
  }

  private static void injectFault(ProcessCluster cluster, String jobId, FaultKind fault)
      throws Exception {
    List<String> victim =
        List.of(
            fault == FaultKind.KILL_LEADER
                ? cluster.getLeaderId()
                : getStreamStatus(cluster.getClient(), jobId).workerIds().getFirst());
    if (fault == FaultKind.PAUSE_WORKER) {
      cluster.pauseNodes(victim);
      Thread.sleep(PAUSE_TIME);
      cluster.resumeNodes(victim);
    } else {
      cluster.killNodes(victim);
    }
  }

  /**
   * Waits until the events of the interval are visible. After a fault, the greatest lag is how long
   * the committed view stood still, and caught up.
   */
  private static String describeProgress(BillingStream stream, long startNanos, long endNanos) {
    stream.waitUntilVisible(stream.getAppendedEventCount());
    Percentiles lag = stream.measureLag(startNanos, endNanos);
    return String.format(
        Locale.ROOT,
        "%,.0f events/s, lag p50 %.3f s, p99 %.3f s, max %.3f s, longest gap between commits %.3f s",
        stream.measureRate(startNanos, endNanos),
        lag.p50(),
        lag.p99(),
        lag.max(),
        stream.measureLongestCommitGap(startNanos, endNanos));
  }

  private static String describeState(KeelsonClient client, String jobId) {
    StreamStatus status = getStreamStatus(client, jobId);
    return "state %d MiB, last checkpoint %d ms, %d restarts"
        .formatted(
            status.stateBytes() >> 20, status.checkpointDurationMillis(), status.restartCount());
  }

  private static StreamStatus getStreamStatus(KeelsonClient client, String jobId) {
    return Objects.requireNonNull(client.getJob(jobId).stream());
  }
}
