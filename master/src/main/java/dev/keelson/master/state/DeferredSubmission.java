package dev.keelson.master.state;

import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * The submission of a query that runs before it is in the log, and so before it is acknowledged. If
 * the query finishes first, one record holds the submission and the result, and its plan is never
 * stored. See journal/fixed-costs.md. Thread-safe.
 *
 * <p>Invariant: the log gets the submission before any other record of the job, and the plan steps
 * in their order.
 */
public final class DeferredSubmission {
  private final String jobId;
  private final Submission submission;
  private final Consumer<Submission.Builder> planWriter;
  private final Function<LogRecord.Builder, CompletableFuture<Void>> appender;
  private final CompletableFuture<Void> applied = new CompletableFuture<>();
  private final List<Supplier<Blob>> deferredSteps = new ArrayList<>();
  private boolean isAppended;

  DeferredSubmission(
      String jobId,
      Submission submission,
      Consumer<Submission.Builder> planWriter,
      Function<LogRecord.Builder, CompletableFuture<Void>> appender) {
    this.jobId = jobId;
    this.submission = submission;
    this.planWriter = planWriter;
    this.appender = appender;
  }

  public String getJobId() {
    return jobId;
  }

  Submission getSubmission() {
    return submission;
  }

  /** Runs {@code listener} when the submission is applied, or will never be in this epoch. */
  public void addListener(Runnable listener) {
    var _ = applied.whenComplete((_, _) -> listener.run());
  }

  /**
   * Returns once the submission is applied, and appends it if that takes longer than {@code
   * maxDelay}.
   *
   * @throws LeadershipLostException if it is unknown whether the job exists
   */
  public void waitUntilApplied(Duration maxDelay) {
    try {
      applied.get(maxDelay.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    } catch (ExecutionException | TimeoutException _) {
      // The next lines handle both.
    }
    appendSubmission();
    DecisionLog.awaitAppend(applied);
  }

  /** Ends the deferral, without blocking. Idempotent. */
  public synchronized void appendSubmission() {
    appendOnce(planWriter);
  }

  synchronized void appendStep(Supplier<Blob> step) {
    if (isAppended) {
      var _ = appender.apply(createStepRecord(step));
    } else {
      deferredSteps.add(step);
    }
  }

  synchronized CompletableFuture<Void> appendRecord(LogRecord.Builder record) {
    if (!isAppended && record.hasCommitDecision()) {
      deferredSteps.clear();
      appendOnce(builder -> builder.setImmediateCommit(record.getCommitDecision()));
      return applied;
    }
    appendSubmission();
    return appender.apply(record);
  }

  private void appendOnce(Consumer<Submission.Builder> editor) {
    if (isAppended) {
      return;
    }
    isAppended = true;
    try {
      Submission.Builder builder = submission.toBuilder();
      editor.accept(builder);
      List<LogRecord.Builder> steps = deferredSteps.stream().map(this::createStepRecord).toList();
      CompletableFuture<Void> append =
          appender.apply(LogRecord.newBuilder().setJobId(jobId).setSubmission(builder));
      steps.forEach(
          step -> {
            var _ = appender.apply(step);
          });
      // Later records bypass this object once `applied` is complete, so it follows the steps.
      var _ =
          append.handle(
              (_, error) ->
                  error == null ? applied.complete(null) : applied.completeExceptionally(error));
    } catch (RuntimeException | Error e) {
      applied.completeExceptionally(e);
    }
  }

  private LogRecord.Builder createStepRecord(Supplier<Blob> step) {
    return LogRecord.newBuilder().setJobId(jobId).setPlanStep(step.get());
  }
}
