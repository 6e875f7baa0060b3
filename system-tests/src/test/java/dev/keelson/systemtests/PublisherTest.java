package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Publishers that fail, sinks that are down, rows that sinks reject, and commits of many tasks. */
@Timeout(180)
class PublisherTest extends ServiceClusterFixture {
  private static final Pattern PUBLISHER_ID = Pattern.compile("is slow: worker (\\S+)");

  private int testCount;
  private String name;
  private String deadLetterOptions;
  private int eventCount;

  PublisherTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @BeforeEach
  void createTable() throws Exception {
    name = "items_" + ++testCount;
    deadLetterOptions =
        "'connector' = 'delta', 'path' = 's3://%s/%s'".formatted(MinioServer.BUCKET, name);
    eventCount = 0;
    Files.createDirectory(directory.resolve(name));
    executeSql("CREATE TABLE %s (depot varchar(3))");
  }

  @Test
  void resumedJobPublishesARejectedCheckpointOnceTheTableIsRepaired() throws Exception {
    String jobId = runUntilRejection();
    JobStatus unrepaired = waitForJob(submitStream(Map.of(), jobId));
    assertThat(unrepaired.error().code()).isEqualTo("ROW_REJECTED");

    executeSql("ALTER TABLE %s ALTER depot TYPE text");
    appendEvents("OSL");
    submitStream(Map.of(), unrepaired.id());

    waitForDepots("AMS,BER,HAMBURG,OSL");
  }

  @Test
  void resumedJobSkipsAndRecordsRejectedRowsOnRequest() throws Exception {
    try (IsolationMonitor _ = startIsolationMonitor();
        ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      String jobId = runUntilRejection();

      String resumedJobId = submitStream(Map.of("stream.rejected-rows", "skip"), jobId);

      waitForDepots("AMS,BER");
      String directoryUri = "s3://%s/cluster/skipped-rows/%s".formatted(MinioServer.BUCKET, jobId);
      waitUntil(
          "the job's log names the file",
          () -> client.getJobLog(resumedJobId).toString().contains(directoryUri));
      assertThat(store.listObjects(directoryUri))
          .map(file -> new String(store.readObject(file.uri()).orElseThrow(), UTF_8))
          .singleElement()
          .asString()
          .contains("HAMBURG")
          .hasLineCount(1);
    }
  }

  @ParameterizedTest
  @CsvSource({"true, BEFORE_WRITE", "false, BEFORE_WRITE", "false, AFTER_WRITE"})
  void rejectedRowIsOneDeadLetterAlthoughItsPublisherFails(
      boolean isPaused, StorageProxy.Phase phase) throws Exception {
    appendEvents("AMS");
    String jobId = submitStream(Map.of("stream.dead-letter-table", "dead_letters"), null);
    waitForDepots("AMS");
    waitUntil("a checkpoint is published", () -> client.getJob(jobId).stream().checkpointId() > 0);
    Breakpoint breakpoint = storage.addBreakpoint(name + "/_delta_log/0", phase);
    appendEvents("HAMBURG", "BER");
    breakpoint.waitUntilReached();
    waitUntil("the job names its publisher", () -> findPublisherId(jobId).isPresent());
    List<String> publisherIds = List.of(findPublisherId(jobId).orElseThrow());

    if (isPaused) {
      cluster.pauseNodes(publisherIds);
    } else {
      cluster.killNodes(publisherIds);
    }
    appendEvents("ROTTERDAM", "OSL");
    waitForDepots("AMS,BER,OSL");
    // A paused publisher repeats the request when it resumes.
    breakpoint.dropConnection();
    if (isPaused) {
      cluster.resumeNodes(publisherIds);
    }
    appendEvents("ZRH");

    waitForDepots("AMS,BER,OSL,ZRH");
    assertThat(
            cluster
                .getRunner()
                .runQuery(
                    declareDeadLetterTable()
                        + "SELECT source_table, COUNT(*), COUNT(DISTINCT record) FROM dead_letters GROUP BY 1"))
        .containsExactly(List.of("items", "2", "2"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"jdbc", "kafka"})
  void writesAndCountsDeadLettersInAnyConnector(String connector) throws Exception {
    String options =
        "'url' = '%s', 'table-name' = 'dead_%s', 'username' = '%s', 'password' = '%s'"
            .formatted(
                postgres.getJdbcUrl(), name, PostgresServer.USERNAME, PostgresServer.PASSWORD);
    if (connector.equals("kafka")) {
      kafka.createTopic(name, 1);
      options =
          "'topic' = '%s', 'properties.bootstrap.servers' = '%s'"
              .formatted(name, kafka.getBootstrapServers());
    }
    deadLetterOptions = "'connector' = '%s', %s".formatted(connector, options);
    // The second event is malformed, and its reason quotes U+0000.
    appendEvents("HAMBURG", "\", \"weight\": \"\\u0000", "AMS");

    String jobId = submitStream(Map.of("stream.dead-letter-table", "dead_letters"), null);

    waitForDepots("AMS");
    waitUntil(
        "both dead letters are counted",
        () -> client.getJob(jobId).stream().deadLetterCount() == 2);
    client.stopJob(jobId);
    assertThat(waitForJob(jobId).error()).isNull();
  }

  @Test
  void stopEndsAJobWhoseSinkIsDownAndItsSuccessorPublishesItsCheckpoints() throws Exception {
    appendEvents("AMS");
    String jobId = submitStream(Map.of(), null);
    waitForDepots("AMS");

    postgres.kill();
    try {
      appendEvents("BER");
      waitUntil("a checkpoint is decided", () -> client.getJob(jobId).stream().eventCount() == 2);
      client.stopJob(jobId);
      JobStatus job = waitForJob(jobId);
      assertThat(job.state()).isEqualTo(JobState.STOPPED);
      assertThat(job.error().message()).contains("--resume " + jobId);
    } finally {
      postgres.restart();
    }
    appendEvents("OSL");
    submitStream(Map.of(), jobId);

    waitForDepots("AMS,BER,OSL");
  }

  @Test
  void exportOfManyTasksSendsNoRowsToTheLeader() throws Exception {
    executeSql("ALTER TABLE %s ALTER depot TYPE text");
    try (IsolationMonitor _ = startIsolationMonitor();
        ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      JobStatus job =
          cluster
              .getRunner()
              .runJob(
                  SubmitJobRequest.forScript(
                      declareItems()
                          + """
          SET 'batch.shuffle.partitions' = '100';
          CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '200000');
          INSERT INTO items SELECT MD5(CAST(id AS VARCHAR)) FROM (SELECT DISTINCT id FROM numbers) t
          """));

      assertThat(queryValue("SELECT count(*) || ' ' || count(DISTINCT depot) FROM %s"))
          .isEqualTo("200000 200000");
      // A commit that is too large for the log's record would be here.
      assertThat(
              store.listObjects("s3://%s/cluster/log/%s".formatted(MinioServer.BUCKET, job.id())))
          .isEmpty();
    }
  }

  @Test
  void workerDeletesTheLocalStateOfAJobThatEndedWhileItWasUnregistered() throws Exception {
    try (PrefixCheckedStream stream = createStream()) {
      String jobId = startStreamJob(stream, Map.of("parallelism.default", "1"));
      List<String> formerWorkerIds = client.getJob(jobId).stream().workerIds().subList(0, 1);
      Path stateDirectory =
          directory.resolve(
              "cluster/nodes/%s/temporary/stream/%s".formatted(formerWorkerIds.getFirst(), jobId));
      client.drainWorker(formerWorkerIds.getFirst());
      waitUntil("the job has moved", () -> client.getJob(jobId).stream().restartCount() > 0);
      stream.waitUntilCaughtUp();
      cluster.pauseNodes(formerWorkerIds);
      cluster.killNodes(List.of("master-1"));
      cluster.getLocalCluster().restartNode("master-1");
      client.cancelJob(jobId);
      waitForJob(jobId);
      assertThat(stateDirectory).exists();

      cluster.resumeNodes(formerWorkerIds);

      waitUntil("the local state is deleted", () -> Files.notExists(stateDirectory));
      // Only a restart ends the drain.
      cluster.killNodes(formerWorkerIds);
    }
  }

  @Test
  void sweepsTheStagedFilesOfACommitWithManifests() throws Exception {
    Path outputDirectory = directory.resolve(name);
    String options =
        "WITH ('connector' = 'filesystem', 'path' = '%s/output', 'format' = 'parquet')"
            .formatted(outputDirectory);
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '400');
        CREATE TABLE items (depot BIGINT, id BIGINT) PARTITIONED BY (depot) %s;
        INSERT INTO items SELECT id, id FROM numbers
        """
                    .formatted(options)));

    waitUntil(
        "only the output remains",
        () -> List.of(outputDirectory.toFile().list()).equals(List.of("output")));
    assertThat(
            cluster
                .getRunner()
                .runQuery("CREATE TABLE items %s; SELECT COUNT(*) FROM items".formatted(options)))
        .containsExactly(List.of("400"));
  }

  private String runUntilRejection() throws Exception {
    appendEvents("AMS");
    String jobId = submitStream(Map.of(), null);
    waitForDepots("AMS");
    appendEvents("HAMBURG", "BER");
    JobStatus job = waitForJob(jobId);
    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.error().message()).contains("--resume " + jobId, "stream.rejected-rows=skip");
    waitForDepots("AMS");
    return jobId;
  }

  private Optional<String> findPublisherId(String jobId) {
    return PUBLISHER_ID
        .matcher(client.getJob(jobId).waitCauses().toString())
        .results()
        .map(match -> match.group(1))
        .findFirst();
  }

  private String submitStream(Map<String, String> options, String resumedJobId) {
    String script =
        declareItems()
            + declareDeadLetterTable()
            + """
        SET 'execution.checkpointing.interval' = '200 ms';
        CREATE TABLE events (depot VARCHAR, weight INT) WITH (
          'connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'source.monitor-interval' = '50 ms');
        INSERT INTO items SELECT depot FROM events WHERE weight IS NULL
        """
                .formatted(directory.resolve(name));
    return client.submitJob(
        SubmitJobRequest.forScript(script).withOptions(options).withResumeJobId(resumedJobId));
  }

  private String declareItems() {
    return "CREATE TABLE items (depot VARCHAR) WITH ('connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s', 'username' = '%s', 'password' = '%s');"
        .formatted(postgres.getJdbcUrl(), name, PostgresServer.USERNAME, PostgresServer.PASSWORD);
  }

  private String declareDeadLetterTable() {
    return "CREATE TABLE dead_letters WITH (%s);".formatted(deadLetterOptions);
  }

  private void appendEvents(String... depots) throws IOException {
    Path file =
        Files.write(
            directory.resolve("events.tmp"),
            Stream.of(depots).map("{\"depot\": \"%s\"}"::formatted).toList());
    Files.move(
        file,
        directory.resolve(name).resolve(eventCount + ".json"),
        StandardCopyOption.ATOMIC_MOVE);
    eventCount += depots.length;
  }

  private JobStatus waitForJob(String jobId) {
    return client.waitForJob(jobId, _ -> {});
  }

  private void waitForDepots(String expected) throws InterruptedException {
    waitUntil(
        "the table holds " + expected,
        () -> expected.equals(queryValue("SELECT string_agg(depot, ',' ORDER BY depot) FROM %s")));
  }

  private String queryValue(String queryFormat) {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(queryFormat.formatted(name))) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    } catch (SQLException e) {
      throw new AssertionError(e);
    }
  }

  private void executeSql(String statementFormat) throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(statementFormat.formatted(name));
    }
  }
}
