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
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * A job with three stages whose last one blocks every slot, so that a fault hits it late. One
 * worker is a sixth of its cluster, and a rack a third. {@code -Dkeelson.test.rack-size} enlarges
 * the racks.
 */
final class BlockedJob {
  private static final int RACK_SIZE = Integer.getInteger("keelson.test.rack-size", 2);
  // The proxies need two descriptors for each pair of workers, which limits the cluster's size.
  private static final int RACK_COUNT = RACK_SIZE > 20 ? 2 : 3;
  static final List<String> RACK_IDS =
      IntStream.range(0, RACK_SIZE)
          .mapToObj(index -> "worker-" + (1 + index * RACK_COUNT))
          .toList();
  static final ClusterSettings SETTINGS =
      ClusterSettings.create(1, RACK_COUNT * RACK_SIZE)
          .withWorkerSize(1, MemorySize.parse("512m"))
          .withRackCount(RACK_COUNT);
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

  /**
   * Returns when all slots are blocked. {@code declarations} come from {@link FaultFunctions}, and
   * may be followed by further statements of the job.
   */
  BlockedJob(ProcessCluster cluster, String declarations, Path directory, String checkpointMode)
      throws IOException, InterruptedException {
    this(cluster, declarations, directory, Map.of("batch.lineage-checkpoint.mode", checkpointMode));
    // Otherwise backups can replace all tasks of a worker that has just started, and a fault of
    // that worker loses no output.
    waitUntilAllSlotsBlock(earlyBarrier);
    openBarrier(earlyBarrier);
    waitUntilAllSlotsBlock(lateBarrier);
    for (File marker : earlyBarrier.toFile().listFiles((_, name) -> name.startsWith("blocked-"))) {
      Files.delete(marker.toPath());
    }
  }

  private BlockedJob(
      ProcessCluster cluster, String declarations, Path directory, Map<String, String> options)
      throws IOException {
    this.cluster = cluster;
    earlyBarrier = Files.createTempDirectory(directory, "early");
    lateBarrier = Files.createTempDirectory(directory, "late");
    Map<String, String> allOptions = new HashMap<>(options);
    allOptions.put("early", earlyBarrier.toString());
    allOptions.put("late", lateBarrier.toString());
    allOptions.put("batch.shuffle.partitions", String.valueOf(100 * RACK_SIZE));
    allOptions.put("batch.lineage-checkpoint.min-recomputation-seconds", "0");
    jobId =
        cluster
            .getClient()
            .submitJob(SubmitJobRequest.forScript(declarations + QUERY).withOptions(allOptions));
  }

  /** Returns without waiting for the last stage. */
  static BlockedJob submitJob(
      ProcessCluster cluster, String declarations, Path directory, String checkpointMode)
      throws IOException {
    BlockedJob job =
        new BlockedJob(
            cluster,
            declarations,
            directory,
            Map.of("batch.lineage-checkpoint.mode", checkpointMode));
    openBarrier(job.earlyBarrier);
    return job;
  }

  private void waitUntilAllSlotsBlock(Path barrier) throws InterruptedException {
    waitUntil(
        "all slots are blocked",
        () -> {
          assertThat(getStatus().error()).isNull();
          return listBlockedWorkerIds(cluster, barrier).size()
              == cluster.getLocalCluster().getDefinition().listWorkers().size();
        });
  }

  JobStatus getStatus() {
    return cluster.getClient().getJob(jobId);
  }

  void unblockLastStage() throws IOException {
    openBarrier(lateBarrier);
  }

  /** Unblocks the last stage on one worker, while the other workers cannot take over its tasks. */
  void unblockLastStageOn(String workerId) throws IOException {
    openBarrierOn(cluster, lateBarrier, workerId);
  }

  static void openBarrierOn(ProcessCluster cluster, Path barrier, String workerId)
      throws IOException {
    long pid = cluster.getLocalCluster().getProcess(workerId).findProcess().orElseThrow().pid();
    Files.writeString(barrier.resolve("open-" + pid), "");
  }

  /** Unblocks the last stage, and returns once a rerun of a task of the second stage is blocked. */
  void blockRecomputation() throws IOException, InterruptedException {
    Files.delete(earlyBarrier.resolve("open"));
    unblockLastStage();
    waitUntil("a recomputation is blocked", () -> !listRecomputingWorkerIds().isEmpty());
  }

  List<String> listRecomputingWorkerIds() {
    return listBlockedWorkerIds(cluster, earlyBarrier);
  }

  /** Waits for the job's end and checks its result. */
  TaskTotals finishJob() throws IOException {
    openBarrier(earlyBarrier);
    openBarrier(lateBarrier);
    JobStatus job = cluster.getClient().waitForJob(jobId, _ -> {});
    assertThat(job.error()).isNull();
    List<List<String>> rows = new ArrayList<>();
    cluster.getClient().readResult(jobId, page -> rows.addAll(page.rows()));
    assertThat(rows).containsExactly(List.of("20000", String.valueOf(4_000_000L * 7_999_999)));
    return job.tasks();
  }

  static void openBarrier(Path barrier) throws IOException {
    Files.writeString(barrier.resolve("open"), "");
  }

  static List<String> listBlockedWorkerIds(ProcessCluster cluster, Path barrier) {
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
