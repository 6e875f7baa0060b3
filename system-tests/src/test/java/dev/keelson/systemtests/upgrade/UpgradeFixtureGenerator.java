package dev.keelson.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.cli.cluster.NodeProcess;
import dev.keelson.examples.JobRunner;
import dev.keelson.spi.function.Release;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.testservices.MinioServer;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Runs a released build and stores what it wrote as the fixture of {@link UpgradeTest}. The suite
 * does not include this class; docs/contributing.md has the command that runs it.
 */
final class UpgradeFixtureGenerator {
  private static final int SNAPSHOT_INTERVAL_ENTRIES = 100;

  /** The history retains a deleted job for the 123 s of its sweeps. */
  private static final Duration ARCHIVE_TIMEOUT = Duration.ofMinutes(5);

  private final Map<String, String> jobIdsByRequestId = new TreeMap<>();

  @Test
  void generateFixture(@TempDir Path directory) throws Exception {
    try (UpgradeServices services = new UpgradeServices(Map.of());
        Connection connection = services.openConnection();
        Statement locks = connection.createStatement()) {
      services.writeEvents(0);
      startRelease(directory, services.getNodeEnvironment());
      LocalCluster cluster = LocalCluster.open(directory);
      try (KeelsonClient client = cluster.createClient(Duration.ofMinutes(1))) {
        runJobs(cluster, client, services, locks);
      } finally {
        cluster.kill();
      }
      UpgradeFixture fixture = new UpgradeFixture(services.exportFiles());
      jobIdsByRequestId.forEach(fixture::putJobId);
      fixture.putCluster(directory);
      assertThat(fixture.files().keySet())
          .anyMatch(name -> name.contains("/snapshot."))
          .anyMatch(name -> name.contains("/log_inprogress"))
          .anyMatch(name -> name.contains("/results/"))
          .anyMatch(name -> name.endsWith(".state"));
      fixture.writeArchive(UpgradeFixture.getArchivePath(System.getProperty("release.name")));
    }
  }

  @Test
  void generateRetractionFixture(@TempDir Path directory) throws Exception {
    try (MinioServer minio = MinioServer.start();
        ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      UpgradeFixture fixture = new UpgradeFixture(new TreeMap<>());
      RetractionUpgradeTest.writeScans(store, 1, 2.5);
      startRelease(directory, minio.getClientEnvironment());
      LocalCluster cluster = LocalCluster.open(directory);
      try (KeelsonClient client = cluster.createClient(Duration.ofMinutes(1))) {
        for (JobState state : UpgradeServices.FIXTURE_STATES) {
          String jobId = submitJob(client, state.name(), RetractionUpgradeTest.formatScript(state));
          fixture.putJobId(state.name(), jobId);
          waitForFiles(client, Set.of(jobId), 1);
          if (state == JobState.STOPPED) {
            client.stopJob(jobId);
            client.waitForJob(jobId, _ -> {});
          }
        }
      } finally {
        cluster.kill();
      }
      fixture.putObjects(store);
      fixture.putCluster(directory);
      fixture.writeArchive(
          UpgradeFixture.getArchivePath(System.getProperty("release.name") + "-retraction"));
    }
  }

  private static void startRelease(Path directory, Map<String, String> environment)
      throws IOException, InterruptedException {
    ProcessBuilder builder =
        new ProcessBuilder(
            System.getProperty("release.launcher"),
            "cluster",
            "start",
            "--cluster=" + directory,
            "--masters=1",
            "--workers=2",
            "--slots=16",
            "--memory=1g",
            "--storage=%s/cluster".formatted(UpgradeJob.ROOT_URI),
            "-Dlog.snapshot-interval-entries=" + SNAPSHOT_INTERVAL_ENTRIES);
    builder.environment().putAll(environment);
    Process process = builder.redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }

  private void runJobs(
      LocalCluster cluster, KeelsonClient client, UpgradeServices services, Statement locks)
      throws InterruptedException, SQLException {
    String inputs = UpgradeJob.declareInputs("");
    boolean hasFifthReleaseJobs = !precedesRelease(Release.FIFTH);
    if (hasFifthReleaseJobs) {
      submitAndDeleteJob(client);
      jobIdsByRequestId.putAll(ChangeStreamJobs.runJobs(client, services.getSourceTopic()));
    }
    new JobRunner(client)
        .runJob(
            SubmitJobRequest.forScript(
                inputs + "INSERT INTO surcharges VALUES ('L0', 5), ('L1', 7), ('L2', 11)"));
    client.waitForJob(
        submitJob(client, UpgradeFixture.FINISHED_QUERY, inputs + UpgradeFixture.LARGE_QUERY),
        _ -> {});
    Map<String, JobState> statesByJobId = new LinkedHashMap<>();
    for (JobState state : UpgradeServices.FIXTURE_STATES) {
      for (UpgradeJob job : UpgradeJob.values()) {
        statesByJobId.put(
            submitJob(client, job.getInstanceName(state), createStreamRequest(job, state)), state);
      }
    }
    waitForFiles(client, statesByJobId.keySet(), 1);
    services.writeEvents(1);
    waitForFiles(client, statesByJobId.keySet(), 2);
    Conditions.waitUntil(
        "the Kafka sink has all events",
        () -> services.countSinkRecords(JobState.RUNNING) == 2 * UpgradeServices.EVENTS_PER_FILE);
    statesByJobId.forEach(
        (jobId, state) -> {
          if (state == JobState.STOPPED) {
            client.stopJob(jobId);
            client.waitForJob(jobId, _ -> {});
          }
          assertThat(client.getJob(jobId).state()).isEqualTo(state);
        });
    if (!precedesRelease(Release.FOURTH)) {
      jobIdsByRequestId.putAll(CatalogJobs.runJobs(client, services));
    }
    if (hasFifthReleaseJobs) {
      waitForRequestPack(services);
    }
    // f316c2a discards the plan of a stopped job, but a later version that replays the stop from
    // the
    // log keeps it. These jobs cause a snapshot, so that the stopped jobs resume without their
    // plans.
    for (int index = 0; index < SNAPSHOT_INTERVAL_ENTRIES; index++) {
      new JobRunner(client).runQuery("SELECT 1");
    }
    jobIdsByRequestId.putAll(InterruptedJobs.runJobs(client, services, locks));
    if (hasFifthReleaseJobs) {
      jobIdsByRequestId.put(
          InterruptedJobs.UNDECIDED_LOAD,
          InterruptedJobs.startUndecidedLoad(client, services, locks));
    }
    NodeProcess.killAll(
        cluster.getDefinition().listWorkers().stream()
            .map(worker -> cluster.getProcess(worker.id()))
            .toList());
    submitJob(
        client,
        UpgradeFixture.UNFINISHED_BATCH,
        "%sCREATE TABLE report %s AS %s"
            .formatted(
                inputs, UpgradeJob.formatDeltaOptions("report"), UpgradeFixture.BATCH_QUERY));
  }

  private static boolean precedesRelease(Release release) {
    return Stream.of(Release.values())
        .filter(earlier -> earlier.isBefore(release))
        .anyMatch(earlier -> earlier.getDisplayName().equals(System.getProperty("release.name")));
  }

  private void submitAndDeleteJob(KeelsonClient client) {
    String jobId = submitJob(client, UpgradeFixture.ARCHIVED_JOB, UpgradeFixture.ARCHIVED_SCRIPT);
    client.cancelJob(jobId);
    client.waitForJob(jobId, _ -> {});
    client.deleteJob(jobId);
  }

  private static void waitForRequestPack(UpgradeServices services) throws InterruptedException {
    Conditions.waitUntil(
        "a request pack exists",
        ARCHIVE_TIMEOUT,
        () ->
            services.getStore().listObjects(UpgradeJob.ROOT_URI).stream()
                .anyMatch(object -> object.uri().endsWith(".pack")));
  }

  private static SubmitJobRequest createStreamRequest(UpgradeJob job, JobState state) {
    return System.getProperty("release.name").equals("f316c2a")
        ? SubmitJobRequest.forScript(job.formatReleaseScript(state))
        : SubmitJobRequest.forScript(job.formatScript(state))
            .withOptions(Map.of("stream.snapshot-tables", "tariffs,surcharges"));
  }

  private String submitJob(KeelsonClient client, String requestId, String script) {
    return submitJob(client, requestId, SubmitJobRequest.forScript(script));
  }

  private String submitJob(KeelsonClient client, String requestId, SubmitJobRequest request) {
    String jobId = client.submitJob(request.withRequestId(requestId));
    jobIdsByRequestId.put(requestId, jobId);
    return jobId;
  }

  static void waitForFiles(KeelsonClient client, Set<String> jobIds, long fileCount)
      throws InterruptedException {
    for (String jobId : jobIds) {
      Conditions.waitUntil(
          "job %s has read %d files".formatted(jobId, fileCount),
          () -> {
            JobStatus job = client.getJob(jobId);
            assertThat(job.error()).isNull();
            return job.stream() != null
                && job.stream().eventCount() == fileCount * UpgradeServices.EVENTS_PER_FILE;
          });
    }
  }
}
