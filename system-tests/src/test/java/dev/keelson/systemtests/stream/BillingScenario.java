package dev.keelson.systemtests.stream;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.PartitionStatus;
import dev.keelson.api.client.SubmitJobRequest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;

/**
 * Bills a history and Avro scans at tariffs from Debezium, edits that job and maintains views,
 * while nodes and Debezium are killed.
 */
final class BillingScenario {
  private static final String TARIFF_QUERY =
      "SELECT LENGTH(terms), COUNT(*), SUM(rate), MAX(signed), MAX(edited), SUM(zones[2] * rebate) FROM %s GROUP BY 1";
  private static final String DAY_QUERY =
"""
SELECT window_start, SUM(amount)
FROM TABLE(TUMBLE(TABLE charges, DESCRIPTOR(local_time), INTERVAL '1' DAY))
GROUP BY window_start, window_end
""";
  private static final String EXPECTED_CHARGES =
"""
WITH charges AS (SELECT s.*, kilograms * rate AS amount FROM scans s, LATERAL (
  SELECT rate FROM versions WHERE depot = s.depot AND valid_from <= scan_time ORDER BY valid_from DESC LIMIT 1) v)
""";
  private static final String TOTAL_QUERY =
      "SELECT depot, SUM(amount) AS amount FROM (SELECT depot, amount FROM charges UNION ALL SELECT depot, amount FROM history) c GROUP BY depot";

  private final TestCluster cluster;
  private final BillingInputs inputs;
  private final Random random;
  private final Path directory;
  private final String schema;

  BillingScenario(TestCluster cluster, BillingInputs inputs, Random random) throws IOException {
    this.cluster = cluster;
    this.inputs = inputs;
    this.random = random;
    directory = Files.createTempDirectory(cluster.getDirectory(), "billing");
    schema = directory.getFileName().toString();
  }

  void runJobs() throws Exception {
    String jobId =
        cluster.getClient().submitJob(SubmitJobRequest.forScript(formatScript(TOTAL_QUERY)));
    verifyBilling(jobId);
    createViews();
    verifyEdit(jobId);
  }

  private String formatScript(String totalQuery) {
    return declareTables(false)
        +
"""
SET 'execution.checkpointing.interval' = '200 ms';
SET 'parallelism.default' = '2';
SET 'table.exec.source.idle-timeout' = '1 h';
EXECUTE STATEMENT SET BEGIN
INSERT INTO totals %s; INSERT INTO days %s; INSERT INTO summary %s; INSERT INTO bare_summary %s;
INSERT INTO coverage SELECT 1, COUNT(v.depot), MAX(n) FROM scans s CROSS JOIN (SELECT COUNT(*) AS n FROM versions)
LEFT JOIN versions v ON v.valid_from = s.scan_time AND s.depot > 0 GROUP BY 1;
END
"""
            .formatted(
                totalQuery,
                DAY_QUERY,
                TARIFF_QUERY.formatted("tariffs"),
                TARIFF_QUERY.formatted("bare_tariffs"));
  }

  /** One view follows the job's Delta sink, and the other reads the changelog at each refresh. */
  private void createViews() {
    cluster.runJob(
        "CREATE SCHEMA %s;".formatted(schema)
            + declareTables(false)
                .replace("FROM scans", "FROM %s.scans".formatted(schema))
                .replaceAll(
                    "CREATE TABLE (totals|bare_tariffs|scans) ",
                    "CREATE TABLE %s.$1 ".formatted(schema)));
    cluster.runJob(
        "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW %1$s.revenue WITH ('freshness' = '1 s') AS SELECT SUM(amount) AS amount FROM %1$s.totals"
            .formatted(schema));
    cluster.runJob(
        "SET 'parallelism.default' = '1'; CREATE MATERIALIZED VIEW %1$s.rates AS SELECT depot, rate FROM %1$s.bare_tariffs"
            .formatted(schema));
    assertThatThrownBy(
            () ->
                cluster.runJob(
                    "CREATE MATERIALIZED VIEW %1$s.fees AS SELECT rate FROM %1$s.scans s JOIN %1$s.bare_tariffs FOR SYSTEM_TIME AS OF s.scan_time t ON s.depot = t.depot"
                        .formatted(schema)))
        .hasMessageContaining("cannot use FOR SYSTEM_TIME AS OF");
  }

  /** Adds a surcharge for later scans. */
  private void verifyEdit(String oldJobId) throws Exception {
    String surcharge =
        "amount + (scan_time > '%s')::int"
            .formatted(
                inputs.runQuery("SELECT MAX(scan_time) FROM scans WHERE depot > 0").getFirst());
    String script =
        formatScript(TOTAL_QUERY.replace("SUM(amount)", "SUM(CAST(amount + 1 AS DECIMAL(20, 2)))"));
    assertThat(cluster.runCommand(script, "--replace", oldJobId, "--dry-run").exitStatus())
        .isEqualTo(2);
    String jobId =
        cluster
            .runCommand(script, "--replace", oldJobId, "--allow-changed-input", "--detach")
            .getOutput();
    cluster.callWithFault(
        random,
        () -> {
          inputs.addHours(5);
          return true;
        });
    inputs.endDay();
    String expectedTotals =
        EXPECTED_CHARGES
            + TOTAL_QUERY.replace(
                "depot, amount FROM charges",
                "depot, %s AS amount FROM charges".formatted(surcharge));
    waitForRows(jobId, "totals", expectedTotals);
    waitForRows(
        jobId, schema + ".revenue", "SELECT SUM(amount) FROM (%s) t".formatted(expectedTotals));
    waitForSummaries(jobId);
    cluster.runJob("REFRESH MATERIALIZED VIEW %s.rates".formatted(schema));
    assertThat(cluster.runQuery("TABLE %s.rates".formatted(schema)))
        .isEqualTo(inputs.runQuery("SELECT depot, rate FROM tariffs"));
    cluster.runJob("DROP MATERIALIZED VIEW %s.revenue".formatted(schema));
    cluster.getClient().cancelJob(jobId);
  }

  private void verifyBilling(String jobId) throws Exception {
    waitForSummaries(jobId);
    inputs.addHours(30);
    inputs.changeUnusedDepots();
    waitForSummaries(jobId);
    cluster.callWithFault(
        random,
        () -> {
          inputs.restartDebezium();
          inputs.addHours(30);
          inputs.changeUnusedDepots();
          return true;
        });
    inputs.endDay();
    waitForSummaries(jobId);
    String expectedDays =
        EXPECTED_CHARGES
            + "SELECT date_trunc('day', scan_time AT TIME ZONE 'Europe/Berlin'), SUM(amount) FROM charges GROUP BY 1";
    waitForRows(jobId, "days", expectedDays);
    waitForRows(jobId, "totals", EXPECTED_CHARGES + TOTAL_QUERY);
    assertThat(cluster.runQuery(declareTables(true) + DAY_QUERY))
        .hasSize(3)
        .isEqualTo(inputs.runQuery(expectedDays));
    assertThat(cluster.runQuery(declareTables(true) + TARIFF_QUERY.formatted("tariffs")))
        .isEqualTo(inputs.runQuery(TARIFF_QUERY.formatted("tariffs")));

    // Only a refresh shows the last count of versions, but each scan finds the version of its time
    // at once.
    List<String> expectedCoverage =
        inputs.runQuery(
            "SELECT 1, COUNT(*), (SELECT COUNT(*) FROM versions) FROM scans s JOIN versions ON valid_from = scan_time WHERE s.depot > 0");
    cluster.waitUntil(
        jobId,
        "table coverage has the rows " + expectedCoverage,
        _ -> {
          assertThatNoException().isThrownBy(inputs::sendUnbilledScans);
          return cluster.runQuery(declareTables(true) + "TABLE coverage").equals(expectedCoverage);
        });

    long scanCount = inputs.runQuery("TABLE scans").size();
    cluster.waitUntil(
        jobId,
        "the group and the status have the last offsets",
        stream ->
            inputs.readGroupOffsetSum() == scanCount
                && stream.partitions().stream()
                        .filter(
                            partition ->
                                partition.partition().startsWith("scans-")
                                    && partition.watermarkMillis() != null)
                        .mapToLong(PartitionStatus::offset)
                        .sum()
                    == scanCount);
  }

  private String declareTables(boolean isBounded) {
    String summaryColumns =
        "size INT PRIMARY KEY, n BIGINT, rate DECIMAL(20, 2), signed DATE, edited TIMESTAMP, rebate DECIMAL(20, 3)";
    return inputs.declareTables(isBounded)
        + declareOutput("totals", "depot INT PRIMARY KEY, amount DECIMAL(20, 2)")
        + declareOutput("days", "start TIMESTAMP, amount DECIMAL(20, 2)")
        + declareOutput("coverage", "id INT PRIMARY KEY, match_count BIGINT, version_count BIGINT")
        + declareOutput("summary", summaryColumns)
        + declareOutput("bare_summary", summaryColumns)
        +
"""
CREATE TEMPORARY VIEW charges AS SELECT s.*, kilograms * rate AS amount
FROM scans s JOIN tariffs FOR SYSTEM_TIME AS OF s.scan_time AS t ON s.depot = t.depot;
""";
  }

  private String declareOutput(String name, String columns) {
    return "CREATE TABLE %s (%s) WITH ('connector' = 'delta', 'path' = '%s');\n"
        .formatted(name, columns, directory.resolve(name));
  }

  private void waitForSummaries(String jobId) throws Exception {
    waitForRows(jobId, "summary", TARIFF_QUERY.formatted("tariffs"));
    waitForRows(jobId, "bare_summary", TARIFF_QUERY.formatted("tariffs"));
  }

  private void waitForRows(String jobId, String table, String postgresQuery) throws Exception {
    List<String> expectedRows = inputs.runQuery(postgresQuery);
    cluster.waitUntil(
        jobId,
        "table %s has the rows %s".formatted(table, expectedRows),
        stream ->
            stream.checkpointId() > 0
                && cluster.runQuery(declareTables(true) + "TABLE " + table).equals(expectedRows));
  }
}
