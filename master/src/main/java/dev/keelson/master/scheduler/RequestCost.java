package dev.keelson.master.scheduler;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Measures the time for which one shuffle request occupies its sender and its receiver together. In
 * an all-to-all shuffle every worker is both, so it is a reader's fetch time per source.
 */
final class RequestCost {
  /** With fewer sources, a fetch takes a round trip rather than the sum of its requests. */
  static final int MIN_SOURCE_COUNT = 16;

  private static final double INITIAL_SECONDS = 0.0017;
  // Bounds the error while all samples include a wait for a lost worker's outputs.
  private static final double MAX_SECONDS = 0.01;
  private static final long MAX_SMALL_ANSWER_BYTES = 32 << 10;
  private static final int MAX_SAMPLE_COUNT = 32;

  private final Deque<Double> samples = new ArrayDeque<>();

  /** Returns whether the stage's input is so small that requests cost more than its bytes. */
  static boolean hasSmallAnswers(ScheduledStage stage, int readerCount) {
    long inputBytes =
        stage.getProducers().stream()
            .mapToLong(producer -> producer.statistics.getByteCount())
            .sum();
    return inputBytes <= MAX_SMALL_ANSWER_BYTES * stage.countShuffleSources() * readerCount;
  }

  void recordFinishedStage(ScheduledStage stage) {
    int sourceCount = stage.countShuffleSources();
    double fetchSeconds = stage.statistics.getMeanFetchSeconds();
    int readerCount = stage.definitionRecipients.cardinality();
    if (Math.min(sourceCount, readerCount) >= MIN_SOURCE_COUNT
        && fetchSeconds > 0
        && hasSmallAnswers(stage, readerCount)) {
      samples.addLast(Math.min(MAX_SECONDS, fetchSeconds / sourceCount));
      if (samples.size() > MAX_SAMPLE_COUNT) {
        samples.removeFirst();
      }
    }
  }

  /** Returns the lowest recent sample, because pauses, cold code and other jobs only add time. */
  double getSeconds() {
    return samples.stream().mapToDouble(Double::doubleValue).min().orElse(INITIAL_SECONDS);
  }
}
