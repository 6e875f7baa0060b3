package dev.keelson.systemtests.upgrade;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.JobRunner;
import dev.keelson.systemtests.harness.Conditions;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/** The catalog, views, grants, load key and changelog state in the fixtures since e39a200f. */
final class CatalogJobs {
  /** The names of the running jobs that read the Debezium topic. */
  static final String CHANGELOG_JOB = "changelog_job";

  static final String CHANGELOG_VIEW_JOB = "changelog_view_job";

  static final String LOAD_SCRIPT =
      "SET 'batch.load-key' = 'fees-1'; INSERT INTO billing.fees VALUES (1, 10), (2, 20)";
  static final String CHANGELOG_SCRIPT =
      """
      SET 'parallelism.default' = '1';
      INSERT INTO billing.debts SELECT k, SUM(cents) FROM billing.invoices GROUP BY k""";

  /** Invoice 3 is deleted, and the sums by {@code k} are 100 and 250. */
  static final List<String> STORED_CHANGES =
      List.of(
          formatChange("r", 100, 1, 1, 100),
          formatChange("c", 110, 2, 2, 200),
          formatChange("c", 120, 3, 2, 300),
          formatChange("u", 130, 2, 2, 250),
          formatChange("d", 140, 3, 2, 300));

  private static final String CATALOG_SCRIPT =
      """
      CREATE SCHEMA billing;
      CREATE TABLE billing.fees (k INT, fee INT);
      CREATE TABLE billing.debts (k INT PRIMARY KEY NOT ENFORCED, cents BIGINT);
      CREATE TABLE billing.invoices (id INT PRIMARY KEY NOT ENFORCED, k INT, cents INT)
      WITH ('connector' = 'kafka', 'topic' = '%s', 'format' = 'debezium-json',
        'properties.bootstrap.servers' = '127.0.0.1:%d');
      CREATE VIEW billing.all_fees AS SELECT * FROM billing.fees"""
          .formatted(SourceTopic.CHANGELOG_NAME, UpgradeServices.KAFKA_PORT);

  private CatalogJobs() {}

  /** Returns a Debezium change that is the only one of its transaction. */
  static String formatChange(String operation, int lsn, int invoiceId, int key, int cents) {
    return """
        {"op": "%s", "%s": {"id": %d, "k": %d, "cents": %d},
         "source": {"lsn": %6$d, "txId": %6$d, "ts_ms": %6$d, "sequence": "[\\"%7$d\\",\\"%6$d\\"]"}}"""
        .formatted(
            operation,
            operation.equals("d") ? "before" : "after",
            invoiceId,
            key,
            cents,
            lsn,
            lsn - 5);
  }

  /** Runs the jobs on a release, and returns the ids of those that read the Debezium topic. */
  static Map<String, String> runJobs(KeelsonClient client, UpgradeServices services)
      throws InterruptedException {
    JobRunner runner = new JobRunner(client);
    services.getSourceTopic().sendRecords(SourceTopic.CHANGELOG_NAME, STORED_CHANGES);
    String feeQuery = "SELECT k, SUM(fee) AS cents FROM billing.all_fees GROUP BY k";
    String invoiceQuery = "SELECT k, SUM(cents) AS cents FROM billing.invoices GROUP BY k";
    for (String script :
        List.of(
            CATALOG_SCRIPT,
            "GRANT SELECT ON SCHEMA billing TO ROLE analysts",
            LOAD_SCRIPT,
            formatView("refreshed_fees", "", feeQuery),
            formatView("refreshed_debts", "", invoiceQuery),
            formatView("maintained_fees", "WITH ('freshness' = '2 s')", feeQuery),
            formatView("maintained_debts", "WITH ('freshness' = '2 s')", invoiceQuery))) {
      runner.runJob(SubmitJobRequest.forScript(script));
    }
    String jobId = client.submitJob(SubmitJobRequest.forScript(CHANGELOG_SCRIPT));
    waitForTotals(runner, "debts", 100, 250);
    Conditions.waitUntil("the view has a running job", () -> !listViewJobIds(client).isEmpty());
    return Map.of(CHANGELOG_JOB, jobId, CHANGELOG_VIEW_JOB, listViewJobIds(client).getFirst());
  }

  /** Waits until {@code tableName} has {@code expectedCents}, in the order of its keys. */
  static void waitForTotals(JobRunner runner, String tableName, int... expectedCents)
      throws InterruptedException {
    List<List<String>> expectedRows =
        Arrays.stream(expectedCents).mapToObj(cents -> List.of(String.valueOf(cents))).toList();
    Conditions.waitUntil(
        "billing.%s has the totals %s".formatted(tableName, expectedRows),
        () ->
            runner
                .runQuery("SELECT cents FROM billing.%s ORDER BY k".formatted(tableName))
                .equals(expectedRows));
  }

  private static String formatView(String name, String options, String query) {
    return "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW billing.%s %s AS %s"
        .formatted(name, options, query);
  }

  private static List<String> listViewJobIds(KeelsonClient client) {
    return client.listJobs().stream()
        .filter(job -> job.state() == JobState.RUNNING && job.name().contains("maintained_debts"))
        .map(JobStatus::id)
        .toList();
  }
}
