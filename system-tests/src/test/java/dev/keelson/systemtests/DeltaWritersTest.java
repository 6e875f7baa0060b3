package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Jobs that read the Delta table that they write, beside other writers. */
@Timeout(90)
class DeltaWritersTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path clusterDirectory;

  private static ProcessCluster cluster;
  private static String declarations;

  @TempDir private Path directory;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            clusterDirectory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(4, MemorySize.parse("1g")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    declarations = FaultFunctions.buildDeclarations(clusterDirectory.resolve("functions"));
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @BeforeEach
  void createLedger() {
    runJob("INSERT INTO ledger VALUES (1, 1), (2, 1), (3, 2)");
  }

  @Test
  void keepsRowAppendedDuringOverwrite() throws Exception {
    String jobId =
        submitJob(
            "INSERT OVERWRITE ledger SELECT barrier(id * 10, '${directory}'), depot FROM ledger");
    runJob("INSERT INTO ledger VALUES (4, 1)");
    openBarrier();

    assertThat(waitForJob(jobId).error()).isNull();
    assertThat(readIds("ledger")).containsExactly("4", "10", "20", "30");
  }

  @Test
  void failsOneOfTwoConflictingJobsWithAllItsTables() throws Exception {
    String script =
        """
        INSERT INTO audit VALUES (7);
        INSERT OVERWRITE ledger SELECT barrier(id + 100, '${directory}'), depot FROM ledger""";
    List<String> jobIds = List.of(submitJob(script), submitJob(script));
    openBarrier();

    assertThat(jobIds.stream().map(jobId -> waitForJob(jobId).error()).filter(Objects::nonNull))
        .singleElement()
        .asString()
        .contains("SINK_CONFLICT");
    assertThat(readIds("ledger")).containsExactly("101", "102", "103");
    assertThat(readIds("audit")).containsExactly("7");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"id <> 3", "id NOT IN (SELECT id + 3 FROM numbers)", "depot = 2 AND id <> 3"})
  void refusesOverwriteThatWouldKeepFilteredRows(String condition) {
    JobStatus job =
        waitForJob(submitJob("INSERT OVERWRITE ledger SELECT * FROM ledger WHERE " + condition));

    assertThat(job.error()).asString().contains("reads partition depot=2");
    assertThat(readIds("ledger")).containsExactly("1", "2", "3");
  }

  @ParameterizedTest
  @ValueSource(strings = {"TRUE", "depot = 1", "depot NOT IN (2, 3)"})
  void erasesFilteredRowsOfSelectedPartitions(String condition) {
    runJob("INSERT OVERWRITE ledger SELECT * FROM ledger WHERE id <> 1 AND " + condition);

    assertThat(readIds("ledger")).containsExactly("2", "3");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "depot IN (SELECT id FROM numbers WHERE id * id = 1)",
        "depot = (SELECT MIN(depot) FROM ledger)"
      })
  void keepsPartitionsThatSubqueryOmitsOnlyWithOption(String condition) {
    String overwrite =
        "INSERT OVERWRITE ledger SELECT * FROM ledger WHERE id <> 1 AND " + condition;
    assertThat(waitForJob(submitJob(overwrite)).error())
        .asString()
        .contains("reads partition depot=2");

    runJob("SET 'batch.overwrite.unwritten-partitions' = 'keep';" + overwrite);

    assertThat(readIds("ledger")).containsExactly("2", "3");
  }

  @Test
  void warnsThatReplacementEndsPartitioning() {
    JobStatus job =
        runJob(
            "CREATE OR REPLACE TABLE ledger WITH ('connector' = 'delta', 'path' = '${directory}/ledger') AS SELECT * FROM ledger WHERE id <> 3");

    assertThat(cluster.getClient().getJobLog(job.id()))
        .anyMatch(entry -> entry.message().contains("add PARTITIONED BY (depot)"));
    assertThat(readIds("ledger")).containsExactly("1", "2");
  }

  @Test
  void writesOneFilePerSmallPartition() throws IOException {
    JobStatus job =
        runJob(
            """
        SET 'batch.shuffle.partitions' = '16';
        INSERT INTO ledger SELECT id, id % 200 FROM (SELECT DISTINCT id FROM numbers)""");

    try (Stream<Path> files = Files.walk(directory.resolve("ledger/job-" + job.id()))) {
      assertThat(files.filter(Files::isRegularFile).count()).isBetween(200L, 400L);
    }
  }

  private SubmitJobRequest createRequest(String statements) {
    String script =
        """
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '100000');
        CREATE TABLE audit (id BIGINT) WITH ('connector' = 'delta', 'path' = '${directory}/audit');
        CREATE TABLE ledger (id BIGINT, depot BIGINT) PARTITIONED BY (depot)
        WITH ('connector' = 'delta', 'path' = '${directory}/ledger');
        """;
    return SubmitJobRequest.forScript(declarations + script + statements)
        .withOptions(Map.of("directory", directory.toString()));
  }

  private String submitJob(String statements) {
    return cluster.getClient().submitJob(createRequest(statements));
  }

  private JobStatus runJob(String statements) {
    return cluster.getRunner().runJob(createRequest(statements));
  }

  private static JobStatus waitForJob(String jobId) {
    return cluster.getClient().waitForJob(jobId, _ -> {});
  }

  private List<String> readIds(String tableName) {
    return cluster
        .getRunner()
        .runQuery(createRequest("SELECT id FROM " + tableName + " ORDER BY id"))
        .stream()
        .map(List::getFirst)
        .toList();
  }

  private void openBarrier() throws IOException {
    Files.writeString(directory.resolve("open"), "");
  }
}
