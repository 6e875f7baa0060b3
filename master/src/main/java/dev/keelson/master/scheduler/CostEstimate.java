package dev.keelson.master.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;

/** A low quantile of the recent samples, because pauses, cold code and other jobs only add time. */
final class CostEstimate {
  private static final int MAX_SAMPLE_COUNT = 32;

  private final Deque<Double> samples = new ArrayDeque<>();
  // Bounds the error while all samples include a wait for a lost worker's outputs.
  private final double maxSeconds;
  private double seconds;

  CostEstimate(double initialSeconds, double maxSeconds) {
    this.seconds = initialSeconds;
    this.maxSeconds = maxSeconds;
  }

  void addSample(double sampleSeconds) {
    samples.addLast(Math.min(maxSeconds, sampleSeconds));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    seconds = samples.stream().sorted().toList().get(samples.size() / 3);
  }

  double getSeconds() {
    return seconds;
  }

  boolean isMeasured() {
    return !samples.isEmpty();
  }
}
