package dev.keelson.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeDefinition;
import dev.keelson.examples.JobRunner;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build on what e39a200f stored for {@link CatalogJobs}. */
final class CatalogUpgradeTest {
  private static final Map<String, String> ACCEPTING_OPTIONS =
      Map.of("stream.resume.accept-changes", "debezium-changes");
  private static final String REQUIRED_OPTION =
      "-D stream.resume.accept-changes=debezium-changes\n";

  @Test
  void continuesCatalogViewsAndChangelogState(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    UpgradeFixture fixture = UpgradeFixture.readArchive(UpgradeFixture.getArchivePath("e39a200f"));
    try (UpgradeServices services = new UpgradeServices(fixture.files());
        ProcessCluster cluster = fixture.startCluster(directory, services)) {
      checkCatalog(cluster.getRunner());
      checkChangelogJobs(fixture, services, cluster.getClient());
    }
  }

  @Test
  void recordsInputColumnsOfViewsWithoutRestartingTheirReaders(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    UpgradeFixture fixture = UpgradeFixture.readArchive(UpgradeFixture.getArchivePath("e39a200f"));
    try (UpgradeServices services = new UpgradeServices(fixture.files());
        ProcessCluster cluster = fixture.startCluster(directory, services)) {
      for (String viewName : List.of("all_fees", "maintained_fees", "refreshed_fees")) {
        Conditions.waitUntil(
            "the leader has recorded the inputs of " + viewName,
            () ->
                readNodeLogs(cluster.getLocalCluster())
                    .contains("Recorded the columns of the inputs of view billing." + viewName));
      }
      JobRunner runner = cluster.getRunner();
      int historySize = runner.runQuery("DESCRIBE HISTORY billing.refreshed_fees").size();
      checkCatalog(runner);
      // A changed dependency would have made the refresh fill a new table, without earlier rows.
      assertThat(runner.runQuery("DESCRIBE HISTORY billing.refreshed_fees"))
          .hasSizeGreaterThan(historySize);

      runner.runJob(SubmitJobRequest.forScript("ALTER TABLE billing.fees DROP COLUMN fee"));
      assertThatThrownBy(() -> runner.runQuery("TABLE billing.all_fees"))
          .hasMessageContaining("reads column fee of billing.fees");
    }
  }

  /** Reads all logs, because the leader can change. */
  private static String readNodeLogs(LocalCluster cluster) {
    StringBuilder text = new StringBuilder();
    for (NodeDefinition node : cluster.getDefinition().nodes()) {
      try {
        text.append(
            Files.readString(
                cluster.getProcess(node.id()).getLogFile(), StandardCharsets.ISO_8859_1));
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
    return text.toString();
  }

  static void checkCatalog(JobRunner runner) throws InterruptedException {
    // The load key has been used, so this adds no row.
    runner.runJob(SubmitJobRequest.forScript(CatalogJobs.LOAD_SCRIPT));
    runner.runJob(SubmitJobRequest.forScript("INSERT INTO billing.fees VALUES (1, 5)"));
    CatalogJobs.waitForTotals(runner, "maintained_fees", 15, 20);
    CatalogJobs.waitForTotals(runner, "refreshed_fees", 10, 20);
    runner.runJob(createRefresh("refreshed_fees"));
    CatalogJobs.waitForTotals(runner, "refreshed_fees", 15, 20);

    assertThat(runner.runQuery("SHOW GRANTS ON SCHEMA billing"))
        .singleElement()
        .satisfies(grant -> assertThat(grant).contains("analysts", "SELECT"));
  }

  private static void checkChangelogJobs(
      UpgradeFixture fixture, UpgradeServices services, KeelsonClient client)
      throws InterruptedException {
    JobRunner runner = new JobRunner(client);
    String jobId = fixture.getJobId(CatalogJobs.CHANGELOG_JOB);
    assertThat(client.waitForJob(jobId, _ -> {}).error()).asString().contains(REQUIRED_OPTION);
    assertThat(client.waitForJob(fixture.getJobId(CatalogJobs.CHANGELOG_VIEW_JOB), _ -> {}).error())
        .asString()
        .contains("REFRESH MATERIALIZED VIEW billing.maintained_debts with " + REQUIRED_OPTION);
    assertThatThrownBy(() -> runner.runJob(createRefresh("refreshed_debts")))
        .hasMessageContaining(REQUIRED_OPTION);

    client.submitJob(
        SubmitJobRequest.forScript(CatalogJobs.CHANGELOG_SCRIPT)
            .withOptions(ACCEPTING_OPTIONS)
            .withResumeJobId(jobId));
    runner.runJob(createRefresh("maintained_debts").withOptions(ACCEPTING_OPTIONS));
    // The stored positions must reject the repeated changes, which would restore invoice 3.
    SourceTopic topic = services.getSourceTopic();
    topic.sendRecords(SourceTopic.CHANGELOG_NAME, CatalogJobs.STORED_CHANGES.subList(0, 3));
    topic.sendRecords(
        SourceTopic.CHANGELOG_NAME, List.of(CatalogJobs.formatChange("u", 150, 1, 1, 101)));
    runner.runJob(createRefresh("refreshed_debts").withOptions(ACCEPTING_OPTIONS));

    for (String tableName : List.of("debts", "maintained_debts", "refreshed_debts")) {
      CatalogJobs.waitForTotals(runner, tableName, 101, 250);
    }
    // The acceptance lasts.
    runner.runJob(createRefresh("refreshed_debts"));
  }

  private static SubmitJobRequest createRefresh(String viewName) {
    return SubmitJobRequest.forScript("REFRESH MATERIALIZED VIEW billing." + viewName);
  }
}
