package dev.keelson.systemtests.corrections;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.FaultFunctions;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Corrects a Delta table on S3, and injects faults at exact steps of the job. */
@Timeout(180)
class CorrectionFaultTest {
  private static final List<String> WORKER_IDS = List.of("worker-1", "worker-2");
  private static final String ROW_COUNT = "600000";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static MinioServer minio;
  private static StorageProxy storage;
  private static ProcessCluster cluster;
  private static String functionDeclarations;

  private final String keyPrefix = UUID.randomUUID().toString();

  @BeforeAll
  static void startServers() throws IOException {
    minio = MinioServer.start();
    storage = new StorageProxy(minio);
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(3, WORKER_IDS.size())
                .withWorkerSize(2, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            storage.getClientEnvironment());
    functionDeclarations =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + "CREATE FUNCTION draw_random AS 'example.Faults$DrawRandom';";
  }

  @AfterAll
  static void stopServers() throws IOException {
    try (MinioServer _ = minio;
        StorageProxy _ = storage;
        ProcessCluster _ = cluster) {
      // Closes those that were started.
    }
  }

  @BeforeEach
  void createTable() {
    runJob("INSERT INTO t SELECT id, 0 FROM numbers");
  }

  @ParameterizedTest
  @EnumSource(names = {"BEFORE_WRITE", "AFTER_WRITE"})
  void appliesUpdateOnceIfLeaderAndPublisherCrashAfterDecision(Phase phase) throws Exception {
    Breakpoint commit = storage.addBreakpoint(keyPrefix + "/t/_delta_log/0", phase);
    String jobId = submitJob("UPDATE t SET version = version + 1 WHERE id % 1000 = 0");

    commit.waitUntilReached();
    cluster.killNodes(List.of(cluster.getLeaderId()));
    cluster.killNodes(WORKER_IDS);
    commit.dropConnection();
    cluster.restoreAllNodes();

    waitForSuccess(jobId);
    assertEachIdOccursOnce("SUM(version) = COUNT(*) / 1000 AND MAX(version) = 1");
  }

  /** The scan stages the new rows, so its rerun must replace them together with the row ids. */
  @ParameterizedTest
  @ValueSource(strings = {"RAND()", "draw_random(id)"})
  void replacesRowsThatRandomConditionSelectsAfterLossOfRowIds(String draw) throws Exception {
    Breakpoint rewrite =
        storage.addBreakpoint("PUT", keyPrefix + "/t/job-[^/]*/part-s1-", Phase.BEFORE_WRITE);
    String jobId =
        submitJob(
            """
            SET 'batch.lineage-checkpoint.mode' = 'off'; SET 'batch.shuffle.partitions' = '8';
            UPDATE t SET version = 1 WHERE %s < 0.5"""
                .formatted(draw));

    rewrite.waitUntilReached();
    cluster.destroyNodes(WORKER_IDS);
    rewrite.dropConnection();
    cluster.restoreAllNodes();

    assertThat(waitForSuccess(jobId).tasks().recomputedTaskCount()).isPositive();
    assertEachIdOccursOnce("AVG(CAST(version AS DOUBLE)) BETWEEN 0.49 AND 0.51");
  }

  @Test
  void changesNoTableIfOverwriteWithoutRowsIsRefused() {
    runJob("INSERT INTO days VALUES (1, 1)");

    assertThatThrownBy(
            () -> runJob("TRUNCATE TABLE t; INSERT OVERWRITE days SELECT * FROM days WHERE id > 1"))
        .hasMessageContaining("reads partition day=1");
    assertEachIdOccursOnce("MAX(version) = 0");
  }

  private void assertEachIdOccursOnce(String versionCondition) {
    String query = "SELECT COUNT(*), COUNT(DISTINCT id), %s FROM t".formatted(versionCondition);
    assertThat(cluster.getRunner().runQuery(createRequest(query)))
        .containsExactly(List.of(ROW_COUNT, ROW_COUNT, "true"));
  }

  private SubmitJobRequest createRequest(String statements) {
    String tables =
        """
        SET 'batch.scan.max-task-rows' = '100000';
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%s');
        CREATE TABLE t (id BIGINT, version INT) WITH ('connector' = 'delta', 'path' = '%2$s/t');
        CREATE TABLE days (id INT, day INT) PARTITIONED BY (day) WITH ('connector' = 'delta', 'path' = '%2$s/days');
        """
            .formatted(ROW_COUNT, "s3://%s/%s".formatted(MinioServer.BUCKET, keyPrefix));
    return SubmitJobRequest.forScript(functionDeclarations + tables + statements);
  }

  private String submitJob(String statements) {
    return cluster.getClient().submitJob(createRequest(statements));
  }

  private void runJob(String statements) {
    cluster.getRunner().runJob(createRequest(statements));
  }

  private static JobStatus waitForSuccess(String jobId) {
    JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
    assertThat(job.state()).as("%s", job.error()).isEqualTo(JobState.SUCCEEDED);
    return job;
  }
}
