package dev.keelson.master.commit;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.PublishResponse;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.ViewJob;
import java.util.List;

/** Creates the log records that end a {@link SinkOperation}, with their messages for the user. */
public final class CommitRecords {
  private CommitRecords() {}

  /** Returns the record that ends the job of an operation that has failed permanently. */
  static LogRecord.Builder createFailure(QueuedOperation queued, PublishResponse response) {
    SinkOperation operation = queued.operation;
    Failure failure = response.getFailure();
    LogRecord.Builder record = LogRecord.newBuilder().setJobId(operation.jobId());
    JobEnd.Builder end = JobEnd.newBuilder().setOutcome(JobOutcome.FAILED);
    if (operation instanceof SinkOperation.Verification verification) {
      return record.setJobEnd(
          end.setFailure(failure).setSummaryJson(verification.decision().getSummaryJson()));
    }
    String cause = "%s failed: %s".formatted(queued.describeStep(response), failure.getMessage());
    if (operation.submission().getIsStream()) {
      return createStreamEnd(
          operation.jobId(),
          operation.submission(),
          JobOutcome.FAILED,
          failure.toBuilder().setMessage(cause).build());
    }
    return createBatchEnd(
        operation.jobId(), JobOutcome.FAILED, failure.toBuilder().setMessage(cause).build());
  }

  /** Returns the record that finishes a job that was asked to end while its commit was waiting. */
  static LogRecord.Builder createRequestedEnd(SinkOperation operation, String waitCause) {
    Failure failure =
        FailureCodec.createFailure(
            ErrorCode.SERVICE_UNAVAILABLE,
            "The job ended while its commit was waiting (%s)".formatted(waitCause));
    return operation.submission().getIsStream()
        ? createStreamEnd(operation.jobId(), operation.submission(), JobOutcome.STOPPED, failure)
        : createBatchEnd(operation.jobId(), JobOutcome.CANCELLED, failure);
  }

  private static LogRecord.Builder createBatchEnd(
      String jobId, JobOutcome outcome, Failure failure) {
    String message = failure.getMessage() + ". No table has changed, so the job can run again";
    return LogRecord.newBuilder()
        .setJobId(jobId)
        .setJobEnd(
            JobEnd.newBuilder()
                .setOutcome(outcome)
                .setAbandonsPublication(true)
                .setFailure(failure.toBuilder().setMessage(message)));
  }

  /** Returns the record with which an operator gives up a job's decided commits. */
  public static LogRecord.Builder createResolution(JobRecord job, List<String> waitCauses) {
    if (job.getSubmission().getIsStream()) {
      LogRecord.Builder record =
          createStreamEnd(
              job.getJobId(),
              job.getSubmission(),
              JobOutcome.ABANDONED,
              FailureCodec.createFailure(
                  ErrorCode.CANCELLED, "The operator has stopped the publication"));
      record.getJobEndBuilder().setIsResolution(true);
      return record;
    }
    String message =
        "The operator gave up the job's decided commit, which some of its tables may hold. "
            + String.join("; ", waitCauses);
    return LogRecord.newBuilder()
        .setJobId(job.getJobId())
        .setResolution(FailureCodec.createFailure(ErrorCode.SINK_CONFLICT, message.strip()));
  }

  /**
   * Returns the record that finishes a stream job and leaves its pending commits to the job that
   * resumes it.
   *
   * @param outcome applies only if the job has none yet
   */
  public static LogRecord.Builder createStreamEnd(
      String jobId, Submission submission, JobOutcome outcome, Failure failure) {
    ViewJob view = submission.getViewJob();
    String command =
        submission.hasViewJob()
            ? "REFRESH MATERIALIZED VIEW "
                + new TableName(view.getSchemaName(), view.getTableName())
            : "the script with --resume " + jobId;
    String message =
        "%s. The job keeps its unpublished checkpoints. To publish them and continue, repair the sink and run %s"
            .formatted(failure.getMessage(), command);
    if (FailureCodec.getErrorCode(failure) == ErrorCode.ROW_REJECTED) {
      message +=
          ". To continue without the rejected rows, resume with a 'stream.dead-letter-table' or with -D stream.rejected-rows=skip";
    }
    return LogRecord.newBuilder()
        .setJobId(jobId)
        .setJobEnd(
            JobEnd.newBuilder()
                .setOutcome(outcome)
                .setAbandonsPublication(true)
                .setFailure(failure.toBuilder().setMessage(message)));
  }
}
