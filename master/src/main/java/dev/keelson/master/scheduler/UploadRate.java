package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.AttemptResult;
import dev.keelson.protocol.control.StoredOutput;

/** Measures the rate at which one worker uploads lineage checkpoints while the others do too. */
final class UploadRate {
  // A faster upload is bound by the CPU, which it takes from the job's tasks, so a higher rate must
  // not justify larger checkpoints. This is also the rate before the first measurement.
  private static final double MAX_BYTES_PER_SECOND = 30e6;
  // The time of a smaller upload is mostly the latency of its requests.
  private static final long MIN_SAMPLE_BYTES = 4 << 20;
  private static final double SAMPLE_WEIGHT = 0.1;
  // A low rate prevents the uploads that would measure it again, so it expires.
  private static final long EXPIRY_MILLIS = 600_000;

  private double weightedBytes;
  private double weightedSeconds;
  private long expiryMillis = Long.MIN_VALUE;

  void recordUpload(AttemptResult result, long nowMillis) {
    long byteCount =
        result.getStoredOutputsList().stream().mapToLong(StoredOutput::getLength).sum();
    if (byteCount >= MIN_SAMPLE_BYTES) {
      double weight = isMeasured(nowMillis) ? SAMPLE_WEIGHT : 1;
      weightedBytes += weight * (byteCount - weightedBytes);
      weightedSeconds += weight * (result.getRunTimeMicros() / 1e6 - weightedSeconds);
      expiryMillis = nowMillis + EXPIRY_MILLIS;
    }
  }

  boolean isMeasured(long nowMillis) {
    return nowMillis < expiryMillis;
  }

  double getBytesPerSecond(long nowMillis) {
    return isMeasured(nowMillis)
        ? Math.min(MAX_BYTES_PER_SECOND, weightedBytes / weightedSeconds)
        : MAX_BYTES_PER_SECOND;
  }
}
