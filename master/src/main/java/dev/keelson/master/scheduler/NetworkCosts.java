package dev.keelson.master.scheduler;
import dev.keelson.protocol.control.AttemptResult;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * The time for which one shuffle request, and one byte, occupy their sender and their receiver
 * together. In an all-to-all exchange every worker is both, so both costs follow from the time that
 * tasks wait for their input.
 */
final class NetworkCosts {
  /** With fewer, a fetch takes a round trip rather than the sum of its requests. */
  static final int MIN_REQUEST_COUNT = 16;

  /** A round trip, with its thread handovers, takes about as long as this many requests. */
  static final int ROUND_TRIP_REQUESTS = 12;

  private static final long MAX_SMALL_ANSWER_BYTES = 32 << 10;
  private static final long MIN_LARGE_ANSWER_BYTES = 128 << 10;
  private static final long MIN_SEND_SAMPLE_BYTES = 4 << 20;
private static final int MAX_SAMPLE_COUNT = 32;

  /**
   * A low quantile of the recent samples, because pauses, cold code and other jobs only add time.
   */
  private static final class Estimate {
    private final Deque<Double> samples = new ArrayDeque<>();
    // Bounds the error while all samples include a wait for a lost worker's outputs.
    private final double maxSeconds;
    private double seconds;

    Estimate(double initialSeconds, double maxSeconds) {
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
  }

  private final Estimate requestCost = new Estimate(1e-3, 10e-3);
  private final Estimate byteCost = new Estimate(15e-9, 100e-9);

  private final Estimate sendCost = new Estimate(0, 15e-9);

  /** Records the fetch of a task that has read a large input from few workers, if it has. */
  void recordFetch(AttemptResult result) {
    long byteCount = result.getFetchByteCount();
    if (byteCount >= MIN_SEND_SAMPLE_BYTES && result.getFetchRequestCount() < MIN_REQUEST_COUNT) {
      sendCost.addSample(result.getFetchTimeMicros() / 1e6 / byteCount);
    }
  }

  /** Returns the time for which one byte occupies its only source, or 0 before a measurement. */
  double getSendSeconds() { return  sendCost.seconds; }

  void recordFinishedStage(StageStatistics statistics) {
    double seconds = statistics.getMeanFetchSeconds();
    double requestCount = statistics.getMeanFetchRequestCount();
    double byteCount = statistics.getMeanFetchBytes();
    if (requestCount < MIN_REQUEST_COUNT) {
      return;
    }
    if (byteCount <= MAX_SMALL_ANSWER_BYTES * requestCount) {
      double byteSeconds = Math.min(seconds / 2, byteCount * getByteSeconds());
      requestCost.addSample((seconds - byteSeconds) / (requestCount + ROUND_TRIP_REQUESTS));
    } else if (byteCount >= MIN_LARGE_ANSWER_BYTES * requestCount) {
      double requestSeconds = Math.min(seconds / 2, requestCount * getRequestSeconds());
      byteCost.addSample((seconds - requestSeconds) / byteCount);
    }
  }

  double getRequestSeconds() {
    return requestCost.seconds;
  }

  boolean isByteCostMeasured() {
    return !byteCost.samples.isEmpty();
  }

  double getByteSeconds() {
    return byteCost.seconds;
  }
}
