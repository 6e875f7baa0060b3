package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Follows the operator's procedure for restarting every node, while batch and stream jobs run. */
@Timeout(300)
class RollingRestartTest {

  // The job list omits a short query during its first 250 ms, so this one must run much longer.
  private static final String BATCH_SCRIPT =
      """
      SET 'batch.shuffle.partitions' = '60';
      CREATE TABLE numbers WITH ('connector' = 'range', 'start' = '0', 'end' = '60000000');
      SELECT COUNT(*), SUM(id_count) FROM (
        SELECT remainder % 1000000, SUM(id_count) AS id_count FROM (
          SELECT id % 4000000 AS remainder, COUNT(*) AS id_count FROM numbers GROUP BY id % 4000000) coarse
        GROUP BY remainder % 1000000) coarser;
      """;
  private static final String TOTALS_TABLE =
      """
      CREATE TABLE totals (id INT, event_count BIGINT, PRIMARY KEY (id) NOT ENFORCED)
        WITH ('connector' = 'delta', 'path' = '${directory}/totals');
      """;
  private static final String STREAM_SCRIPT =
      """
      SET 'execution.checkpointing.interval' = '300 ms';
      CREATE TABLE events (id INT) WITH (
        'connector' = 'filesystem', 'path' = '${directory}/events', 'format' = 'json', 'source.monitor-interval' = '50 ms',
          'source.on-repeated-text' = 'read');
      INSERT INTO totals SELECT id, COUNT(*) FROM events GROUP BY id;
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @Test
  void drainedWorkersAndRestartedMastersCauseNoRecomputationOrLoss() throws Exception {
    ClusterSettings settings =
        ClusterSettings.create(3, 3).withWorkerSize(2, MemorySize.parse("768m"));
    try (ProcessCluster cluster =
        new ProcessCluster(
            directory.resolve("cluster"), settings, ProxyNetwork.Scope.NO_LINKS, Map.of())) {
      KeelsonClient client = cluster.getClient();
      Files.createDirectory(directory.resolve("events"));
      String streamJobId = client.submitJob(createRequest(TOTALS_TABLE + STREAM_SCRIPT));
      AtomicBoolean isRestarting = new AtomicBoolean(true);
      CompletableFuture<List<JobStatus>> batchJobs =
          CompletableFuture.supplyAsync(() -> runBatchJobs(cluster, isRestarting));

      int eventCount = 0;
      for (NodeDefinition node : cluster.getLocalCluster().getDefinition().nodes()) {

        appendEvent(eventCount++);
        if (node.hasMasterRole()) {
          cluster.restartNode(node.id());
        } else {
          waitUntil(
              "a batch job has outputs",
              () -> batchJobs.isDone() || hasRunningBatchJobWithOutputs(client));
          assertThat(batchJobs).isNotDone();
          client.drainWorker(node.id());
          waitUntil(
              node.id() + " is drained",
              () ->
                  client.getCluster().nodes().stream()
                      .anyMatch(
                          status ->
                              status.id().equals(node.id()) && status.state().equals("DRAINED")));
          cluster.destroyNodes(List.of(node.id()));
        }
        cluster.restoreAllNodes();
      }

      isRestarting.set(false);

      assertThat(batchJobs.get())
          .isNotEmpty()
          .allSatisfy(job -> assertThat(job.tasks().recomputedTaskCount()).isZero());
      long expectedEventCount = eventCount;
      waitUntil(
          "the stream has read all events",
          () -> client.getJob(streamJobId).stream().eventCount() >= expectedEventCount);
      client.stopJob(streamJobId);
      assertThat(client.waitForJob(streamJobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
      assertThat(
              cluster
                  .getRunner()
                  .runQuery(createRequest(TOTALS_TABLE + "SELECT event_count FROM totals")))
          .containsExactly(List.of(Integer.toString(eventCount)));
    }
  }

  private static List<JobStatus> runBatchJobs(ProcessCluster cluster, AtomicBoolean isRestarting) {
    List<JobStatus> jobs = new ArrayList<>();
    while (isRestarting.get()) {
      jobs.add(cluster.getRunner().runJob(SubmitJobRequest.forScript(BATCH_SCRIPT)));
      cluster
          .getClient()
          .readResult(
              jobs.getLast().id(),
              page -> assertThat(page.rows()).containsExactly(List.of("1000000", "60000000")));
    }
    return jobs;
  }

  private static boolean hasRunningBatchJobWithOutputs(KeelsonClient client) {
    return client.listJobs().stream()
        .anyMatch(job -> job.state() == JobState.RUNNING && job.tasks().finishedTaskCount() > 0);
  }

  private SubmitJobRequest createRequest(String script) {
    return SubmitJobRequest.forScript(script)
        .withOptions(Map.of("directory", directory.toString()));
  }

  private void appendEvent(int index) throws Exception {
    Path temporaryFile = Files.writeString(directory.resolve("event.tmp"), "{\"id\": 1}\n");
    Files.move(
        temporaryFile,
        directory.resolve("events/%d.json".formatted(index)),
        StandardCopyOption.ATOMIC_MOVE);
  }
}
