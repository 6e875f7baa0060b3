package dev.keelson.systemtests.soak;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.cli.output.JobReport;
import dev.keelson.examples.JobRunner;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.nemesis.Retries;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * A second job on the billing topic. The billing stream's state is small, so this one rewrites a
 * large state of constant size, and upserts into a Delta table. Its data files have the default
 * retention. Its log gets the same one, because the default of a day outlasts a run.
 */
final class StatefulStream {
  /** The retention of the table's data and log files, and five minutes for their cleanup. */
  static final Duration MAX_FILE_AGE = Duration.ofMinutes(20);

  /** Small enough for several full merges of the state in each quarter of an hour. */
  private static final int KEY_COUNT = 200_000;

  private static final String SINK =
      """
      CREATE TABLE totals (group_id BIGINT, key_count BIGINT, scan_count BIGINT, PRIMARY KEY (group_id) NOT ENFORCED)
      WITH ('connector' = 'delta', 'path' = '${path}', 'log.retention' = '15 min');
      """;
  private static final String JOB =
      """
      CREATE TABLE scan_events (scan_id BIGINT) WITH (
        'connector' = 'kafka', 'topic' = '${topic}', 'properties.bootstrap.servers' = '${kafka}', 'format' = 'json');
      INSERT INTO totals SELECT MOD(k, 16), COUNT(*), SUM(n)
      FROM (SELECT MOD(scan_id, %d) AS k, COUNT(*) AS n FROM scan_events GROUP BY 1) GROUP BY 1;
      """
          .formatted(KEY_COUNT);

  private final JobRunner runner;
  private final String tableUri;
  private final String jobId;

  StatefulStream(JobRunner runner, String bootstrapServers, String topic, Path tableDirectory) {
    this.runner = runner;
    tableUri = ObjectUris.toUri(tableDirectory);
    jobId =
        runner
            .client()
            .submitJob(
                SubmitJobRequest.forScript(SINK + JOB)
                    .withOptions(
                        Map.of("kafka", bootstrapServers, "topic", topic, "path", tableUri)));
  }

  /** Throws if the job has ended. */
  JobStatus requireRunning() {
    JobStatus job = runner.client().getJob(jobId);
    if (job.state().isTerminal()) {
      throw CommandException.createFailure(JobReport.formatOutcome(job));
    }
    return job;
  }

  /**
   * Stops the job once it has read {@code eventCount} events, and throws unless its table is exact.
   */
  void finishAndVerify(long eventCount) throws InterruptedException {
    Retries.retryUntilPresent(
        "job %s to read %d events".formatted(jobId, eventCount),
        () ->
            Optional.ofNullable(requireRunning().stream())
                .filter(stream -> stream.eventCount() >= eventCount));
    runner.client().stopJob(jobId);
    runner.client().waitForJob(jobId, _ -> {});
    List<String> sums =
        runner
            .runQuery(
                SubmitJobRequest.forScript(
                        SINK + "SELECT SUM(key_count), SUM(scan_count) FROM totals")
                    .withOptions(Map.of("path", tableUri)))
            .getFirst();
    // Scan ids are consecutive, and few events repeat one.
    List<String> expectedSums = List.of(Long.toString(KEY_COUNT), Long.toString(eventCount));
    if (eventCount < 2L * KEY_COUNT
        ? !sums.getLast().equals(expectedSums.getLast())
        : !sums.equals(expectedSums)) {
      throw CommandException.createFailure(
          "The keys and events in %s sum to %s; expected %s"
              .formatted(tableUri, sums, expectedSums));
    }
  }
}
