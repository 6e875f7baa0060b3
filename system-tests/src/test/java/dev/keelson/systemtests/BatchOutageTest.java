package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A service is down while a batch job reads or commits. The job reads S3 and Kafka, and writes S3,
 * Kafka and PostgreSQL.
 */
@Timeout(300)
class BatchOutageTest extends ServiceClusterFixture {
  private static final int ROW_COUNT = 200_000;
  private static final String DELTA_TABLE =
      "CREATE TABLE %s (id BIGINT) WITH ('connector' = 'delta', 'path' = 's3://%s/%s');";
  private static final List<String> WORKER_IDS = List.of("worker-1", "worker-2");

  enum Service {
    STORAGE,
    KAFKA,
    POSTGRES
  }

  private String inputTables;
  // Of the Delta table, the topic and the PostgreSQL table that the current test writes.
  private String name;
  private boolean readsDeltaOutput;

  BatchOutageTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @BeforeAll
  void writeInputs() {
    kafka.createTopic("input", 4);
    inputTables =
        declareKafkaTable("kafka_input", "input")
            + DELTA_TABLE.formatted("delta_input", MinioServer.BUCKET, "input");
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                inputTables
                    + """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
        INSERT INTO kafka_input SELECT id FROM numbers; INSERT INTO delta_input SELECT id FROM numbers
        """
                        .formatted(ROW_COUNT)));
  }

  @BeforeEach
  void chooseOutputName() {
    readsDeltaOutput = false;
    name = "output_" + UUID.randomUUID().toString().replace("-", "");
  }

  @ParameterizedTest
  @EnumSource(names = {"STORAGE", "KAFKA"})
  void tasksOutlastAnOutage(Service service) throws Exception {
    cluster.pauseNodes(WORKER_IDS);
    String jobId = submitJob();

    stopService(service);
    cluster.resumeNodes(WORKER_IDS);
    restartServiceAfterOutage(service, jobId);

    assertOutputsHoldInputOnce(jobId);
  }

  /** The service goes down after the decision, and before its table is published. */
  @ParameterizedTest
  @EnumSource
  void commitOutlastsAnOutage(Service service) throws Exception {
    if (service == Service.POSTGRES) {
      makeJobReadItsDeltaOutput();
    }
    Breakpoint publication = storage.addBreakpoint(name + "/_delta_log/0", Phase.BEFORE_WRITE);
    String jobId = submitJob();
    publication.waitUntilReached();
    assertPublicationOrder();

    stopService(service);
    publication.dropConnection();
    restartServiceAfterOutage(service, jobId);

    assertOutputsHoldInputOnce(jobId);
  }

  /** A row's first insertion is the verification, and its second one the publication. */
  @Test
  void commitOutlastsAnOutageOfItsFirstTable() throws Exception {
    String jobId;
    try (Connection connection = postgres.openConnection()) {
      SqlSession session = new SqlSession(connection);
      session.execute(
          """
          SELECT pg_advisory_lock(1); CREATE TABLE %1$s (id BIGINT); CREATE SEQUENCE insertions;
          CREATE FUNCTION block() RETURNS trigger LANGUAGE plpgsql SET lock_timeout = 0 AS $$ BEGIN
            IF nextval('insertions') > 1 THEN PERFORM pg_advisory_xact_lock_shared(1); END IF; RETURN NEW; END $$;
          CREATE TRIGGER block BEFORE INSERT ON %1$s FOR EACH ROW WHEN (NEW.id = 0) EXECUTE FUNCTION block()
          """
              .formatted(name));
      jobId = submitJob();
      while (session.execute("SELECT FROM pg_locks WHERE objid = 1 AND NOT granted").isEmpty()) {
        Thread.sleep(20);
      }
      assertThat(client.getJob(jobId).state()).isEqualTo(JobState.COMMITTING);
      stopService(Service.POSTGRES);
    }

    restartServiceAfterOutage(Service.POSTGRES, jobId);

    assertOutputsHoldInputOnce(jobId);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kafka_output", "postgres_output"})
  void readerWaitsForACommitThatHasChangedAnotherTable(String table) throws Exception {
    if (table.equals("postgres_output")) {
      makeJobReadItsDeltaOutput();
    }
    Breakpoint publication = storage.addBreakpoint(name + "/_delta_log/0", Phase.AFTER_WRITE);
    String jobId = submitJob();
    publication.waitUntilReached();
    assertPublicationOrder();

    CompletableFuture<List<List<String>>> read =
        CompletableFuture.supplyAsync(
            () ->
                cluster
                    .getRunner()
                    .runQuery(declareOutputTables() + "SELECT COUNT(*) FROM " + table));
    runHealthyJobs(Duration.ofSeconds(2));
    publication.forwardRequest();

    assertThat(read.get()).containsExactly(List.of(String.valueOf(ROW_COUNT)));
    assertOutputsHoldInputOnce(jobId);
  }

  /** A table that the job reads is published before PostgreSQL. This one is empty. */
  private void makeJobReadItsDeltaOutput() {
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                DELTA_TABLE.formatted("delta_output", MinioServer.BUCKET, name)
                    + "INSERT INTO delta_output SELECT 1 WHERE FALSE"));
    readsDeltaOutput = true;
  }

  private void assertPublicationOrder() throws SQLException {
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery("SELECT FROM %s LIMIT 1".formatted(name))) {
      assertThat(rows.next())
          .as("PostgreSQL is published before Delta")
          .isEqualTo(!readsDeltaOutput);
    }
  }

  private String submitJob() throws SQLException {
    kafka.createTopic(name, 2);
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute("CREATE TABLE IF NOT EXISTS %s (id BIGINT)".formatted(name));
    }
    return client.submitJob(
        SubmitJobRequest.forScript(
            inputTables
                + declareOutputTables()
                + """
        CREATE VIEW matches AS SELECT id FROM delta_input JOIN kafka_input USING (id);
        INSERT INTO delta_output SELECT id FROM matches %s;
        INSERT INTO kafka_output SELECT id FROM matches;
        INSERT INTO postgres_output SELECT id FROM matches
        """
                    .formatted(readsDeltaOutput ? "UNION ALL SELECT id FROM delta_output" : "")));
  }

  private void stopService(Service service) throws IOException {
    switch (service) {
      case STORAGE -> minio.kill();
      case KAFKA -> kafka.kill();
      case POSTGRES -> postgres.kill();
    }
  }

  private void restartServiceAfterOutage(Service service, String jobId) throws Exception {
    try {
      runHealthyJobs(FaultDurations.OUTAGE);
      assertThat(client.getJob(jobId).state()).isIn(JobState.RUNNING, JobState.COMMITTING);
    } finally {
      switch (service) {
        case STORAGE -> minio.restart();
        case KAFKA -> kafka.restart();
        case POSTGRES -> postgres.restart();
      }
    }
  }

  private void runHealthyJobs(Duration duration) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos < duration.toNanos()) {
      assertThat(
              cluster
                  .getRunner()
                  .runQuery(
                      "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '100000'); SELECT COUNT(DISTINCT id % 1000) FROM numbers"))
          .containsExactly(List.of("1000"));
      Thread.sleep(200);
    }
  }

  private void assertOutputsHoldInputOnce(String jobId) throws SQLException {
    assertThat(client.waitForJob(jobId, _ -> {}).error()).isNull();
    String query = "SELECT COUNT(*), COUNT(DISTINCT id) FROM ";
    List<String> expectedRow = List.of(String.valueOf(ROW_COUNT), String.valueOf(ROW_COUNT));
    for (String table : List.of("delta_output", "kafka_output")) {
      assertThat(cluster.getRunner().runQuery(declareOutputTables() + query + table))
          .as(table)
          .containsExactly(expectedRow);
    }
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query + name)) {
      rows.next();
      assertThat(List.of(rows.getString(1), rows.getString(2))).isEqualTo(expectedRow);
    }
  }

  private String declareOutputTables() {
    return DELTA_TABLE.formatted("delta_output", MinioServer.BUCKET, name)
        + declareKafkaTable("kafka_output", name)
        +
"""
        CREATE TABLE postgres_output (id BIGINT) WITH (
          'connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s', 'username' = '%s', 'password' = '${env:%s}');
"""
            .formatted(
                postgres.getJdbcUrl(),
                name,
                PostgresServer.USERNAME,
                KafkaBillingEndpoints.PASSWORD_VARIABLE);
  }

  private String declareKafkaTable(String tableName, String topic) {
    return """
      CREATE TABLE %s (id BIGINT) WITH ('connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s',
        'format' = 'json', 'scan.startup.mode' = 'earliest-offset', 'scan.bounded.mode' = 'latest-offset');
      """
        .formatted(tableName, topic, kafka.getBootstrapServers());
  }
}
