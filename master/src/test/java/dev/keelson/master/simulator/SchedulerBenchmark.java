package dev.keelson.master.simulator;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Prints the simulated scale and fault figures of docs/performance.md. */
public final class SchedulerBenchmark {
  private SchedulerBenchmark() {}

  public static void main(String[] arguments) {
    for (String mode : List.of("storage", "off")) {
      measureFaults(mode);
    }
    for (int workerCount : List.of(1_000, 1_000, 10_000)) {
      measureLargeStage(workerCount);
    }
    measureConcurrentJobs();
  }

  private static void measureFaults(String mode) {
    Map<String, Consumer<NightRun>> scenarios = new LinkedHashMap<>();
    scenarios.put("no fault", _ -> {});
    scenarios.put("fault schedule", NightRun::injectFaultSchedule);
    scenarios.put("rack pause at 25%", atProgress(0.25, run -> run.pauseRack(20_000)));
    scenarios.put("rack pause at 70%", atProgress(0.7, run -> run.pauseRack(20_000)));
    scenarios.put("1 lost at 75%", atProgress(0.75, run -> run.destroyWorkers(1)));
    scenarios.put("60 lost at 75%", atProgress(0.75, run -> run.destroyWorkers(60)));
    // The real job reports 75% at about this share of its task time.
    scenarios.put("1 lost at 92%", atProgress(0.92, run -> run.destroyWorkers(1)));
    scenarios.put("60 lost at 92%", atProgress(0.92, run -> run.destroyWorkers(60)));
    scenarios.put("60 lost at 96%", atProgress(0.96, run -> run.destroyWorkers(60)));
    scenarios.put("1 path broken", atProgress(0.4, run -> run.breakPaths(1)));
    scenarios.put("90 paths broken", atProgress(0.4, run -> run.breakPaths(90)));
    scenarios.forEach(
        (name, scenario) -> {
          NightRun run =
              new NightRun(
                  1,
                  JobShape.createMeasuredNightly(),
                  Map.of("batch.lineage-checkpoint.mode", mode));
          scenario.accept(run);
          System.out.printf(
              "checkpoints %-8s %-18s %6.1f s, reruns %5.2f%% of task time, %d leader messages%n",
              mode,
              name,
              run.finishJob() / 1e3,
              100 * run.getRerunShare(),
              run.cluster.metrics.leaderMessageCount);
        });
  }

  private static Consumer<NightRun> atProgress(double fraction, Consumer<NightRun> fault) {
    return run -> {
      run.cluster.waitForProgress(run.job, fraction);
      fault.accept(run);
    };
  }

  private static void measureLargeStage(int workerCount) {
    SimulatedCluster cluster = new SimulatedCluster(1, workerCount / 40, 40, 1);
    JobShape shape = new JobShape();
    shape.addStage(2_000, 60_000, 0, JobShape.shuffle(shape.addStage(300_000, 1_000, 100_000_000)));
    SimulatedJob job = cluster.submitJob(shape);
    cluster.waitForProgress(job, 0.6);
    System.gc();
    Runtime runtime = Runtime.getRuntime();
    long heapBytes = runtime.totalMemory() - runtime.freeMemory();
    long failureMillis = cluster.events.getNowMillis();
    long leaderNanos = cluster.metrics.leaderNanos;
    cluster.killLeader();
    cluster.advanceTime(100);
    long assignmentCount = cluster.metrics.assignmentCount;
    cluster.waitUntil(() -> cluster.metrics.assignmentCount > assignmentCount);
    System.out.printf(
        "%d workers, 300,000 maps: heap with simulated workers %d MB; failover %d simulated ms plus %d ms of leader CPU%n",
        workerCount,
        heapBytes >> 20,
        cluster.events.getNowMillis() - failureMillis,
        (cluster.metrics.leaderNanos - leaderNanos) / 1_000_000);
    cluster.waitForSuccess(job);
    printLoad(cluster);
  }

  private static void measureConcurrentJobs() {
    SimulatedCluster cluster = new SimulatedCluster(1, 25, 40, 1);
    System.out.println("1000 workers, 100 concurrent jobs:");
    IntStream.range(0, 100)
        .mapToObj(_ -> cluster.submitJob(JobShape.createChain(4, 500, 500)))
        .toList()
        .forEach(cluster::waitForSuccess);
    printLoad(cluster);
  }

  private static void printLoad(SimulatedCluster cluster) {
    SimulationMetrics metrics = cluster.metrics;
    double seconds = cluster.events.getNowMillis() / 1e3;
    double cpuSeconds = metrics.leaderNanos / 1e9;
    System.out.printf(
        "  %.0f simulated s, %.0f task events per CPU-second, %.2f cores, %.0f messages/s, %d MB of commands%n",
        seconds,
        metrics.taskEventCount / cpuSeconds,
        cpuSeconds / seconds,
        metrics.leaderMessageCount / seconds,
        metrics.commandBytes >> 20);
  }
}
