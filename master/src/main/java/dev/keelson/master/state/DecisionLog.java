package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.MonitoredOperation;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.protocol.log.Blob;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Appends the records of one leader. Thread-safe. A blocking method returns once the record is
 * durable and applied to the {@link ReplicatedState}, or throws {@link LeadershipLostException}.
 */
public final class DecisionLog {
  private final BiFunction<ByteString, Duration, CompletableFuture<Void>> appender;
  private final InstantSource clock;
  private final Map<String, DeferredSubmission> deferredSubmissionsByJobId =
      new ConcurrentHashMap<>();

  /** Creates a log that delays no record. */
  public DecisionLog(Function<ByteString, CompletableFuture<Void>> appender, InstantSource clock) {
    this((record, _) -> appender.apply(record), clock);
  }

  /**
   * {@code appender} behaves as {@link dev.keelson.master.raft.LeaderLog#append(ByteString,
   * Duration)}.
   */
  public DecisionLog(
      BiFunction<ByteString, Duration, CompletableFuture<Void>> appender, InstantSource clock) {
    this.appender = appender;
    this.clock = clock;
  }

  /** Blocks. */
  public void appendRecord(LogRecord.Builder record) {
    awaitAppend(submitRecord(record));
  }

  /** Does not block. The record is lost if the epoch ends first. */
  public void startAppend(LogRecord.Builder record) {
    var _ = submitRecord(record);
  }

  /**
   * Lets a query run before {@code submission} is appended.
   *
   * @param planWriter adds the plan to the submission, without blocking
   * @param maxResultDelay returns how long a record with the result may wait for a batch
   */
  public DeferredSubmission deferSubmission(
      String jobId,
      Submission submission,
      Consumer<Submission.Builder> planWriter,
      Supplier<Duration> maxResultDelay) {
    DeferredSubmission deferred =
        new DeferredSubmission(
            jobId,
            submission.toBuilder().setStartTimeMillis(clock.millis()).build(),
            planWriter,
            record ->
                sendRecord(
                    record,
                    record.getSubmission().hasImmediateCommit()
                        ? maxResultDelay.get()
                        : Duration.ZERO));
    deferredSubmissionsByJobId.put(jobId, deferred);
    deferred.addListener(() -> deferredSubmissionsByJobId.remove(jobId));
    return deferred;
  }

  /**
   * A job is in the {@link JobStore} before it leaves here, so a reader of both looks here first.
   */
  public Optional<JobRecord> findDeferredJob(String jobId) {
    return Optional.ofNullable(deferredSubmissionsByJobId.get(jobId))
        .map(
            deferred ->
                JobRecord.newBuilder()
                    .setJobId(jobId)
                    .setSubmission(deferred.getSubmission())
                    .build());
  }

  /** Like {@link #startAppend}. {@code step} must not block, and may never be called. */
  public void startStepAppend(String jobId, Supplier<Blob> step) {
    if (deferredSubmissionsByJobId.get(jobId) instanceof DeferredSubmission deferred) {
      deferred.appendStep(step);
    } else {
      startAppend(LogRecord.newBuilder().setJobId(jobId).setPlanStep(step.get()));
    }
  }

  /** Blocks. Has no effect on a job that has an outcome. */
  public void appendJobEnd(String jobId, JobEnd.Builder end) {
    appendRecord(LogRecord.newBuilder().setJobId(jobId).setJobEnd(end));
  }

  /** Adds a line to the job's log without blocking. */
  public void appendWarning(String jobId, String message) {
    startAppend(createWarning(jobId, message));
  }

  public static LogRecord.Builder createWarning(String jobId, String message) {
    return LogRecord.newBuilder()
        .setJobId(jobId)
        .setJobEvent(JobEvent.newBuilder().setLevel("WARN").setMessage(message));
  }

  /** Like {@link #createWarning}, for a warning that also stays in the job's status. */
  public static LogRecord.Builder createStatusWarning(String jobId, String message) {
    LogRecord.Builder record = createWarning(jobId, message);
    record.getJobEventBuilder().setIsStatusWarning(true);
    return record;
  }

  /** Blocks until a quorum has confirmed that the state was up to date at the time of the call. */
  public void confirmLeadership() {
    confirmLeadership(Duration.ZERO);
  }

  /** Like {@link #confirmLeadership()}, but waits up to {@code maxDelay} to share a batch. */
  public void confirmLeadership(Duration maxDelay) {
    awaitAppend(appender.apply(ByteString.EMPTY, maxDelay));
  }

  /** Returns whether {@link #confirmLeadership} succeeds within {@code timeout}. */
  public boolean tryConfirmLeadership(Duration timeout) {
    return appender
        .apply(ByteString.EMPTY, Duration.ZERO)
        .handle((_, error) -> error == null)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<Void> submitRecord(LogRecord.Builder record) {
    return deferredSubmissionsByJobId.get(record.getJobId()) instanceof DeferredSubmission deferred
        ? deferred.appendRecord(record)
        : sendRecord(record, Duration.ZERO);
  }

  private CompletableFuture<Void> sendRecord(LogRecord.Builder record, Duration maxDelay) {
    return appender.apply(
        record
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setTimeMillis(clock.millis())
            .build()
            .toByteString(),
        maxDelay);
  }

  static void awaitAppend(CompletableFuture<Void> append) {
    // ReplicatedLog limits the time of an append.
    try (var _ = MonitoredOperation.awaitOtherOperation()) {
      append.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
