package dev.keelson.master.garbage;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs the deletions of one kind of garbage in the background, each several times and with retries.
 * A slow deletion delays no other, up to a bounded number. One thread calls it.
 */
final class SweepSchedule {
  private static final Logger logger = LoggerFactory.getLogger(SweepSchedule.class);
  private static final long RETRY_DELAY_MILLIS = 10_000;

  /**
   * The soft state of one garbage entry or job. The delays count from a logged time, so a new
   * leader continues the schedule, and short epochs still complete it.
   */
  private static final class SweepProgress {
    final long startMillis;
    int failureCount;
    long lastSweepMillis;
    long nextSweepMillis = Long.MIN_VALUE;
    @Nullable CompletableFuture<Void> runningDeletion;

    SweepProgress(long startMillis) {
      this.startMillis = startMillis;
    }
  }

  private final Executor executor;
  private final int maxFailureCount;
  private final Map<String, SweepProgress> progressByName = new HashMap<>();

  SweepSchedule(Executor executor, int maxFailureCount) {
    this.executor = executor;
    this.maxFailureCount = maxFailureCount;
  }

  /** Starts {@code deletion} if it is due, and returns whether its last run has ended. */
  boolean advanceSweeps(
      String name, long startMillis, List<Long> delaysMillis, long nowMillis, Runnable deletion) {
    // An earlier leader's clock may have been ahead.
    SweepProgress progress =
        progressByName.computeIfAbsent(
            name, _ -> new SweepProgress(Math.min(startMillis, nowMillis)));
    if (progress.runningDeletion == null && nowMillis >= progress.nextSweepMillis) {
      progress.lastSweepMillis = nowMillis;
      progress.runningDeletion = CompletableFuture.runAsync(deletion, executor);
    }
    CompletableFuture<Void> result = progress.runningDeletion;
    if (result == null || !result.isDone()) {
      return false;
    }
    progress.runningDeletion = null;
    OptionalLong nextSweepMillis =
        result.isCompletedExceptionally()
            ? recordFailure(name, progress, result.exceptionNow(), nowMillis)
            : delaysMillis.stream()
                .mapToLong(delayMillis -> progress.startMillis + delayMillis)
                .filter(sweepMillis -> sweepMillis > progress.lastSweepMillis)
                .findFirst();
    nextSweepMillis.ifPresentOrElse(
        sweepMillis -> progress.nextSweepMillis = sweepMillis, () -> progressByName.remove(name));
    return nextSweepMillis.isEmpty();
  }

  void cancelSweeps(String name) {
    progressByName.remove(name);
  }

  /** Returns the time of the retry, if there is one. */
  private OptionalLong recordFailure(
      String name, SweepProgress progress, Throwable error, long nowMillis) {
    if (++progress.failureCount >= maxFailureCount) {
      logger.warn(
          "Leaving the files of {} after {} failures: {}", name, maxFailureCount, error.toString());
      return OptionalLong.empty();
    }
    if (progress.failureCount == 1) {
      logger.warn("Cannot delete the files of {}; retrying: {}", name, error.toString());
    }
    return OptionalLong.of(nowMillis + RETRY_DELAY_MILLIS);
  }
}
