package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.NodeStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.SmallDisk;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Fills the disk of a worker or of the leader while jobs run. */
@Timeout(180)
class FullDiskTest extends ServiceClusterFixture {
  private static final List<String> NODE_IDS =
      List.of("master-1", "master-2", "master-3", "worker-1", "worker-2", "worker-3");
  private final Map<String, SmallDisk> disks = new HashMap<>();

  FullDiskTest() {
    super(
        ClusterSettings.create(3, 3).withWorkerSize(1, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @Override
  void prepareNodeDirectories(Path nodesDirectory) throws IOException {
    for (String nodeId : NODE_IDS) {
      disks.put(nodeId, new SmallDisk(nodesDirectory.resolve(nodeId)));
    }
  }

  @AfterAll
  void unmountDisks() throws IOException {
    for (SmallDisk disk : disks.values()) {
      disk.close();
    }
  }

  @AfterEach
  void freeDisks() throws IOException {
    for (String nodeId : NODE_IDS) {
      freeDisk(nodeId);
    }
    // A restart ends a worker's exclusion.
    cluster.killNodes(NODE_IDS.subList(3, 6));
  }

  @Test
  void batchJobAvoidsAFullWorker() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "storage");

    fillDiskAfterCheckpoint("worker-1", 0);
    job.unblockLastStageOn("worker-1");
    waitUntil("a task has failed", () -> job.getStatus().tasks().failedAttemptCount() > 0);

    assertThat(job.finishJob().failedAttemptCount()).isPositive();
    assertThat(client.getJobLog(job.getStatus().id()).toString())
        .contains("LOCAL_DISK_FAILURE", disks.get("worker-1").getErrorMessage());
  }

  /** The worker cannot persist the new epoch, so it cannot register until there is space. */
  @Test
  void fullWorkerRejoinsAfterAFailoverOnceItHasSpace() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");

    fillDisk("worker-1");
    cluster.killNodes(List.of(cluster.getLeaderId()));
    job.finishJob();
    freeDisk("worker-1");

    waitUntil(
        "worker-1 is alive",
        () ->
            client.getCluster().nodes().stream()
                .anyMatch(
                    node ->
                        node.id().equals("worker-1")
                            && node.state().equals(NodeStatus.ALIVE_STATE)));
  }

  @Test
  void batchJobNamesTheCauseWhenAllDisksAreFull() throws Exception {
    Path outputDirectory = directory.resolve("failed-output");
    Path deltaTable = directory.resolve("failed-table");
    String sinks =
"""
CREATE TABLE files WITH ('connector' = 'filesystem', 'format' = 'json', 'path' = '%s') AS SELECT 1 AS a;
CREATE TABLE delta WITH ('connector' = 'delta', 'path' = '%s') AS SELECT 1 AS a;
"""
            .formatted(outputDirectory, deltaTable);
    BlockedJob job = new BlockedJob(cluster, declarations + sinks, directory, "storage");
    assertThat(job.getStatus().stages().get(1).name()).contains("numbers");

    for (String workerId : NODE_IDS.subList(3, 6)) {
      // Stage 0 writes the two sinks.
      fillDiskAfterCheckpoint(workerId, 1);
    }

    job.unblockLastStage();

    JobStatus status = client.waitForJob(job.getStatus().id(), _ -> {});
    assertThat(status.error().code()).isEqualTo("LOCAL_DISK_FAILURE");
    assertThat(status.error().message())
        .contains(disks.get("worker-1").getErrorMessage(), "The job needs about");
    assertThat(outputDirectory).doesNotExist();
    assertThat(deltaTable.resolve("_delta_log/00000000000000000000.json")).doesNotExist();
  }

  /**
   * The job may free enough space by deleting the outputs that it has read, so it can also succeed.
   */
  @Test
  void batchJobWithoutCheckpointsIsExactOrNamesTheCauseWhenAllDisksAreFull() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    for (String workerId : NODE_IDS.subList(3, 6)) {
      fillDisk(workerId);
    }

    job.unblockLastStage();

    JobStatus status = client.waitForJob(job.getStatus().id(), _ -> {});

    if (status.error() == null) {
      job.finishJob();
    } else {
      assertThat(status.error().code()).isEqualTo("LOCAL_DISK_FAILURE");
      assertThat(status.error().message()).contains(disks.get("worker-1").getErrorMessage());
    }
  }

  @Test
  void workerLoadsNativeCodecsBeforeItsDiskFills() throws Exception {
    long pid = cluster.getLocalCluster().getProcess("worker-1").findProcess().orElseThrow().pid();

    waitUntil(
        "worker-1 has loaded the libraries",
        () -> {
          String mappings = contentOf(new File("/proc/" + pid + "/maps"));
          return mappings.contains("libzstd-jni") && mappings.contains("libsnappyjava");
        });
  }

  @Test
  void batchJobWritesMoreThanTheDisksHold() throws Exception {
    try (IsolationMonitor _ = startIsolationMonitor()) {
      JobStatus job = cluster.getRunner().runJob(createShuffleChain(1_200_000, 10));
      assertThat(job.stages().stream().mapToLong(StageStatus::outputBytes).sum())
          .isGreaterThan((3L * SmallDisk.SIZE_MEBIBYTES) << 20);
      assertThat(job.tasks().failedAttemptCount()).isZero();
      assertThat(job.tasks().recomputedTaskCount()).isZero();
      List<List<String>> rows = new ArrayList<>();
      client.readResult(job.id(), page -> rows.addAll(page.rows()));
      assertThat(rows)
          .containsExactly(List.of("1200000", "1200009", String.valueOf(96 * 1_200_000)));
    }
  }

  /**
   * Returns a job whose shuffles each write about 100 bytes per row, and that has no checkpoints.
   */
  private static SubmitJobRequest createShuffleChain(int rowCount, int shuffleCount) {
    StringBuilder script =
        new StringBuilder(
            """
        SET 'batch.lineage-checkpoint.mode' = 'off';
        SET 'batch.shuffle.partitions' = '24';
        CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
        CREATE VIEW v0 AS SELECT id AS k, REPEAT(MD5(CAST(id AS VARCHAR)), 3) AS text FROM numbers;
        """
                .formatted(rowCount));
    for (int index = 0; index < shuffleCount; index++) {
      script.append(
          "CREATE VIEW v%d AS SELECT k + COUNT(*) AS k, MAX(text) AS text FROM v%d GROUP BY v%<d.k;"
              .formatted(index + 1, index));
    }
    return SubmitJobRequest.forScript(
        script + "SELECT COUNT(*), MAX(k), SUM(LENGTH(text)) FROM v" + shuffleCount);
  }

  @Test
  void streamJobContinuesWhenItsWorkerIsFull() throws Exception {
    try (PrefixCheckedStream stream = createStream()) {
      String jobId = startStreamJob(stream, Map.of());

      fillDisk(client.getJob(jobId).stream().workerIds().getFirst());

      for (int count = 0; count < 10; count++) {
        stream.waitUntilCaughtUp();
      }
      assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);
    }
  }

  /** The log's current segment is preallocated, so large submissions have to use it up. */
  @Test
  void anotherMasterLeadsWhenTheLeaderIsFull() throws Exception {
    String leaderId = cluster.getLeaderId();
    String text = "x".repeat(50_000);
    List<String> jobIds = new ArrayList<>();
    try (PrefixCheckedStream stream = createStream()) {
      startStreamJob(stream, Map.of());

      fillDisk(leaderId);
      while (cluster.getLeaderId().equals(leaderId)) {
        jobIds.add(
            client.submitJob(SubmitJobRequest.forScript("SELECT '%s' AS text".formatted(text))));
      }

      assertThat(jobIds)
          .map(jobId -> client.waitForJob(jobId, _ -> {}).state())
          .containsOnly(JobState.SUCCEEDED);
      stream.waitUntilCaughtUp();

      // With a second master gone, the quorum needs the one whose last write was torn.
      freeDisk(leaderId);
      cluster.restartNode(leaderId);
      cluster.restoreAllNodes();
      stream.waitUntilCaughtUp();
      cluster.killNodes(
          NODE_IDS.subList(0, 3).stream().filter(id -> !id.equals(leaderId)).limit(1).toList());
      stream.waitUntilCaughtUp();
    }
  }

  /** Waits until a checkpoint has deleted the scan's outputs, so that the disk stays full. */
  private void fillDiskAfterCheckpoint(String workerId, int scanStageId)
      throws IOException, InterruptedException {
    Path shuffleDirectory =
        cluster.getLocalCluster().getProcess(workerId).getDataDirectory().resolve("shuffle");
    waitUntil(
        workerId + " has deleted the outputs of stage " + scanStageId,
        () ->
            Stream.of(shuffleDirectory.toFile().list())
                .noneMatch(name -> name.startsWith("stage" + scanStageId + "-")));
    fillDisk(workerId);
  }

  private void fillDisk(String nodeId) throws IOException {
    disks.get(nodeId).fillDisk(cluster.getLocalCluster().getProcess(nodeId));
  }

  private void freeDisk(String nodeId) throws IOException {
    disks.get(nodeId).freeDisk(cluster.getLocalCluster().getProcess(nodeId));
  }
}
