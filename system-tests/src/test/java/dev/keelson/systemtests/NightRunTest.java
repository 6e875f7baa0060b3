package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.galvor.GalvorInput;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.galvor.NightlyChecks;
import dev.keelson.examples.nightrun.Fault;
import dev.keelson.examples.nightrun.NightRun;
import dev.keelson.examples.nightrun.NightRunReport;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.SampleOracle;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs the night run at a small size on real processes, and compares its output with DuckDB's. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class NightRunTest {
  private static final long SCAN_COUNT = 1_000_000;
  private static final long SEED = 11;
  private static final ClusterSettings SETTINGS =
      ClusterSettings.create(3, 3).withWorkerSize(2, MemorySize.parse("512m"));

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer minio;
  private static ProcessCluster cluster;
  private static DuckDbOracle oracle;
  private static String inputUri;

  @BeforeAll
  static void startClusterAndGenerateInput() throws Exception {
    minio = MinioServer.start();
    Map<String, String> environment = new HashMap<>(minio.getClientEnvironment());
    environment.put(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD);
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"), SETTINGS, ProxyNetwork.Scope.NO_LINKS, environment);
    inputUri = directory.resolve("input").toString();
    cluster.getRunner().runJob(GalvorJobs.createGeneratorRequest(SCAN_COUNT, SEED, inputUri));
    oracle = new DuckDbOracle(directory.resolve("duckdb"));
    oracle.runNightlyJob(Path.of(inputUri));
  }

  @AfterAll
  static void stopServers() throws Exception {
    try (MinioServer _ = minio;
        ProcessCluster _ = cluster;
        DuckDbOracle _ = oracle) {
      // Closes those that were started.
    }
  }

  @AfterEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  @Test
  void generatorHasDocumentedDistributions() throws SQLException {
    assertThat(oracle.queryNumber("SELECT count(*) FROM scans"))
        .isBetween(0.99 * SCAN_COUNT, 1.01 * SCAN_COUNT);
    assertThat(oracle.queryNumber("SELECT 1 - count(DISTINCT scan_id) / count(*) FROM scans"))
        .isBetween(0.009, 0.011);
    assertThat(oracle.queryNumber("SELECT avg((depot_id = 1)::INT) FROM scans"))
        .isBetween(0.085, 0.097);
    assertThat(oracle.queryNumber("SELECT avg((shipment_id = 0)::INT) FROM scans"))
        .isBetween(0.0017, 0.0023);
    assertThat(oracle.queryNumber("SELECT 1 - count(weight_grams) / count(*) FROM scans"))
        .isBetween(0.018, 0.022);
    assertThat(oracle.queryNumber("SELECT count(*) FROM out_invoice_lines"))
        .isEqualTo(SCAN_COUNT / 8.0);
  }

  @Test
  void adaptiveBatchMatchesOracle() throws Exception {
    assertBatchMatchesOracle(inputUri, "adaptive", Map.of());
  }

  @Test
  void checksAcceptCorrectOutputAndDetectOneWrongAmount() throws Exception {
    String correctUri = directory.resolve("correct").toString();
    String wrongUri = directory.resolve("wrong").toString();
    SubmitJobRequest request = GalvorJobs.createNightlyRequest(inputUri, wrongUri, Map.of());
    cluster.getRunner().runJob(GalvorJobs.createNightlyRequest(inputUri, correctUri, Map.of()));
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                    request
                        .script()
                        .replace(
                            "p.is_late, p.gross_cents,",
                            "p.is_late, p.gross_cents + CASE p.shipment_id WHEN 7 THEN 1 ELSE 0 END AS gross_cents,"))
                .withOptions(request.options()));
    SampleOracle allCustomers = new SampleOracle(cluster.getRunner(), SCAN_COUNT, SEED);

    assertThat(
            new SampleOracle(cluster.getRunner(), 10_000, SEED)
                .verifySample(
                    new GalvorInput.Stored(inputUri),
                    correctUri,
                    "file://" + correctUri + "-sample",
                    directory.resolve("download-1")))
        .isBetween(2_000L, 40_000L);
    assertThatThrownBy(
            () ->
                allCustomers.verifySample(
                    new GalvorInput.Stored(inputUri),
                    wrongUri,
                    "file://" + wrongUri + "-sample",
                    directory.resolve("download-2")))
        .hasMessageContaining("2 lines and 0 invoices");
    assertThatThrownBy(
            () -> new NightlyChecks(cluster.getRunner()).checkIdentical(correctUri, wrongUri))
        .hasMessageContaining("out_invoice_lines");
  }

  @Test
  void computedInputGivesOutputOfStoredInput() throws Exception {
    GalvorInput input = new GalvorInput.Computed(SCAN_COUNT, SEED);
    Path outputDirectory = directory.resolve("computed");
    cluster.getRunner().runJob(input.createNightlyRequest(outputDirectory.toString(), Map.of()));
    Path sampleDirectory = directory.resolve("computed-sample");
    // The file of a losing attempt, which the oracle must not download.
    Files.createFile(
        Files.createDirectories(sampleDirectory.resolve("uncommitted")).resolve("part.parquet"));

    assertThat(oracle.findDifferences(outputDirectory)).isEmpty();
    new NightlyChecks(cluster.getRunner()).checkTotals(input, outputDirectory.toString());
    assertThat(
            new SampleOracle(cluster.getRunner(), 10_000, SEED + 1)
                .verifySample(
                    input,
                    outputDirectory.toString(),
                    "file://" + sampleDirectory,
                    directory.resolve("download-3")))
        .isPositive();
  }

  @Test
  void batchWithFixedPartitionCountMatchesOracle() throws Exception {
    assertBatchMatchesOracle(inputUri, "fixed", Map.of("batch.shuffle.partitions", "2000"));
  }

  @Test
  void batchOnS3MatchesOracle() throws Exception {
    String bucketUri = "s3://" + MinioServer.BUCKET;
    cluster
        .getRunner()
        .runJob(GalvorJobs.createGeneratorRequest(SCAN_COUNT, SEED, bucketUri + "/input"));
    cluster
        .getRunner()
        .runJob(
            GalvorJobs.createNightlyRequest(bucketUri + "/input", bucketUri + "/output", Map.of()));

    assertBatchMatchesOracle(inputUri, "local", Map.of());
    new NightlyChecks(cluster.getRunner())
        .checkIdentical(directory.resolve("local").toString(), bucketUri + "/output");
  }

  @Test
  void batchAndStreamSurviveWorkerAndLeaderKills() throws Exception {
    List<Fault> faults =
        List.of(
            new Fault(
                "a stream worker dies with its disk",
                0.2,
                () -> cluster.destroyNodes(List.of(findStreamWorkerId()))),
            new Fault(
                "the leader is killed",
                0.4,
                () -> cluster.killNodes(List.of(cluster.getLeaderId()))));
    NightRunReport report;
    try (KafkaServer kafka = KafkaServer.start();
        PostgresServer postgres = PostgresServer.start();
        KafkaBillingEndpoints endpoints =
            new KafkaBillingEndpoints(
                kafka.getBootstrapServers(),
                4,
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                PostgresServer.PASSWORD)) {
      report =
          new NightRun(
                  new GalvorInput.Stored(inputUri),
                  directory.resolve("night").toString(),
                  Map.of("batch.shuffle.partitions", "200"),
                  0,
                  endpoints,
                  30_000,
                  Duration.ofMillis(500),
                  Duration.ofSeconds(1),
                  faults,
                  false,
                  SEED)
              .execute(cluster.getClient(), _ -> {});
    }

    assertThat(report.getMissedFaults()).isEmpty();
    assertThat(oracle.findDifferences(Path.of(report.measurements().getLast().batch().outputUri())))
        .isEmpty();
  }

  private static String findStreamWorkerId() {
    return cluster.getClient().listJobs().stream()
        .filter(job -> job.stream() != null && !job.state().isTerminal())
        .findFirst()
        .orElseThrow()
        .stream()
        .workerIds()
        .getFirst();
  }

  private static void assertBatchMatchesOracle(
      String input, String outputName, Map<String, String> options) throws Exception {
    Path outputDirectory = directory.resolve(outputName);
    cluster
        .getRunner()
        .runJob(GalvorJobs.createNightlyRequest(input, outputDirectory.toString(), options));
    assertThat(oracle.findDifferences(outputDirectory)).isEmpty();
  }
}
