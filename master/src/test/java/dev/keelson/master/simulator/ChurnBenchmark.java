package dev.keelson.master.simulator;

import java.util.List;

/**
 * Prints the simulated figures of journal/preemptible-workers.md. The arguments are the number of
 * workers, and the share of them that is replaced within the failure-free duration. A third, the
 * duration of a task in milliseconds, selects a chain of six shuffles in place of the nightly job.
 */
public final class ChurnBenchmark {
  private static final int TIMEOUT_FACTOR = 5;

  private ChurnBenchmark() {}

  public static void main(String[] arguments) {
    int workerCount = Integer.parseInt(arguments[0]);
    double replacedShare = Double.parseDouble(arguments[1]);
    JobShape shape =
        arguments.length > 2
            ? JobShape.createChain(6, 3 * workerCount, Long.parseLong(arguments[2]))
            : JobShape.createNightly(3 * workerCount);
    SimulatedCluster baseline = new SimulatedCluster(1, workerCount / 20, 20, 1);
    SimulatedJob baselineJob = baseline.submitJob(shape);
    baseline.waitForSuccess(baselineJob);
    long baselineMillis = baselineJob.getDurationMillis();
    for (WorkerChurn.Departure departure : WorkerChurn.Departure.values()) {
      SimulatedCluster cluster = new SimulatedCluster(1, workerCount / 20, 20, 1);
      SimulatedJob job = cluster.submitJob(shape);
      long durationMillis =
          WorkerChurn.runJob(
              cluster,
              job,
              departure,
              baselineMillis / (replacedShare * workerCount),
              TIMEOUT_FACTOR * baselineMillis);

      System.out.printf(
          "%s %-7s %.2f times %.0f s, %3.0f%% done, reruns %5.1f%% of task time, leader %.2f cores%s%n",
          List.of(arguments),
          departure,
          (double) durationMillis / baselineMillis,
          baselineMillis / 1e3,
          100 * job.getFinishedFraction(),
          100.0 * job.rerunMillis / job.firstRunMillis,
          cluster.metrics.leaderNanos / 1e6 / cluster.events.getNowMillis(),
          job.failure == null ? "" : ", " + job.failure.getCode());
    }
  }
}
