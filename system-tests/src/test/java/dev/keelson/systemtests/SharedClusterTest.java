package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Healthy jobs progress beside a batch job that holds every slot or recovers. Progress is counted,
 * not timed.
 */
@Timeout(180)
class SharedClusterTest extends ServiceClusterFixture {
  private static final String HEALTHY_QUERY =
      """
      SET 'batch.shuffle.partitions' = '2000';
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '8000');
      SELECT SUM(delay(n, 15)) FROM (SELECT id % 4000, COUNT(*) AS n FROM numbers GROUP BY 1) t
      """;

  SharedClusterTest() {
    super(BlockedJob.SETTINGS, ProxyNetwork.Scope.NO_LINKS);
  }

  /** P4. An event may just miss the first barrier after its append, but not the second. */
  @Test
  void eventsAreVisibleWithinTwoCheckpointsWhileAllBatchSlotsAreBusy() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    try (PrefixCheckedStream stream = createStream()) {
      stream.setCheckpointInterval(Duration.ofSeconds(2));
      String jobId = startStreamJob(stream, Map.of());

      for (int round = 0; round < 3; round++) {
        long appendedCount = stream.flushEvents();
        long checkpointId = client.getJob(jobId).stream().checkpointId();
        stream.waitUntil(() -> client.getJob(jobId).stream().checkpointId() >= checkpointId + 2);

        assertThat(stream.readVisibleCount()).isGreaterThanOrEqualTo(appendedCount);
      }
      assertThat(client.getJob(jobId).stream().restartCount()).isZero();
    }
    job.finishJob();
  }

  /** P8. The reruns never return, so without a budget they would take all five remaining slots. */
  @Test
  void healthyJobProgressesWhileAnotherRecomputes() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    String healthyJobId =
        client.submitJob(SubmitJobRequest.forScript(declarations + HEALTHY_QUERY));
    waitForQueuedReducers(healthyJobId);

    cluster.destroyNodes(List.of("worker-1"));
    job.blockRecomputation();
    assertRerunsAreThrottled(job, healthyJobId);
  }

  /** P8. Until its only map has run again, the healthy job has no task that could take a slot. */
  @Test
  void healthyJobKeepsItsSlotsWhileItRecoversOneMap() throws Exception {
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    Path mapBarrier = Files.createTempDirectory(directory, "map");
    String healthyJobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                    declarations
                        + HEALTHY_QUERY.replace(
                            "id % 4000", "barrier(id, '" + mapBarrier + "') % 4000"))
                .withOptions(Map.of("batch.lineage-checkpoint.mode", "off")));
    waitUntil(
        "the map has started",
        () -> !BlockedJob.listBlockedWorkerIds(cluster, mapBarrier).isEmpty());
    String mapWorkerId = BlockedJob.listBlockedWorkerIds(cluster, mapBarrier).getFirst();
    BlockedJob.openBarrierOn(cluster, mapBarrier, mapWorkerId);
    waitForQueuedReducers(healthyJobId);

    cluster.destroyNodes(List.of(mapWorkerId));
    job.blockRecomputation();
    BlockedJob.openBarrier(mapBarrier);
    assertRerunsAreThrottled(job, healthyJobId);
  }

  private void waitForQueuedReducers(String jobId) throws InterruptedException {
    waitUntil(
        "the healthy job has queued reducers",
        () ->
            client.getJob(jobId).stages().stream()
                .anyMatch(stage -> stage.taskCount() == 2000 && stage.runningTaskCount() > 0));
  }

  private void assertRerunsAreThrottled(BlockedJob job, String healthyJobId) throws Exception {
    long finishedCount = client.getJob(healthyJobId).tasks().finishedTaskCount();
    waitUntil(
        "the healthy job has finished 300 more tasks",
        () -> client.getJob(healthyJobId).tasks().finishedTaskCount() >= finishedCount + 300);

    assertThat(job.listRecomputingWorkerIds()).hasSizeBetween(1, 2);
    assertThat(job.finishJob().recomputedTaskCount()).isPositive();
    assertThat(client.waitForJob(healthyJobId, _ -> {}).state()).isEqualTo(JobState.SUCCEEDED);
  }
}
