package dev.keelson.master.simulator;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Prints the simulated deep run's duration without a fault, and with the loss of a tenth of the
 * workers at evenly spread points. The arguments are the worker count, a multiple of 15, and values
 * of {@code batch.max-lost-time} to compare with the default.
 */
public final class DeepRunBenchmark {
  private static final int LOSS_POINT_COUNT = 8;

  private DeepRunBenchmark() {}

  public static void main(String[] arguments) {
    int workerCount = Integer.parseInt(arguments[0]);
    measureOptions(workerCount, Map.of());
    Arrays.stream(arguments)
        .skip(1)
        .forEach(time -> measureOptions(workerCount, Map.of("batch.max-lost-time", time)));
  }

  private static void measureOptions(int workerCount, Map<String, String> options) {
    DeepRun run = new DeepRun(1, workerCount, options);
    double idleSeconds = run.measureIdleSeconds();
    System.out.printf("%s: %.1f s, idle %.1f s%n", options, run.finishJob() / 1e3, idleSeconds);
    IntStream.range(0, LOSS_POINT_COUNT)
        .parallel()
        .mapToObj(index -> measureLoss(workerCount, options, (index + 0.5) / LOSS_POINT_COUNT))
        .forEachOrdered(System.out::println);
  }

  private static String measureLoss(int workerCount, Map<String, String> options, double progress) {
    DeepRun run = new DeepRun(1, workerCount, options);
    run.cluster.waitForProgress(run.job, progress);
    run.destroyWorkers();
    DeepRun.Recovery recovery = run.measureRecovery();
    return String.format(
        Locale.ROOT,
        "  loss at %.0f%%: %.1f s; recovery %.1f s, idle %.1f s, reruns %.1f s per survivor",
        100 * progress,
        run.finishJob() / 1e3,
        recovery.seconds(),
        recovery.idleSeconds(),
        run.job.rerunMillis / 1e3 / (workerCount - workerCount / 10));
  }
}
