package dev.keelson.systemtests.soak;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.cli.error.CommandException;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorJobs;
import dev.keelson.examples.nightrun.BillingStream;
import dev.keelson.examples.nightrun.Percentiles;
import dev.keelson.examples.nightrun.SmallJobs;
import dev.keelson.storage.ObjectUris;
import dev.keelson.systemtests.harness.DuckDbOracle;
import dev.keelson.systemtests.harness.KafkaBillingEndpoints;
import java.io.IOException;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs two streams, small jobs and the repeating nightly batch, and verifies each result. */
final class SoakLoad implements AutoCloseable {
  /** Fills the default {@code jobs.max-history} within the first quarter of an hour. */
  private static final Duration SMALL_JOB_INTERVAL = Duration.ofMillis(500);

  private static final String DELTA_OPTION = "'connector' = 'delta'";
  private static final Duration CHECKPOINT_INTERVAL = Duration.ofSeconds(2);

  private final JobRunner runner;
  private final Path inputDirectory;
  private final Path outputDirectory;
  private final DuckDbOracle oracle;
  private final BillingStream stream;
  private final StatefulStream statefulStream;
  private final SmallJobs smallJobs;
  private final long startTimeNanos = System.nanoTime();
  private final List<Long> batchNanos = new ArrayList<>();
  private long recomputedTaskCount;

  /** The sizes of the jobs' inputs. */
  record Size(long scanCount, int eventsPerSecond) {}

  /** Generates the batch input in {@code directory}, and starts the streams and the small jobs. */
  SoakLoad(
      KeelsonClient client,
      String bootstrapServers,
      KafkaBillingEndpoints endpoints,
      Size size,
      Path directory,
      long seed)
      throws IOException, SQLException {
    runner = new JobRunner(client);
    inputDirectory = directory.resolve("input");
    outputDirectory = directory.resolve("output");
    runner.runJob(
        GalvorJobs.createGeneratorRequest(
            size.scanCount(), seed, ObjectUris.toUri(inputDirectory)));
    oracle = new DuckDbOracle(directory.resolve("duckdb"));
    oracle.runNightlyJob(inputDirectory);
    stream =
        BillingStream.start(client, endpoints, CHECKPOINT_INTERVAL, size.eventsPerSecond(), seed);
    statefulStream =
        new StatefulStream(
            runner, bootstrapServers, endpoints.getTopic(), getStreamTableDirectory());
    smallJobs = new SmallJobs(runner, SMALL_JOB_INTERVAL);
  }

  Path getOutputDirectory() {
    return outputDirectory;
  }

  Path getStreamTableDirectory() {
    return outputDirectory.resolveSibling("delta");
  }

  /** Runs the batch once. Throws if its result is wrong, or if the stream no longer advances. */
  void runBatch() throws IOException, SQLException {
    SubmitJobRequest request =
        GalvorJobs.createNightlyRequest(
            ObjectUris.toUri(inputDirectory), ObjectUris.toUri(outputDirectory), Map.of());
    // With the default retention, the tables would keep every run for a week.
    String script =
        request
            .script()
            .replace(
                DELTA_OPTION,
                DELTA_OPTION + ", 'vacuum.retention' = '0 s', 'log.retention' = '0 s'");
    long submitTimeNanos = System.nanoTime();
    JobStatus job =
        runner.runJob(SubmitJobRequest.forScript(script).withOptions(request.options()));
    batchNanos.add(System.nanoTime() - submitTimeNanos);
    recomputedTaskCount += job.tasks().recomputedTaskCount();
    Map<String, Long> differences = oracle.findDifferences(outputDirectory);
    if (!differences.isEmpty()) {
      throw CommandException.createFailure(
          "The tables of job %s in %s differ from DuckDB's by these row counts: %s"
              .formatted(job.id(), outputDirectory, differences));
    }

    stream.waitUntilVisible(stream.getAppendedEventCount());
    statefulStream.requireRunning();
  }

  /** Ends the input, and throws unless the streams' totals and all small jobs are exact. */
  void finishAndVerify() throws Exception {
    smallJobs.close();
    smallJobs.verifyResults();
    stream.finishAndVerify();
    statefulStream.finishAndVerify(stream.getAppendedEventCount());
  }

  String formatProgress() {
    return "%d batch runs equal DuckDB's, with %d recomputed tasks; %d events appended"
        .formatted(batchNanos.size(), recomputedTaskCount, stream.getAppendedEventCount());
  }

  String formatLatencies() {
    long endTimeNanos = System.nanoTime();
    return "  batch: %s%n  small jobs: %s%n  stream lag: %s"
        .formatted(
            Percentiles.summarizeNanos(batchNanos.stream().mapToLong(Long::longValue)),
            smallJobs.measureLatency(startTimeNanos, endTimeNanos),
            stream.measureLag(startTimeNanos, endTimeNanos));
  }

  @Override
  public void close() throws SQLException {
    try (oracle;
        stream) {
      smallJobs.close();
    }
  }
}
