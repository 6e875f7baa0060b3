package dev.keelson.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.examples.JobRunner;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Starts this build on the parts of the fixture of f8fc715c that {@link UpgradeTest} omits. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class ProtocolSevenUpgradeTest {
  private UpgradeFixture fixture;
  private UpgradeServices services;
  private ProcessCluster cluster;
  private KeelsonClient client;
  private JobRunner runner;

  @BeforeAll
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    fixture = UpgradeFixture.readArchive(UpgradeFixture.getArchivePath("f8fc715c"));
    services = new UpgradeServices(fixture.files());
    cluster = fixture.startCluster(directory, services);
    client = cluster.getClient();
    runner = cluster.getRunner();
  }

  @AfterAll
  void stopCluster() throws IOException {
    try (UpgradeServices _ = services) {
      cluster.close();
    }
  }

  @Test
  void continuesCatalogAndViews() throws InterruptedException {
    CatalogUpgradeTest.checkCatalog(runner);
  }

  @Test
  void continuesChangelogJobsWithoutAcceptance() throws InterruptedException {
    // The stored positions must reject the repeated changes, which would restore invoice 3.
    SourceTopic topics = services.getSourceTopic();
    topics.sendRecords(SourceTopic.CHANGELOG_NAME, CatalogJobs.STORED_CHANGES.subList(0, 3));
    topics.sendRecords(
        SourceTopic.CHANGELOG_NAME, List.of(CatalogJobs.formatChange("u", 150, 1, 1, 101)));
    runner.runJob(SubmitJobRequest.forScript("REFRESH MATERIALIZED VIEW billing.refreshed_debts"));

    for (String tableName : List.of("debts", "maintained_debts", "refreshed_debts")) {
      CatalogJobs.waitForTotals(runner, tableName, 101, 250);
    }
  }

  @Test
  void joinsVersionsFromPages() throws InterruptedException {
    stopAndResumeJob(ChangeStreamJobs.PAGED_JOIN, ChangeStreamJobs.PAGED_JOIN_SCRIPT);

    services
        .getSourceTopic()
        .sendRecords(
            SourceTopic.ORDERS_NAME,
            List.of(
                ChangeStreamJobs.formatOrder(700),
                ChangeStreamJobs.formatOrder(1900),
                ChangeStreamJobs.formatOrder(ChangeStreamJobs.VERSION_COUNT + 100)));

    ChangeStreamJobs.waitForValues(
        runner,
        "SELECT cents FROM priced WHERE note_length = 1032 AND id < 2000 ORDER BY id",
        "0",
        "1",
        "700",
        "1900");
  }

  @Test
  void followsDeltaTableWithHeldSums() throws InterruptedException {
    String query = "SELECT quotient FROM quotients ORDER BY k";
    insertWeights("(1, 4)");
    ChangeStreamJobs.waitForValues(runner, query, "60", "200");

    stopAndResumeJob(ChangeStreamJobs.HELD_QUOTIENTS, ChangeStreamJobs.HELD_QUOTIENTS_SCRIPT);
    insertWeights("(2, 3)");

    ChangeStreamJobs.waitForValues(runner, query, "60", "100");
  }

  @Test
  void publishesPendingRowAfterResume() throws InterruptedException {
    client.submitJob(
        SubmitJobRequest.forScript(ChangeStreamJobs.PENDING_ROW_SCRIPT)
            .withResumeJobId(fixture.getJobId(ChangeStreamJobs.PENDING_ROW)));

    ChangeStreamJobs.waitForValues(runner, "SELECT cents FROM balances", "5");
  }

  @Test
  void refusesRequestIdFromPack() {
    SubmitJobRequest retry =
        SubmitJobRequest.forScript(UpgradeFixture.ARCHIVED_SCRIPT)
            .withRequestId(UpgradeFixture.ARCHIVED_JOB);

    assertThatThrownBy(() -> client.submitJob(retry))
        .hasMessageContainingAll(fixture.getJobId(UpgradeFixture.ARCHIVED_JOB), "left the history");
  }

  @Test
  void commitsUndecidedLoadOnceWithItsPinnedFileAndTime() throws Exception {
    JobStatus job = client.waitForJob(fixture.getJobId(InterruptedJobs.UNDECIDED_LOAD), _ -> {});
    assertThat(job.state()).as("%s", job).isEqualTo(JobState.SUCCEEDED);
    assertThat(client.getJobLog(job.id())).asString().contains("runs all its tasks again");
    // The load key has been used, so this adds no row.
    runner.runJob(SubmitJobRequest.forScript(InterruptedJobs.UNDECIDED_LOAD_SCRIPT));

    String submitTime =
        "CAST('%s' AS TIMESTAMP_LTZ(3))".formatted(Instant.ofEpochMilli(job.submitTimeMillis()));
    assertThat(
            runner.runQuery(
                "CREATE TABLE lake %s; SELECT k, n, load_time <= %s FROM lake ORDER BY k"
                    .formatted(
                        UpgradeJob.formatDeltaOptions(InterruptedJobs.UNDECIDED_LOAD), submitTime)))
        .containsExactly(List.of("1", "2", "true"), List.of("2", "1", "true"));
    assertThat(
            services.queryText(
                "SELECT array_agg(k ORDER BY k) FROM " + InterruptedJobs.UNDECIDED_LOAD))
        .isEqualTo("{1,2}");
    String tablePath = "/tables/" + InterruptedJobs.UNDECIDED_LOAD;
    List<String> stagedUris =
        fixture.listObjectUris().stream().filter(uri -> uri.contains(tablePath)).toList();
    assertThat(stagedUris).isNotEmpty();
    Conditions.waitUntil(
        "the files that f8fc715c has staged are deleted",
        () -> stagedUris.stream().allMatch(uri -> services.getStore().getMetadata(uri).isEmpty()));
  }

  private void insertWeights(String row) {
    runner.runJob(
        SubmitJobRequest.forScript(ChangeStreamJobs.TABLES + "INSERT INTO weights VALUES " + row));
  }

  private void stopAndResumeJob(String jobName, String script) {
    String jobId = fixture.getJobId(jobName);
    client.stopJob(jobId);
    assertThat(client.waitForJob(jobId, _ -> {}).state()).isEqualTo(JobState.STOPPED);
    client.submitJob(SubmitJobRequest.forScript(script).withResumeJobId(jobId));
  }
}
