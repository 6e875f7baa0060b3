package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.testservices.KafkaServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes the random changes of one table as upserts, and as Debezium events with replays. Their
 * totals in a stream job under node faults must equal those of a model and of a batch job.
 */
final class ChangelogScenario {
  private static final int CHANGES_PER_ROUND = 2000;
  private static final String QUERY =
      """
      SELECT topic, depot, COUNT(*), SUM(cents) FROM (
        SELECT 1 AS topic, depot, cents FROM upserts UNION ALL SELECT 2, depot, cents FROM events)
      GROUP BY topic, depot
      """;

  private record Change(int position, int id, int depot, int cents, boolean isDeletion) {
    String formatKey() {
      return "{\"id\":%d}".formatted(id);
    }

    String formatRow() {
      return "{\"id\":%d,\"depot\":%d,\"cents\":%d}".formatted(id, depot, cents);
    }

    String formatEvent() {
      return "{\"op\":\"%s\",\"%s\":%s,\"source\":{\"lsn\":%d,\"ts_ms\":%d}}"
          .formatted(
              isDeletion ? "d" : "u",
              isDeletion ? "before" : "after",
              formatRow(),
              position,
              position);
    }
  }

  private final TestCluster cluster;
  private final KafkaServer kafka;
  private final Random random;
  private final Path outputDirectory;
  private final List<Change> changes = new ArrayList<>();
  private long recordCount;

  ChangelogScenario(TestCluster cluster, KafkaServer kafka, long seed) throws IOException {
    this.cluster = cluster;
    this.kafka = kafka;
    random = new Random(seed);
    outputDirectory = Files.createTempDirectory(cluster.getDirectory(), "changelog");
    kafka.createTopic("upserts", 3);
    kafka.createTopic("events", 3);
  }

  void runRounds(int roundCount) throws Exception {
    // A query can then read the sink before the stream job's first commit.
    cluster.runJob(declareTables("latest-offset") + "INSERT INTO totals " + QUERY + "LIMIT 0");
    String jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(
                    declareTables("unbounded")
                        + "SET 'execution.checkpointing.interval' = '200 ms'; SET 'parallelism.default' = '2'; INSERT INTO totals "
                        + QUERY));
    sendChanges(0);
    verifyTotals(jobId);
    for (int round = 0; round < roundCount; round++) {
      cluster.callWithFault(
          new Random(random.nextLong()),
          () -> {
            sendChanges(random.nextInt(changes.size()));
            return true;
          });
      verifyTotals(jobId);
    }
    assertThat(cluster.runQuery(declareTables("latest-offset") + QUERY))
        .isEqualTo(computeExpectedRows());
    cluster.getClient().cancelJob(jobId);
    cluster.getClient().waitForJob(jobId, _ -> {});
  }

  /** Sends new changes, and then repeats some Debezium events from {@code replayIndex} on. */
  private void sendChanges(int replayIndex) {
    try (KafkaProducer<String, String> producer =
        new KafkaProducer<>(
            Map.of("bootstrap.servers", kafka.getBootstrapServers()),
            new StringSerializer(),
            new StringSerializer())) {
      for (int index = 0; index < CHANGES_PER_ROUND; index++) {
        Change change =
            new Change(
                changes.size(),
                random.nextInt(1 + random.nextInt(2000)),
                random.nextInt(8),
                random.nextInt(10_000),
                random.nextInt(4) == 0);
        changes.add(change);
        sendRecord(
            producer,
            new ProducerRecord<>(
                "upserts", change.formatKey(), change.isDeletion() ? null : change.formatRow()));
        sendEvent(producer, change);
      }
      changes
          .subList(replayIndex, replayIndex + CHANGES_PER_ROUND / 2)
          .forEach(change -> sendEvent(producer, change));
    }
  }

  private void sendEvent(KafkaProducer<String, String> producer, Change change) {
    sendRecord(producer, new ProducerRecord<>("events", change.formatKey(), change.formatEvent()));
    if (change.isDeletion()) {
      sendRecord(producer, new ProducerRecord<>("events", change.formatKey(), null));
    }
  }

  private void sendRecord(
      KafkaProducer<String, String> producer, ProducerRecord<String, String> record) {
    var _ = producer.send(record);
    recordCount++;
  }

  private void verifyTotals(String jobId) throws InterruptedException {
    cluster.waitUntil(
        jobId,
        "the job has read %d records".formatted(recordCount),
        status -> status.eventCount() == recordCount);
    List<String> expectedRows = computeExpectedRows();
    cluster.waitUntil(
        jobId,
        "table totals has the rows " + expectedRows,
        _ ->
            cluster.runQuery(declareTables("latest-offset") + "TABLE totals").equals(expectedRows));
  }

  private List<String> computeExpectedRows() {
    Map<Integer, Change> lastChangesById = new HashMap<>();
    changes.forEach(change -> lastChangesById.put(change.id(), change));
    List<String> rows = new ArrayList<>();
    lastChangesById.values().stream()
        .filter(change -> !change.isDeletion())
        .collect(Collectors.groupingBy(Change::depot, Collectors.summarizingInt(Change::cents)))
        .forEach(
            (depot, cents) -> {
              for (int topic = 1; topic <= 2; topic++) {
                rows.add("%d,%d,%d,%d".formatted(topic, depot, cents.getCount(), cents.getSum()));
              }
            });
    return rows.stream().sorted().toList();
  }

  private String declareTables(String boundedMode) {
    return """
        CREATE TABLE upserts (%1$s) WITH ('connector' = 'upsert-kafka', 'topic' = 'upserts', %2$s);
        CREATE TABLE events (%1$s) WITH ('connector' = 'kafka', 'topic' = 'events', 'format' = 'debezium-json', %2$s);
        CREATE TABLE totals (topic INT, depot INT, n BIGINT, cents BIGINT, PRIMARY KEY (topic, depot) NOT ENFORCED)
        WITH ('connector' = 'delta', 'path' = '%3$s');
        """
        .formatted(
            "id INT PRIMARY KEY NOT ENFORCED, depot INT, cents INT",
            "'properties.bootstrap.servers' = '%s', 'scan.bounded.mode' = '%s'"
                .formatted(kafka.getBootstrapServers(), boundedMode),
            outputDirectory);
  }
}
