package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.StageStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.systemtests.harness.StorageProxy.Phase;
import dev.keelson.testservices.MinioServer;
import java.util.List;
import java.util.Locale;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fault strikes after later stages have read a stage's rows, and before its files are stored. */
@Timeout(180)
class SinkUploadFaultTest extends ServiceClusterFixture {
  private static final long KEY_COUNT = 2_000_000;
  private static final long MODULUS = 1_000_000_007;
  private static final List<String> VICTIM_IDS = List.of("worker-1");

  enum Fault {
    NONE,
    WORKER_LOSS,
    WORKER_RESTART,
    WORKER_PAUSE,
    LEADER_RESTART
  }

  SinkUploadFaultTest() {
    super(
        ClusterSettings.create(1, 2).withWorkerSize(1, MemorySize.parse("512m")),
        ProxyNetwork.Scope.NO_LINKS);
  }

  @ParameterizedTest
  @EnumSource
  void tableHasEachRowOnce(Fault fault) throws Exception {
    String name = fault.name().toLowerCase(Locale.ROOT);
    String table =
        "CREATE TABLE totals WITH ('connector' = 'delta', 'path' = 's3://%s/%s')"
            .formatted(MinioServer.BUCKET, name);
    for (int count = 0; count < 100; count++) {
      storage.addBreakpoint("P[A-Z]+", name + "/.*part-", Phase.BEFORE_WRITE);
    }
    String jobId =
        client.submitJob(
            SubmitJobRequest.forScript(
                """
                SET 'batch.shuffle.partitions' = '6';
                CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '%d');
                CREATE VIEW sums AS SELECT id %% %d AS k, SUM(id * id %% %d) AS total FROM numbers GROUP BY 1;
                %s AS SELECT * FROM sums;
                CREATE VIEW remainders AS SELECT total %% 100003, COUNT(*) AS n FROM sums GROUP BY 1;
                SELECT SUM(n) FROM remainders
                """
                    .formatted(2 * KEY_COUNT, KEY_COUNT, MODULUS, table)));
    Conditions.waitUntil("the stage after the sink has finished", () -> hasReaderFinished(jobId));
    assertThat(client.getJob(jobId).state()).isEqualTo(JobState.RUNNING);

    injectFault(fault);
    storage.removeBreakpoints();

    JobStatus status = client.waitForJob(jobId, _ -> {});
    if (fault == Fault.WORKER_PAUSE) {
      cluster.resumeNodes(VICTIM_IDS);
    }
    assertThat(status.error()).isNull();
    long expectedTotal = LongStream.range(0, 2 * KEY_COUNT).map(id -> id * id % MODULUS).sum();
    assertThat(
            cluster
                .getRunner()
                .runQuery(table + "; SELECT COUNT(*), COUNT(DISTINCT k), SUM(total) FROM totals"))
        .containsExactly(
            LongStream.of(KEY_COUNT, KEY_COUNT, expectedTotal).mapToObj(String::valueOf).toList());
  }

  private boolean hasReaderFinished(String jobId) {
    List<StageStatus> stages = client.getJob(jobId).stages();
    return stages.stream()
        .filter(stage -> stage.name().contains("totals") && stage.name().contains("sums"))
        .anyMatch(
            writer ->
                stages.stream()
                    .anyMatch(
                        reader ->
                            reader.inputStageIds().contains(writer.id())
                                && reader.finishedTaskCount() == reader.taskCount()));
  }

  private void injectFault(Fault fault) throws Exception {
    switch (fault) {
      case NONE -> {}
      case WORKER_LOSS -> cluster.destroyNodes(VICTIM_IDS);
      case WORKER_RESTART -> {
        cluster.killNodes(VICTIM_IDS);
        cluster.restartNode(VICTIM_IDS.getFirst());
      }
      case WORKER_PAUSE -> cluster.pauseNodes(VICTIM_IDS);
      case LEADER_RESTART -> {
        String leaderId = cluster.getLeaderId();
        cluster.killNodes(List.of(leaderId));
        cluster.restartNode(leaderId);
      }
    }
  }
}
