package dev.keelson.master.commit;

import dev.keelson.columnar.Backoff;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.protocol.FailureCodec;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Repeats a job's call to storage with exponential backoff, and shows the last error as the job's
 * wait cause meanwhile. Throws {@link CancellationException} once the result is no longer needed.
 */
public final class Retrier {
  private static final Logger logger = LoggerFactory.getLogger(Retrier.class);

  private static final Duration SLOW_CALL_DURATION = Duration.ofSeconds(3);
  private static final Backoff BACKOFF = new Backoff(20, 1000);

  private final LeaderContext context;
  private final String jobId;

  private Retrier(LeaderContext context, String jobId) {
    this.context = context;
    this.jobId = jobId;
  }

  /** Returns a retrier that waits out unavailable services for as long as the job is live. */
  public static Retrier createForOutages(LeaderContext context, String jobId) {
    return new Retrier(context, jobId);
  }

  private static boolean isOutage(RuntimeException error) {
    return error instanceof KeelsonException known
        && known.getErrorCode().getCategory() == ErrorCode.Category.EXTERNAL;
  }

  public void run(String description, Runnable action) throws InterruptedException {
    var _ =
        call(
            description,
            () -> {
              action.run();
              return Optional.empty();
            });
  }

  /** {@code description} starts the wait cause, as in "Storing the commit". */
  public <T> T call(String description, Supplier<T> action) throws InterruptedException {
    try (WaitCauses.Wait wait = context.waitCauses().startWait(jobId)) {
      wait.setCause(description + " is slow: storage has not answered", SLOW_CALL_DURATION);
      for (long retryIndex = 0; ; retryIndex++) {
        try {
          return action.get();
        } catch (RuntimeException e) {
          if (Thread.interrupted()) {
            throw new InterruptedException();
          }
          if (!isOutage(e)) {
            throw e;
          }
          String cause =
              "%s failed and is being retried: %s"
                  .formatted(description, FailureCodec.encodeFailure(e).getMessage());
          wait.setCause(cause);
          if (retryIndex == 0) {
            logger.warn("Job {}: {}", jobId, cause);
            context.log().appendWarning(jobId, cause);
          }
        }
        Duration delay = Duration.ofMillis(BACKOFF.getDelayMillis(retryIndex));
        if (context.state().getJobs().awaitOutcome(jobId, delay)) {
          throw new CancellationException(description + " is no longer needed");
        }
      }
    }
  }
}
