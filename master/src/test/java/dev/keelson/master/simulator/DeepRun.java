package dev.keelson.master.simulator;

import static dev.keelson.master.simulator.JobShape.broadcast;
import static dev.keelson.master.simulator.JobShape.forward;
import static dev.keelson.master.simulator.JobShape.ranges;
import static dev.keelson.master.simulator.JobShape.shuffle;

import java.util.List;
import java.util.Map;

/**
 * The nightly job with 250 million scans per worker, on workers whose speeds differ and whose
 * transfers take CPU time. The times and sizes are those of journal/deep-run.md.
 */
final class DeepRun {
  private static final long SAMPLE_MILLIS = 100;
  // A shorter rerun is a moved task that finished twice.
  private static final long MIN_RERUN_MILLIS = 100;
  private static final int RACK_COUNT = 15;
  private static final int MEASURED_WORKER_COUNT = 450;
  private static final double TRANSFER_MILLIS_PER_BYTE = 7e-6;
  private static final double UPLOAD_BYTES_PER_MILLI = 4_000;

  final SimulatedCluster cluster;
  final SimulatedJob job;

  DeepRun(long seed, int workerCount, Map<String, String> options) {
    cluster = new SimulatedCluster(seed, RACK_COUNT, workerCount / RACK_COUNT, 1);
    for (SimulatedHost host : cluster.hosts) {
      host.slowdownFactor = cluster.random.nextDouble(0.8, 1.25);
      host.transferMillisPerByte = TRANSFER_MILLIS_PER_BYTE * host.slowdownFactor;
    }

    job = cluster.submitJob(createShape((double) workerCount / MEASURED_WORKER_COUNT), options);
    job.copyBytesPerMilli = UPLOAD_BYTES_PER_MILLI;
  }

  private static JobShape createShape(double scale) {
    JobShape shape = new JobShape();

    shape.rangesPerPartition = 4;
    int count = shape.rangesPerPartition * (int) (2_000 * scale);
    int customers = shape.addStage((int) (900 * scale), 120, 9_000_000);
    int scans = shape.addStage((int) (28_544 * scale), 3_000, 58_000_000);
    int shipments = shape.addStage((int) (4_460 * scale), 1_400, 40_000_000);
    int unique = shape.addStage(count, 2_100, 155_000_000, ranges(scans));
    int ordered = shape.addStage(count, 2_600, 165_000_000, ranges(unique));
    int partials = shape.addStage(count, 10, 12_000_000, forward(ordered));
    int laneDays = shape.addStage(count, 100, 1_000, ranges(partials));
    int pages = shape.addStage(8, 200, 1_000_000, shuffle(laneDays));
    int legs =
        shape.addStage(
            count, 2_300, 72_000_000, forward(ordered), ranges(shipments), broadcast(pages));
    int byCustomer = shape.addStage(count, 100, 20_000_000, forward(legs));
    int priced = shape.addStage(count, 250, 20_000_000, ranges(byCustomer), ranges(customers));
    int revenue = shape.addStage(count, 800, 17_000_000, forward(legs), ranges(priced));
    int shares = shape.addStage(count, 60, 1_000, ranges(revenue));
    int overhead = shape.addStage(1, 1_000, 3_000, shuffle(shares));
    int lines = shape.addStage(count, 600, 18_000_000, ranges(priced), broadcast(overhead));
    shape.addStage(count, 2_500, 0, ranges(lines));
    shape.sinkStageIds.add(unique);
    shape.storedStageIds.addAll(List.of(ordered, pages, legs, overhead));
    return shape;
  }

  /** Destroys a tenth of the workers, every second one silently. */
  void destroyWorkers() {
    List<SimulatedHost> hosts = cluster.chooseLiveHosts(cluster.hosts.size() / 10);
    for (int index = 0; index < hosts.size(); index++) {
      cluster.destroyWorker(hosts.get(index), index % 2 == 1);
    }
  }

  /**
   * The time from a loss to the end of its last rerun, and the part of it that the mean survivor
   * was idle.
   */
  record Recovery(double seconds, double idleSeconds) {}

  /** Runs to the end, after a loss. */
  Recovery measureRecovery() {
    Recovery recovery = new Recovery(0, 0);
    double idleSeconds = 0;
    for (int count = 1; !job.hasEnded(); count++) {
      long rerunMillis = job.rerunMillis;
      idleSeconds += advanceOneSample();
      if (job.rerunMillis > rerunMillis + MIN_RERUN_MILLIS) {
        recovery = new Recovery(count * SAMPLE_MILLIS / 1e3, idleSeconds);
      }
    }
    return recovery;
  }

  /** Runs to the end, and returns the time for which the mean worker was idle. */
  double measureIdleSeconds() {
    double idleSeconds = 0;
    while (!job.hasEnded()) {
      idleSeconds += advanceOneSample();
    }
    return idleSeconds;
  }

  /**
   * Returns the seconds of the sample in which the mean live worker neither computed nor
   * transferred.
   */
  private double advanceOneSample() {
    cluster.advanceTime(SAMPLE_MILLIS);
    return cluster.hosts.stream()
        .filter(host -> !host.worker.isKilled())
        .mapToDouble(
            host ->
                host.worker.listRunningStageIds().isEmpty()
                        && host.reserveCpu(0, cluster.events.getNowMillis())
                            <= cluster.events.getNowMillis()
                    ? SAMPLE_MILLIS / 1e3
                    : 0)
        .average()
        .orElseThrow();
  }

  /** Runs to the end, and returns the job's duration. */
  long finishJob() {
    cluster.waitForSuccess(job);
    return job.getDurationMillis();
  }
}
