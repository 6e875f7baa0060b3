package dev.keelson.master.scheduler;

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

  private final CostEstimate requestCost = new CostEstimate(1e-3, 10e-3);
  private final CostEstimate byteCost = new CostEstimate(15e-9, 100e-9);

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
    return requestCost.getSeconds();
  }

  boolean isByteCostMeasured() {
    return byteCost.isMeasured();
  }

  double getByteSeconds() {
    return byteCost.getSeconds();
  }
}
