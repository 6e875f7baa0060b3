package dev.keelson.systemtests;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.LargePlans;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy.Breakpoint;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A deposed leader keeps scheduling and deleting. {@link CommitFaultTest} covers its commits. */
@Timeout(180)
class DeposedLeaderTest extends ServiceClusterFixture {
  private static final List<String> WORKER_IDS = List.of("worker-1", "worker-2", "worker-3");

  DeposedLeaderTest() {
    super(
        ClusterSettings.create(3, 3).withWorkerSize(1, MemorySize.parse("512m")),
        ProxyNetwork.Scope.ALL_LINKS);
  }

  @Test
  void workersRejectALeaderThatNeverStepsDown() throws Exception {
    String oldLeaderId = cluster.getLeaderId();
    long oldEpoch = client.getCluster().epoch();
    cluster.killNodes(List.of(oldLeaderId));
    BlockedJob job = new BlockedJob(cluster, declarations, directory, "off");
    Predicate<ProxyNetwork.Link> isSuccessorLink = selectWorkerLinks(cluster.getLeaderId());

    try (StaleLeader staleLeader =
        new StaleLeader(cluster.getLocalCluster(), oldLeaderId, oldEpoch, job.getStatus().id())) {
      cluster.getNetwork().setBlocked(isSuccessorLink, true);
      // A restarted worker knows the successor's epoch only from its disk.
      cluster.restartNode("worker-1");
      waitUntil(
          "all workers have had several replies",
          () -> WORKER_IDS.stream().allMatch(id -> staleLeader.getHeartbeatCount(id) >= 5));
      cluster.getNetwork().setBlocked(isSuccessorLink, false);
      cluster
          .getLocalCluster()
          .waitUntilAlive(cluster.getLocalCluster().getDefinition().listWorkers());

      assertThat(job.finishJob().recomputedTaskCount()).isZero();
      assertThat(staleLeader.getRegisteredWorkerIds()).isEmpty();
    }
  }

  /** The network holds back the leader's assignments and a deletion until its successor works. */
  @Test
  void delayedAssignmentsAndDeletionsDoNoHarm() throws Exception {
    String table =
        "CREATE TABLE ids (id BIGINT) WITH ('connector' = 'delta', 'path' = 's3://%s/ids');"
            .formatted(MinioServer.BUCKET);
    try (PrefixCheckedStream stream = createStream()) {
      String streamJobId = startStreamJob(stream, Map.of());
      Breakpoint deletion =
          storage.addBreakpoint("DELETE", "cluster/jobs/" + streamJobId, Phase.BEFORE_WRITE);
      deletion.waitUntilReached();
      String oldLeaderId = cluster.getLeaderId();
      long oldEpoch = client.getCluster().epoch();
      // The literal makes the leader store the plan, after a worker has verified the sink and
      // before any task is assigned.
      SubmitJobRequest request =
          SubmitJobRequest.forScript(
              table
                  + "CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '1000000');"
                  + "INSERT INTO ids SELECT id FROM numbers; SELECT '%s' AS text"
                      .formatted(LargePlans.createLiteralText()));
      Breakpoint planWrite =
          storage.addBreakpoint(
              "PUT", "cluster/log/(?!%s)".formatted(streamJobId), Phase.BEFORE_WRITE);
      CompletableFuture<String> submission =
          CompletableFuture.supplyAsync(() -> client.submitJob(request));
      planWrite.waitUntilReached();
      cluster.getNetwork().setBlocked(selectWorkerLinks(oldLeaderId), true);
      planWrite.forwardRequest();
      String batchJobId = submission.join();
      waitUntil(
          "the leader has assigned a task",
          () ->
              client.getJob(batchJobId).stages().stream()
                  .anyMatch(stage -> stage.runningTaskCount() > 0));

      cluster.pauseNodes(List.of(oldLeaderId));
      cluster.isolateMaster(oldLeaderId);
      waitUntil("another master leads", () -> client.getCluster().epoch() > oldEpoch);
      assertThat(client.waitForJob(batchJobId, _ -> {}).state()).isEqualTo(JobState.SUCCEEDED);
      stream.waitUntilCaughtUp();
      cluster.resumeNodes(List.of(oldLeaderId));
      cluster.getNetwork().setBlocked(selectWorkerLinks(oldLeaderId), false);
      deletion.forwardRequest();
      stream.waitUntilCaughtUp();

      // Without local copies, the restore reads every state file from storage.
      cluster.destroyNodes(WORKER_IDS);
      cluster.reconnectMaster(oldLeaderId);
      cluster.restoreAllNodes();
      stream.waitUntilCaughtUp();
      assertThat(
              cluster.getRunner().runQuery(table + "SELECT COUNT(*), COUNT(DISTINCT id) FROM ids"))
          .containsExactly(List.of("1000000", "1000000"));
    }
  }

  private static Predicate<ProxyNetwork.Link> selectWorkerLinks(String masterId) {
    return link -> WORKER_IDS.contains(link.sourceId()) && link.targetId().equals(masterId);
  }
}
