package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.StreamStatus;
import dev.keelson.cli.KeelsonCommand;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Runs stream SQL from Kafka on a cluster of real processes, through the commands. */
@Timeout(value = 10, unit = TimeUnit.MINUTES)
final class StreamSqlTest {
  private static final LocalDateTime START_TIME = LocalDateTime.of(2021, 1, 4, 10, 0);

  /** Each query has the columns x, y and n, and is unique in x and y. */
  private static final List<String> QUERIES =
      List.of(
          "SELECT k, CAST(EXTRACT(EPOCH FROM window_start) AS BIGINT), COUNT(*) FROM TABLE(TUMBLE(TABLE a, DESCRIPTOR(t), INTERVAL '10' SECOND)) GROUP BY k, CAST(EXTRACT(EPOCH FROM window_start) AS BIGINT)",
          "SELECT k, CAST(EXTRACT(EPOCH FROM window_end) AS BIGINT), MAX(v) FROM TABLE(HOP(TABLE a, DESCRIPTOR(t), INTERVAL '5' SECOND, INTERVAL '15' SECOND)) GROUP BY k, CAST(EXTRACT(EPOCH FROM window_end) AS BIGINT)",
          "SELECT k, c, COUNT(*) FROM (SELECT k, COUNT(*) AS c FROM TABLE(SESSION(TABLE a PARTITION BY k, DESCRIPTOR(t), INTERVAL '4' SECOND)) GROUP BY k, window_start, window_end) GROUP BY k, c",
          "SELECT k, v, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k, v ORDER BY t, id) AS r FROM a) WHERE r = 1",
          "SELECT k, r, id FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY k ORDER BY v DESC, id) AS r FROM a) WHERE r <= 3",
          "SELECT k, MIN(c) * 1000 + MAX(c), COUNT(DISTINCT c) FROM (SELECT k, v, COUNT(*) AS c FROM a GROUP BY k, v) GROUP BY k",
          "SELECT a.k, a.v, COUNT(*) FROM a JOIN b ON a.k = b.k AND a.v = b.v GROUP BY a.k, a.v",
          "SELECT COALESCE(a.k, -1), COALESCE(b.k, -1), COUNT(*) FROM a FULL JOIN b ON a.k = b.k AND a.v = b.v GROUP BY COALESCE(a.k, -1), COALESCE(b.k, -1)",
          "SELECT a.k, a.v, COUNT(b.id) FROM a LEFT JOIN b ON a.k = b.k AND b.t BETWEEN a.t AND a.t + INTERVAL '6' SECOND GROUP BY a.k, a.v",
          "SELECT k, x, COUNT(*) FROM a JOIN numbers AS n (x) ON v = x GROUP BY k, x",
          "SELECT k, e, COUNT(*) FROM a CROSS JOIN UNNEST(ARRAY[k, v]) AS u (e) GROUP BY k, e");

  private record Result(int exitStatus, String output, String errorOutput) {
    String getOutput() {
      assertThat(exitStatus).as(errorOutput).isZero();
      return output.strip();
    }
  }

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static KafkaServer kafka;
  private static KafkaProducer<byte[], byte[]> producer;
  private static ProcessCluster cluster;

  private final Random random = new Random(1);
  private int eventCount;

  @BeforeAll
  static void startServers() throws IOException {
    kafka = KafkaServer.start();
    producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.getBootstrapServers(), "metadata.max.age.ms", 500),
            new ByteArraySerializer(),
            new ByteArraySerializer());
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 2).withWorkerSize(2, MemorySize.parse("768m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (KafkaServer _ = kafka;
        ProcessCluster _ = cluster) {
      producer.close();
    }
  }

  @Test
  void matchesBoundedReadAfterResumesAndNewPartition() throws Exception {
    kafka.createTopic("a", 2);
    kafka.createTopic("b", 1);
    String numbers =
        "CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '6');";
    StringBuilder sinks = new StringBuilder();
    StringBuilder inserts = new StringBuilder();
    for (int index = 0; index < QUERIES.size(); index++) {
      sinks.append(
          defineDelta(
              "out" + index, "(x BIGINT, y BIGINT, n BIGINT, PRIMARY KEY (x, y) NOT ENFORCED)"));
      inserts.append("INSERT INTO out%d %s;".formatted(index, QUERIES.get(index)));
    }
    String script = defineTopic("a", "") + defineTopic("b", "") + numbers + sinks + inserts;

    String jobId = runScript(script, "-D", "parallelism.default=1").getOutput();
    sendRandomEvents(2);
    stopJobAt(jobId, eventCount);
    Result refusal = runScript(script.replace("MAX(v)", "MIN(v)"), "--resume", jobId);
    assertThat(refusal.exitStatus()).isIn(1, 2);
    assertThat(refusal.errorOutput()).contains("state", jobId);

    jobId = runScript(script, "--resume", jobId, "-D", "parallelism.default=3").getOutput();
    try (Admin admin = kafka.createAdmin()) {
      admin.createPartitions(Map.of("a", NewPartitions.increaseTo(4))).all().get();
    }
    sendRandomEvents(4);
    stopJobAt(jobId, eventCount);

    String bounded = ", 'scan.bounded.mode' = 'latest-offset'";
    String tables = defineTopic("a", bounded) + defineTopic("b", bounded) + numbers + sinks;
    for (int index = 0; index < QUERIES.size(); index++) {
      assertThat(runQuery(tables + "SELECT * FROM out" + index))
          .as(QUERIES.get(index))
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(runQuery(tables + QUERIES.get(index)));
    }
  }

  @Test
  void closesWindowsBesideIdleTableAndLocatesRejectedEvents() throws Exception {
    List.of("busy", "idle", "counts").forEach(topic -> kafka.createTopic(topic, 1));
    String counts =
        "CREATE TABLE counts (m BIGINT, n BIGINT) WITH ('connector' = 'kafka', 'format' = 'json', 'topic' = 'counts', 'properties.bootstrap.servers' = '%s'%s);";
    String script =
        defineTopic("busy", "")
            + defineTopic("idle", "")
            + counts.formatted(kafka.getBootstrapServers(), "")
            + defineDelta("rejected", "")
            + """
            SET 'table.exec.source.idle-timeout' = '2 s';
            INSERT INTO counts SELECT EXTRACT(MINUTE FROM FLOOR(t TO MINUTE)), COUNT(*)
            FROM (SELECT t FROM busy UNION ALL SELECT t FROM idle) GROUP BY FLOOR(t TO MINUTE)
            """;
    String selectCounts =
        counts.formatted(kafka.getBootstrapServers(), ", 'scan.bounded.mode' = 'latest-offset'")
            + "SELECT * FROM counts";
    String jobId = runScript(script).getOutput();
    for (int second : List.of(0, 30, 90)) {
      sendEvent("busy", 0, second);
    }
    waitUntil("the first window", () -> !runQuery(selectCounts).isEmpty());

    sendEvent("busy", 0, 1);
    producer.send(new ProducerRecord<>("busy", "{".getBytes(UTF_8))).get();
    Result failure = execute("job", "wait", jobId);
    assertThat(failure.exitStatus()).isOne();
    assertThat(failure.output() + failure.errorOutput())
        .containsPattern("record in partition busy-0 at offset [34]");

    jobId =
        runScript(script, "--resume", jobId, "-D", "stream.dead-letter-table=rejected").getOutput();
    stopJobAt(jobId, 5);
    assertThat(runQuery(selectCounts)).containsExactly("0,2");
    assertThat(
            runQuery(
                defineDelta("rejected", "")
                    + "SELECT source_partition, source_offset FROM rejected"))
        .containsExactlyInAnyOrder("busy-0,3", "busy-0,4");
  }

  @Test
  void deadLettersRowsThatViolateDeclaredConstraints() throws Exception {
    List.of("names", "short_names").forEach(topic -> kafka.createTopic(topic, 1));
    for (int index = 0; index < 3; index++) {
      sendEvent("names", 0, 0);
    }
    String names = "CASE id WHEN 0 THEN 'żółw' WHEN 1 THEN 'turtle' END";
    String tables =
        defineDelta("appended", "(name VARCHAR(4))")
            + defineDelta("upserted", "(id BIGINT, name VARCHAR(4), PRIMARY KEY (id) NOT ENFORCED)")
            + defineDelta("violations", "");
    String script =
        tables
            + defineTopic("names", "")
            + """
            SET 'stream.dead-letter-table' = 'violations';
            CREATE TABLE sent (name VARCHAR(4) NOT NULL) WITH (
              'connector' = 'kafka', 'format' = 'json', 'topic' = 'short_names', 'properties.bootstrap.servers' = '%2$s');
            INSERT INTO appended SELECT %1$s FROM names;
            INSERT INTO upserted SELECT id, MAX(%1$s) FROM names GROUP BY id;
            INSERT INTO sent SELECT %1$s FROM names;
            """
                .formatted(names, kafka.getBootstrapServers());

    stopJobAt(runScript(script).getOutput(), 3);

    assertThat(runQuery(tables + "SELECT source_table FROM violations"))
        .containsExactlyInAnyOrder("appended", "upserted", "sent", "sent");
    assertThat(
            runQuery(
                tables
                    + "SELECT COUNT(*), MAX(LENGTH(name)) FROM (SELECT name FROM appended UNION ALL SELECT name FROM upserted)"))
        .containsExactly("4,4");
  }

  @Test
  void readsPartitionThatWasEmptyAtLatestOffsetAfterCompatibleEdit() throws Exception {
    kafka.createTopic("latest", 2);
    sendEvent("latest", 0, 0);
    String sink = defineDelta("ids", "(id BIGINT)");
    String script =
        defineTopic("latest", ", 'scan.startup.mode' = 'latest-offset'")
            + sink
            + "INSERT INTO ids SELECT DISTINCT id FROM latest";
    String jobId = runScript(script).getOutput();
    stopJobAt(jobId, 0);
    sendEvent("latest", 1, 1);
    sendEvent("latest", 1, 2);

    stopJobAt(runScript(script + " WHERE id <> 2", "--resume", jobId).getOutput(), 2);

    assertThat(runQuery(sink + "SELECT * FROM ids")).containsExactly("1");
  }

  private void sendRandomEvents(int partitionCount) throws Exception {
    for (int index = 0; index < 100; index++) {
      sendEvent("a", index % partitionCount, eventCount / 2 - random.nextInt(5));
      sendEvent("b", 0, eventCount / 2 - random.nextInt(5));
    }
  }

  private void sendEvent(String topic, int partition, int second) throws Exception {
    String event =
        "{\"id\":%d,\"k\":%d,\"v\":%d,\"t\":\"%s.000\"}"
            .formatted(
                eventCount++,
                random.nextInt(1 + random.nextInt(8)),
                random.nextInt(12),
                DateTimeFormatter.ISO_LOCAL_DATE_TIME.format(START_TIME.plusSeconds(second)));
    producer.send(new ProducerRecord<>(topic, partition, null, event.getBytes(UTF_8))).get();
  }

  private static String defineTopic(String name, String options) {
    return """
        CREATE TABLE %s (id BIGINT, k BIGINT, v BIGINT, t TIMESTAMP(3), WATERMARK FOR t AS t - INTERVAL '5' SECOND) WITH (
          'connector' = 'kafka', 'format' = 'json', 'topic' = '%s', 'properties.bootstrap.servers' = '%s',
          'scan.topic-partition-discovery.interval' = '1 s'%s);
        """
        .formatted(name, name, kafka.getBootstrapServers(), options);
  }

  private static String defineDelta(String name, String columns) {
    return "CREATE TABLE %s %s WITH ('connector' = 'delta', 'path' = '%s');"
        .formatted(name, columns, directory.resolve(name));
  }

  private static void stopJobAt(String jobId, long expectedEventCount) throws InterruptedException {
    waitUntil(
        expectedEventCount + " events",
        () -> {
          JobStatus job = cluster.getClient().getJob(jobId);
          assertThat(job.error()).isNull();
          StreamStatus stream = job.stream();
          return stream.checkpointId() > 0 && stream.eventCount() == expectedEventCount;
        });
    execute("job", "stop", jobId).getOutput();
    execute("job", "wait", jobId).getOutput();
  }

  private static Result runScript(String script, String... options) throws IOException {
    Path path = Files.writeString(directory.resolve("job.sql"), script);
    return execute(
        Stream.concat(Stream.of("run", path.toString(), "--detach"), Stream.of(options))
            .toArray(String[]::new));
  }

  private static List<String> runQuery(String script) {
    return execute("sql", "--output-format", "CSV", "-c", script).getOutput().lines().toList();
  }

  private static Result execute(String... arguments) {
    StringWriter output = new StringWriter();
    StringWriter errorOutput = new StringWriter();
    int exitStatus =
        KeelsonCommand.execute(
            new PrintWriter(output),
            new PrintWriter(errorOutput),
            Stream.concat(
                    Stream.of(arguments),
                    Stream.of("--cluster", directory.resolve("cluster").toString()))
                .toArray(String[]::new));
    return new Result(exitStatus, output.toString(), errorOutput.toString());
  }
}
