package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.ThreadReference;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.ThreadSuspension;
import java.sql.Connection;
import java.sql.Statement;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/**
 * Single threads hang while their nodes send heartbeats. Throughout each test, a reader checks that
 * the sink only ever shows growing prefixes of the input.
 */
@Timeout(180)
final class HungThreadTest extends ServiceClusterFixture {
  private static final List<String> WORKER_IDS = List.of("worker-1", "worker-2");

  private PrefixCheckedStream stream;

  HungThreadTest() {
    super(
        ClusterSettings.create(3, 2).withWorkerSize(2, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @Override
  Map<String, String> getNodeVariables() {
    return Map.of("JDK_JAVA_OPTIONS", ThreadSuspension.JVM_OPTION);
  }

  @BeforeEach
  void startLoad() throws Exception {
    stream = createStream();
  }

  @AfterEach
  void stopLoad() {
    stream.close();
  }

  @Test
  void replacesHungPublisherAndHungTaskOfStreamJob() throws Exception {
    String jobId = startStreamJob(stream, Map.of("parallelism.default", "1"));

    try (ThreadSuspension first = new ThreadSuspension(cluster, WORKER_IDS.getFirst());
        ThreadSuspension second = new ThreadSuspension(cluster, WORKER_IDS.getLast())) {
      List<String> hungIds = client.getJob(jobId).stream().workerIds();
      ThreadSuspension taskWorker = hungIds.contains(WORKER_IDS.getFirst()) ? first : second;
      first.listThreads("publisher-.*").forEach(ThreadReference::suspend);
      second.listThreads("publisher-.*").forEach(ThreadReference::suspend);
      waitForTwoCommits();
      assertThat(client.getJobLog(jobId).toString())
          .containsPattern("The publisher .* no progress");
      assertThat(client.getJob(jobId).stream().restartCount()).isZero();

      stream.waitUntil(() -> client.getCluster().toString().contains("EXCLUDED"));

      taskWorker.listThreads("stream-%s-.*".formatted(jobId)).getLast().suspend();
      waitForTwoCommits();
      assertThat(client.getJob(jobId).stream().workerIds()).doesNotContainAnyElementsOf(hungIds);
      assertThat(client.getJob(jobId).stream().restartCount()).isOne();
    }
    // The replaced threads now run again.
    waitForTwoCommits();
  }

  @Test
  void leavesWorkerThatReceivesNoCommands() throws Exception {
    String jobId = startStreamJob(stream, Map.of());
    String workerId = client.getJob(jobId).stream().workerIds().getFirst();

    try (ThreadSuspension worker = new ThreadSuspension(cluster, workerId)) {
      worker.listThreads("worker-control-\\d.*").getFirst().suspend();
      waitForTwoCommits();

      assertThat(client.getJob(jobId).stream().workerIds()).doesNotContain(workerId);
    }
  }

  @Test
  void replacesLeaderWhosePlannerHangs() throws Exception {
    startStreamJob(stream, Map.of());
    String leaderId = cluster.getLeaderId();
    assertThat(cluster.getRunner().runQuery("SELECT 1")).containsExactly(List.of("1"));

    try (ThreadSuspension leader = new ThreadSuspension(cluster, leaderId)) {
      leader.listThreads("planner-\\d+").forEach(ThreadReference::suspend);

      assertThat(cluster.getRunner().runQuery("SELECT 2")).containsExactly(List.of("2"));
      waitForTwoCommits();
      assertThat(cluster.getLeaderId()).isNotEqualTo(leaderId);
    }
  }

  @Test
  void keepsPublisherWhoseStatementOutlastsTheTimeout() throws Exception {
    String jobId = startStreamJob(stream, Map.of());
    try (Connection connection = postgres.openConnection();
        Statement statement = connection.createStatement()) {
      statement.execute(
          """
          CREATE SEQUENCE call_count;
          CREATE FUNCTION sleep_once() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
            IF nextval('call_count') = 1 THEN PERFORM pg_sleep(11); END IF; RETURN NULL; END $$;
          CREATE TRIGGER slow BEFORE INSERT OR UPDATE ON %s EXECUTE FUNCTION sleep_once()
          """
              .formatted(stream.getName()));
    }

    waitForTwoCommits();

    assertThat(client.getJobLog(jobId).toString()).doesNotContain("no progress");
    assertThat(client.getJob(jobId).stream().restartCount()).isZero();
  }

  /** The first may have been decided before the fault. */
  private void waitForTwoCommits() throws InterruptedException {
    stream.waitUntilCaughtUp();
    stream.waitUntilCaughtUp();
  }
}
