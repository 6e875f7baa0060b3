package dev.keelson.master.simulator;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Prints the simulated figures of journal/preemptible-workers.md. The arguments are the number of
 * workers, the share of them that is replaced within the failure-free duration, and the job:
 * nightly, chain or narrow. Without arguments, it compares a new leader with one that has seen
 * 100,000 workers.
 */
public final class ChurnBenchmark {
  private static final int TIMEOUT_FACTOR = 5;

  private ChurnBenchmark() {}

  public static void main(String[] arguments) {
    if (arguments.length == 0) {
      measureAgedLeader();
      return;
    }
    int workerCount = Integer.parseInt(arguments[0]);
    double replacedShare = Double.parseDouble(arguments[1]);
    JobShape shape = createShape(arguments[2], 3 * workerCount);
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

  private static JobShape createShape(String name, int taskCount) {
    return switch (name) {
      case "nightly" -> JobShape.createNightly(taskCount);
      case "chain" -> JobShape.createChain(6, taskCount, 30_000);
      default -> {
        // Simulating an all-to-all shuffle takes time quadratic in the workers.
        JobShape shape = new JobShape();
        int view =
            shape.addStage(
                taskCount,
                30_000,
                10_000_000,
                JobShape.forward(shape.addStage(taskCount, 30_000, 100_000_000)));
        shape.addStage(100, 30_000, 0, JobShape.shuffle(view));
        yield shape;
      }
    };
  }

  private static void measureAgedLeader() {
    SimulatedCluster cluster = new SimulatedCluster(1, 5, 20, 1);
    for (int round = 0; round < 2_000; round++) {
      List<SimulatedHost> hosts = Stream.generate(() -> cluster.addHost("spot")).limit(50).toList();
      cluster.advanceTime(500);
      hosts.forEach(host -> host.worker.terminateProcess(WorkerChurn.DRAIN_TIMEOUT_MILLIS));
    }
    cluster.advanceTime(100_000);
    SimulatedCluster newCluster = new SimulatedCluster(1, 5, 20, 1);
    for (int round = 0; round < 3; round++) {
      measureJobs(newCluster);
      measureJobs(cluster);
    }
  }

  private static void measureJobs(SimulatedCluster cluster) {
    List<Long> leaderMillis = new ArrayList<>();
    for (int count = 0; count < 8; count++) {
      long startNanos = cluster.metrics.leaderNanos;
      cluster.waitForSuccess(cluster.submitJob(JobShape.createNightly(300)));
      leaderMillis.add((cluster.metrics.leaderNanos - startNanos) / 1_000_000);
    }
    System.out.printf(
        "After %d workers, leader milliseconds per job: %s%n", cluster.hosts.size(), leaderMillis);
  }
}
