package dev.keelson.systemtests.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.cluster.LocalCluster;
import dev.keelson.storage.ObjectStores;
import dev.keelson.systemtests.harness.Conditions;
import dev.keelson.systemtests.harness.ProcessCluster;
import dev.keelson.systemtests.harness.ProxyNetwork;
import dev.keelson.testservices.MinioServer;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a running and a stopped job of f316c2a that sum ROUND(weight, 0) over the latest scan of
 * each parcel. That release has added 3 for a weight of 2.5, which this one rounds to 2.
 */
final class RetractionUpgradeTest {
  private static final int PARCEL_COUNT = UpgradeServices.EVENTS_PER_FILE;

  @Test
  void retractsValuesThatEarlierReleaseAdded(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    UpgradeFixture fixture =
        UpgradeFixture.readArchive(UpgradeFixture.getArchivePath("f316c2a-retraction"));
    try (MinioServer minio = MinioServer.start();
        ObjectStores store = new ObjectStores(minio.getClientEnvironment())) {
      fixture.extractObjects(store);
      fixture.extractCluster(directory);
      writeScans(store, 2, 1.0);
      try (ProcessCluster cluster =
          new ProcessCluster(
              directory,
              LocalCluster.open(directory).getDefinition().settings(),
              ProxyNetwork.Scope.NO_LINKS,
              minio.getClientEnvironment())) {
        assertThat(
                cluster
                    .getClient()
                    .waitForJob(fixture.getJobId(JobState.RUNNING.name()), _ -> {})
                    .error())
            .asString()
            .contains("UNACCEPTED_CHANGE", "round-ties");
        for (JobState state : UpgradeServices.FIXTURE_STATES) {
          assertThat(readBilledWeight(cluster, state, 1)).containsExactly(3 * PARCEL_COUNT);
          resumeJob(cluster.getClient(), state, fixture.getJobId(state.name()));
          Conditions.waitUntil(
              "the job has applied every correction",
              () -> !readBilledWeight(cluster, state, 2).isEmpty());
          assertThat(readBilledWeight(cluster, state, 2)).containsExactly(PARCEL_COUNT);
        }
      }
    }
  }

  static void writeScans(ObjectStores store, int version, double weight) {
    StringBuilder lines = new StringBuilder();
    for (int parcel = 0; parcel < PARCEL_COUNT; parcel++) {
      lines.append(
          "{\"parcel\": %d, \"version\": %d, \"depot\": 1, \"weight\": %s}\n"
              .formatted(parcel, version, weight));
    }
    store.writeObject(
        "%s/%d.json".formatted(UpgradeJob.EVENTS_URI, version), lines.toString().getBytes(UTF_8));
  }

  /** The fixture stores the digest of this text. */
  static String formatScript(JobState state) {
    return declareSink(state)
        + """
        CREATE TABLE scans (parcel BIGINT, version BIGINT, depot BIGINT, weight DOUBLE)
        WITH ('connector' = 'filesystem', 'path' = '%s', 'format' = 'json', 'source.monitor-interval' = '200 ms');
        INSERT INTO totals SELECT depot, SUM(CAST(ROUND(weight, 0) AS BIGINT)), SUM(version)
        FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY parcel ORDER BY version DESC) AS n FROM scans)
        WHERE n = 1 GROUP BY depot;
        """
            .formatted(UpgradeJob.EVENTS_URI);
  }

  private static String declareSink(JobState state) {
    return "CREATE TABLE totals (depot BIGINT, billed_weight BIGINT, version_sum BIGINT, PRIMARY KEY (depot) NOT ENFORCED) %s;\n"
        .formatted(UpgradeJob.formatDeltaOptions(state.name()));
  }

  private static void resumeJob(KeelsonClient client, JobState state, String jobId) {
    SubmitJobRequest request =
        SubmitJobRequest.forScript(formatScript(state)).withResumeJobId(jobId);
    assertThatThrownBy(() -> client.submitJob(request)).hasMessageContaining("round-ties");
    client.submitJob(
        request
            .withOptions(Map.of("stream.resume.accept-changes", "round-ties"))
            .withRequestId("accept-" + jobId));
  }

  /** Returns no row unless the latest scan of every parcel has {@code version}. */
  private static List<Integer> readBilledWeight(
      ProcessCluster cluster, JobState state, int version) {
    return cluster
        .getRunner()
        .runQuery(
            declareSink(state)
                + "SELECT billed_weight FROM totals WHERE version_sum = "
                + version * PARCEL_COUNT)
        .stream()
        .map(row -> Integer.valueOf(row.getFirst()))
        .toList();
  }
}
