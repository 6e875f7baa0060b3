package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.benchmarks.InputTopics.JobKind;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The command behind {@code benchmarks/stream-operators}. */
@Command(
    name = "stream-operators",
    mixinStandardHelpOptions = true,
    sortOptions = false,
    showDefaultValues = true,
    description =
        "Times one stream job per operator or format over a Kafka backlog, and compares its result with the batch result.")
public final class StreamOperatorBenchmark implements Callable<Integer> {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration RUN_TIMEOUT = Duration.ofMinutes(5);

  private record Timing(double seconds, double cpuSeconds) {}

  @Option(names = "--orders", split = ",", paramLabel = "N", description = "The input sizes.")
  private List<Integer> orderCounts = List.of(200_000, 4_000_000);

  @Option(
      names = "--queries",
      split = ",",
      paramLabel = "NAME",
      description =
          "Names in operator-queries.properties, or of a ScanCase, such as avro-confluent. Default: all.")
  private @Nullable List<String> queryNames;

  @Option(
      names = "--keys",
      split = ",",
      paramLabel = "N",
      description = "The key counts of each ScanCase.")
  private List<Integer> keyCounts = List.of(1_000, 2_000_000);

  @Option(names = "--runs", paramLabel = "N", description = "Alternating runs per query and size.")
  private int runCount = 3;

  @Option(
      names = "--peer-command",
      paramLabel = "COMMAND",
      description =
          "A shell command, such as benchmarks/flink/run-sql, that runs each script whose path it reads"
              + " in its own process, and prints one line at the submission and one at the end.")
  private @Nullable String peerCommand;

  @Option(
      names = "--worker-cpus",
      paramLabel = "LIST",
      description = "A taskset list to pin the workers to.")
  private @Nullable String workerCpus;

  @Mixin private final LocalClusterOptions clusterOptions = new LocalClusterOptions(2);

  private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

  public static void main(String[] arguments) {
    BenchmarkLauncher.runCommand(new StreamOperatorBenchmark(), arguments);
  }

  @Override
  public Integer call() throws Exception {
    Properties queries = new Properties();
    try (InputStream input =
        Resources.getResource("stream/operator-queries.properties").openStream()) {
      queries.load(input);
    }
    Map<String, ScanCase> scanCases = new LinkedHashMap<>();
    for (ScanCase scanCase : ScanCase.values()) {
      scanCases.put(scanCase.getQueryName(), scanCase);
    }
    List<String> knownNames =
        Stream.concat(queries.stringPropertyNames().stream().sorted(), scanCases.keySet().stream())
            .toList();
    List<String> names = queryNames == null ? knownNames : queryNames;
    if (!knownNames.containsAll(names)) {
      throw CommandException.createFailure(
          "--queries is %s; expected some of %s".formatted(names, knownNames));
    }
    Path directory = Files.createTempDirectory("keelson-stream-operators-");
    Process peer =
        peerCommand == null
            ? null
            : new ProcessBuilder("bash", "-c", peerCommand)
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
    try (KafkaServer kafka = KafkaServer.start(_ -> "log.segment.delete.delay.ms=0");
        PostgresServer postgres = PostgresServer.start();
        Connection database =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), PostgresServer.USERNAME, PostgresServer.PASSWORD);
        ProcessCluster cluster =
            clusterOptions.startCluster(
                directory,
                ProxyNetwork.Scope.NO_LINKS,
                Map.of(
                    "KEELSON_WORKER_JVM_OPTIONS",
                    (ProcessCpuTime.JVM_OPTION
                            + " "
                            + System.getenv().getOrDefault("KEELSON_WORKER_JVM_OPTIONS", ""))
                        .strip()))) {
      new WorkerProcesses(cluster).pinToCpus(workerCpus);
      Path scriptPath = directory.resolve("peer.sql");
      String jdbcUrl = postgres.getJdbcUrl();
      for (int orderCount : orderCounts) {
        OrderTopics orders = new OrderTopics(kafka, orderCount);
        if (!scanCases.keySet().containsAll(names)) {
          orders.writeTopics();
        }
        for (String name : names) {
          String label = name + " " + orderCount;
          ScanCase scanCase = scanCases.get(name);
          if (scanCase == null) {
            QueryJob job =
                new QueryJob(queries.getProperty(name), orders, cluster, database, jdbcUrl);
            measureQuery(label, job, peer, scriptPath);
            continue;
          }
          for (int keyCount : keyCounts) {
            try (ScanTopics scans =
                new ScanTopics(kafka, scanCase, orderCount, keyCount, directory)) {
              scans.writeTopics();
              QueryJob job = new QueryJob(scanCase.getQuery(), scans, cluster, database, jdbcUrl);
              measureQuery(label + ", " + keyCount + " keys", job, peer, scriptPath);
            }
          }
        }
      }
    } finally {
      if (peer != null) {
        peer.destroy();
      }
      MoreFiles.deleteRecursively(directory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    return 0;
  }

  private void measureQuery(String label, QueryJob job, @Nullable Process peer, Path scriptPath)
      throws IOException, SQLException {
    List<Long> expected = job.runBatch();
    List<Timing> timings = new ArrayList<>();
    List<Timing> peerTimings = new ArrayList<>();
    for (int run = 0; run < runCount; run++) {
      timings.add(job.runStream(expected));
      if (peer != null) {
        peerTimings.add(job.runPeer(peer, scriptPath, expected));
      }
    }
    output.printf(
        Locale.ROOT,
        "%s: %s%s%n",
        label,
        formatTimings(timings),
        peer == null ? "" : "; peer " + formatTimings(peerTimings));
  }

  private static String formatTimings(List<Timing> timings) {
    return "%s s, CPU %s s"
        .formatted(
            formatValues(timings, Timing::seconds), formatValues(timings, Timing::cpuSeconds));
  }

  private static String formatValues(List<Timing> timings, ToDoubleFunction<Timing> value) {
    return String.join(
        "/",
        timings.stream()
            .map(timing -> String.format(Locale.ROOT, "%.2f", value.applyAsDouble(timing)))
            .toList());
  }

  /** A job that writes the row count and a checksum of {@code query} to a PostgreSQL table. */
  private record QueryJob(
      String query,
      InputTopics topics,
      ProcessCluster cluster,
      Connection database,
      String jdbcUrl) {
    List<Long> runBatch() throws SQLException {
      KeelsonClient client = cluster.getClient();
      JobStatus job =
          client.waitForJob(
              client.submitJob(SubmitJobRequest.forScript(prepareRun(JobKind.BATCH))), _ -> {});
      if (job.state() != JobState.SUCCEEDED) {
        throw CommandException.createFailure(JobReport.formatOutcome(job));
      }
      return readResult();
    }

    /** Measures from the submission until the table has the expected result. */
    Timing runStream(List<Long> expected) throws IOException, SQLException {
      SubmitJobRequest request =
          SubmitJobRequest.forScript(prepareRun(JobKind.STREAM))
              .withOptions(Map.of("execution.checkpointing.interval", "1 s"));
      KeelsonClient client = cluster.getClient();
      List<ProcessHandle> workers = new WorkerProcesses(cluster).listProcesses();
      double startCpuSeconds = ProcessCpuTime.measureSeconds(workers);
      long startNanos = System.nanoTime();
      String jobId = client.submitJob(request);
      while (!readResult().equals(expected)) {
        JobStatus job = client.pollJob(jobId, POLL_INTERVAL);
        if (job.state().isTerminal()) {
          throw CommandException.createFailure(JobReport.formatOutcome(job));
        }
        if (System.nanoTime() - startNanos > RUN_TIMEOUT.toNanos()) {
          verifyResult("Keelson", expected);
        }
      }
      Timing timing =
          new Timing(
              (System.nanoTime() - startNanos) / 1e9,
              ProcessCpuTime.measureSeconds(workers) - startCpuSeconds);
      client.stopJob(jobId);
      client.waitForJob(jobId, _ -> {});
      verifyResult("Keelson", expected);
      return timing;
    }

    Timing runPeer(Process peer, Path scriptPath, List<Long> expected)
        throws IOException, SQLException {
      Files.writeString(scriptPath, prepareRun(JobKind.PEER));
      peer.outputWriter(UTF_8).append(scriptPath + "\n").flush();
      waitForLine(peer);
      List<ProcessHandle> processes = List.of(peer.toHandle());
      double startCpuSeconds = ProcessCpuTime.measureSeconds(processes);
      long startNanos = System.nanoTime();
      waitForLine(peer);
      Timing timing =
          new Timing(
              (System.nanoTime() - startNanos) / 1e9,
              ProcessCpuTime.measureSeconds(processes) - startCpuSeconds);
      verifyResult("The peer", expected);
      return timing;
    }

    private void waitForLine(Process peer) throws IOException {
      if (peer.inputReader(UTF_8).readLine() == null) {
        throw CommandException.createFailure("--peer-command ended without a result for " + query);
      }
    }

    /** Replaces the result table by an empty one, and returns the job's script. */
    private String prepareRun(JobKind jobKind) throws SQLException {
      try (Statement statement = database.createStatement()) {
        statement.execute("DROP TABLE IF EXISTS totals");
        statement.execute(
            "CREATE TABLE totals (id INT PRIMARY KEY, row_count BIGINT, total BIGINT)");
      }
      return topics.defineTables(jobKind)
          + """
          CREATE TABLE totals (id INT, row_count BIGINT, total BIGINT, PRIMARY KEY (id) NOT ENFORCED) WITH (
            'connector' = 'jdbc', 'url' = '%s', 'table-name' = 'totals', 'username' = '%s', 'password' = '%s');
          INSERT INTO totals SELECT 1, COUNT(*), SUM(CAST(MOD(x, 1000003) AS BIGINT)) FROM (%s)
          """
              .formatted(jdbcUrl, PostgresServer.USERNAME, PostgresServer.PASSWORD, query);
    }

    private void verifyResult(String engine, List<Long> expected) throws SQLException {
      List<Long> actual = readResult();
      if (!actual.equals(expected)) {
        throw CommandException.createFailure(
            "%s wrote %s; expected %s for %s".formatted(engine, actual, expected, query));
      }
    }

    private List<Long> readResult() throws SQLException {
      try (Statement statement = database.createStatement();
          ResultSet rows = statement.executeQuery("SELECT row_count, total FROM totals")) {
        return rows.next() ? List.of(rows.getLong(1), rows.getLong(2)) : List.of();
      }
    }
  }
}
