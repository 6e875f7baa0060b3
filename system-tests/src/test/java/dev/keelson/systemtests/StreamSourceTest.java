package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.PostgresServer;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.Statement;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Checks what stream jobs on real processes do and report when their Kafka input is irregular. */
@Timeout(value = 3, unit = TimeUnit.MINUTES)
final class StreamSourceTest extends ServiceClusterFixture {
  private String jobId;

  StreamSourceTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("768m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @Test
  void keepsWindowsOpenForTransactionAndIgnoresFutureEvent() throws Exception {
    kafka.createTopic("timed", 2);
    String sink = defineDelta("counts", "(second_of_minute BIGINT, event_count BIGINT)");
    try (KafkaProducer<String, String> producer = createProducer(Map.of());
        KafkaProducer<String, String> transaction =
            createProducer(Map.of("transactional.id", "timed"))) {
      transaction.initTransactions();
      transaction.beginTransaction();
      for (String time :
          List.of("2021-01-04 10:00:00", "2099-01-01 00:00:00", "2021-01-04 10:00:10")) {
        sendTimedEvent(transaction, "timed", 0, time);
        sendTimedEvent(producer, "timed", 1, time);
      }
      submitJob(
          defineTopic("timed", "t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '1' SECOND", "")
              + sink
              + """
              SET 'table.exec.source.idle-timeout' = '200 ms';
              INSERT INTO counts SELECT EXTRACT(SECOND FROM window_start), COUNT(*)
              FROM TABLE(TUMBLE(TABLE timed, DESCRIPTOR(t), INTERVAL '1' SECOND)) GROUP BY window_start
              """);
      JobStatus job =
          waitForStatus(
              status ->
                  status.stream().checkpointId() > 30 && hasWaitCause(status, "open transaction"));
      assertThat(job.stream().backlogEventCount()).isEqualTo(3);
      assertThat(job.stream().lagMillis()).isGreaterThan(1000);
      assertThat(readMetrics())
          .contains(
              "keelson_stream_backlog_events{job_id=\"%s\"} 3\n".formatted(jobId),
              "keelson_stream_unreachable_readers{job_id=\"%s\"} 0\n".formatted(jobId));

      transaction.commitTransaction();
      waitForEvents(6);
      sendTimedEvent(producer, "timed", 1, "2021-01-04 10:00:20");
    }

    waitForStatus(_ -> cluster.getRunner().runQuery(sink + "SELECT * FROM counts").size() == 2);
    assertThat(cluster.getRunner().runQuery(sink + "SELECT * FROM counts ORDER BY 1"))
        .hasToString("[[0, 2], [10, 2]]");
  }

  /** The second event's clock is 30 minutes fast, and the partition pauses after it. */
  @ParameterizedTest
  @CsvSource({"replay, true, 0, 1", "west, true, -5, 1", "copied, false, 0, 2"})
  void keepsWindowOpenAfterAWrongTimeInThePast(
      String topic, boolean hasOriginalTimestamps, int zoneHours, int confirmingEventCount)
      throws Exception {
    kafka.createTopic(topic, 1);
    String sink = defineDelta(topic + "_counts", "(event_count BIGINT)");
    LocalDateTime start = LocalDateTime.parse("2021-01-04T10:00:00");
    submitJob(
        sink
            + countEventsPerMinute(topic)
            + "SET 'stream.watermark.max-clock-skew' = '%d h'; SET 'stream.watermark.confirming-events' = '%d';"
                .formatted(zoneHours, confirmingEventCount));
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      for (int seconds : List.of(0, 1, 2, 70)) {
        LocalDateTime time = start.plusSeconds(seconds);
        Long timestampMillis =
            hasOriginalTimestamps
                ? time.toInstant(ZoneOffset.ofHours(zoneHours)).toEpochMilli()
                : null;
        String value = "{\"t\":\"%1$tF %1$tT\"}".formatted(time.plusMinutes(seconds == 1 ? 30 : 0));
        producer.send(new ProducerRecord<>(topic, 0, timestampMillis, null, value)).get();
        if (seconds == 1) {
          waitForEvents(2);
          waitForCheckpoints(10);
        }
      }
    }

    waitForStatus(
        _ -> !cluster.getRunner().runQuery(sink + "SELECT * FROM " + topic + "_counts").isEmpty());
    assertThat(cluster.getRunner().runQuery(sink + "SELECT * FROM " + topic + "_counts"))
        .hasToString("[[2]]");
  }

  /** The arrival time has reached the wrong time, which therefore looks like a gap. */
  @ParameterizedTest
  @CsvSource({"gap, -1, 30, false", "local, -5, 60, false", "future, -1, 120, true"})
  void appendsAWindowOnceAndNamesTheCauseIfAWrongTimeHasClosedIt(
      String topic, int startHours, int errorMinutes, boolean resetsWatermark) throws Exception {
    kafka.createTopic(topic, 1);
    String tables =
        defineDelta(topic + "_counts", "(event_count BIGINT)") + defineDelta(topic + "_late", "");
    String script =
        tables
            + "SET 'stream.dead-letter-table' = '%s_late';".formatted(topic)
            + countEventsPerMinute(topic);
    LocalDateTime start =
        LocalDateTime.now(ZoneOffset.UTC).plusHours(startHours).truncatedTo(ChronoUnit.MINUTES);
    IntFunction<String> times = seconds -> "%1$tF %1$tT".formatted(start.plusSeconds(seconds));
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      sendTimedEvent(producer, topic, 0, times.apply(0));
      sendTimedEvent(producer, topic, 0, times.apply(60 * errorMinutes));
      submitJob(script + (resetsWatermark ? "SET 'stream.watermark.max-clock-skew' = '3 h';" : ""));
      waitForEvents(2);
      waitForStatus(_ -> !readTable(tables, topic + "_counts").isEmpty());
      if (resetsWatermark) {
        client.stopJob(jobId);
        assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
        script += "SET 'stream.watermark.reset-to' = '%s';".formatted(times.apply(1));
        jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));
      }
      sendTimedEvent(producer, topic, 0, times.apply(2));
      for (int seconds : resetsWatermark ? List.of(70, 71, 130) : List.<Integer>of()) {
        sendTimedEvent(producer, topic, 0, times.apply(seconds));
      }
    }
    waitForEvents(resetsWatermark ? 6 : 3);
    List<String> expectedCounts = resetsWatermark ? List.of("1", "2") : List.of("1");
    waitForStatus(_ -> readTable(tables, topic + "_counts").size() >= expectedCounts.size());

    assertThat(readTable(tables, topic + "_counts"))
        .map(List::getFirst)
        .containsExactlyInAnyOrderElementsOf(expectedCounts);
    assertThat(readTable(tables, topic + "_late"))
        .singleElement()
        .asString()
        .contains(
            times.apply(2),
            resetsWatermark ? "before the watermark was reset" : topic + "-0 at offset 1");
  }

  @Test
  void namesTheEventOrTheIdleTimeoutThatMadeAnEventLateAlsoAfterAResume() throws Exception {
    kafka.createTopic("causes", 2);
    String tables = defineDelta("causes_counts", "(event_count BIGINT)") + defineDelta("late", "");
    String script =
        tables
            + "SET 'stream.dead-letter-table' = 'late'; SET 'table.exec.source.idle-timeout' = '200 ms';"
            + countEventsPerMinute("causes");
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      sendTimedEvent(producer, "causes", 0, "2021-01-04 10:00:10");
      sendTimedEvent(producer, "causes", 0, "2021-01-04 10:01:05");
      sendTimedEvent(producer, "causes", 1, "2021-01-04 10:00:20");
      submitJob(script);
      waitForEvents(3);
      waitForStatus(
          _ -> !cluster.getRunner().runQuery(tables + "SELECT * FROM causes_counts").isEmpty());
      client.stopJob(jobId);
      assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
      sendTimedEvent(producer, "causes", 0, "2021-01-04 10:00:30");
      sendTimedEvent(producer, "causes", 1, "2021-01-04 10:00:30");
    }
    jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));
    waitForEvents(5);

    assertThat(cluster.getRunner().runQuery(tables + "SELECT * FROM causes_counts"))
        .hasToString("[[2]]");
    assertThat(
            cluster
                .getRunner()
                .runQuery(tables + "SELECT reason FROM late ORDER BY source_partition"))
        .satisfiesExactly(
            row ->
                assertThat(row.toString())
                    .contains("2021-01-04 10:01:05 in partition causes-0 at offset 1"),
            row ->
                assertThat(row.toString())
                    .contains("causes-1 was idle, after 200 ms", "table.exec.source.idle-timeout"));
  }

  @Test
  void waitsForVersionsWithoutDeclaredDelayAndFailsAtLateVersion() throws Exception {
    kafka.createTopic("parcels", 1);
    kafka.createTopic("rates", 2);
    String tables = defineDelta("fees", "(cents INT)") + defineDelta("unbilled", "");
    String script =
        defineTopic(
                "parcels",
                "t TIMESTAMP_LTZ(3), depot AS EXTRACT(HOUR FROM t), WATERMARK FOR t AS t",
                "")
            + tables
            + """
            CREATE TABLE rates (depot BIGINT PRIMARY KEY NOT ENFORCED, cents INT, t TIMESTAMP_LTZ(3), WATERMARK FOR t AS t)
            WITH ('connector' = 'upsert-kafka', 'topic' = 'rates', 'properties.bootstrap.servers' = '%s',
              'key.format' = 'json', 'value.format' = 'json');
            SET 'stream.dead-letter-table' = 'unbilled'; SET 'table.exec.source.idle-timeout' = '200 ms';
            INSERT INTO fees SELECT cents FROM parcels p JOIN rates FOR SYSTEM_TIME AS OF p.t r ON p.depot = r.depot;
            """
                .formatted(kafka.getBootstrapServers());
    String key = "{\"depot\":10}";
    String version = "{\"cents\":%d,\"t\":\"2021-01-04 10:%d:00\"}";
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("rates", key, version.formatted(1, 10))).get();
      sendTimedEvent(producer, "parcels", 0, "2021-01-04 10:30:00");
      submitJob(script);
      waitForStatus(status -> hasWaitCause(status, "stream.temporal-join.max-version-delay"));
      producer.send(new ProducerRecord<>("rates", key, version.formatted(2, 20))).get();
      waitForEvents(3);
      client.stopJob(jobId);
      assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
      assertThat(readTable(tables, "fees")).isEmpty();

      script += "SET 'stream.temporal-join.max-version-delay' = '1 h';";
      jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));
      waitForStatus(_ -> !readTable(tables, "fees").isEmpty());
      producer.send(new ProducerRecord<>("rates", key, version.formatted(3, 25))).get();
      String message = client.waitForJob(jobId, _ -> {}).error().message();
      assertThat(message)
          .contains(
              "key (10) of table rates", "from 2021-01-04 10:25:00", "to 2021-01-04 10:30:00");

      script += message.replaceFirst("(?s).* -D '([^=]+)=([^']+)'.*", "SET '$1' = '$2';");
      jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));
      waitForEvents(4);
      sendTimedEvent(producer, "parcels", 0, "2021-01-04 10:40:00");
    }

    waitForStatus(_ -> readTable(tables, "fees").size() > 1);
    assertThat(readTable(tables, "fees")).map(List::getFirst).containsExactlyInAnyOrder("2", "3");
    assertThat(readTable(tables, "unbilled")).isEmpty();
  }

  @Test
  void failsAtATombstoneWithAdviceThatAppliesTheDeletion() throws Exception {
    kafka.createTopic("deletions", 1);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("deletions", "a", "{\"id\":1}")).get();
      producer.send(new ProducerRecord<>("deletions", "b", "{\"id\":2}")).get();
      producer.send(new ProducerRecord<>("deletions", "a", null)).get();
    }
    submitJob(
        defineTopic("deletions", "id BIGINT", "")
            + defineDelta("undeleted", "(id BIGINT)")
            + "INSERT INTO undeleted SELECT id FROM deletions");
    assertThat(client.waitForJob(jobId, _ -> {}).error().message())
        .contains("offset 2", "PRIMARY KEY", "scan.bounded.mode")
        .doesNotContain("dead-letter");

    kafka.createTopic("lookups", 2);
    String sink = defineDelta("matches", "(id BIGINT)");
    String script =
        defineTopic(
                "deletions",
                "id BIGINT, PRIMARY KEY (id) NOT ENFORCED",
                ", 'scan.bounded.mode' = 'latest-offset'")
            + defineTopic("lookups", "id BIGINT", "")
            + sink
            + "SET 'stream.snapshot-tables' = 'deletions'; INSERT INTO matches SELECT d.id FROM lookups CROSS JOIN deletions d";
    sendIds("lookups", 0, 1);
    submitJob(script);
    waitForEvents(1);
    client.stopJob(jobId);
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
    sendIds("lookups", 1, 2);
    jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));
    waitForEvents(2);

    assertThat(cluster.getRunner().runQuery(sink + "SELECT id FROM matches"))
        .hasToString("[[2], [2]]");
  }

  @Test
  void writesATombstoneToTheDeadLetterTableOnlyIfTheTableSkipsTombstones() throws Exception {
    kafka.createTopic("payments", 1);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("payments", "a", "{\"id\":1}")).get();
      producer.send(new ProducerRecord<>("payments", "a", null)).get();
      producer.send(new ProducerRecord<>("payments", "b", "{\"id\":2}")).get();
    }
    String tables = defineDelta("payment_ids", "(id BIGINT)") + defineDelta("tombstones", "");
    String script =
        defineTopic("payments", "id BIGINT", "%s")
            + tables
            + "SET 'stream.dead-letter-table' = 'tombstones'; INSERT INTO payment_ids SELECT id FROM payments";
    submitJob(script.formatted(""));
    Conditions.waitUntil("the job fails", () -> client.getJob(jobId).state() == JobState.FAILED);
    assertThat(client.getJob(jobId).error().message()).contains("offset 1", "scan.on-tombstone");

    jobId =
        client.submitJob(
            createRequest(script.formatted(", 'scan.on-tombstone' = 'skip'"))
                .withResumeJobId(jobId));
    waitForEvents(3);

    assertThat(cluster.getRunner().runQuery(tables + "SELECT id FROM payment_ids ORDER BY 1"))
        .hasToString("[[1], [2]]");
    assertThat(cluster.getRunner().runQuery(tables + "SELECT source_offset FROM tombstones"))
        .hasToString("[[1]]");
  }

  @Test
  void leavesBacklogInSourceWhileSinkIsBlocked() throws Exception {
    int eventCount = 1_500_000;
    kafka.createTopic("bulk", 1);
    sendIds("bulk", 0, 1);
    submitJob(
        defineTopic("bulk", "id BIGINT", "")
            + """
            CREATE TABLE copies (id BIGINT) WITH ('connector' = 'jdbc', 'url' = '%s', 'table-name' = 'copies',
              'username' = '%s', 'password' = '%s');
            INSERT INTO copies SELECT id FROM bulk
            """
                .formatted(
                    postgres.getJdbcUrl(), PostgresServer.USERNAME, PostgresServer.PASSWORD));
    waitForEvents(1);
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      connection.setAutoCommit(false);
      statement.execute("LOCK TABLE copies IN EXCLUSIVE MODE");
      sendIds("bulk", 1, eventCount);
      // Two decided checkpoints and the open one have about 250,000 rows each at most.
      waitForStatus(
          status ->
              hasWaitCause(status, "sinks")
                  && Objects.requireNonNullElse(status.stream().backlogEventCount(), 0L) > 600_000);
      connection.commit();

      waitForEvents(eventCount);
      try (ResultSet result = statement.executeQuery("SELECT COUNT(*) FROM copies")) {
        result.next();
        assertThat(result.getLong(1)).isEqualTo(eventCount);
      }
    }
  }

  @Test
  void continuesIntoSameSinkAfterSkippingDeletedOffsets() throws Exception {
    kafka.createTopic("expiring", 1);
    String tables = defineDelta("ids", "(id BIGINT)") + defineDelta("losses", "");
    String insert =
        "SET 'stream.dead-letter-table' = 'losses'; INSERT INTO ids SELECT id FROM expiring";
    String script = defineTopic("expiring", "id BIGINT", "%s") + tables + insert;
    sendIds("expiring", 0, 2);
    submitJob(script.formatted(""));
    waitForEvents(2);
    client.stopJob(jobId);
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
    sendIds("expiring", 2, 6);
    try (Admin admin = kafka.createAdmin()) {
      admin
          .deleteRecords(Map.of(new TopicPartition("expiring", 0), RecordsToDelete.beforeOffset(5)))
          .all()
          .get();
    }

    jobId = client.submitJob(createRequest(script.formatted("")).withResumeJobId(jobId));
    assertThat(client.waitForJob(jobId, _ -> {}).error().message())
        .contains("offsets 2 to 4 were deleted", "'scan.on-data-loss' = 'skip'");
    jobId =
        client.submitJob(
            createRequest(script.formatted(", 'scan.on-data-loss' = 'skip'"))
                .withResumeJobId(jobId));
    waitForEvents(3);

    assertThat(cluster.getRunner().runQuery(tables + "SELECT id FROM ids ORDER BY 1"))
        .hasToString("[[0], [1], [5]]");
    assertThat(
            cluster
                .getRunner()
                .runQuery(tables + "SELECT source_partition, source_offset, reason FROM losses"))
        .singleElement()
        .asString()
        .contains("expiring-0, 2, ", "offsets 2 to 4 were deleted");
  }

  @Test
  void resumesWithSpecificOffsetsAfterTopicHasGrown() throws Exception {
    kafka.createTopic("growing", 1);
    String sink = defineDelta("grown_ids", "(id BIGINT)");
    String script =
        defineTopic(
                "growing",
                "id BIGINT",
                ", 'scan.startup.mode' = 'specific-offsets', 'scan.startup.specific-offsets' = 'partition:0,offset:1'")
            + sink
            + "INSERT INTO grown_ids SELECT id FROM growing";
    sendIds("growing", 0, 2);
    submitJob(script);
    waitForEvents(1);
    try (Admin admin = kafka.createAdmin()) {
      admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2))).all().get();
    }
    client.stopJob(jobId);
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      producer.send(new ProducerRecord<>("growing", 1, null, "{\"id\":2}")).get();
    }

    jobId = client.submitJob(createRequest(script).withResumeJobId(jobId));

    waitForEvents(2);
    assertThat(cluster.getRunner().runQuery(sink + "SELECT id FROM grown_ids ORDER BY 1"))
        .hasToString("[[1], [2]]");
  }

  private List<List<String>> readTable(String tables, String tableName) {
    return cluster.getRunner().runQuery(tables + "SELECT * FROM " + tableName);
  }

  private String readMetrics() throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(
                cluster.getLocalCluster().getServerUrls().getFirst().resolve("/metrics"))
            .header(
                "Authorization",
                "Bearer " + cluster.getLocalCluster().getCredentials().readNodeToken())
            .build();
    try (HttpClient http = HttpClient.newHttpClient()) {
      return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
    }
  }

  private void submitJob(String script) {
    jobId = client.submitJob(createRequest(script));
  }

  private static SubmitJobRequest createRequest(String script) {
    return SubmitJobRequest.forScript(script)
        .withOptions(Map.of("execution.checkpointing.interval", "200 ms"));
  }

  /** Waits until the sinks show {@code eventCount} events. Two checkpoints may be unpublished. */
  private void waitForEvents(long eventCount) throws InterruptedException {
    waitForStatus(status -> status.stream().eventCount() == eventCount);
    waitForCheckpoints(2);
  }

  private void waitForCheckpoints(int checkpointCount) throws InterruptedException {
    long checkpointId = client.getJob(jobId).stream().checkpointId();
    waitForStatus(status -> status.stream().checkpointId() >= checkpointId + checkpointCount);
  }

  private String countEventsPerMinute(String topic) {
    return defineTopic(topic, "t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '1' SECOND", "")
        + "INSERT INTO %1$s_counts SELECT COUNT(*) FROM TABLE(TUMBLE(TABLE %1$s, DESCRIPTOR(t), INTERVAL '1' MINUTE)) GROUP BY window_start;"
            .formatted(topic);
  }

  private JobStatus waitForStatus(Predicate<JobStatus> condition) throws InterruptedException {
    while (true) {
      JobStatus status = client.getJob(jobId);
      assertThat(status.error()).isNull();
      if (condition.test(status)) {
        return status;
      }
      Thread.sleep(50);
    }
  }

  private static boolean hasWaitCause(JobStatus status, String text) {
    return status.waitCauses().stream().anyMatch(cause -> cause.contains(text));
  }

  private String defineTopic(String name, String columns, String options) {
    return "CREATE TABLE %s (%s) WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = '%s', 'properties.bootstrap.servers' = '%s'%s);"
        .formatted(name, columns, name, kafka.getBootstrapServers(), options);
  }

  private String defineDelta(String name, String columns) {
    return "CREATE TABLE %s %s WITH ('connector' = 'delta', 'path' = '%s');"
        .formatted(name, columns, directory.resolve(name));
  }

  private static void sendTimedEvent(
      KafkaProducer<String, String> producer, String topic, int partition, String time)
      throws Exception {
    producer.send(new ProducerRecord<>(topic, partition, null, "{\"t\":\"" + time + "\"}")).get();
  }

  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendIds(String topic, int startId, int endId) {
    try (KafkaProducer<String, String> producer = createProducer(Map.of())) {
      for (int id = startId; id < endId; id++) {
        producer.send(new ProducerRecord<>(topic, "{\"id\":" + id + "}"));
      }
    }
  }

  private KafkaProducer<String, String> createProducer(Map<String, Object> properties) {
    Map<String, Object> configuration = new HashMap<>(properties);
    configuration.put("bootstrap.servers", kafka.getBootstrapServers());
    return new KafkaProducer<>(configuration, new StringSerializer(), new StringSerializer());
  }
}
