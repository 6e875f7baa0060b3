package dev.keelson.cli.client;

import dev.keelson.api.client.ClientException;
import dev.keelson.api.client.KeelsonClient;
import java.io.PrintWriter;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Cancels one job from another thread, also while its submission is in progress. Thread-safe. */
final class JobCanceller {
  private static final Duration RESPONSE_TIMEOUT = Duration.ofSeconds(5);

  private final KeelsonClient client;
  private final PrintWriter errorOutput;

  /** Empty if the submission has failed. */
  private final CompletableFuture<Optional<SubmittedJob>> submission = new CompletableFuture<>();

  private @Nullable Thread submittingThread;

  JobCanceller(KeelsonClient client, PrintWriter errorOutput) {
    this.client = client;
    this.errorOutput = errorOutput;
    this.submittingThread = Thread.currentThread();
  }

  /** Must be called once, by the thread that created this object. */
  SubmittedJob runSubmission(Supplier<SubmittedJob> submitter) {
    try {
      SubmittedJob job = submitter.get();
      submission.complete(Optional.of(job));
      return job;
    } finally {
      synchronized (this) {
        submittingThread = null;
        var _ = Thread.interrupted();
      }
      submission.complete(Optional.empty());
    }
  }

  /**
   * Waits for the job's id, and cancels the job. Without a timely response it closes the
   * submission's connection, which makes the leader discard a job that it has not yet logged.
   */
  void cancelJob() {
    var _ =
        submission
            .copy()
            .completeOnTimeout(Optional.empty(), RESPONSE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
            .join();
    boolean isAborted = abortSubmission();
    SubmittedJob job = submission.join().orElse(null);
    if (job != null) {
      try {
        client.cancelJob(job.jobId());
      } catch (ClientException e) {
        errorOutput.printf("warning: job %s is not cancelled: %s%n", job.jobId(), e.getMessage());
      }
    } else if (isAborted) {
      errorOutput.println(
          "warning: the submission was aborted without a response; 'keelson job list' shows whether it created a job");
    }
  }

  private synchronized boolean abortSubmission() {
    if (submittingThread != null) {
      submittingThread.interrupt();
    }
    return submittingThread != null;
  }
}
