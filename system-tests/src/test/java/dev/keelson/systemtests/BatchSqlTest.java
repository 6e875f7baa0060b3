package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.Resources;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.OptimizeCommand;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The SQL features that involve the leader, the workers and S3, and not only the planner. */
@Timeout(300)
class BatchSqlTest {
  private static final String BUCKET_URI = "s3://" + MinioServer.BUCKET;
  private static final String NUMBERS =
      "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');\n";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer minio;
  private static ProcessCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    minio = MinioServer.start();
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            minio.getClientEnvironment());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    minio.close();
  }

  private static List<List<String>> runQuery(String script) {
    return cluster.getRunner().runQuery(SubmitJobRequest.forScript(NUMBERS + script));
  }

  /** The clients outnumber the planners, so the leader batches their records and starts. */
  @Test
  void givesEachOfManyConcurrentQueriesItsOwnResult() throws InterruptedException {
    List<Callable<List<List<String>>>> queries = new ArrayList<>();
    List<List<List<String>>> expectedResults = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      String script =
          "CREATE TABLE few WITH ('connector' = 'range', 'end' = '100'); SELECT SUM(id) + %d FROM few"
              .formatted(index);
      queries.add(() -> runQuery(script));
      expectedResults.add(List.of(List.of(Integer.toString(4950 + index))));
    }

    try (ExecutorService clients = Executors.newFixedThreadPool(20)) {
      assertThat(clients.invokeAll(queries).stream().map(Future::resultNow).toList())
          .isEqualTo(expectedResults);
    }
  }

  @Test
  void runsTableAndAggregateFunctionsFromJarInS3() throws IOException {
    try (ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      store.writeObject(
          BUCKET_URI + "/digits.jar",
          Files.readAllBytes(FaultFunctions.buildJar(directory.resolve("jar"), "Digits")));
    }

    assertThat(
            runQuery(
                """
                ADD JAR '%s/digits.jar';
                CREATE FUNCTION digits AS 'example.Digits$Split';
                CREATE FUNCTION squares AS 'example.Digits$SumSquares';
                SELECT d.exponent, squares(d.digit) FROM numbers, LATERAL TABLE(digits(id)) d
                WHERE d.exponent IN (0, 5) GROUP BY d.exponent ORDER BY 1"""
                    .formatted(BUCKET_URI)))
        .containsExactly(List.of("0", "28500000"), List.of("5", "28500000"));
  }

  @Test
  void deletesNativeLibrariesOfKilledWorker() throws IOException {
    List<String> workerIds = List.of("worker-1", "worker-2");
    String script =
        NUMBERS
            + "CREATE TABLE compressed WITH ('connector' = 'delta', 'path' = '%s/compressed') AS SELECT * FROM numbers"
                .formatted(BUCKET_URI);
    cluster
        .getClient()
        .waitForJob(cluster.getClient().submitJob(SubmitJobRequest.forScript(script)), _ -> {});
    cluster.killNodes(workerIds);
    List<Path> libraries = new ArrayList<>();
    for (String workerId : workerIds) {
      Path workerDirectory = cluster.getLocalCluster().getProcess(workerId).getDataDirectory();
      libraries.addAll(MoreFiles.listFiles(workerDirectory.resolve("jvm-temporary")));
    }

    cluster.restoreAllNodes();

    assertThat(libraries).isNotEmpty().noneMatch(Files::exists);
  }

  /** If one of them fails, the build continues without the JVM start-up caches. */
  @Test
  void runsTrainingScripts() throws IOException {
    for (String name : List.of("training-write.sql", "training-read.sql")) {
      String script =
          Resources.toString(
              Resources.getResource(OptimizeCommand.class, name), StandardCharsets.UTF_8);
      String jobId =
          cluster
              .getClient()
              .submitJob(
                  SubmitJobRequest.forScript(script)
                      .withOptions(
                          Map.of(
                              "directory",
                              directory.resolve("training").toString(),
                              "row_count",
                              "1500000")));

      assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state())
          .as(name)
          .isEqualTo(JobState.SUCCEEDED);
    }
  }

  @Test
  void analyzesJoinThatSkipsPartitions() {
    String table =
        "CREATE TABLE events %s WITH ('connector' = 'delta', 'path' = '" + BUCKET_URI + "/events')";
    runQuery(
        table.formatted("PARTITIONED BY (bucket)")
            + " AS SELECT id, id % 20 AS bucket FROM numbers; SELECT 1");

    List<List<String>> profile =
        runQuery(
            table.formatted("")
                + """
                ; EXPLAIN ANALYZE SELECT MAX(e.id) FROM events e
                JOIN (SELECT id FROM numbers WHERE id * id IN (9, 169) LIMIT 5) b ON e.bucket = b.id""");

    assertThat(profile)
        .filteredOn(row -> row.getLast().contains("SCAN events"))
        .extracting(row -> row.get(2))
        .containsExactly("100000");
  }

  @Test
  void runsRecursionUntilItEnds() {
    assertThat(
            runQuery(
                """
                WITH RECURSIVE tree(id, depth) AS (
                  SELECT CAST(1 AS BIGINT), 0 UNION ALL SELECT n.id, depth + 1 FROM tree t JOIN numbers n ON n.id / 2 = t.id)
                SELECT COUNT(*), MAX(depth) FROM tree"""))
        .containsExactly(List.of("999999", "19"));
  }
}
