package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.LogRecord;
import java.time.Duration;
import java.time.InstantSource;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Appends the records of one leader. Thread-safe. A blocking method returns once the record is
 * durable and applied to the {@link ReplicatedState}, or throws {@link LeadershipLostException}.
 */
public final class DecisionLog {
  private final Function<ByteString, CompletableFuture<Void>> appender;
  private final InstantSource clock;

  /** {@code appender} behaves as {@link dev.keelson.master.raft.LeaderLog#append}. */
  public DecisionLog(Function<ByteString, CompletableFuture<Void>> appender, InstantSource clock) {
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
    awaitAppend(appender.apply(ByteString.EMPTY));
  }

  /** Returns whether {@link #confirmLeadership} succeeds within {@code timeout}. */
  public boolean tryConfirmLeadership(Duration timeout) {
    return appender
        .apply(ByteString.EMPTY)
        .handle((_, error) -> error == null)
        .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
  }

  private CompletableFuture<Void> submitRecord(LogRecord.Builder record) {
    return appender.apply(
        record
            .setFormatVersion(ReplicatedState.FORMAT_VERSION)
            .setTimeMillis(clock.millis())
            .build()
            .toByteString());
  }

  private static void awaitAppend(CompletableFuture<Void> append) {
    try {
      append.join();
    } catch (CompletionException e) {
      throw e.getCause() instanceof RuntimeException cause ? cause : e;
    }
  }
}
