package dev.keelson.systemtests.outcomes;

import static dev.keelson.systemtests.harness.Conditions.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.TableStatus;
import dev.keelson.cli.cluster.ClusterSettings;
import dev.keelson.cli.node.MemorySize;
import dev.keelson.cli.output.JobReport;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Resolves batch jobs between their two tables, and compares their status with the tables. */
@Timeout(180)
class AbandonedJobTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  static Path directory;

  private static ProcessCluster cluster;
  private static KeelsonClient client;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster =
        new ProcessCluster(
            directory.resolve("cluster"),
            ClusterSettings.create(1, 1).withWorkerSize(1, MemorySize.parse("512m")),
            ProxyNetwork.Scope.NO_LINKS,
            Map.of());
    client = cluster.getClient();
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
  }

  @Test
  void listsTheTableThatAnOutsideWriterHasMadeRefuseTheCommit() throws Exception {
    try (BlockedCommit commit = new BlockedCommit()) {
      String jobId = commit.submitJob(client, directory.resolve("refused"));
      commit.executeSql("DELETE FROM depots");
      commit.releaseInsertion();
      waitUntil(
          "the commit is refused",
          () -> client.getJob(jobId).waitCauses().toString().contains("failed"));

      assertThat(client.resolveJob(jobId).state()).isEqualTo(JobState.ABANDONED);

      assertThat(
              JobReport.formatOutcome(waitForInvoices(jobId)).lines().skip(1).toList().reversed())
          .startsWith("Table export (file://%s/refused) is PUBLISHED.".formatted(directory))
          .element(1)
          .asString()
          .matches("Table invoices .* is UNPUBLISHED.");
      assertThat(directory.resolve("refused/_SUCCESS")).exists();
      assertThat(commit.hasRows("TABLE invoices")).isFalse();
    }
  }

  @Test
  void listsACommitThatBecomesVisibleAfterTheResolutionAsUnknownAndThenAsPublished()
      throws Exception {
    try (BlockedCommit commit = new BlockedCommit()) {
      String jobId = commit.submitJob(client, directory.resolve("delayed"));
      setStandbyNames(commit, "absent");
      commit.releaseInsertion();
      commit.waitForSession("SyncRep");

      assertThat(client.resolveJob(jobId).tables())
          .extracting(TableStatus::state)
          .containsExactly(TableStatus.State.UNKNOWN, TableStatus.State.PUBLISHED);
      cluster.killNodes(List.of(cluster.getLeaderId()));
      cluster.restoreAllNodes();
      setStandbyNames(commit, "");

      assertThat(waitForInvoices(jobId).tables())
          .extracting(TableStatus::state)
          .containsOnly(TableStatus.State.PUBLISHED);
      assertThat(commit.hasRows("TABLE invoices")).isTrue();
    }
  }

  private static JobStatus waitForInvoices(String jobId) throws InterruptedException {
    waitUntil(
        "the outcome of invoices is known",
        () -> client.getJob(jobId).tables().getFirst().state() != TableStatus.State.UNKNOWN);
    return client.getJob(jobId);
  }

  private static void setStandbyNames(BlockedCommit commit, String names) {
    commit.executeSql("ALTER SYSTEM SET synchronous_standby_names = '%s'".formatted(names));
    // Each server process reloads the setting by itself, and nothing shows when all have done so.
    commit.executeSql("SELECT pg_reload_conf(), pg_sleep(1)");
  }
}
