package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.examples.demo.FileBillingEndpoints;
import dev.keelson.examples.nightrun.BillingStream;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.PostgresServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.Statement;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Runs stream jobs on real processes, with their checkpoints in S3, while a reader checks that the
 * sink only ever shows growing prefixes of the input.
 */
final class StreamFaultTest extends ServiceClusterFixture {
  private PrefixCheckedStream stream;
  private String jobId;

  StreamFaultTest() {
    super(
        ClusterSettings.create(3, 3).withWorkerSize(2, MemorySize.parse("512m")),
        ProxyNetwork.Scope.MASTER_LINKS);
  }

  @BeforeEach
  void startLoad() throws Exception {
    stream = createStream();
  }

  @AfterEach
  void stopLoad() {
    stream.close();
  }

  @Test
  void recoversFromKilledAndPausedWorkers() throws Exception {
    startJob(stream.createRequest());

    cluster.destroyNodes(List.of(getStatus().workerIds().getFirst()));
    stream.waitUntilCaughtUp();
    List<String> pausedIds = List.of(getStatus().workerIds().getFirst());
    cluster.pauseNodes(pausedIds);
    stream.waitUntil(() -> !getStatus().workerIds().containsAll(pausedIds));
    stream.waitUntilCaughtUp();
    cluster.resumeNodes(pausedIds);
    stream.waitUntilCaughtUp();

    assertThat(getStatus().restartCount()).isEqualTo(2);
  }

  @Test
  void keepsTasksRunningThroughLeaderChanges() throws Exception {
    startJob(stream.createRequest());

    String isolatedId = cluster.getLeaderId();
    cluster.isolateMaster(isolatedId);
    stream.waitUntil(() -> !cluster.getLeaderId().equals(isolatedId));
    stream.waitUntilCaughtUp();
    cluster.reconnectMaster(isolatedId);
    cluster.killNodes(List.of(cluster.getLeaderId()));
    stream.waitUntilCaughtUp();

    assertThat(getStatus().restartCount()).isZero();
  }

  /** The lock holds the leader inside the transaction of a checkpoint that it has decided. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finishesDecidedCommitAfterLeaderIsLost(boolean isKilled) throws Exception {
    startJob(stream.createRequest());
    List<String> leaderIds = List.of(cluster.getLeaderId());
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLE " + stream.getName() + " IN EXCLUSIVE MODE");
      waitForCause("sinks");
      cluster.destroyNodes(List.of(getStatus().workerIds().getFirst()));
      if (isKilled) {
        cluster.killNodes(leaderIds);
      } else {
        cluster.pauseNodes(leaderIds);
      }
    }

    stream.waitUntilCaughtUp();
    cluster.resumeNodes(leaderIds);
    stream.waitUntilCaughtUp();

    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void outlastsOutagesOfSinkSourceAndStorage() throws Exception {
    startJob(stream.createRequest());

    postgres.kill();
    waitForCause("sinks");
    Thread.sleep(FaultDurations.OUTAGE);
    postgres.restart();
    stream.waitUntilCaughtUp();
    kafka.kill();
    long checkpointId = getStatus().checkpointId();
    Thread.sleep(FaultDurations.OUTAGE);
    stream.waitUntil(() -> getStatus().checkpointId() > checkpointId + 2);
    kafka.restart();
    stream.waitUntilCaughtUp();
    assertThat(getStatus().restartCount()).isZero();
    minio.kill();
    Thread.sleep(FaultDurations.OUTAGE);
    minio.restart();
    stream.waitUntilCaughtUp();

    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void keepsCommittingSmallStateWithoutStorage() throws Exception {
    stream.setCheckpointInterval(Duration.ofMillis(100));
    // The state of COUNT(DISTINCT) would grow. Each id that ends in 8 occurs twice in a row.
    startJob(
        stream.createRequest(
            """
        INSERT INTO totals SELECT p, MOD(id, 7), COUNT(*), SUM(id), COUNT(*) - COUNT(*) FILTER (WHERE MOD(id, 10) = 8) / 2
        FROM events GROUP BY p, MOD(id, 7)
        """));

    minio.kill();
    try {
      long checkpointId = getStatus().checkpointId();
      // More checkpoints than a task may have pending uploads.
      stream.waitUntil(() -> getStatus().checkpointId() > checkpointId + 170);
      assertThat(getStatus().restartCount()).isZero();
    } finally {
      minio.restart();
    }

    cluster.destroyNodes(getStatus().workerIds().subList(0, 1));
    stream.waitUntilCaughtUp();
    stream.waitUntilCaughtUp();
  }

  @Test
  void commitsOtherPartitionsWhileOneIsStalled() throws Exception {
    stream.setStalled(0, true);
    startJob(stream.createRequest());

    long startNanos = System.nanoTime();
    do {
      stream.waitUntilCaughtUp();
    } while (System.nanoTime() - startNanos < FaultDurations.STALL.toNanos());
    stream.waitUntilCaughtUp();
    stream.setStalled(0, false);
    stream.waitUntilCaughtUp();

    assertThat(getStatus().restartCount()).isZero();
  }

  /**
   * The join compares each event with every number, so the job falls further and further behind.
   */
  @Test
  void keepsCommittingBehindSlowOperator() throws Exception {
    jobId =
        client.submitJob(
            stream.createRequest(
                """
                CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '50000');
                CREATE VIEW exchanged AS SELECT * FROM events WHERE p < 2 UNION ALL SELECT * FROM events WHERE p >= 2;
                CREATE VIEW slow AS SELECT p, id FROM exchanged JOIN numbers AS n (x) ON MOD(id + x, 50000) = 0;
                INSERT INTO totals
                """
                    + PrefixCheckedStream.TOTALS_QUERY.formatted("slow")));

    long startNanos = System.nanoTime();
    for (int commitCount = 0;
        commitCount < 3 || System.nanoTime() - startNanos < FaultDurations.STALL.toNanos();
        commitCount++) {
      long visibleCount = stream.getVisibleCount();
      stream.waitUntil(() -> stream.getVisibleCount() > visibleCount);
    }

    assertThat(getStatus().restartCount()).isZero();
  }

  @Test
  void resumesStoppedJobAtOtherParallelismsAndAfterCompatibleEdit() throws Exception {
    startJob(stream.createRequest());
    stopJob();

    assertThatThrownBy(() -> client.submitJob(stream.createRequest())).hasMessageContaining(jobId);
    SubmitJobRequest incompatible =
        stream.createRequest(
            "INSERT INTO totals SELECT p, MOD(id, 7), COUNT(*), MAX(id), 0 FROM events GROUP BY p, MOD(id, 7)");
    assertThatThrownBy(() -> client.submitJob(incompatible.withResumeJobId(jobId)))
        .hasMessageContaining("has no state for it");

    startJob(
        stream
            .createRequest()
            .withOptions(Map.of("parallelism.default", "1"))
            .withResumeJobId(jobId));
    assertThat(getStatus().parallelism()).isEqualTo(1);
    stopJob();
    startJob(
        stream
            .createRequest(
                "INSERT INTO totals "
                    + PrefixCheckedStream.TOTALS_QUERY.formatted("events WHERE id >= 0"))
            .withOptions(Map.of("parallelism.default", "5"))
            .withResumeJobId(jobId));
    assertThat(getStatus().parallelism()).isEqualTo(5);
  }

  @ParameterizedTest
  @CsvSource({"jdbc", "delta"})
  void resumesWithTheBoundedRowsThatItsStateWasJoinedWith(String connector) throws Exception {
    String table =
        "CREATE TABLE lanes (lane INT) WITH ('connector' = '%s', %s);"
            .formatted(
                connector,
                connector.equals("delta")
                    ? "'path' = '%s'".formatted(directory.resolve("lanes"))
                    : "'url' = '%s', 'table-name' = 'lanes', 'username' = '%s', 'password' = '%s'"
                        .formatted(
                            postgres.getJdbcUrl(),
                            PostgresServer.USERNAME,
                            PostgresServer.PASSWORD));
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS lanes (lane int)");
    }
    String insertLanes = table + "INSERT INTO lanes SELECT * FROM UNNEST(SEQUENCE(0, 99))";
    String script =
        table
            + """
            SET 'stream.snapshot-tables' = 'lanes';
            SET 'stream.snapshot-tables.on-change' = 'fail-on-drop';
            INSERT INTO totals SELECT p, g, SUM(n), SUM(total), SUM(d)
            FROM (%s) t(p, g, n, total, d) JOIN lanes ON p = lane GROUP BY p, g"""
                .formatted(PrefixCheckedStream.TOTALS_QUERY.formatted("events"));
    cluster.getRunner().runJob(SubmitJobRequest.forScript(insertLanes));
    startJob(stream.createRequest(script));

    for (int resumeCount = 0; resumeCount < 2; resumeCount++) {
      stopJob();
      // A job that read the duplicate rows would count each further event twice.
      cluster.getRunner().runJob(SubmitJobRequest.forScript(insertLanes));
      startJob(stream.createRequest(script).withResumeJobId(jobId));
    }
  }

  @Test
  void resumesWithFormerColumnTypesOfJoinedPostgresTable() throws Exception {
    String script =
        """
        CREATE TABLE factors WITH ('connector' = 'jdbc', 'url' = '%s', 'table-name' = 'factors', 'username' = '%s', 'password' = '%s');
        SET 'stream.snapshot-tables' = 'factors';
        INSERT INTO totals %s"""
            .formatted(
                postgres.getJdbcUrl(),
                PostgresServer.USERNAME,
                PostgresServer.PASSWORD,
                PrefixCheckedStream.TOTALS_QUERY.formatted("events JOIN factors ON p = lane"));
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE factors AS SELECT generate_series(0, 99) AS lane");
      startJob(stream.createRequest(script));
      stopJob();
      statement.execute("ALTER TABLE factors ALTER lane TYPE bigint");
    }

    startJob(stream.createRequest(script).withResumeJobId(jobId));

    stream.waitUntilCaughtUp();
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
  }

  @Test
  void restoresFromStorageWhenAllLocalStateFilesAreCorrupt() throws Exception {
    startJob(stream.createRequest());
    List<String> workerIds = getStatus().workerIds();
    List<String> damagedIds = List.of(workerIds.getFirst());

    cluster.pauseNodes(damagedIds);
    try (Stream<Path> paths =
        Files.walk(cluster.getLocalCluster().getProcess(workerIds.getFirst()).getDataDirectory())) {
      List<Path> stateFiles = paths.filter(path -> path.toString().endsWith(".state")).toList();
      assertThat(stateFiles).isNotEmpty();
      for (Path file : stateFiles) {
        byte[] content = Files.readAllBytes(file);
        Arrays.fill(content, content.length * 3 / 4, content.length, (byte) 1);
        Files.write(file, content, StandardOpenOption.WRITE);
      }
    } finally {
      cluster.resumeNodes(damagedIds);
    }
    // The restart makes the surviving worker read its copies.
    cluster.killNodes(List.of(workerIds.getLast()));

    stream.waitUntilCaughtUp();
  }

  @Test
  void failsOnMalformedRecordAndResumesWithDeadLetterTable() throws Exception {
    startJob(stream.createRequest());
    long offset = stream.appendRecord(2, "{\"p\": 2, \"id\": ");

    JobStatus failed = client.waitForJob(jobId, _ -> {});
    assertThat(failed.state()).isEqualTo(JobState.FAILED);
    assertThat(failed.error().message()).contains(stream.getName(), "offset " + offset);

    String table =
        "CREATE TABLE rejects WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("rejects"));
    startJob(
        stream
            .createRequest(
                table
                    + "INSERT INTO totals "
                    + PrefixCheckedStream.TOTALS_QUERY.formatted("events"))
            .withOptions(Map.of("stream.dead-letter-table", "rejects"))
            .withResumeJobId(jobId));
    assertThat(getStatus().deadLetterCount()).isEqualTo(1);
    stopJob();

    assertThat(
            cluster.getRunner().runQuery(table + "SELECT source_table, source_offset FROM rejects"))
        .containsExactly(List.of("events", String.valueOf(offset)));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void billsFromDirectoryToDeltaThroughWorkerAndLeaderKills(boolean isDeduplicated)
      throws Exception {
    FileBillingEndpoints endpoints =
        new FileBillingEndpoints(
            cluster.getRunner(), directory.resolve("billing-" + isDeduplicated)) {
          @Override
          public boolean isDeduplicated() {
            return isDeduplicated;
          }

          @Override
          public SubmitJobRequest createRequest(Duration checkpointInterval) {
            SubmitJobRequest request = super.createRequest(checkpointInterval);
            String events = isDeduplicated ? "(SELECT DISTINCT * FROM scan_events)" : "scan_events";
            return SubmitJobRequest.forScript(
                    request.script().replace("FROM scan_events", "FROM " + events))
                .withOptions(request.options());
          }
        };
    try (BillingStream billing =
        BillingStream.start(client, endpoints, Duration.ofMillis(500), 20_000, 1)) {
      jobId = billing.getJobId();
      cluster.destroyNodes(List.of(getStatus().workerIds().getFirst()));
      billing.waitUntilVisible(billing.getAppendedEventCount());
      cluster.killNodes(List.of(cluster.getLeaderId()));
      billing.waitUntilVisible(billing.getAppendedEventCount() + 1);

      billing.finishAndVerify();
    }
  }

  @Test
  void copiesEachEventToKafkaOnceThroughWorkerAndLeaderKills() throws Exception {
    String topic = stream.getName() + "_copy";
    kafka.createTopic(topic, 2);
    String table =
        "CREATE TABLE copies (p INT, id BIGINT) WITH ('connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s', 'format' = 'json'%s);";
    startJob(
        stream.createRequest(
            table.formatted(topic, kafka.getBootstrapServers(), "")
                + "INSERT INTO copies SELECT * FROM events; INSERT INTO totals "
                + PrefixCheckedStream.TOTALS_QUERY.formatted("events")));

    cluster.destroyNodes(List.of(getStatus().workerIds().getFirst()));
    stream.waitUntilCaughtUp();
    cluster.killNodes(List.of(cluster.getLeaderId()));
    stream.waitUntilCaughtUp();
    stopJob();

    String boundedTable =
        table.formatted(
            topic,
            kafka.getBootstrapServers(),
            ", 'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset'");
    List<List<String>> totals =
        cluster
            .getRunner()
            .runQuery(
                boundedTable
                    + PrefixCheckedStream.TOTALS_QUERY.formatted("copies")
                    + " ORDER BY 1, 2");
    assertThat(totals.toString()).isEqualTo(stream.describeTotals());
  }

  @Test
  void appendsEachClosedWindowOnceThroughWorkerKill() throws Exception {
    Path events = Files.createDirectories(directory.resolve("timed-events"));
    String table =
        "CREATE TABLE counts (minute_of_hour BIGINT, n BIGINT) WITH ('connector' = 'delta', 'path' = '%s');"
            .formatted(directory.resolve("counts"));
    jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                table
                    + """
                    SET 'execution.checkpointing.interval' = '200 ms';
                    CREATE TABLE events (t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '1' MINUTE) WITH (
                      'connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '50 ms');
                    INSERT INTO counts SELECT EXTRACT(MINUTE FROM window_start), COUNT(*)
                    FROM TABLE(TUMBLE(TABLE events, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY window_start
                    """
                        .formatted(events)));

    for (int minute = 1; minute <= 6; minute++) {
      Files.writeString(
          events.resolve(minute + ".json"),
          "{\"t\":\"2021-01-04 10:0%d:00\"}\n{\"t\":\"2021-01-04 10:0%d:30\"}\n"
              .formatted(minute, minute - 1));
      long eventCount = 2L * minute;
      stream.waitUntil(() -> getStatus().eventCount() == eventCount);
      if (minute == 3) {
        cluster.destroyNodes(List.of(getStatus().workerIds().getFirst()));
      }
    }
    long checkpointId = getStatus().checkpointId();
    stream.waitUntil(() -> getStatus().checkpointId() > checkpointId + 5);

    assertThat(cluster.getRunner().runQuery(table + "SELECT * FROM counts ORDER BY 1"))
        .hasToString("[[0, 1], [1, 2], [2, 2], [3, 2], [4, 2]]");
  }

  private void startJob(SubmitJobRequest request) throws InterruptedException {
    jobId = client.submitJob(request);
    stream.waitUntilCaughtUp();
  }

  private void stopJob() {
    client.stopJob(jobId);
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
  }

  private void waitForCause(String word) throws InterruptedException {
    stream.waitUntil(
        () -> client.getJob(jobId).waitCauses().stream().anyMatch(cause -> cause.contains(word)));
  }

  private StreamStatus getStatus() {
    return client.getJob(jobId).stream();
  }
}
