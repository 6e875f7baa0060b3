package dev.keelson.master.scheduler;

import java.util.Collection;

/**
 * How long one worker's tasks take, compared with other workers' tasks of the same stages. A stage
 * ends with its slowest worker, so a stage that needs only some workers gets the fastest.
 */
final class WorkerSpeed {
  // Older stages lose their weight over about this much task time.
  private static final double HISTORY_SECONDS = 30;
  // The weight of the initial assumption that the worker is average.
  private static final double PRIOR_SECONDS = 0.1;

  /** The tasks of one stage that one worker has finished. */
  static final class Sample {
    private final WorkerSpeed speed;
    private double runSeconds;
    private double relativeSize;

    Sample(WorkerSpeed speed) {
      this.speed = speed;
    }

    void addTask(double taskRunSeconds, double taskRelativeSize) {
      runSeconds += taskRunSeconds;
      relativeSize += taskRelativeSize;
    }
  }

  private double actualSeconds;
  private double expectedSeconds;

  /** Updates the speeds of the workers that have run a finished stage. */
  static void recordStage(Collection<Sample> samples) {
    double runSeconds = samples.stream().mapToDouble(sample -> sample.runSeconds).sum();
    double size = samples.stream().mapToDouble(sample -> sample.relativeSize).sum();
    if (samples.size() > 1 && size > 0) {
      samples.forEach(
          sample ->
              sample.speed.addTime(sample.runSeconds, runSeconds * sample.relativeSize / size));
    }
  }

  /** Returns the worker's run time for a task that takes the average worker one second. */
  double getSlowdown() {
    return (actualSeconds + PRIOR_SECONDS) / (expectedSeconds + PRIOR_SECONDS);
  }

  /**
   * Returns {@link #getSlowdown} with the tasks that the worker has finished of a running stage.
   *
   * @param meanTaskSeconds the mean run time of that stage's tasks on all workers
   */
  double estimateSlowdown(Sample sample, double meanTaskSeconds) {
    return (actualSeconds + sample.runSeconds + PRIOR_SECONDS)
        / (expectedSeconds + meanTaskSeconds * sample.relativeSize + PRIOR_SECONDS);
  }

  private void addTime(double newActualSeconds, double newExpectedSeconds) {
    double decay = HISTORY_SECONDS / (HISTORY_SECONDS + newExpectedSeconds);
    actualSeconds = decay * actualSeconds + newActualSeconds;
    expectedSeconds = decay * expectedSeconds + newExpectedSeconds;
  }
}
