package dev.keelson.benchmarks;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.io.Resources;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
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
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Properties;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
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
        "Times one stream job per operator over a Kafka backlog, and compares its result with the batch result.")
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
      description = "Names in operator-queries.properties. Default: all.")
  private @Nullable List<String> queryNames;

  @Option(names = "--runs", paramLabel = "N", description = "Alternating runs per query and size.")
  private int runCount = 3;

  @Option(
      names = "--peer-command",
      paramLabel = "COMMAND",
      description =
          "A shell command, such as benchmarks/flink/run-sql, that runs each script whose path it reads"
              + " and then prints a line of wall and CPU seconds.")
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
    List<String> knownNames = List.copyOf(new TreeSet<>(queries.stringPropertyNames()));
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
    try (KafkaServer kafka = KafkaServer.start();
        PostgresServer postgres = PostgresServer.start();
        Connection database =
            DriverManager.getConnection(
                postgres.getJdbcUrl(), PostgresServer.USERNAME, PostgresServer.PASSWORD);
        ProcessCluster cluster =
            clusterOptions.startCluster(directory, ProxyNetwork.Scope.NO_LINKS, Map.of())) {
      new WorkerProcesses(cluster).pinToCpus(workerCpus);
      for (int orderCount : orderCounts) {
        OrderTopics topics = new OrderTopics(kafka.getBootstrapServers(), orderCount);
        topics.writeTopics();
        for (String name : names) {
          measureQuery(
              name,
              new QueryJob(
                  queries.getProperty(name), topics, cluster, database, postgres.getJdbcUrl()),
              peer,
              directory.resolve("peer.sql"));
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

  private void measureQuery(String name, QueryJob job, @Nullable Process peer, Path scriptPath)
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
        "%s %d: %s%s%n",
        name,
        job.topics().orderCount(),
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
            .map(timing -> String.format(Locale.ROOT, "%.1f", value.applyAsDouble(timing)))
            .toList());
  }

  /** A job that writes the row count and a checksum of {@code query} to a PostgreSQL table. */
  private record QueryJob(
      String query,
      OrderTopics topics,
      ProcessCluster cluster,
      Connection database,
      String jdbcUrl) {
    List<Long> runBatch() throws SQLException {
      KeelsonClient client = cluster.getClient();
      JobStatus job =
          client.waitForJob(
              client.submitJob(SubmitJobRequest.forScript(prepareRun(true))), _ -> {});
      if (job.state() != JobState.SUCCEEDED) {
        throw CommandException.createFailure(JobReport.formatOutcome(job));
      }
      return readResult();
    }

    /** Measures from the submission until the table has the expected result. */
    Timing runStream(List<Long> expected) throws SQLException {
      SubmitJobRequest request =
          SubmitJobRequest.forScript(prepareRun(false))
              .withOptions(
                  Map.of(
                      "execution.checkpointing.interval",
                      "1 s",
                      "stream.snapshot-tables",
                      "items"));
      KeelsonClient client = cluster.getClient();
      WorkerProcesses workers = new WorkerProcesses(cluster);
      double startCpuSeconds = workers.measureCpuSeconds();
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
              workers.measureCpuSeconds() - startCpuSeconds);
      client.stopJob(jobId);
      client.waitForJob(jobId, _ -> {});
      verifyResult("Keelson", expected);
      return timing;
    }

    Timing runPeer(Process peer, Path scriptPath, List<Long> expected)
        throws IOException, SQLException {
      Files.writeString(scriptPath, prepareRun(true));
      peer.outputWriter(UTF_8).append(scriptPath + "\n").flush();
      String line = peer.inputReader(UTF_8).readLine();
      if (line == null) {
        throw CommandException.createFailure("--peer-command ended without a result for " + query);
      }
      verifyResult("The peer", expected);
      List<String> fields = Splitter.on(' ').splitToList(line);
      return new Timing(Double.parseDouble(fields.get(0)), Double.parseDouble(fields.get(1)));
    }

    /** Replaces the result table by an empty one, and returns the job's script. */
    private String prepareRun(boolean isBounded) throws SQLException {
      try (Statement statement = database.createStatement()) {
        statement.execute("DROP TABLE IF EXISTS totals");
        statement.execute(
            "CREATE TABLE totals (id INT PRIMARY KEY, row_count BIGINT, total BIGINT)");
      }
      return topics.defineTables(isBounded)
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
