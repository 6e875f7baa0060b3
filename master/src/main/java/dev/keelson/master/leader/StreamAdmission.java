package dev.keelson.master.leader;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.leader.RequestRefusedException.Reason;
import dev.keelson.master.state.BlobStore;
import dev.keelson.master.state.JobRecords;
import dev.keelson.master.stream.ResumeCompatibility;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import java.util.Collections;
import java.util.Optional;

/** Checks a stream job against the job that it resumes and the other stream jobs. Thread-safe. */
final class StreamAdmission {
  private final LeaderContext context;

  StreamAdmission(LeaderContext context) {
    this.context = context;
  }

  /** Logs the submission. The lock makes the checks against other jobs atomic with the record. */
  synchronized void appendSubmission(LogRecord.Builder record) {
    checkStreamExclusivity(record.getSubmission());
    context.log().appendRecord(record);
  }

  /** Adds the last checkpoint of {@code resumedJobId} to {@code submission}, and returns it. */
  StreamCheckpoint addResumedCommit(
      String jobId, String resumedJobId, JobPlan plan, Submission.Builder submission) {
    JobRecord resumed = getResumableJob(resumedJobId);
    if (!submission.getIsStream()) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "The script is a batch job; only a stream job can resume another");
    }
    if (!ResumeCompatibility.hasSameSinks(
        plan,
        submission.getTableIdentitiesList(),
        resumed.getSubmission().getTableIdentitiesList())) {
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "The script writes %s; expected the sinks of job %s in the same order: %s"
              .formatted(
                  submission.getTableIdentitiesList(),
                  resumedJobId,
                  resumed.getSubmission().getTableIdentitiesList()));
    }
    StreamCheckpoint checkpoint =
        context.blobs().readBlob(resumed.getLastCommit().getContent(), StreamCheckpoint.parser());
    ResumeCompatibility.findObstacle(plan.getStream(), checkpoint)
        .ifPresent(
            obstacle -> {
              throw new RequestRefusedException(
                  Reason.INVALID_REQUEST,
                  "The script cannot resume job %s: %s".formatted(resumedJobId, obstacle));
            });
    submission
        .setResumedJobId(resumedJobId)
        .setResumedCommit(
            Commit.newBuilder()
                .setCheckpointId(checkpoint.getCheckpointId())
                .setContent(
                    context
                        .blobs()
                        .writeBlob(jobId, checkpoint, BlobStore.MAX_TRANSIENT_INLINE_BYTES)));
    return checkpoint;
  }

  private JobRecord getResumableJob(String jobId) {
    JobRecord job = StatusReporter.getJob(context, jobId);
    findResumeObstacle(job)
        .ifPresent(
            obstacle -> {
              throw new RequestRefusedException(
                  Reason.INVALID_STATE, "Job %s cannot be resumed: %s".formatted(jobId, obstacle));
            });
    return job;
  }

  private static Optional<String> findResumeObstacle(JobRecord job) {
    if (!JobRecords.isStream(job)) {
      return Optional.of("it is a batch job");
    } else if (!JobRecords.isFinished(job)) {
      return Optional.of("it is " + JobRecords.getState(job));
    } else if (!job.getSuccessorJobId().isEmpty()) {
      return Optional.of("job %s has resumed it".formatted(job.getSuccessorJobId()));
    } else if (job.getIsResolved()) {
      return Optional.of("its last checkpoint was never published");
    }
    return job.hasLastCommit() ? Optional.empty() : Optional.of("it has no checkpoint");
  }

  /**
   * A sink learns its owner from the first commit, so the log must keep two owners apart until
   * then.
   */
  private void checkStreamExclusivity(Submission submission) {
    if (submission.hasResumedCommit()) {
      var _ = getResumableJob(submission.getResumedJobId());
    }
    for (JobRecord other : context.state().listUnfinishedJobs()) {
      if (JobRecords.isStream(other)
          && !Collections.disjoint(
              other.getSubmission().getTableIdentitiesList(),
              submission.getTableIdentitiesList())) {
        throw new KeelsonException(
            ErrorCode.SINK_CONFLICT,
            "Stream job %s is writing %s; stop it, and resume it to take over its sinks"
                .formatted(other.getJobId(), other.getSubmission().getTableIdentitiesList()));
      }
    }
  }
}
