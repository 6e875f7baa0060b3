package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.testservices.KafkaServer;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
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
 * A materialized view is never filled again from less input than it has covered, unless a statement
 * asks for that. If it is no longer maintained, a failed job shows why.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
class ViewMaintenanceTest {
  private static final String QUERY = " AS SELECT SUM(cents) AS cents FROM charges";
  private static final String ON_DEMAND_VIEW = "CREATE OR REPLACE MATERIALIZED VIEW totals" + QUERY;
  private static final String FRESH_VIEW =
      "CREATE OR REPLACE MATERIALIZED VIEW totals WITH ('freshness' = '200 ms')" + QUERY;
  private static final String REFRESH = "REFRESH MATERIALIZED VIEW totals";
  private static final String DOUBLED_CHARGES =
      "CREATE OR REPLACE VIEW charges AS SELECT 2 * cents AS cents FROM scans";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static TestCluster cluster;
  private static int schemaCount;

  private final String schemaName = "s" + ++schemaCount;
  private final Path inputDirectory = directory.resolve(schemaName);

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory);
  }

  @BeforeEach
  void createSchema() throws IOException {
    Files.createDirectory(inputDirectory);
    writeEvent("100");
    cluster.runJob("CREATE SCHEMA " + schemaName);
    cluster.runJob(
        """
        USE %s;
        CREATE TABLE scans (cents BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '50 ms');
        CREATE VIEW charges AS TABLE scans"""
            .formatted(schemaName, inputDirectory));
  }

  /** This also drops the dead-letter tables that the jobs of the views write. */
  @AfterEach
  void dropSchema() throws InterruptedException {
    cluster.runJob("DROP SCHEMA %s CASCADE".formatted(schemaName));
    cluster.waitUntilIdle();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void keepsStateThroughKeyRotation() throws Exception {
    runFill(ON_DEMAND_VIEW);
    Files.delete(inputDirectory.resolve("100.json"));

    cluster.rotateEncryptionKey();

    cluster.runJob(addSchema("OPTIMIZE totals"));
    writeEvent("20");
    runFill(REFRESH);
    assertThat(readTotal()).isEqualTo("120");
  }

  @Test
  void keepsRowsOfExpiredInputUntilFullRefresh() throws Exception {
    runFill(FRESH_VIEW);
    writeEvent("20");
    waitForTotal("120");
    Files.delete(inputDirectory.resolve("100.json"));

    cluster.runJob(addSchema(DOUBLED_CHARGES));

    assertThat(waitForFailure()).contains("not maintained", schemaName + ".totals FULL");
    assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("may have deleted records");
    assertThat(readTotal()).isEqualTo("120");
    runFill(REFRESH + " FULL");
    writeEvent("1");
    waitForTotal("42");
  }

  @Test
  void startsEachFillOfTopicAtFirstGroupOffsets() throws Exception {
    TopicPartition partition = new TopicPartition("scans", 0);
    try (KafkaServer kafka = KafkaServer.start();
        Admin admin = kafka.createAdmin();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      kafka.createTopic("scans", 1);
      for (int cents : List.of(1000, 100, 20)) {
        producer.send(new ProducerRecord<>("scans", "{\"cents\":%d}".formatted(cents))).get();
      }
      admin.alterConsumerGroupOffsets("g", Map.of(partition, new OffsetAndMetadata(1))).all().get();
      cluster.runJob(
          addSchema(
              "CREATE OR REPLACE TABLE scans (cents BIGINT) WITH ('connector' = 'kafka', 'topic' = 'scans', 'properties.bootstrap.servers' = '%s', 'properties.group.id' = 'g', 'scan.startup.mode' = 'group-offsets')"
                  .formatted(kafka.getBootstrapServers())));
      runFill(ON_DEMAND_VIEW);
      admin.alterConsumerGroupOffsets("g", Map.of(partition, new OffsetAndMetadata(3))).all().get();

      for (String statement : List.of(REFRESH + " FULL", ON_DEMAND_VIEW)) {
        runFill(statement);
        assertThat(readTotal()).as(statement).isEqualTo("120");
      }
      admin.deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(2))).all().get();
      runFill(REFRESH + " FULL");
      assertThat(readTotal()).isEqualTo("20");
    }
  }

  @Test
  void keepsStateWhenOptionWithoutEffectOnRowsChanges() throws Exception {
    runFill(FRESH_VIEW);
    Files.delete(inputDirectory.resolve("100.json"));

    cluster.runJob(
        addSchema(
            "CREATE OR REPLACE TABLE scans (cents BIGINT) WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '60 ms', 'scan.on-missing-files' = 'ignore')"
                .formatted(inputDirectory)));

    runFill(REFRESH);
    writeEvent("20");
    waitForTotal("120");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesRefreshAfterPartitionClauseChangesValues(boolean addsClause) throws Exception {
    Path partition = Files.createDirectory(inputDirectory.resolve("cents=7"));
    Files.writeString(partition.resolve("a.json"), "{\"cents\":100}\n");
    declareDirectory(partition, !addsClause);
    runFill(ON_DEMAND_VIEW);

    declareDirectory(partition, addsClause);

    assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("cannot be continued");
    runFill(REFRESH + " FULL");
    assertThat(readTotal()).isEqualTo(addsClause ? "7" : "100");
  }

  @Test
  void keepsStateAfterPartitionClauseWithoutEffect() throws Exception {
    declareDirectory(inputDirectory, false);
    runFill(ON_DEMAND_VIEW);
    Files.delete(inputDirectory.resolve("100.json"));

    declareDirectory(inputDirectory, true);

    writeEvent("20");
    runFill(REFRESH);
    assertThat(readTotal()).isEqualTo("120");
  }

  @Test
  void refusesRefreshAfterPositionalColumnMoves() throws Exception {
    try (KafkaServer kafka = KafkaServer.start();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      kafka.createTopic("scans", 1);
      // The Avro encoding of the integers 1 and 50.
      producer.send(new ProducerRecord<>("scans", "\2\144")).get();
      String format = "'format' = 'avro'";
      declareTopic(kafka, "cents INT NOT NULL, depot INT NOT NULL", format);
      runFill(ON_DEMAND_VIEW);
      declareTopic(kafka, "cents INT NOT NULL, depot INT NOT NULL, note VARCHAR", format);
      runFill(REFRESH);

      declareTopic(kafka, "depot INT NOT NULL, cents INT NOT NULL", format);

      assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("cannot be continued");
      runFill(REFRESH + " FULL");
      assertThat(readTotal()).isEqualTo("50");
    }
  }

  @Test
  void refusesRefreshAfterPrecedingPositionalColumnChangesItsEncoding() throws Exception {
    try (KafkaServer kafka = KafkaServer.start();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      kafka.createTopic("scans", 1);
      // The Avro encoding of the integers 1, 50 and 3.
      producer.send(new ProducerRecord<>("scans", "\2\144\6")).get();
      String format = "'format' = 'avro'";
      declareTopic(kafka, "depot INT NOT NULL, cents INT NOT NULL, lane INT NOT NULL", format);
      runFill(ON_DEMAND_VIEW);
      declareTopic(kafka, "depot BIGINT NOT NULL, cents INT NOT NULL, lane INT NOT NULL", format);
      runFill(REFRESH);

      declareTopic(kafka, "depot BIGINT, cents INT NOT NULL", format);

      assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("cannot be continued");
      runFill(REFRESH + " FULL");
      assertThat(readTotal()).isEqualTo("3");
    }
  }

  @Test
  void refusesRefreshAfterPrecedingKeyFieldChangesItsEncoding() throws Exception {
    try (KafkaServer kafka = KafkaServer.start();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      kafka.createTopic("scans", 1);
      // The key is the Avro encoding of the integers 1, 2, 1 and 3.
      producer.send(new ProducerRecord<>("scans", "\2\4\2\6", "{}")).get();
      String format =
          "'key.format' = 'avro', 'key.fields' = 'ROUTE; cents; lane', 'value.fields-include' = 'EXCEPT_KEY'";
      declareTopic(kafka, "route INT NOT NULL, cents INT NOT NULL, lane INT, note INT", format);
      runFill(ON_DEMAND_VIEW);
      declareTopic(kafka, "note INT, lane INT, cents INT NOT NULL, route BIGINT NOT NULL", format);
      runFill(REFRESH);
      assertThat(readTotal()).isEqualTo("2");

      declareTopic(kafka, "route INT, cents INT NOT NULL, lane INT NOT NULL, note INT", format);

      assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("cannot be continued");
      runFill(REFRESH + " FULL");
      assertThat(readTotal()).isEqualTo("1");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "value."})
  void continuesWithDebeziumOptionsThatErrorsAdvise(String prefix) throws Exception {
    try (KafkaServer kafka = KafkaServer.start();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      kafka.createTopic("scans", 1);
      String change =
          """
          {"before":null,"after":%s,"op":"%s","source":{"connector":"postgresql","lsn":%d,"txId":%3$d,"sequence":"[\\"%3$d\\",\\"%3$d\\"]","ts_ms":%3$d}}""";
      String columns = "id INT PRIMARY KEY NOT ENFORCED, cents BIGINT, discount BIGINT";
      String format = "'%sformat' = 'debezium-json'".formatted(prefix);
      String row = "{\"id\":1,\"cents\":100,\"discount\":5}";
      producer.send(new ProducerRecord<>("scans", change.formatted(row, "c", 1))).get();
      declareTopic(kafka, columns, format);
      runFill(
          "CREATE MATERIALIZED VIEW totals AS SELECT SUM(cents - COALESCE(discount, 0)) AS cents FROM scans");
      String narrowRow = "{\"id\":1,\"cents\":120}";
      producer.send(new ProducerRecord<>("scans", change.formatted(narrowRow, "u", 2))).get();
      assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("ambiguous-changes");
      String options =
          "%s, '%sambiguous-changes' = 'apply', '%2$stombstones' = 'ignore', '%2$sbinary-handling-mode' = "
              .formatted(format, prefix + "debezium-json.");

      declareTopic(kafka, columns, options + "'base64'");

      runFill(REFRESH);
      assertThat(readTotal()).isEqualTo("120");
      declareTopic(kafka, columns, options + "'hex'");
      assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining("cannot be continued");
    }
  }

  @Test
  void keepsFirstStartOfTopicWhoseTableIsRedefined() throws Exception {
    try (KafkaServer kafka = KafkaServer.start();
        KafkaProducer<String, String> producer = createProducer(kafka)) {
      String address = kafka.getBootstrapServers();
      String definition =
          "CREATE OR REPLACE TABLE %s (cents BIGINT) WITH ('connector' = 'kafka', %s, 'properties.bootstrap.servers' = '%s', 'scan.startup.mode' = '%s-offset')";
      List.of("first", "added").forEach(topic -> kafka.createTopic(topic, 1));
      producer.send(new ProducerRecord<>("first", "{\"cents\":100}")).get();
      producer.send(new ProducerRecord<>("added", "{\"cents\":7000}")).get();
      String first = "'topic' = 'first'";
      cluster.runJob(addSchema(definition.formatted("scans", first, address, "earliest")));
      runFill(ON_DEMAND_VIEW);
      cluster.runJob(
          addSchema(definition.formatted("scans", first, address + "," + address, "earliest")));
      runFill(REFRESH);

      for (String change :
          List.of(
              definition.formatted("scans", first, address, "latest"),
              "ALTER TABLE scans RENAME TO raw; CREATE OR REPLACE VIEW charges AS TABLE raw",
              definition.formatted(
                  "raw", "'topic-pattern' = 'first|added|later'", address, "latest"))) {
        cluster.runJob(addSchema(change));
        runFill(REFRESH + " FULL");
        assertThat(readTotal()).as(change).isEqualTo("100");
      }
      kafka.createTopic("later", 1);
      producer.send(new ProducerRecord<>("later", "{\"cents\":20}")).get();
      producer.send(new ProducerRecord<>("added", "{\"cents\":1}")).get();
      runFill(REFRESH + " FULL");
      assertThat(readTotal()).isEqualTo("121");
    }
  }

  @Test
  void maintainsAndRefillsViewWithDeadLetterTable() throws Exception {
    useDeltaInput();
    runFill("SET 'stream.dead-letter-table' = 'malformed'; CREATE TABLE malformed;" + FRESH_VIEW);
    cluster.runJob(addSchema("INSERT INTO scans VALUES (20)"));
    waitForTotal("120");

    cluster.runJob(addSchema(DOUBLED_CHARGES));
    waitForTotal("240");
    runFill(REFRESH + " FULL");
    String failingView = FRESH_VIEW.replace("SUM(cents)", "SUM(1 / (cents - 40))");
    assertThatThrownBy(() -> runFill("SET 'stream.dead-letter-table' = 'malformed';" + failingView))
        .hasMessageContaining("zero");

    cluster.runJob(addSchema("INSERT INTO scans VALUES (1)"));
    waitForTotal("242");
    assertThatThrownBy(
            () ->
                runFill(
                    "SET 'stream.dead-letter-table' = 'malformed';"
                        + FRESH_VIEW.replace("totals", "other_totals")))
        .hasMessageContaining("holds the results of stream job");
  }

  /** The expected failure of the known issue workflow-4. The full refresh should succeed. */
  @Test
  void fillsViewAgainOnlyWithoutItsPostgresDeadLetterTable() throws Exception {
    try (PostgresServer postgres = PostgresServer.start()) {
      cluster.runJob(
          addSchema(
              "CREATE TABLE malformed WITH ('connector' = 'jdbc', 'table-name' = 'malformed', 'url' = '%s', 'username' = '%s', 'password' = '%s')"
                  .formatted(
                      postgres.getJdbcUrl(), PostgresServer.USERNAME, PostgresServer.PASSWORD)));
      writeEvent("true");
      runFill("SET 'stream.dead-letter-table' = 'malformed';" + ON_DEMAND_VIEW);

      assertThatThrownBy(() -> runFill(REFRESH + " FULL"))
          .hasMessageContainingAll("holds the results of stream job", "another dead-letter table")
          .hasMessageNotContaining("run the script with --resume");

      runFill("SET 'stream.dead-letter-table' = 'other'; CREATE TABLE other;" + ON_DEMAND_VIEW);
      assertThat(readTotal()).isEqualTo("100");
    }
  }

  @Test
  void refusesLocalDeadLetterTable() {
    assertThatThrownBy(
            () ->
                runFill(
                    "SET 'stream.dead-letter-table' = 'malformed'; CREATE TEMPORARY TABLE malformed WITH ('connector' = 'delta', 'path' = '%s');%s"
                        .formatted(directory.resolve("malformed"), FRESH_VIEW)))
        .hasMessageContaining("expected a table of the catalog");
  }

  @Test
  void keepsDeadLetterTableOfRefresh() throws Exception {
    cluster.runJob(
        addSchema(
            "CREATE TABLE malformed WITH ('connector' = 'delta', 'path' = '%s')"
                .formatted(directory.resolve(schemaName + "-malformed"))));
    runFill(FRESH_VIEW);
    writeEvent("true");
    waitForFailure();

    runFill("SET 'stream.dead-letter-table' = '%s.malformed'; %s".formatted(schemaName, REFRESH));

    writeEvent("20");
    waitForTotal("120");
  }

  @Test
  void showsRefusedContinuationAsFailedJob() throws Exception {
    blockRefreshes();
    String jobId = submitJob(FRESH_VIEW);
    cluster.runJob(addSchema("DROP VIEW charges"));
    unblockRefreshes();

    assertThat(waitForFailure()).contains("not maintained", jobId, "charges");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", " FULL"})
  void continuesMaintenanceAfterCancelledRefresh(String mode) throws Exception {
    runFill(FRESH_VIEW);
    waitForRunningJob();
    blockRefreshes();
    String jobId = submitJob(REFRESH + mode);

    assertThat(cluster.getClient().cancelJob(jobId).state()).isNotEqualTo(JobState.SUCCEEDED);

    writeEvent("20");
    waitForTotal("120");
  }

  @ParameterizedTest
  @ValueSource(strings = {REFRESH + " FULL", FRESH_VIEW})
  void endsJobOfFormerTableBeforeFill(String statement) throws Exception {
    runFill(FRESH_VIEW);
    String formerJobId = waitForRunningJob();
    blockRefreshes();

    String jobId = submitJob(statement);

    assertThat(cluster.getClient().getJob(formerJobId).state().isTerminal()).isTrue();
    writeEvent("20");
    unblockRefreshes();
    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).state())
        .isEqualTo(JobState.SUCCEEDED);
    waitForTotal("120");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP MATERIALIZED VIEW totals",
        "CREATE OR REPLACE MATERIALIZED VIEW totals AS TABLE fees"
      })
  void cancelsFullRefreshOfRemovedView(String statement) throws Exception {
    cluster.runJob(addSchema("CREATE TABLE fees AS SELECT 1 AS cents"));
    runFill(ON_DEMAND_VIEW);
    blockRefreshes();
    String jobId = submitJob(REFRESH + " FULL");

    cluster.runJob(addSchema(statement));

    assertThat(cluster.getClient().getJob(jobId).state()).isEqualTo(JobState.CANCELLED);
  }

  @Test
  void failsCommandWhoseRefreshIsStopped() throws Exception {
    runFill(ON_DEMAND_VIEW);
    blockRefreshes();
    FutureTask<TestCluster.CommandResult> command =
        new FutureTask<>(() -> cluster.runCommand(addSchema(REFRESH)));
    Thread.ofPlatform().start(command);

    cluster.getClient().stopJob(waitForRunningJob());

    assertThat(command.get().exitStatus()).isEqualTo(1);
    assertThat(command.get().errorOutput()).contains("stopped before");
  }

  @Test
  void appliesLaterStatementOfItsScript() {
    useDeltaInput();
    runFill(ON_DEMAND_VIEW + ";" + DOUBLED_CHARGES);

    runFill(REFRESH);

    assertThat(readTotal()).isEqualTo("200");
  }

  @Test
  void fillsAppendOnlyViewAgainWhenItsRowsCanChange() throws Exception {
    runFill("CREATE MATERIALIZED VIEW totals AS TABLE charges");
    cluster.runJob(
        addSchema("CREATE OR REPLACE VIEW charges AS SELECT MAX(cents) AS cents FROM scans"));

    assertThatThrownBy(() -> runFill(REFRESH)).hasMessageContaining(schemaName + ".totals FULL");
    cluster.runJob(addSchema("CREATE TABLE fees AS SELECT CAST(7 AS BIGINT) AS cents"));
    cluster.runJob(
        addSchema("CREATE OR REPLACE VIEW charges AS SELECT MAX(cents) AS cents FROM fees"));
    runFill(REFRESH);

    assertThat(readTotal()).isEqualTo("7");
  }

  @Test
  void showsNoPartOfCommitToTwoInputs() throws Exception {
    String query =
        "SELECT SUM(cents) AS cents, COUNT(*) AS n FROM (TABLE credits UNION ALL TABLE debits)";
    cluster.runJob(
        addSchema(
            "CREATE TABLE credits AS SELECT 0 AS cents; CREATE TABLE debits AS SELECT 0 AS cents"));
    runFill("CREATE MATERIALIZED VIEW totals WITH ('freshness' = '10 ms') AS " + query);
    waitForRunningJob();

    for (int transfer = 0; transfer < 15; transfer++) {
      cluster.runJob(addSchema("INSERT INTO credits VALUES (5); INSERT INTO debits VALUES (-5)"));
    }

    waitForTotal("0,32");
    int versionCount = cluster.runQuery(addSchema("DESCRIBE HISTORY totals")).size();
    for (int version = 0; version < versionCount; version++) {
      assertThat(
              cluster.runQuery(addSchema("SELECT cents FROM totals FOR VERSION AS OF " + version)))
          .as("version %d", version)
          .isSubsetOf("0");
    }
  }

  @Test
  void showsNoPartOfCheckpointThatOneSinkHasRejected() throws Exception {
    Path debitsPath = directory.resolve(schemaName + "-debits");
    cluster.runJob(
        addSchema(
            """
            CREATE TABLE credits AS SELECT CAST(0 AS BIGINT) AS cents;
            CREATE TABLE debits WITH ('connector' = 'delta', 'path' = '%s') AS SELECT CAST(0 AS BIGINT) AS cents"""
                .formatted(debitsPath)));
    runFill(
        "CREATE MATERIALIZED VIEW totals WITH ('freshness' = '200 ms') AS SELECT SUM(cents) AS cents, COUNT(*) AS n FROM (TABLE credits UNION ALL TABLE debits)");
    String writerId =
        submitJob(
            "SET 'execution.checkpointing.interval' = '200 ms'; INSERT INTO credits TABLE scans; INSERT INTO debits SELECT -cents FROM scans");
    waitForTotal("0,4");
    String viewJobId = waitForRunningJob();
    int versionCount = cluster.runQuery(addSchema("DESCRIBE HISTORY debits")).size();
    Files.move(
        Files.writeString(
            directory.resolve("protocol.json"),
            "{\"protocol\":{\"minReaderVersion\":1,\"minWriterVersion\":7,\"writerFeatures\":[\"icebergCompatV2\"]}}\n"),
        debitsPath.resolve("_delta_log/%020d.json".formatted(versionCount)));

    writeEvent("7");

    assertThat(cluster.getClient().waitForJob(writerId, _ -> {}).state())
        .isEqualTo(JobState.FAILED);
    assertThat(cluster.runQuery(addSchema("SELECT SUM(cents) FROM credits")))
        .containsExactly("107");
    long checkpointId = cluster.getClient().getJob(viewJobId).stream().checkpointId();
    cluster.waitUntil(
        viewJobId, "five more checkpoints", status -> status.checkpointId() > checkpointId + 5);
    assertThat(readTotal()).isEqualTo("0,4");
    cluster.getClient().resolveJob(writerId);
    waitForTotal("7,5");
  }

  @Test
  void countsNoRowTwiceThatScriptMovesOutOfRemovedInput() throws Exception {
    cluster.runJob(
        addSchema(
            "CREATE TABLE archive AS SELECT 1 AS cents; CREATE TABLE staging AS SELECT 100 AS cents"));
    runFill(
        "CREATE MATERIALIZED VIEW totals WITH ('freshness' = '10 ms') AS SELECT SUM(cents) AS cents FROM (TABLE archive UNION ALL TABLE staging)");
    cluster.runJob(addSchema("INSERT INTO staging VALUES (20)"));
    waitForTotal("121");

    cluster.runJob(addSchema("INSERT INTO archive TABLE staging; DROP TABLE staging"));

    assertThat(waitForFailure()).contains("staging");
    assertThat(readTotal()).isEqualTo("121");
  }

  @Test
  void failsRefreshWhoseInputIsReplacedAndFillsViewAgain() throws Exception {
    runFill(FRESH_VIEW);
    waitForRunningJob();
    blockRefreshes();
    String jobId = submitJob(REFRESH);

    cluster.runJob(
        addSchema("DROP TABLE scans; CREATE TABLE scans AS SELECT CAST(7 AS BIGINT) AS cents"));

    assertThat(cluster.getClient().waitForJob(jobId, _ -> {}).error().message())
        .contains("scans now refers to");
    waitForTotal("7");
  }

  @Test
  void pollsTablesWithDifferentIntervalsTogether() throws Exception {
    cluster.runJob(
        addSchema(
            """
            CREATE TABLE credits WITH ('source.monitor-interval' = '10 ms') AS SELECT 0 AS cents;
            CREATE TABLE debits WITH ('source.monitor-interval' = '1 h') AS SELECT 0 AS cents;
            CREATE TABLE totals (k INT PRIMARY KEY NOT ENFORCED, cents BIGINT, n BIGINT)"""));
    String jobId =
        submitJob(
            "SET 'execution.checkpointing.interval' = '100 ms'; INSERT INTO totals SELECT cents % 1, SUM(cents), COUNT(*) FROM (TABLE credits UNION ALL TABLE debits) GROUP BY 1");
    try {
      cluster.waitUntil(jobId, "three checkpoints", status -> status.checkpointId() > 2);
      cluster.runJob(addSchema("INSERT INTO credits VALUES (5); INSERT INTO debits VALUES (-5)"));

      Conditions.waitUntil("the totals have changed", () -> !readTotal().equals("0,0,2"));
      assertThat(readTotal()).isEqualTo("0,0,4");
    } finally {
      cluster.getClient().cancelJob(jobId);
      cluster.getClient().waitForJob(jobId, _ -> {});
    }
  }

  private void declareDirectory(Path path, boolean isPartitioned) {
    cluster.runJob(
        addSchema(
            "CREATE OR REPLACE TABLE scans (depot INT, cents BIGINT) %s WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s', 'source.monitor-interval' = '50 ms')"
                .formatted(isPartitioned ? "PARTITIONED BY (cents)" : "", path)));
  }

  private void declareTopic(KafkaServer kafka, String columns, String options) {
    cluster.runJob(
        addSchema(
            "CREATE OR REPLACE TABLE scans (%s) WITH ('connector' = 'kafka', 'topic' = 'scans', 'properties.bootstrap.servers' = '%s', 'scan.startup.mode' = 'earliest-offset', %s)"
                .formatted(columns, kafka.getBootstrapServers(), options)));
  }

  private static KafkaProducer<String, String> createProducer(KafkaServer kafka) {
    return new KafkaProducer<>(
        Map.of("bootstrap.servers", kafka.getBootstrapServers()),
        new StringSerializer(),
        new StringSerializer());
  }

  private void useDeltaInput() {
    cluster.runJob(addSchema("DROP TABLE scans"));
    cluster.runJob(addSchema("CREATE TABLE scans AS SELECT CAST(100 AS BIGINT) AS cents"));
  }

  private String addSchema(String script) {
    return "USE %s; %s".formatted(schemaName, script);
  }

  private void runFill(String script) {
    cluster.runJob(addSchema("SET 'parallelism.default' = '1';" + script));
  }

  private String submitJob(String script) {
    return cluster
        .getClient()
        .submitJob(
            SubmitJobRequest.forScript(addSchema("SET 'parallelism.default' = '1';" + script)));
  }

  private String readTotal() {
    return String.join(";", cluster.runQuery(addSchema("TABLE totals")));
  }

  private void waitForTotal(String expectedCents) throws InterruptedException {
    cluster.waitForRows(addSchema("TABLE totals"), expectedCents);
  }

  private String waitForRunningJob() throws InterruptedException {
    return waitForJob(JobState.RUNNING).id();
  }

  private String waitForFailure() throws InterruptedException {
    return waitForJob(JobState.FAILED).error().message();
  }

  private JobStatus waitForJob(JobState state) throws InterruptedException {
    Conditions.waitUntil("a job of the view is " + state, () -> !listJobs(state).isEmpty());
    return listJobs(state).getFirst();
  }

  private List<JobStatus> listJobs(JobState state) {
    return cluster.getClient().listJobs().stream()
        .filter(job -> job.name().startsWith(schemaName + ".totals") && job.state() == state)
        .toList();
  }

  private void writeEvent(String cents) throws IOException {
    Files.move(
        Files.writeString(directory.resolve("next.json"), "{\"cents\":%s}\n".formatted(cents)),
        inputDirectory.resolve(cents + ".json"));
  }

  /** A fill or a refresh waits for up to a minute for an unfinished compressed file. */
  private void blockRefreshes() throws IOException {
    Files.write(inputDirectory.resolve("upload.json.gz"), new byte[] {0x1f, (byte) 0x8b, 0x08});
  }

  private void unblockRefreshes() throws IOException {
    try (OutputStream output =
        new GZIPOutputStream(Files.newOutputStream(inputDirectory.resolve("upload.json.gz")))) {
      output.write("{\"cents\":0}\n".getBytes(StandardCharsets.UTF_8));
    }
  }
}
