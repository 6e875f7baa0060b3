package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.api.client.TaskTotals;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * A job with three stages whose last one blocks every slot, so that a fault hits it late. One
 * worker is a sixth of its cluster, and a rack a third.
 */
final class BlockedJob {
  static final List<String> RACK_IDS = List.of("worker-1", "worker-4");

  private static final int WORKER_COUNT = 6;
  static final ClusterSettings SETTINGS =
      ClusterSettings.create(1, WORKER_COUNT)
          .withWorkerSize(1, MemorySize.parse("512m"))
          .withRackCount(3);

  private static final String QUERY =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '8000000');
      CREATE VIEW totals AS SELECT id % 400000 AS k, SUM(id) AS total FROM numbers GROUP BY 1;
      CREATE VIEW subtotals AS
      SELECT barrier(k + total - total, '${early}') % 20000 AS g, SUM(total) AS total FROM totals GROUP BY 1;
      SELECT COUNT(*), SUM(barrier(total, '${late}')) FROM subtotals
      """;

  private final ProcessCluster cluster;
  private final Path earlyBarrier;
  private final Path lateBarrier;
  private final String jobId;

  /** Returns when all slots are blocked. {@code declarations} come from {@link FaultFunctions}. */
  BlockedJob(ProcessCluster cluster, String declarations, Path directory, String checkpointMode)
      throws IOException, InterruptedException {
    this.cluster = cluster;
    earlyBarrier = Files.createTempDirectory(directory, "early");
    lateBarrier = Files.createTempDirectory(directory, "late");
    openBarrier(earlyBarrier);
    jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(declarations + QUERY)
                    .withOptions(
                        Map.of(
                            "early",
                            earlyBarrier.toString(),
                            "late",
                            lateBarrier.toString(),
                            "batch.shuffle.partitions",
                            "200",
                            "batch.lineage-checkpoint.mode",
                            checkpointMode,
                            "batch.lineage-checkpoint.min-recomputation-seconds",
                            "0")));
    waitUntil(
        "all slots are blocked",
        () -> {
          assertThat(getStatus().error()).isNull();
          return listBlockedWorkerIds(lateBarrier).size() == WORKER_COUNT;
        });
  }

  JobStatus getStatus() {
    return cluster.getClient().getJob(jobId);
  }

  void unblockLastStage() throws IOException {
    openBarrier(lateBarrier);
  }

  /** Unblocks the last stage, and destroys a worker while it reruns a task of the second stage. */
  void destroyRecomputingWorker() throws IOException, InterruptedException {
    Files.delete(earlyBarrier.resolve("open"));
    unblockLastStage();
    waitUntil("a recomputation is blocked", () -> !listBlockedWorkerIds(earlyBarrier).isEmpty());
    cluster.destroyNodes(listBlockedWorkerIds(earlyBarrier).subList(0, 1));
    openBarrier(earlyBarrier);
  }

  /** Waits for the job's end and checks its result. */
  TaskTotals finishJob() throws IOException {
    openBarrier(lateBarrier);
    JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
    assertThat(job.error()).isNull();
    List<List<String>> rows = new ArrayList<>();
    cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    assertThat(rows).containsExactly(List.of("20000", String.valueOf(4_000_000L * 7_999_999)));
    return job.tasks();
  }

  private static void openBarrier(Path barrier) throws IOException {
    Files.writeString(barrier.resolve("open"), "");
  }

  private List<String> listBlockedWorkerIds(Path barrier) {
    LocalCluster nodes = cluster.getLocalCluster();
    return nodes.getDefinition().listWorkers().stream()
        .map(NodeDefinition::id)
        .filter(
            id ->
                nodes
                    .getProcess(id)
                    .findProcess()
                    .filter(process -> Files.exists(barrier.resolve("blocked-" + process.pid())))
                    .isPresent())
        .toList();
  }
}
