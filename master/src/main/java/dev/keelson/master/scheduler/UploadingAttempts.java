package dev.keelson.master.scheduler;

import java.util.DoubleSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The attempts of a stage that have run, and wait for their sinks' files to become durable. See
 * journal/early-uploads.md.
 */
final class UploadingAttempts {
  // The oldest is first.
  private final Set<Attempt> attempts = new LinkedHashSet<>();
  private final DoubleSummaryStatistics uploadSeconds = new DoubleSummaryStatistics();

  void addAttempt(Attempt attempt) {
    attempts.add(attempt);
  }

  void removeAttempt(Attempt attempt) {
    attempts.remove(attempt);
  }

  int getCount() {
    return attempts.size();
  }

  /** Records that the uploads of {@code attempt} have succeeded. */
  void recordUpload(Attempt attempt, long nowMillis) {
    uploadSeconds.accept(measureSeconds(attempt, nowMillis));
  }

  /** Returns the mean time of the finished uploads, or 0 without any. */
  double getMeanSeconds() {
    return uploadSeconds.getAverage();
  }

  List<Attempt> listOlderAttempts(double minSeconds, long nowMillis) {
    return attempts.stream()
        .takeWhile(attempt -> measureSeconds(attempt, nowMillis) > minSeconds)
        .toList();
  }

  private static double measureSeconds(Attempt attempt, long nowMillis) {
    return (nowMillis - attempt.uploadStartMillis) / 1e3;
  }
}
