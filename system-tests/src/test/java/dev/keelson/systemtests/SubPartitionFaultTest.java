package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Destroys a worker in the middle of a job whose partitions exceed a worker's memory. */
@Timeout(180)
class SubPartitionFaultTest {
  // The window stores its rows by sub-partition. The join reads those, and splits a shuffle.
  private static final String QUERY =
      """
      SET 'batch.shuffle.partitions' = '2';
      SET 'batch.join.broadcast.max-rows' = '10';
      SET 'batch.lineage-checkpoint.mode' = 'off';
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '10000000');
      CREATE TABLE accounts WITH ('connector' = 'range', 'end' = '2500000');
      CREATE VIEW ranked AS
      SELECT id, k, DENSE_RANK() OVER (PARTITION BY k ORDER BY id) AS r
      FROM (SELECT id, id % 2500000 AS k FROM numbers);
      CREATE VIEW totals AS
      SELECT k, COUNT(*) AS n, SUM(t.id * r + a.id) AS total
      FROM (SELECT * FROM ranked WHERE r <= (SELECT MAX(r) FROM ranked)) t
      LEFT JOIN accounts a ON k = a.id GROUP BY k;
      SELECT COUNT(*), MIN(n), MAX(n), SUM(CASE WHEN k = 7 THEN barrier(total, '${barrier}') ELSE total END)
      FROM totals
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void recomputesTheRangesOfALostWorker() throws Exception {
    Path barrier = Files.createDirectory(directory.resolve("barrier"));
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 3).withWorkerSize(1, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of())) {
      String script = FaultFunctions.buildDeclarations(directory.resolve("functions")) + QUERY;
      String jobId =
          cluster
              .getClient()
              .submitJob(
                  SubmitJobRequest.forScript(script)
                      .withOptions(Map.of("barrier", barrier.toString())));
      waitUntil(
          "a range of the join is blocked",
          () -> {
            assertThat(cluster.getClient().getJob(jobId).error()).isNull();
            return !BlockedJob.listBlockedWorkerIds(cluster, barrier).isEmpty();
          });

      cluster.destroyNodes(BlockedJob.listBlockedWorkerIds(cluster, barrier).subList(0, 1));
      BlockedJob.openBarrier(barrier);

      JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
      assertThat(job.error()).isNull();
      List<List<String>> rows = new ArrayList<>();
      cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
      long expectedTotal =
          LongStream.range(0, 10_000_000)
              .map(id -> id * (id / 2_500_000 + 1) + id % 2_500_000)
              .sum();
      assertThat(rows).containsExactly(List.of("2500000", "4", "4", String.valueOf(expectedTotal)));
      StageStatus window =
          job.stages().stream()
              .filter(stage -> stage.name().contains("ranked") && !stage.inputStageIds().isEmpty())
              .findFirst()
              .orElseThrow();
      assertThat(window.taskCount()).isEqualTo(8);
      assertThat(job.tasks().recomputedTaskCount()).isPositive();
      assertThat(window.spilledBytes()).isZero();
    }
  }
}
