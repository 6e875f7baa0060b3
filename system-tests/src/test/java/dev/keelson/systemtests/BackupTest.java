package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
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
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the backup procedure of docs/operations.md, with a running stream job. */
@Timeout(300)
class BackupTest {
  private static final List<String> NODE_IDS = List.of("master-1", "worker-1");
  private static final int DEPOT_COUNT = 5_000;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private int fileCount;

  @Test
  void streamJobContinuesExactlyFromACopyOfMastersStorageAndSinks() throws Exception {
    List<String> copiedPaths = List.of("cluster/nodes/master-1", "cluster/storage", "totals");
    ClusterSettings settings =
        ClusterSettings.create(1, 1).withWorkerSize(2, MemorySize.parse("512m"));
    Files.createDirectories(directory.resolve("events"));
    Files.createDirectories(directory.resolve("backup"));
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of())) {
      cluster
          .getClient()
          .submitJob(
              SubmitJobRequest.forScript(
                  declareTotals()
                      + """
          SET 'execution.checkpointing.interval' = '1 s';
          CREATE TABLE events (depot INT) WITH ('connector' = 'filesystem', 'path' = '%s/events', 'format' = 'json',
            'source.monitor-interval' = '200 ms');
          INSERT INTO totals SELECT depot, COUNT(*) FROM events GROUP BY depot
          """
                          .formatted(directory)));
      commitEvents(cluster);
      cluster.killNodes(NODE_IDS);
      for (String path : copiedPaths) {
        runCommand("cp", "-a", "--parents", path, "backup");
      }
      // The later epochs and checkpoints are lost with the restore.
      for (int index = 0; index < 2; index++) {
        cluster.restoreAllNodes();
        commitEvents(cluster);
        cluster.killNodes(NODE_IDS);
      }

      cluster.destroyNodes(List.of("worker-1"));
      for (String path : copiedPaths) {
        runCommand("rm", "-r", path);
        runCommand("cp", "-a", "backup/" + path, path);
      }
      cluster.restoreAllNodes();

      commitEvents(cluster);
      assertThat(cluster.getClient().listJobs()).extracting(JobStatus::error).containsOnlyNulls();
    }
  }

  /** Adds one event per depot, and waits until each depot's total is the number of files. */
  private void commitEvents(ProcessCluster cluster) throws IOException, InterruptedException {
    int fileNumber = ++fileCount;
    Path file =
        Files.write(
            directory.resolve("next.json"),
            IntStream.range(0, DEPOT_COUNT)
                .mapToObj(depot -> "{\"file\": %d, \"depot\": %d}".formatted(fileNumber, depot))
                .toList());
    Files.move(file, directory.resolve("events/%d.json".formatted(fileNumber)));
    List<String> expectedRow =
        Stream.of(DEPOT_COUNT, fileNumber, fileNumber).map(String::valueOf).toList();
    waitUntil(
        "the totals include file " + fileNumber,
        () ->
            Files.exists(directory.resolve("totals/_delta_log/00000000000000000000.json"))
                && cluster
                    .getRunner()
                    .runQuery(declareTotals() + "SELECT COUNT(*), MIN(n), MAX(n) FROM totals")
                    .equals(List.of(expectedRow)));
  }

  private String declareTotals() {
    return "CREATE TABLE totals (depot INT, n BIGINT, PRIMARY KEY (depot) NOT ENFORCED) WITH ('connector' = 'delta', 'path' = '%s/totals');"
        .formatted(directory);
  }

  private void runCommand(String... arguments) throws IOException, InterruptedException {
    Process process =
        new ProcessBuilder(arguments)
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
