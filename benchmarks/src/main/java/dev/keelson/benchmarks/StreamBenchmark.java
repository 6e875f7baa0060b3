package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.examples.galvor.ScanEvents;
import dev.keelson.examples.nightrun.BillingStream;
import dev.keelson.examples.nightrun.Percentiles;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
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
    description =
        "Times the billing stream from Kafka to PostgreSQL on a local cluster, and verifies its totals.")
public final class StreamBenchmark implements Callable<Integer> {
  private static final int PARTITION_COUNT = 16;
  private static final int APPEND_EVENT_COUNT = 100_000;
  private static final Duration WARMUP_TIME = Duration.ofSeconds(20);
  private static final Duration PAUSE_TIME = Duration.ofSeconds(20);
  private static final Duration REPORT_INTERVAL = Duration.ofSeconds(60);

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

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

  public static void main(String[] arguments) {
    BenchmarkLauncher.runCommand(new StreamBenchmark(), arguments);
  }

  @Override
  public Integer call() throws Exception {
    Path temporaryDirectory = Files.createTempDirectory("keelson-stream-run-");
    try (KafkaServer kafka = KafkaServer.start();
        PostgresServer postgres = PostgresServer.start();
        KafkaBillingEndpoints endpoints =
            new KafkaBillingEndpoints(
                kafka.getBootstrapServers(),
                PARTITION_COUNT,
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                PostgresServer.PASSWORD);
        ProcessCluster cluster =
            localCluster.startCluster(
                temporaryDirectory,
                ProxyNetwork.Scope.NO_LINKS,
                Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD))) {
      endpoints.setDeduplicated(isDeduplicated);
      new WorkerProcesses(cluster).pinToCpus(workerCpus);
      if (backlogEventCount > 0) {
        measureBacklog(cluster, endpoints, kafka.getBootstrapServers());
      } else {
        measureSteadyRate(cluster, endpoints);
      }
    } finally {
      MoreFiles.deleteRecursively(temporaryDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  /** Each run is timed from the submission until the sink holds all events. */
  private void measureBacklog(
      ProcessCluster cluster, KafkaBillingEndpoints endpoints, String bootstrapServers)
      throws Exception {
    ScanEvents events = new ScanEvents(1, isDeduplicated);
    for (long count = 0; count < backlogEventCount; count += APPEND_EVENT_COUNT) {
      endpoints.appendEvents(
          Stream.generate(events::generateEvent)
              .limit(Math.min(APPEND_EVENT_COUNT, backlogEventCount - count))
              .toList());
    }
    KeelsonClient client = cluster.getClient();
    for (int run = 1; run <= runCount; run++) {
      endpoints.replaceTable();
      long startNanos = System.nanoTime();
      double startCpuSeconds = new WorkerProcesses(cluster).measureCpuSeconds();
      String jobId =
          client.submitJob(endpoints.createRequest(Duration.ofMillis(load.checkpointMillis)));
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

  private void measureSteadyRate(ProcessCluster cluster, KafkaBillingEndpoints endpoints)
      throws Exception {
    try (BillingStream stream =
        BillingStream.start(
            cluster.getClient(),
            endpoints,
            Duration.ofMillis(load.checkpointMillis),
            load.eventsPerSecond,
            1)) {
      Thread.sleep(WARMUP_TIME);
      for (FaultKind fault : faults) {
        Duration remainingTime = Duration.ofSeconds(measuredSeconds);
        for (FaultKind next = fault; remainingTime.isPositive(); next = FaultKind.NONE) {
          measureInterval(
              cluster, stream, next, Collections.min(List.of(remainingTime, REPORT_INTERVAL)));
          remainingTime = remainingTime.minus(REPORT_INTERVAL);
        }
        cluster.restoreAllNodes();
        new WorkerProcesses(cluster).pinToCpus(workerCpus);
      }
      stream.finishAndVerify();
      output.println("totals correct");
    }
  }

  /** After a fault, the greatest lag is how long the committed view stood still, and caught up. */
  private void measureInterval(
      ProcessCluster cluster, BillingStream stream, FaultKind fault, Duration time)
      throws Exception {
    List<String> victim =
        List.of(
            fault == FaultKind.KILL_LEADER
                ? cluster.getLeaderId()
                : getStreamStatus(cluster.getClient(), stream.getJobId()).workerIds().getFirst());
    double startCpuSeconds = new WorkerProcesses(cluster).measureCpuSeconds();
    long startNanos = System.nanoTime();
    if (fault == FaultKind.PAUSE_WORKER) {
      cluster.pauseNodes(victim);
      Thread.sleep(PAUSE_TIME);
      cluster.resumeNodes(victim);
    } else if (fault != FaultKind.NONE) {
      cluster.killNodes(victim);
    }
    Thread.sleep(time.minusNanos(System.nanoTime() - startNanos));
    long endNanos = System.nanoTime();
    double coreCount =
        (new WorkerProcesses(cluster).measureCpuSeconds() - startCpuSeconds)
            * 1e9
            / (endNanos - startNanos);
    stream.waitUntilVisible(stream.getAppendedEventCount());
    Percentiles lag = stream.measureLag(startNanos, endNanos);
    output.printf(
        Locale.ROOT,
        "%s: %,.0f events/s, lag p50 %.3f s, p99 %.3f s, max %.3f s, %s, %s%n",
        fault,
        stream.measureRate(startNanos, endNanos),
        lag.p50(),
        lag.p99(),
        lag.max(),
        fault == FaultKind.NONE
            ? String.format(Locale.ROOT, "%.2f worker cores", coreCount)
            : "cores not measured",
        describeState(cluster.getClient(), stream.getJobId()));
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
