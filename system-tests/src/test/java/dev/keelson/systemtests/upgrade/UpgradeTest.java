package dev.keelson.systemtests.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.AfterParameterizedClassInvocation;
import org.junit.jupiter.params.BeforeParameterizedClassInvocation;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Starts this build on everything that a release stored. */
@ParameterizedClass
@ValueSource(strings = {"f316c2a", "272d3c3b", "6661d097", "e39a200f", "f8fc715c"})
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
final class UpgradeTest {
  private static final String INPUTS = UpgradeJob.declareInputs("");

  /** A script with these options still counts as unchanged. None affects the fixture's results. */
  private static final Map<String, String> RECOVERY_OPTIONS =
      Map.of("stream.rejected-rows", "skip", "stream.watermark.reset-to", "2000-01-01 00:00:00");

  private static final Pattern ACCEPT_OPTION =
      Pattern.compile("(stream\\.resume\\.accept-changes)=(\\S+)");

  /** The changes in 6661d097 that stop a running job of an earlier release. */
  private static final Map<UpgradeJob, String> CHANGED_AGGREGATE_IDS =
      Map.of(UpgradeJob.UPDATES, "floating-point-averages", UpgradeJob.REPLANNED, "percentiles");

  @Parameter String releaseName;

  private final Set<String> changedJobIds = new HashSet<>();
  private UpgradeFixture fixture;
  private UpgradeServices services;
  private ProcessCluster cluster;
  private KeelsonClient client;

  @BeforeParameterizedClassInvocation(injectArguments = false)
  void startCluster(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    fixture = UpgradeFixture.readArchive(UpgradeFixture.getArchivePath(releaseName));
    services = new UpgradeServices(fixture.files());
    cluster = fixture.startCluster(directory, services);
    changedJobIds.clear();
    if (precedesThirdRelease()) {
      changedJobIds.add(fixture.getJobId(InterruptedJobs.UNCOVERED_ROWS));
    }
    if (releaseName.equals("e39a200f")) {
      changedJobIds.add(fixture.getJobId(CatalogJobs.CHANGELOG_JOB));
      changedJobIds.add(fixture.getJobId(CatalogJobs.CHANGELOG_VIEW_JOB));
    }
    client = cluster.getClient();
  }

  @AfterParameterizedClassInvocation
  void stopCluster() throws IOException {
    try (UpgradeServices _ = services) {
      cluster.close();
    }
  }

  @Test
  void readsResultFileOfFinishedQuery() {
    List<Object> rows = new ArrayList<>();

    client.readResult(
        fixture.getJobId(UpgradeFixture.FINISHED_QUERY), page -> rows.addAll(page.rows()));

    assertThat(rows).hasSize(180).isEqualTo(runQuery(INPUTS + UpgradeFixture.LARGE_QUERY));
  }

  @Test
  void recognizesRetriedSubmission() {
    SubmitJobRequest retry =
        SubmitJobRequest.forScript(INPUTS + UpgradeFixture.LARGE_QUERY)
            .withRequestId(UpgradeFixture.FINISHED_QUERY);

    assertThat(client.submitJob(retry)).isEqualTo(fixture.getJobId(UpgradeFixture.FINISHED_QUERY));
  }

  @Test
  void completesUnfinishedBatchJob() {
    JobStatus job = client.waitForJob(fixture.getJobId(UpgradeFixture.UNFINISHED_BATCH), _ -> {});

    assertThat(job.state()).as("%s", job).isEqualTo(JobState.SUCCEEDED);
    assertThat(
            runQuery(
                "CREATE TABLE report %s; SELECT * FROM report"
                    .formatted(UpgradeJob.formatDeltaOptions("report"))))
        .isNotEmpty()
        .containsExactlyInAnyOrderElementsOf(runQuery(INPUTS + UpgradeFixture.BATCH_QUERY));
  }

  @Test
  void continuesRunningStreamJobsAndResumesStoppedOnes() throws Exception {
    for (UpgradeJob job : UpgradeJob.values()) {
      resumeJob(job, JobState.STOPPED, Map.of());
    }
    // The last job is logged, but has yet to replace the earlier release's checkpoint.
    cluster.killNodes(List.of("master-1"));
    cluster.restartNode("master-1");
    services.writeEvents(2);
    for (UpgradeJob job : UpgradeJob.values()) {
      String jobId = fixture.getJobId(job.getInstanceName(JobState.RUNNING));
      if (precedesThirdRelease() && CHANGED_AGGREGATE_IDS.get(job) instanceof String changeId) {
        assertThat(client.waitForJob(jobId, _ -> {}).error())
            .asString()
            .contains("UNACCEPTED_CHANGE", changeId);
        assertNoWriteSinceUpgrade(job);
        changedJobIds.add(jobId);
      } else {
        UpgradeFixtureGenerator.waitForFiles(client, Set.of(jobId), 3);
        client.stopJob(jobId);
        client.waitForJob(jobId, _ -> {});
      }
      resumeJob(job, JobState.RUNNING, RECOVERY_OPTIONS);
    }
    services.writeEvents(3);
    services.writeClosingEvent(4);

    for (UpgradeJob job : UpgradeJob.values()) {
      for (UpgradeJob.Output output : job.getOutputs()) {
        if (!output.name().equals(UpgradeJob.Output.KAFKA_NAME)) {
          waitForBatchResult(job, output);
        }
      }
    }
    for (JobState state : UpgradeServices.FIXTURE_STATES) {
      Conditions.waitUntil(
          "the Kafka sink has each event since the upgrade once",
          () -> services.countSinkRecords(state) == 2 * UpgradeServices.EVENTS_PER_FILE + 1);
    }
  }

  @Test
  void completesPartlyPublishedBatchCommit() {
    JobStatus job = client.waitForJob(fixture.getJobId(InterruptedJobs.PARTIAL_BATCH), _ -> {});

    assertThat(job.state()).as("%s", job).isEqualTo(JobState.SUCCEEDED);
    for (String table : List.of("lake", "ledger")) {
      assertThat(
              runQuery(
                  InterruptedJobs.declareSinks(InterruptedJobs.PARTIAL_BATCH)
                      + "SELECT k FROM "
                      + table))
          .containsExactlyInAnyOrder(List.of("1"), List.of("2"));
    }
  }

  @Test
  void continuesKafkaSourceAfterPartlyPublishedCommitAndLostTombstones() throws Exception {
    if (precedesThirdRelease()) {
      resumeJobWithLostTombstones();
    }
    services
        .getSourceTopic()
        .sendRecords(SourceTopic.NAME, InterruptedJobs.listEvents(InterruptedJobs.GROUP_COUNT));

    waitForSourceRows(
        InterruptedJobs.WINDOW_DECLARATION + "SELECT * FROM minutes",
        InterruptedJobs.WINDOW_QUERY + " HAVING window_end < TIMESTAMP '2020-01-01 00:30:00'");
    for (String table : List.of("lake", "ledger")) {
      waitForSourceRows(
          InterruptedJobs.declareSinks(InterruptedJobs.PARTIAL_STREAM) + "SELECT k FROM " + table,
          "SELECT k FROM scans");
    }
  }

  private boolean precedesThirdRelease() {
    return Set.of("f316c2a", "272d3c3b").contains(releaseName);
  }

  private void resumeJobWithLostTombstones() throws InterruptedException {
    String jobId = fixture.getJobId(InterruptedJobs.UNCOVERED_ROWS);
    Conditions.waitUntil(
        "the job stops before it appends a row again",
        () -> client.getJob(jobId).state() == JobState.FAILED);
    assertThat(client.getJob(jobId).error()).asString().contains("stream.resume.last-final-time");
    client.submitJob(
        SubmitJobRequest.forScript(InterruptedJobs.WINDOW_SCRIPT)
            .withOptions(Map.of("stream.resume.last-final-time", "2020-01-01 00:01:00"))
            .withResumeJobId(jobId));
  }

  private void waitForSourceRows(String sinkScript, String sourceQuery)
      throws InterruptedException {
    Multiset<List<String>> expectedRows =
        HashMultiset.create(
            runQuery(
                InterruptedJobs.declareSource(", 'scan.bounded.mode' = 'latest-offset'")
                    + sourceQuery));
    assertThat(expectedRows).isNotEmpty();
    Conditions.waitUntil(
        "the sink has the rows of " + sourceQuery,
        () -> HashMultiset.create(runQuery(sinkScript)).equals(expectedRows));
  }

  private void assertNoWriteSinceUpgrade(UpgradeJob job) {
    UpgradeJob.Output output = job.getOutputs().getFirst();
    String fixtureEvents =
        "(SELECT * FROM events ORDER BY t LIMIT %d)".formatted(2 * UpgradeServices.EVENTS_PER_FILE);

    assertThat(
            listSortedRows(
                job.declareOutput(JobState.RUNNING, output) + "SELECT * FROM " + output.name()))
        .isEqualTo(listSortedRows(INPUTS + output.query().replace("events", fixtureEvents)));
  }

  private void resumeJob(UpgradeJob job, JobState state, Map<String, String> options) {
    List<String> changeIds =
        resumeJob(fixture.getJobId(job.getInstanceName(state)), job.formatScript(state), options);

    assertThat(changeIds)
        .as("the changes of %s", job.getInstanceName(state))
        .isEqualTo(listExpectedChangeIds(job, state));
  }

  private List<String> listExpectedChangeIds(UpgradeJob job, JobState state) {
    if (!precedesThirdRelease()) {
      return List.of();
    }
    List<String> changeIds = new ArrayList<>();
    if (CHANGED_AGGREGATE_IDS.get(job) instanceof String changeId) {
      changeIds.add(changeId);
    } else if (job == UpgradeJob.BILLING) {
      changeIds.add("postgresql-text");
    }
    if (releaseName.equals("272d3c3b")) {
      if (job == UpgradeJob.REPLANNED) {
        changeIds.add("earlier-plan");
      }
      return changeIds;
    }
    // f316c2a has discarded the plans of its stopped jobs.
    boolean hasPlan = state == JobState.RUNNING;
    changeIds.addAll(
        switch (job) {
          case UPDATES -> List.of(hasPlan ? "earlier-plan" : "unverified-plan");
          case REPLANNED, SESSION_ROWS ->
              hasPlan ? List.of("earlier-plan") : List.of("unverified-plan", "earlier-plan");
          case WINDOWS -> List.of();
          case BILLING -> hasPlan ? List.of() : List.of("unverified-plan", "unrecorded-table-rows");
        });
    return changeIds;
  }

  /** Resumes {@code jobId}, accepts the changes that a refusal names, and returns their ids. */
  private List<String> resumeJob(String jobId, String script, Map<String, String> options) {
    SubmitJobRequest request = SubmitJobRequest.forScript(script).withResumeJobId(jobId);
    try {
      client.submitJob(request.withOptions(options));
      return List.of();
    } catch (RuntimeException e) {
      Matcher matcher = ACCEPT_OPTION.matcher(String.valueOf(e.getMessage()));
      if (!matcher.find()) {
        throw e;
      }
      assertThat(e.getMessage())
          .containsAnyOf("The upgrade from " + releaseName, "An earlier upgrade");
      Map<String, String> acceptingOptions = new HashMap<>(options);
      acceptingOptions.put(matcher.group(1), matcher.group(2));
      client.submitJob(request.withOptions(acceptingOptions).withRequestId("accept-" + jobId));
      return List.of(matcher.group(2).split(","));
    }
  }

  /** Ignores the rows of the closing event, whose own window stays open. */
  private void waitForBatchResult(UpgradeJob job, UpgradeJob.Output output)
      throws InterruptedException {
    List<String> expectedRows = listSortedRows(INPUTS + output.query());
    assertThat(expectedRows).isNotEmpty();
    for (JobState state : UpgradeServices.FIXTURE_STATES) {
      String script = job.declareOutput(state, output) + "SELECT * FROM " + output.name();
      Conditions.waitUntil(
          "table %s has the rows of the batch query"
              .formatted(job.getTableName(state, output.name())),
          () -> {
            assertThat(client.listJobs())
                .filteredOn(status -> !changedJobIds.contains(status.id()))
                .extracting(JobStatus::error)
                .containsOnlyNulls();
            return listSortedRows(script).equals(expectedRows);
          });
    }
  }

  private List<String> listSortedRows(String script) {
    return runQuery(script).stream()
        .filter(row -> !row.getFirst().equals("-1"))
        .map(List::toString)
        .sorted()
        .toList();
  }

  private List<List<String>> runQuery(String script) {
    return cluster.getRunner().runQuery(script);
  }
}
