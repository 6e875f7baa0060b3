package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Blocks the slots inside the reducers of a 2,000-way shuffle, injects a fault, and compares the
 * result with that of a run without faults.
 */
@Timeout(180)
class ShuffleFaultTest {
  private static final int WORKER_COUNT = 4;
  private static final String NUMBERS =
      "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '8000000');";

  // Sums of doubles of very different magnitudes, and ties that only other columns break.
  private static final String QUERY =
      NUMBERS
          + """
          CREATE VIEW totals AS
          SELECT id % 400000 AS k, SUM(POWER(CAST(id % 89 AS DOUBLE), id % 9) / (id + 0.5)) AS total
          FROM numbers GROUP BY 1;
          CREATE VIEW ranks AS
          SELECT k, total, ROW_NUMBER() OVER (PARTITION BY g ORDER BY k % 3) AS tied_rank
          FROM (SELECT k, total, barrier(k + SIGN(CAST(total AS BIGINT)), '${barrier}') % 1000 AS g FROM totals) t;
          SELECT tied_rank, SUM(total), SUM(k), COUNT(*) FROM ranks GROUP BY tied_rank
          ORDER BY COUNT(*) DESC LIMIT 100
          """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer minio;
  private static ProcessCluster cluster;
  private static String declarations;
  private static List<String> workerIds;
  private static List<List<String>> expectedRows;

  private Path barrier;
  private String jobId;

  @BeforeAll
  static void startClusterAndRunWithoutFaults() throws IOException {
    minio = MinioServer.start();
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, WORKER_COUNT).withWorkerSize(1, MemorySize.parse("512m")),
            ProxyNetwork.Scope.ALL_LINKS,
            minio.getClientEnvironment());
    workerIds =
        cluster.getLocalCluster().getDefinition().nodes().stream()
            .filter(node -> !node.hasMasterRole())
            .map(NodeDefinition::id)
            .toList();
    declarations = FaultFunctions.buildDeclarations(directory.resolve("functions"));
    Files.createFile(directory.resolve("open"));
    expectedRows = cluster.getRunner().runQuery(createRequest(QUERY, directory));
    assertThat(expectedRows).hasSize(100);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (MinioServer _ = minio) {
      cluster.close();
    }
  }

  @BeforeEach
  void createBarrier() throws IOException {
    barrier = Files.createTempDirectory(directory, "barrier");
  }

  @AfterEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  @Test
  void recomputesOnlyTheMapsOfALostWorker() throws Exception {
    startBlockedJob(QUERY);
    String workerId = findWorkerWithOutputs();
    int lostOutputCount = listOutputFiles(workerId).size();

    cluster.destroyNodes(List.of(workerId));

    assertThat(finishJobWithExpectedRows().tasks().recomputedTaskCount())
        .isBetween(1L, (long) lostOutputCount);
  }

  @Test
  void recomputesNothingAfterAWorkerRestarts() throws Exception {
    startBlockedJob(QUERY);

    cluster.restartNode(findWorkerWithOutputs());

    assertThat(finishJobWithExpectedRows().tasks().recomputedTaskCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(strings = {"corrupt", "truncate", "delete"})
  void recomputesAtMostADamagedFile(String damage) throws Exception {
    startBlockedJob(QUERY);
    Path file = listOutputFiles(findWorkerWithOutputs()).getFirst();
    byte[] content = Files.readAllBytes(file);
    for (int index = 0; index < content.length; index += 100) {
      content[index] ^= 1;
    }

    switch (damage) {
      case "corrupt" -> Files.write(file, content);
      case "truncate" -> Files.write(file, Arrays.copyOf(Files.readAllBytes(file), 100));
      default -> Files.delete(file);
    }

    JobStatus job = finishJobWithExpectedRows();
    // A deleted file stays readable through a descriptor that is already open.
    assertThat(job.tasks().recomputedTaskCount()).isBetween(damage.equals("delete") ? 0L : 1L, 1L);
    assertThat(job.tasks().failedAttemptCount()).isZero();
  }

  @Test
  void finishesWhenOneDiskRefusesWrites() throws Exception {
    startBlockedJob(QUERY);
    String workerId = findWorkerWithOutputs();
    Path shuffleDirectory = getShuffleDirectory(workerId);
    Files.move(shuffleDirectory, shuffleDirectory.resolveSibling("moved"));
    Files.createFile(shuffleDirectory);

    JobStatus job = finishJobWithExpectedRows();

    assertThat(job.tasks().failedAttemptCount()).isPositive();
    cluster.destroyNodes(List.of(workerId));
  }

  @Test
  void finishesWhenOtherWorkersCannotReachOne() throws Exception {
    startBlockedJob(QUERY);
    ProxyNetwork.Link link =
        new ProxyNetwork.Link(ProxyNetwork.ANY_WORKER, findWorkerWithOutputs());

    cluster.getNetwork().setBlocked(link::equals, true);
    try {
      assertThat(finishJobWithExpectedRows().tasks().recomputedTaskCount()).isPositive();
    } finally {
      cluster.getNetwork().setBlocked(link::equals, false);
      cluster.destroyNodes(workerIds);
    }
  }

  /** A rerun repeats the values of RAND, but not those of the Java function. */
  @ParameterizedTest
  @ValueSource(strings = {"RAND()", "draw_random(id)"})
  void readersOfRandomValuesAgreeAfterRecomputation(String expression) throws Exception {
    startBlockedJob(
        NUMBERS
            + """
            CREATE FUNCTION draw_random AS 'example.Faults$DrawRandom';
            CREATE VIEW draws AS SELECT id, CAST(RAND() * 1000000 AS BIGINT) AS draw FROM numbers;
            CREATE VIEW by_draw AS SELECT draw, COUNT(*) AS n FROM draws GROUP BY draw;
            CREATE VIEW by_id AS SELECT id % 100000 AS k, SUM(draw) AS total FROM draws GROUP BY 1;
            SELECT (SELECT SUM(barrier(draw * n, '${barrier}')) FROM by_draw)
                 - (SELECT SUM(barrier(total, '${barrier}')) FROM by_id),
                   (SELECT SUM(n) FROM by_draw)
            """
                .replace("RAND()", expression));
    String workerId = findWorkerWithOutputs();

    cluster.destroyNodes(List.of(workerId));

    assertThat(finishJob().tasks().recomputedTaskCount()).isPositive();
    assertThat(readRows()).containsExactly(List.of("0", "8000000"));
  }

  @Test
  void failsWhenAnInputFileIsReplacedBeforeItsRecomputation() throws Exception {
    Path input = barrier.resolve("input");
    startBlockedScanJob(
        "'connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s'".formatted(input));
    for (Path file : listFiles(input)) {
      Path replacement = Files.copy(file, barrier.resolve("replacement"));
      Files.move(replacement, file, StandardCopyOption.REPLACE_EXISTING);
    }

    cluster.destroyNodes(List.of(findWorkerWithOutputs()));

    JobStatus job = finishJob();
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.error().code()).isEqualTo("INPUT_CHANGED");
    assertThat(job.error().message()).contains(input.toString());
  }

  @Test
  void recomputationWaitsThroughAStorageOutage() throws Exception {
    startBlockedScanJob(
        "'connector' = 'delta', 'path' = 's3://%s/input'".formatted(MinioServer.BUCKET));
    minio.kill();
    cluster.destroyNodes(List.of(findWorkerWithOutputs()));
    Files.createFile(barrier.resolve("open"));

    waitUntil(
        "more attempts have failed than a task error allows",
        () -> cluster.getClient().getJob(jobId).tasks().failedAttemptCount() > 2 * WORKER_COUNT);
    minio.restart();

    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).error()).isNull();
    assertThat(readRows()).containsExactly(List.of("8000000"));
  }

  /** Fills a table, and blocks the reducers of a job that reads it. */
  private void startBlockedScanJob(String tableOptions) throws InterruptedException {
    String table = "CREATE TABLE input_rows WITH (%s)".formatted(tableOptions);
    cluster
        .getRunner()
        .runJob(SubmitJobRequest.forScript(NUMBERS + table + " AS SELECT id FROM numbers"));
    startBlockedJob(
        table
            + """
            ; SELECT SUM(barrier(n, '${barrier}'))
            FROM (SELECT id % 400000, COUNT(*) AS n FROM input_rows GROUP BY 1) t
            """);
  }

  private static SubmitJobRequest createRequest(String script, Path barrierDirectory) {
    return SubmitJobRequest.forScript(declarations + script)
        .withOptions(
            Map.of(
                "barrier", barrierDirectory.toString(),
                "batch.shuffle.partitions", "2000",
                // A lineage checkpoint would make recomputation unnecessary.
                "batch.lineage-checkpoint.mode", "off"));
  }

  /** Submits {@code script}, and returns once every worker's slot is blocked in a reducer. */
  private void startBlockedJob(String script) throws InterruptedException {
    jobId = cluster.getClient().submitJob(createRequest(script, barrier));
    waitUntil(
        "all slots are blocked",
        () -> {
          assertThat(cluster.getClient().getJob(jobId).error()).isNull();
          return barrier.toFile().list((_, name) -> name.startsWith("blocked-")).length
              == WORKER_COUNT;
        });
  }

  private JobStatus finishJob() throws IOException {
    Files.createFile(barrier.resolve("open"));
    return cluster.getClient().waitForJob(jobId, _ -> {});
  }

  private JobStatus finishJobWithExpectedRows() throws IOException {
    JobStatus job = finishJob();
    assertThat(job.error()).isNull();
    assertThat(readRows()).isEqualTo(expectedRows);
    return job;
  }

  private List<List<String>> readRows() {
    List<List<String>> rows = new ArrayList<>();
    cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    return rows;
  }

  private static String findWorkerWithOutputs() throws IOException {
    for (String workerId : workerIds) {
      if (!listOutputFiles(workerId).isEmpty()) {
        return workerId;
      }
    }
    throw new AssertionError("No worker holds an output of stage 0");
  }

  private static List<Path> listOutputFiles(String workerId) throws IOException {
    return listFiles(getShuffleDirectory(workerId)).stream()
        .filter(file -> file.getFileName().toString().startsWith("stage0-"))
        .toList();
  }

  private static List<Path> listFiles(Path root) throws IOException {
    try (Stream<Path> paths = Files.walk(root)) {
      return paths.filter(Files::isRegularFile).toList();
    }
  }

  private static Path getShuffleDirectory(String workerId) {
    return cluster.getLocalCluster().getProcess(workerId).getDataDirectory().resolve("shuffle");
  }
}
