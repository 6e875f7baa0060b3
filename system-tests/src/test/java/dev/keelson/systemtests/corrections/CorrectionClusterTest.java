package dev.keelson.systemtests.corrections;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.DeltaRs;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrects Delta tables on real processes: beside stream jobs, under faults, and beyond memory. */
@Timeout(value = 4, unit = TimeUnit.MINUTES)
class CorrectionClusterTest {
  private static final long SEED = Long.getLong("random.first-seed", 0);
  private static final int ROUND_COUNT = Integer.getInteger("random.queries", 9);
  private static final int EVENTS_PER_FILE = 6;
  private static final String DECLARATIONS =
      """
      CREATE TABLE events (id INT, cents INT, depot INT) WITH ('connector' = 'filesystem',
        'path' = '${directory}/events', 'format' = 'json', 'source.monitor-interval' = '20 ms');
      CREATE TABLE charges (id INT, cents INT, depot INT) PARTITIONED BY (depot)
        WITH ('connector' = 'delta', 'path' = '${directory}/charges');
      CREATE TABLE totals (depot INT PRIMARY KEY NOT ENFORCED, event_count BIGINT)
        WITH ('connector' = 'delta', 'path' = '${directory}/totals');
      CREATE TABLE audit (round_index INT) WITH ('connector' = 'delta', 'path' = '${directory}/audit');
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static ProcessCluster cluster;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final SplittableRandom random = new SplittableRandom(SEED);
  private final AtomicInteger producedCount = new AtomicInteger();

  /**
   * The expected rows of {@code charges} with an id below {@link #modeledCount}. The depot is the
   * id modulo 2.
   */
  private final Map<Integer, Integer> centsById = new TreeMap<>();

  private int modeledCount;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            clusterDirectory.resolve("cluster"),
            ClusterSettings.create(3, 2).withWorkerSize(2, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void equalsModelBesideAppendingStreamAndUnderFaults(boolean includesMergeAndMaintenance)
      throws Exception {
    String streamId = startStream("INSERT INTO charges SELECT * FROM events");
    try (ScheduledExecutorService producer = Executors.newSingleThreadScheduledExecutor()) {
      var _ = producer.scheduleWithFixedDelay(this::produceEvents, 0, 50, TimeUnit.MILLISECONDS);
      waitUntil("the stream compacts", () -> Files.exists(directory.resolve("charges/merged")));
      for (int roundIndex = 0; roundIndex < ROUND_COUNT; roundIndex++) {
        if (includesMergeAndMaintenance && roundIndex == 2) {
          runJob(
              "ALTER TABLE charges SET ('delta.enableDeletionVectors' = 'true'); ALTER TABLE charges ADD COLUMN note INT");
          runJob("ALTER TABLE charges DROP COLUMN note");
        }
        addVisibleEventsToModel();
        boolean isMaintenance =
            includesMergeAndMaintenance && (roundIndex % 8 == 4 || roundIndex % 8 == 6);
        String script =
            (isMaintenance
                    ? "OPTIMIZE charges; VACUUM charges RETAIN 0 HOURS"
                    : generateCorrection(includesMergeAndMaintenance))
                + "; INSERT INTO audit VALUES (%d)".formatted(roundIndex);
        String jobId =
            cluster
                .getClient()
                .submitJob(createRequest("SET 'batch.shuffle.partitions' = '8';" + script));
        Thread.sleep(random.nextInt(150));
        injectFault(roundIndex, isMaintenance);

        assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).error()).as(script).isNull();
        assertThat(
                runQuery(
                    "SELECT id, cents FROM charges WHERE id < %d ORDER BY id"
                        .formatted(modeledCount)))
            .as(script)
            .isEqualTo(listExpectedRows());
      }
    }

    addVisibleEventsToModel();
    for (String statement :
        List.of(
            "ALTER TABLE charges RENAME COLUMN cents TO amount",
            "RESTORE TABLE charges TO VERSION AS OF 1")) {
      assertThatThrownBy(() -> runJob(statement))
          .hasMessageContaining("running stream job " + streamId);
    }
    assertThat(cluster.getClient().getJob(streamId).state()).isEqualTo(JobState.RUNNING);
    stopStream(streamId);
    assertThatThrownBy(() -> runJob("ALTER TABLE charges DROP COLUMN cents"))
        .hasMessageContaining("writes its column cents and can be resumed");
    assertThat(runQuery("SELECT * FROM audit")).hasSize(ROUND_COUNT).doesNotHaveDuplicates();
    assertThat(
            DeltaRs.runQuery(
                directory.resolve("charges"), "SELECT id, cents FROM target ORDER BY id"))
        .isEqualTo(listExpectedRows());
  }

  @Test
  void refusesTableThatRunningOrResumableStreamUpserts() throws Exception {
    String streamId =
        startStream("INSERT INTO totals SELECT depot, COUNT(*) FROM events GROUP BY depot");
    waitUntil(
        "the stream has committed",
        () -> Files.exists(directory.resolve("totals/_delta_log/%020d.json".formatted(0))));
    String deletion = "DELETE FROM totals WHERE depot = 0";

    assertThatThrownBy(() -> runJob(deletion))
        .hasMessageContaining("running stream job " + streamId);
    stopStream(streamId);
    assertThatThrownBy(() -> runJob(deletion))
        .hasMessageContaining(streamId + " upserts it and can be resumed");

    runJob(
        "CREATE OR REPLACE TABLE totals WITH ('connector' = 'delta', 'path' = '${directory}/totals') AS SELECT 0 AS depot, CAST(0 AS BIGINT) AS event_count");
    runJob(deletion);
    assertThat(runQuery("SELECT * FROM totals")).isEmpty();
  }

  @Test
  void vacuumKeepsAndReportsFilesThatAnotherJobReads() throws Exception {
    runJob("INSERT INTO audit VALUES (1), (2)");
    runJob("DELETE FROM audit WHERE round_index = 2");
    assertThat(runVacuum().warnings()).isEmpty();
    assertThatThrownBy(() -> runQuery("SELECT * FROM audit FOR VERSION AS OF 0"))
        .hasMessageContaining("is missing");

    String version = runQuery("DESCRIBE HISTORY audit LIMIT 1").getFirst().getFirst();
    runJob("UPDATE audit SET round_index = 3");
    String earlierRows = "audit FOR VERSION AS OF " + version;
    String streamId =
        startStream(
            "INSERT INTO charges SELECT id, round_index, depot FROM events CROSS JOIN "
                + earlierRows);

    assertThat(runVacuum().warnings())
        .singleElement()
        .asString()
        .contains("kept up to 1 expired files");
    assertThat(runQuery("SELECT * FROM " + earlierRows)).containsExactly(List.of("1"));
    stopStream(streamId);
    runJob("RESTORE TABLE audit TO VERSION AS OF " + version);
    assertThat(runQuery("SELECT * FROM audit")).containsExactly(List.of("1"));
  }

  private JobStatus runVacuum() {
    JobStatus status =
        cluster
            .getClient()
            .waitForJob(
                cluster.getClient().submitJob(createRequest("VACUUM audit RETAIN 0 HOURS")),
                _ -> {});
    assertThat(status.error()).isNull();
    return status;
  }

  @Test
  void correctsTableThatExceedsMemory() {
    // The rows take 1.2 GB in memory.
    String tables =
        """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '3000000');
        CREATE TABLE scans WITH ('connector' = 'delta', 'path' = '${directory}/scans');
        CREATE VIEW initial_rows AS SELECT id, RPAD(CAST(id AS VARCHAR), 400, 'x') AS note FROM numbers;
        """;
    runJob(tables + "INSERT INTO scans SELECT * FROM initial_rows");

    runJob(tables + "DELETE FROM scans WHERE id IN (SELECT id * 3 FROM numbers)");
    runJob(tables + "UPDATE scans SET id = -id WHERE id % 6 = 1");
    runJob(
        tables
            + "MERGE INTO scans t USING initial_rows s ON t.id = s.id WHEN MATCHED AND s.id % 6 = 4 THEN UPDATE SET id = -s.id, note = s.note WHEN NOT MATCHED BY SOURCE AND id >= 0 THEN DELETE");

    String summary =
        tables + "SELECT COUNT(*), SUM(%s), SUM(LENGTH(note) * ASCII(note) * ABS(id)) FROM %s";
    assertThat(runQuery(summary.formatted("id", "scans")))
        .isEqualTo(
            runQuery(
                summary.formatted("IF(id % 3 = 1, -id, id)", "initial_rows WHERE id % 3 > 0")));
  }

  /** Returns a statement that affects only modeled rows, and applies it to the model. */
  private String generateCorrection(boolean includesMerge) {
    int remainder = random.nextInt(5);
    String condition = "id %% 5 = %d AND id < %d".formatted(remainder, modeledCount);
    int kind = random.nextInt(includesMerge ? 4 : 3);
    if (kind == 3) {
      IntStream.range(0, modeledCount)
          .filter(id -> id % 5 == remainder)
          .forEach(id -> centsById.merge(id, 9, Integer::sum));
      return """
      CREATE TABLE ids WITH ('connector' = 'range', 'end' = '%d');
      MERGE INTO charges c USING (SELECT id, 9 AS cents, id %% 2 AS depot FROM ids WHERE %s) s ON c.id = s.id
      WHEN MATCHED THEN UPDATE SET cents = c.cents + s.cents WHEN NOT MATCHED THEN INSERT *"""
          .formatted(modeledCount, condition);
    }
    if (kind == 0) {
      centsById.replaceAll((id, cents) -> id % 5 == remainder ? cents + 1 : cents);
      return "UPDATE charges SET cents = cents + 1 WHERE " + condition;
    }
    centsById.keySet().removeIf(id -> id % 5 == remainder);
    if (kind == 1) {
      return "DELETE FROM charges WHERE " + condition;
    }
    centsById.put(remainder, 7);
    return "INSERT INTO charges REPLACE WHERE %s VALUES (%d, 7, %d)"
        .formatted(condition, remainder, remainder % 2);
  }

  private void injectFault(int roundIndex, boolean isMaintenance)
      throws IOException, InterruptedException {
    String workerId = "worker-" + random.nextInt(1, 3);
    switch (roundIndex % 8) {
      case 1, 7 -> cluster.restartNode(workerId);
      case 4 -> {
        if (isMaintenance) {
          cluster.restartNode(workerId);
        }
      }
      case 3 -> cluster.restartNode(cluster.getLeaderId());
      case 5 -> {
        cluster.pauseNodes(List.of(workerId));
        // A publisher is replaced after 2 s of silence.
        Thread.sleep(3000);
        cluster.resumeNodes(List.of(workerId));
      }
      default -> {}
    }
  }

  private void addVisibleEventsToModel() throws InterruptedException {
    int eventCount = producedCount.get();
    String query =
        "SELECT id FROM charges WHERE id >= %d AND id < %d".formatted(modeledCount, eventCount);
    waitUntil("the events are visible", () -> runQuery(query).size() >= eventCount - modeledCount);
    while (modeledCount < eventCount) {
      centsById.put(modeledCount++, 100);
    }
  }

  private List<List<String>> listExpectedRows() {
    return centsById.entrySet().stream()
        .map(row -> List.of(row.getKey().toString(), row.getValue().toString()))
        .toList();
  }

  private void produceEvents() {
    int firstId = producedCount.get();
    List<String> lines =
        IntStream.range(firstId, firstId + EVENTS_PER_FILE)
            .mapToObj(id -> "{\"id\": %d, \"cents\": 100, \"depot\": %d}".formatted(id, id % 2))
            .toList();
    try {
      Path inputDirectory = Files.createDirectories(directory.resolve("events"));
      Files.move(
          Files.write(directory.resolve("upload"), lines),
          inputDirectory.resolve(firstId + ".json"),
          ATOMIC_MOVE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    producedCount.addAndGet(EVENTS_PER_FILE);
  }

  private String startStream(String statement) {
    produceEvents();
    return cluster
        .getClient()
        .submitJob(createRequest("SET 'execution.checkpointing.interval' = '100 ms';" + statement));
  }

  private static void stopStream(String jobId) {
    cluster.getClient().stopJob(jobId);
    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
  }

  private SubmitJobRequest createRequest(String statements) {
    return SubmitJobRequest.forScript(DECLARATIONS + statements)
        .withOptions(Map.of("directory", directory.toString()));
  }

  private void runJob(String statements) {
    cluster.getRunner().runJob(createRequest(statements));
  }

  private List<List<String>> runQuery(String query) {
    return cluster.getRunner().runQuery(createRequest(query));
  }
}
