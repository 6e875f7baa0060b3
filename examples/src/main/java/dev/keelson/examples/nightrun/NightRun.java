package dev.keelson.examples.nightrun;

import dev.keelson.api.client.JobStatus;
import dev.keelson.api.client.KeelsonClient;
import dev.keelson.examples.JobRunner;
import dev.keelson.examples.galvor.GalvorInput;
import dev.keelson.examples.galvor.NightlyChecks;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The nightly batch, the billing stream and periodic small jobs, at the same time on one cluster.
 * The batch runs without faults and with them, and every result is verified.
 *
 * @param outputUri the directory below which each run of the batch writes its tables
 * @param warmupRunCount the unreported runs of the batch before the measured ones
 * @param billingEndpoints null to run without the stream
 * @param faults empty to skip the run with faults
 * @param runsFaultsFirst whether the run with faults precedes the other, and so has colder JVMs
 */
public record NightRun(
    GalvorInput input,
    String outputUri,
    Map<String, String> batchOptions,
    int warmupRunCount,
    @Nullable BillingEndpoints billingEndpoints,
    int eventsPerSecond,
    Duration checkpointInterval,
    Duration smallJobInterval,
    List<Fault> faults,
    boolean runsFaultsFirst,
    long seed) {

  /** Runs all jobs and reports each step to {@code log}. Throws if a result is wrong. */
  public NightRunReport execute(KeelsonClient client, Consumer<String> log) throws Exception {
    return execute(client, log, _ -> {});
  }

  /** Also passes the final status of each measured run of the batch to {@code jobListener}. */
  public NightRunReport execute(
      KeelsonClient client, Consumer<String> log, Consumer<JobStatus> jobListener)
      throws Exception {
    JobRunner runner = new JobRunner(client);
    for (int runIndex = 0; runIndex < warmupRunCount; runIndex++) {
      runBatch(client, "warm-up", List.of(), log);
    }
    List<BatchRun> runs = new ArrayList<>();
    List<NightRunReport.Measurement> measurements = new ArrayList<>();
    try (BillingStream stream = startStream(client, log);
        SmallJobs smallJobs = new SmallJobs(runner, smallJobInterval)) {
      if (!faults.isEmpty() && runsFaultsFirst) {
        runs.add(runBatch(client, "faults", faults, log));
        jobListener.accept(runs.getLast().job());
      }
      runs.addFirst(runBatch(client, "failure-free", List.of(), log));
      jobListener.accept(runs.getFirst().job());
      if (!faults.isEmpty() && !runsFaultsFirst) {
        runs.add(runBatch(client, "faults", faults, log));
        jobListener.accept(runs.getLast().job());
      }
      smallJobs.close();
      smallJobs.verifyResults();
      if (stream != null) {
        stream.finishAndVerify();
        log.accept(
            String.format(
                Locale.ROOT,
                "Verified: the billing totals are exact over %,d events, and never went backward.",
                stream.getAppendedEventCount()));
      }
      for (BatchRun run : runs) {
        long fromNanos = run.startTimeNanos();
        long toNanos = run.endTimeNanos();
        measurements.add(
            new NightRunReport.Measurement(
                run,
                stream == null ? 0 : stream.measureRate(fromNanos, toNanos),
                stream == null
                    ? Percentiles.summarizeNanos(LongStream.empty())
                    : stream.measureLag(fromNanos, toNanos),
                smallJobs.measureLatency(fromNanos, toNanos)));
      }
    }
    verifyBatch(new NightlyChecks(runner), runs, log);
    return new NightRunReport(measurements);
  }

  private @Nullable BillingStream startStream(KeelsonClient client, Consumer<String> log) {
    if (billingEndpoints == null) {
      return null;
    }
    log.accept(
        String.format(
            Locale.ROOT, "Starting the billing stream at %,d events/s.", eventsPerSecond));
    return BillingStream.start(client, billingEndpoints, checkpointInterval, eventsPerSecond, seed);
  }

  private BatchRun runBatch(
      KeelsonClient client, String name, List<Fault> runFaults, Consumer<String> log)
      throws InterruptedException, ExecutionException {
    log.accept("Running the nightly batch (" + name + ").");
    BatchRun run =
        BatchRun.execute(
            client,
            input.createNightlyRequest(outputUri + "/" + name, batchOptions),
            runFaults,
            log);
    log.accept(
        String.format(
            Locale.ROOT, "  job %s committed after %.1f s", run.job().id(), run.getWallSeconds()));
    return run;
  }

  private void verifyBatch(NightlyChecks checks, List<BatchRun> runs, Consumer<String> log) {
    checks.checkTotals(input, runs.getLast().outputUri());
    log.accept("Verified: the invoice totals agree with the scans.");
    log.accept(
        "Row counts and sums of row hashes: " + checks.computeDigests(runs.getLast().outputUri()));
    if (runs.size() > 1) {
      checks.checkIdentical(runs.getFirst().outputUri(), runs.getLast().outputUri());
      log.accept("Verified: the four tables have the same digests with and without faults.");
    }
  }
}
