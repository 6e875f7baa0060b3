package dev.keelson.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.JobRunner;
import dev.keelson.systemtests.harness.Conditions;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The stream jobs in the fixture of f8fc715c whose state needs protocol version 7. */
final class ChangeStreamJobs {
  /** A running temporal join. The 2 MB of versions of its one key are stored in pages. */
  static final String PAGED_JOIN = "paged_join";

  /** A running job that follows a Delta table, and holds its sums before a division. */
  static final String HELD_QUOTIENTS = "held_quotients";

  /** A stopped job that has stored a change older than its key's snapshot row, unpublished. */
  static final String PENDING_ROW = "pending_row";

  static final int VERSION_COUNT = 2000;

  static final String TABLES =
      """
      CREATE TABLE priced (id INT, cents INT, note_length INT) %s;
      CREATE TABLE weights (k INT, grams INT) %s;
      CREATE TABLE quotients (k INT PRIMARY KEY NOT ENFORCED, quotient BIGINT) %s;
      CREATE TABLE balances (id INT PRIMARY KEY NOT ENFORCED, cents INT) %s;
      """
          .formatted(
              UpgradeJob.formatDeltaOptions(PAGED_JOIN),
              UpgradeJob.formatDeltaOptions("weights"),
              UpgradeJob.formatDeltaOptions(HELD_QUOTIENTS),
              UpgradeJob.formatDeltaOptions(PENDING_ROW));

  private static final String STREAM_PREFIX = "SET 'parallelism.default' = '1';" + TABLES;

  static final String PAGED_JOIN_SCRIPT =
      STREAM_PREFIX
          + """
          CREATE TABLE rates (id INT PRIMARY KEY NOT ENFORCED, cents INT, note VARCHAR,
            t TIMESTAMP_LTZ(3), WATERMARK FOR t AS t) %s;
          CREATE TABLE orders (id INT, rate_id INT, t TIMESTAMP_LTZ(3), WATERMARK FOR t AS t) %s;
          INSERT INTO priced SELECT o.id, r.cents, CHAR_LENGTH(r.note) + CHAR_LENGTH(MD5(r.note || o.id))
          FROM orders o JOIN rates FOR SYSTEM_TIME AS OF o.t AS r ON o.rate_id = r.id"""
              .formatted(
                  formatTopicOptions(SourceTopic.RATES_NAME, "debezium-json"),
                  formatTopicOptions(SourceTopic.ORDERS_NAME, "json"));

  static final String HELD_QUOTIENTS_SCRIPT =
      STREAM_PREFIX
          + """
          CREATE TABLE followed WITH ('connector' = 'delta', 'path' = '%s/tables/weights',
            'source.monitor-interval' = '200 ms');
          INSERT INTO quotients SELECT k, 600 / SUM(grams) FROM followed GROUP BY k"""
              .formatted(UpgradeJob.ROOT_URI);

  static final String PENDING_ROW_SCRIPT =
      STREAM_PREFIX
          + """
          CREATE TABLE accounts (id INT PRIMARY KEY NOT ENFORCED, cents INT) %s;
          INSERT INTO balances SELECT id, cents FROM accounts"""
              .formatted(formatTopicOptions(SourceTopic.ACCOUNTS_NAME, "debezium-json"));

  private ChangeStreamJobs() {}

  private static String formatTopicOptions(String topicName, String format) {
    return """
        WITH ('connector' = 'kafka', 'topic' = '%s', 'format' = '%s', 'scan.startup.mode' = 'earliest-offset',
          'properties.bootstrap.servers' = '127.0.0.1:%d')"""
        .formatted(topicName, format, UpgradeServices.KAFKA_PORT);
  }

  /** Returns an order at the time of the rate whose cents are {@code versionIndex}. */
  static String formatOrder(int versionIndex) {
    return "{\"id\": %d, \"rate_id\": 1, \"t\": \"%s\"}"
        .formatted(versionIndex, formatTime(versionIndex));
  }

  static String formatRate(int versionIndex) {
    return formatChange(
        "u",
        1000 + 10 * versionIndex,
        versionIndex,
        "\"cents\": %d, \"note\": \"%s\", \"t\": \"%s\""
            .formatted(versionIndex, "n".repeat(1000), formatTime(versionIndex)));
  }

  private static String formatTime(int second) {
    return "2020-01-01T00:%02d:%02dZ".formatted(second / 60, second % 60);
  }

  private static String formatChange(String operation, int lsn, int second, String members) {
    return """
        {"op": "%s", "after": {"id": 1, %s},
         "source": {"lsn": %3$d, "txId": %3$d, "ts_ms": %4$d, "sequence": "[\\"%5$d\\",\\"%3$d\\"]"}}"""
        .formatted(operation, members, lsn, 1000L * second, lsn - 5);
  }

  /** Runs the jobs on a release, and returns their ids by name. */
  static Map<String, String> runJobs(KeelsonClient client, SourceTopic topics)
      throws InterruptedException {
    JobRunner runner = new JobRunner(client);
    runner.runJob(
        SubmitJobRequest.forScript(TABLES + "INSERT INTO weights VALUES (1, 2), (1, 4), (2, 3)"));
    topics.sendRecords(
        SourceTopic.RATES_NAME,
        IntStream.range(0, VERSION_COUNT).mapToObj(ChangeStreamJobs::formatRate).toList());
    topics.sendRecords(SourceTopic.ORDERS_NAME, List.of(formatOrder(0), formatOrder(1)));
    topics.sendRecords(
        SourceTopic.ACCOUNTS_NAME,
        List.of(
            formatChange("r", 100, 9, "\"cents\": 4"), formatChange("u", 120, 8, "\"cents\": 5")));
    Map<String, String> jobIds = new TreeMap<>();
    jobIds.put(PENDING_ROW, client.submitJob(SubmitJobRequest.forScript(PENDING_ROW_SCRIPT)));
    waitForValues(runner, "SELECT cents FROM balances", "4");
    client.stopJob(jobIds.get(PENDING_ROW));
    client.waitForJob(jobIds.get(PENDING_ROW), _ -> {});
    waitForValues(runner, "SELECT cents FROM balances", "4");
    jobIds.put(PAGED_JOIN, client.submitJob(SubmitJobRequest.forScript(PAGED_JOIN_SCRIPT)));
    jobIds.put(HELD_QUOTIENTS, client.submitJob(SubmitJobRequest.forScript(HELD_QUOTIENTS_SCRIPT)));
    waitForValues(runner, "SELECT cents FROM priced WHERE id = 0", "0");
    waitForValues(runner, "SELECT quotient FROM quotients ORDER BY k", "100", "200");
    return jobIds;
  }

  /** Waits until the one column of {@code query} has {@code expectedValues}. */
  static void waitForValues(JobRunner runner, String query, String... expectedValues)
      throws InterruptedException {
    List<List<String>> expectedRows = List.of(expectedValues).stream().map(List::of).toList();
    Conditions.waitUntil(
        "%s returns %s".formatted(query, expectedRows),
        () -> {
          try {
            return runner.runQuery(TABLES + query).equals(expectedRows);
          } catch (ClientException e) {
            // A job creates its table with its first commit.
            assertThat(e).hasMessageContaining("has no _delta_log");
            return false;
          }
        });
  }
}
