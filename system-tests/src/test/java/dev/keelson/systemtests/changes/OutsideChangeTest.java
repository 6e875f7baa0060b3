package dev.keelson.systemtests.changes;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.connectors.jdbc.metadata.SqlSession;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Other clients change the table that a running stream job joins, or the one that it writes. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class OutsideChangeTest {
  private static final Map<String, String> RELOAD = Map.of("stream.resume.reload-tables", "true");

  enum Store {
    POSTGRES,
    DELTA,
    FILES,
    KAFKA,
    KEYED_KAFKA
  }

  private Path directory;
  private KafkaServer kafka;
  private PostgresServer postgres;
  private ProcessCluster cluster;
  private KeelsonClient client;
  // The schema, topic and subdirectory of the current test.
  private String testName;

  @BeforeAll
  void startServers(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporaryDirectory)
      throws Exception {
    directory = temporaryDirectory;
    kafka = KafkaServer.start();
    postgres = PostgresServer.start();
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 2).withWorkerSize(4, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of(KafkaBillingEndpoints.PASSWORD_VARIABLE, PostgresServer.PASSWORD));
    client = cluster.getClient();
  }

  @AfterAll
  void stopServers() throws Exception {
    try (KafkaServer _ = kafka;
        PostgresServer _ = postgres) {
      cluster.close();
    }
  }

  @BeforeEach
  void createTables() throws IOException {
    testName = "t" + UUID.randomUUID().toString().replace("-", "");
    Files.createDirectories(resolvePath("events"));
    kafka.createTopic(testName, 1);
    executeSql(
        "CREATE SCHEMA %s; CREATE TABLE %s.rates (depot int PRIMARY KEY, rate int); CREATE TABLE %s.bills (depot int PRIMARY KEY, cents bigint)");
  }

  @AfterEach
  void cancelJobs() {
    client.listJobs().stream()
        .filter(job -> !job.state().isTerminal())
        .forEach(job -> client.cancelJob(job.id()));
  }

  @ParameterizedTest
  @EnumSource
  void billsTheEventsOfAnAddedRowAfterAnExplicitReload(Store store) throws Exception {
    String script =
        declareRates(store)
            + createScript(
                "", "SELECT depot, SUM(rate) FROM events JOIN rates USING (depot) GROUP BY depot");
    setRate(store, 1, 100);
    String jobId = submitJob(script, null, Map.of());
    writeEvents(9, 1);
    waitForBills("1:100");

    setRate(store, 2, 500);
    writeEvents(2, 2, 2);
    assertFailure(jobId, "no match in the tables [rates]");
    jobId = submitJob(script, jobId, Map.of());
    assertFailure(jobId, "would mix two versions");
    jobId = submitJob(script, jobId, Map.of());
    assertFailure(jobId, "would mix two versions");
    submitJob(script, jobId, RELOAD);

    waitForBills("1:100", "2:1500");
  }

  @ParameterizedTest
  @EnumSource
  void resumeRetainsATableThatIsLeftJoinedWithUpdatedRows(Store store) throws Exception {
    String script =
        declareRates(store)
            + createScript(
                "",
                """
        SELECT depot, n * rate FROM (SELECT depot, COUNT(*) AS n FROM events GROUP BY depot)
        LEFT JOIN (SELECT depot, MAX(rate) AS rate FROM rates GROUP BY depot) USING (depot)""");
    setRate(store, 1, 10);
    String jobId = submitJob(script, null, Map.of());
    writeEvents(1);
    waitForBills("1:10");
    stopJob(jobId);

    setRate(store, 1, 700);
    jobId = submitJob(script, jobId, Map.of());
    writeEvents(1);
    assertFailure(jobId, "is joined with");
    waitForBills("1:10");
    jobId = submitJob(script, jobId, Map.of("stream.snapshot-tables.on-change", "fail-on-drop"));
    waitForBills("1:20");

    stopJob(jobId);
    submitJob(script, jobId, RELOAD);
    writeEvents(1);
    waitForBills("1:2100");
  }

  @Test
  void reportsAnEditedSinkAndStopsAtTheNextCommit() throws Exception {
    String query = "SELECT depot, COUNT(*) FROM events GROUP BY depot";
    String jobId = submitJob(createScript("", query), null, Map.of());
    writeEvents(1, 2);
    waitForBills("1:1", "2:1");

    executeSql("DELETE FROM %s.bills WHERE depot = 2");
    Conditions.waitUntil("a warning", () -> !client.getJob(jobId).warnings().isEmpty());
    assertThat(client.getJob(jobId).warnings().getFirst()).contains("bills", "1 too low");
    writeEvents(1);
    assertFailure(jobId, "'sink.outside-changes' = 'allow'");
    submitJob(createScript(", 'sink.outside-changes' = 'allow'", query), jobId, Map.of());

    waitForBills("1:2");
  }

  private String createScript(String sinkOptions, String query) {
    return """
        SET 'execution.checkpointing.interval' = '300 ms'; SET 'parallelism.default' = '2';
        CREATE TABLE events (depot INT) WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'source.monitor-interval' = '50 ms');
        CREATE TABLE bills (depot INT, cents BIGINT, PRIMARY KEY (depot) NOT ENFORCED) WITH (%s%s);
        INSERT INTO bills %s
        """
        .formatted(resolvePath("events"), formatJdbcOptions("bills"), sinkOptions, query);
  }

  private String declareRates(Store store) {
    return "SET 'stream.snapshot-tables' = 'rates';" + declareRateTable(store);
  }

  private String declareRateTable(Store store) {
    String options =
        switch (store) {
          case POSTGRES -> formatJdbcOptions("rates");
          case DELTA -> "'connector' = 'delta', 'path' = '%s'".formatted(resolvePath("rates"));
          case FILES ->
              "'connector' = 'filesystem', 'format' = 'json', 'path' = '%s'"
                  .formatted(resolvePath("rates"));
          case KAFKA, KEYED_KAFKA ->
              "'connector' = 'kafka', 'topic' = '%s', 'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = 'latest-offset'"
                  .formatted(testName, kafka.getBootstrapServers());
        };
    return "CREATE TABLE rates (depot INT, rate INT %s) WITH (%s);"
        .formatted(store == Store.KEYED_KAFKA ? ", PRIMARY KEY (depot) NOT ENFORCED" : "", options);
  }

  private String formatJdbcOptions(String tableName) {
    return "'connector' = 'jdbc', 'url' = '%s', 'table-name' = '%s.%s', 'username' = '%s', 'password' = '${env:%s}'"
        .formatted(
            postgres.getJdbcUrl(),
            testName,
            tableName,
            PostgresServer.USERNAME,
            KafkaBillingEndpoints.PASSWORD_VARIABLE);
  }

  /** A store without a key also keeps the depot's earlier rate. */
  private void setRate(Store store, int depot, int rate) throws Exception {
    String json = "{\"depot\":%d,\"rate\":%d}".formatted(depot, rate);
    String values = " VALUES (%d, %d)".formatted(depot, rate);
    switch (store) {
      case POSTGRES ->
          executeSql(
              "INSERT INTO %s.rates"
                  + values
                  + " ON CONFLICT (depot) DO UPDATE SET rate = EXCLUDED.rate");
      case DELTA ->
          waitForState(
              submitJob(declareRateTable(store) + "INSERT INTO rates" + values, null, Map.of()),
              JobState.SUCCEEDED);
      case FILES ->
          Files.writeString(
              Files.createDirectories(resolvePath("rates")).resolve(rate + ".json"), json);
      case KAFKA, KEYED_KAFKA -> {
        try (KafkaProducer<String, String> producer =
            new KafkaProducer<>(
                Map.of("bootstrap.servers", kafka.getBootstrapServers()),
                new StringSerializer(),
                new StringSerializer())) {
          producer.send(new ProducerRecord<>(testName, Integer.toString(depot), json)).get();
        }
      }
    }
  }

  private void writeEvents(int... depots) throws IOException {
    StringBuilder lines = new StringBuilder();
    for (int depot : depots) {
      lines.append("{\"id\":\"%s\",\"depot\":%d}\n".formatted(UUID.randomUUID(), depot));
    }
    Files.move(
        Files.writeString(resolvePath("staged"), lines),
        resolvePath("events").resolve(UUID.randomUUID() + ".json"));
  }

  private String submitJob(
      String script, @Nullable String resumedJobId, Map<String, String> options) {
    return client.submitJob(
        SubmitJobRequest.forScript(script).withResumeJobId(resumedJobId).withOptions(options));
  }

  private void stopJob(String jobId) {
    client.stopJob(jobId);
    waitForState(jobId, JobState.STOPPED);
  }

  private void assertFailure(String jobId, String expectedMessage) {
    waitForState(jobId, JobState.FAILED);
    assertThat(String.valueOf(client.getJob(jobId).error())).contains(expectedMessage);
  }

  private void waitForState(String jobId, JobState expectedState) {
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(expectedState);
  }

  private void waitForBills(String... expectedBills) throws InterruptedException {
    Conditions.waitUntil(
        "the bills " + List.of(expectedBills),
        () ->
            executeSql("SELECT concat(depot, ':', cents) FROM %s.bills ORDER BY 1").stream()
                .map(List::getFirst)
                .toList()
                .equals(List.of(expectedBills)));
  }

  /** Replaces {@code %s} in {@code template} with the test's schema. */
  private List<List<String>> executeSql(String template) {
    try (Connection connection = postgres.openConnection()) {
      return new SqlSession(connection).execute(template.replace("%s", testName));
    } catch (SQLException e) {
      throw new IllegalStateException(e);
    }
  }

  private Path resolvePath(String name) {
    return directory.resolve(testName).resolve(name);
  }
}
