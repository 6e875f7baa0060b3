package dev.keelson.systemtests;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One input row breaks every task that reads it, while other jobs use the same workers. */
@Timeout(180)
class PoisonedTaskTest {
  private static final int MAX_ATTEMPT_COUNT = 4;
  private static final String HEALTHY_QUERY =
      """
      CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '3000000');
      SELECT COUNT(*), SUM(n) FROM (SELECT id % 50000, COUNT(*) AS n FROM numbers GROUP BY 1) t
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static String declarations;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 5).withWorkerSize(2, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    String options =
        "WITH ('connector' = 'filesystem', 'format' = 'parquet', 'path' = '%s')"
            .formatted(directory.resolve("input"));
    cluster
        .getRunner()
        .runJob(
            SubmitJobRequest.forScript(
                """
                CREATE TABLE numbers WITH ('connector' = 'range', 'end' = '2000000');
                CREATE TABLE input_rows %s AS SELECT id FROM numbers
                """
                    .formatted(options)));
    declarations =
        FaultFunctions.buildDeclarations(directory.resolve("functions"))
            + "CREATE TABLE input_rows %s;".formatted(options);
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @AfterEach
  void restoreNodes() throws IOException {
    cluster.restoreAllNodes();
  }

  @ParameterizedTest
  @CsvSource({
    "THROW, FUNCTION_FAILED, poisoned value 1234567, 0",
    "ALLOCATE, OUT_OF_MEMORY, Java heap space, 3",
    "HALT, WORKER_CRASHED, ended while it ran only this task, 3",
    "LOOP, TASK_TIMEOUT, batch.task.timeout, 0"
  })
  void failsOnlyThePoisonedJob(
      String behavior, String expectedCode, String expectedCause, int maxCrashCount) {
    String jobId =
        cluster
            .getClient()
            .submitJob(
                SubmitJobRequest.forScript(
                        declarations
                            + "SELECT SUM(poison(id, 1234567, '%s')) FROM input_rows"
                                .formatted(behavior))
                    .withOptions(Map.of("batch.task.timeout", "2 s")));

    JobStatus job;
    do {
      assertThat(cluster.getRunner().runQuery(HEALTHY_QUERY))
          .containsExactly(List.of("50000", "3000000"));
      job = cluster.getClient().getJob(jobId);
    } while (!job.state().isTerminal());

    assertThat(job.state()).isEqualTo(JobState.FAILED);
    assertThat(job.error().code()).as(job.error().message()).isEqualTo(expectedCode);
    assertThat(job.error().message())
        .contains(expectedCause, directory.resolve("input").toString());
    assertThat(job.tasks().failedAttemptCount())
        .as(() -> "failed attempts, with the job log " + cluster.getClient().getJobLog(jobId))
        .isLessThanOrEqualTo(MAX_ATTEMPT_COUNT);
    assertThat(cluster.getLocalCluster().getDefinition().nodes())
        .filteredOn(node -> cluster.getLocalCluster().getProcess(node.id()).findProcess().isEmpty())
        .hasSizeLessThanOrEqualTo(maxCrashCount);
  }
}
