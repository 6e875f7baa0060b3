package dev.keelson.master.state;

import com.google.protobuf.ByteString;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.CommitDecision;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobEvent;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.log.TableOutcome;
import dev.keelson.protocol.plan.Failure;
import java.util.List;

/**
 * The effect of a log record on its job: pure functions. The first record that gives a job an
 * outcome wins, which orders a cancellation against a commit.
 *
 * <pre>
 * live       batch commit decision, job end  -> ended
 * ended      last publication, resolution    -> finished (at once if nothing is pending)
 * ended      last probe for a lost commit    -> finished
 * any        job end that abandons commits   -> finished
 * </pre>
 */
final class JobTransitions {
  private static final int MAX_EVENT_COUNT = 50;

  private JobTransitions() {}

  static JobRecord createJob(LogRecord record, long sequenceNumber) {
    Submission submission = record.getSubmission();
    JobRecord.Builder job =
        JobRecord.newBuilder()
            .setJobId(record.getJobId())
            .setSubmission(
                submission.toBuilder()
                    .clearResumedCommit()
                    .clearReplacedJobEnd()
                    .clearReleasedJobIds()
                    .clearCatalogTransaction()
                    .clearImmediateCommit()
                    .clearImmediateFailure()
                    .clearStartTimeMillis()
                    .clearWarnings()
                    .clearPlanSteps()
                    .clearUnpublishedCommits())
            .addAllPendingCommits(
                submission.getUnpublishedCommitsList().stream()
                    .map(commit -> commit.toBuilder().setOrder(sequenceNumber).build())
                    .toList())
            .addAllPlanSteps(submission.getPlanStepsList())
            .setSubmitTimeMillis(
                submission.hasStartTimeMillis()
                    ? submission.getStartTimeMillis()
                    : record.getTimeMillis());
    addEvent(job, record, "INFO", "Submitted with request id " + submission.getRequestId());
    if (job.getPendingCommitsCount() > 0 && !submission.getStartsUnsuspended()) {
      job.getPublicationProgressBuilder()
          .setCheckpointId(job.getPendingCommits(0).getCheckpointId())
          .setIsSuspended(true);
    }
    if (submission.hasResumedCommit()) {
      job.setLastCommit(submission.getResumedCommit());
      addEvent(
          job,
          record,
          "INFO",
          "Resumes %s from checkpoint %d"
              .formatted(
                  submission.getResumedJobId().isEmpty()
                      ? "a savepoint"
                      : "job " + submission.getResumedJobId(),
                  job.getLastCommit().getCheckpointId()));
    }
    if (submission.hasImmediateCommit()) {
      finishImmediately(job, record, sequenceNumber);
    } else if (submission.hasImmediateFailure()) {
      JobEnd.Builder end =
          JobEnd.newBuilder()
              .setOutcome(JobOutcome.FAILED)
              .setFailure(submission.getImmediateFailure());
      endJob(job.setHasNoFiles(true).setIsSwept(true), record.toBuilder().setJobEnd(end).build());
      finishJob(job, record);
    }
    return job.build();
  }

  private static void finishImmediately(
      JobRecord.Builder job, LogRecord record, long sequenceNumber) {
    for (String warning : record.getSubmission().getWarningsList()) {
      addEvent(job.addWarnings(warning), record, "WARN", warning);
    }
    decideCommit(
        job,
        record.toBuilder().setCommitDecision(record.getSubmission().getImmediateCommit()).build(),
        sequenceNumber);
    finishJob(job, record);
  }

  private static void finishJob(JobRecord.Builder job, LogRecord record) {
    job.setEndTimeMillis(record.getTimeMillis());
    addEvent(job, record, "INFO", "Finished as " + job.getOutcome());
  }

  /** Returns the changed job, or {@code job} itself if {@code record} has no effect. */
  static JobRecord applyRecord(JobRecord job, LogRecord record, long sequenceNumber) {
    if (!isApplicable(job, record)) {
      return job;
    }
    JobRecord.Builder next = job.toBuilder();
    switch (record.getKindCase()) {
      case PLAN_STEP -> next.addPlanSteps(record.getPlanStep());
      case SCHEDULER_DECISION -> next.addSchedulerDecisions(record.getSchedulerDecision());
      case STREAM_FAILURES -> next.setStreamFailures(record.getStreamFailures());
      case COMMIT_DECISION -> decideCommit(next, record, sequenceNumber);
      case PUBLISHED_CHECKPOINT_ID -> {
        List<Commit> pendingCommits =
            job.getPendingCommitsList().stream()
                .filter(commit -> commit.getCheckpointId() > record.getPublishedCheckpointId())
                .toList();
        next.clearPendingCommits()
            .addAllPendingCommits(pendingCommits)
            .clearPublicationProgress()
            .clearPublicationCrashCount()
            .setRejectedRowCount(job.getRejectedRowCount() + record.getRejectedRowCount());
      }
      case IS_STOP_REQUESTED -> {
        next.setIsStopRequested(true);
        recordEndRequest(next, record);
        addEvent(next, record, "INFO", "Stopping after one more checkpoint");
      }
      case PUBLICATION_CRASH_COUNT ->
          next.setPublicationCrashCount(record.getPublicationCrashCount());
      case PUBLICATION_PROGRESS -> next.setPublicationProgress(record.getPublicationProgress());
      case IS_CANCEL_REQUESTED -> {
        recordEndRequest(next, record);
        addEvent(
            next,
            record,
            "INFO",
            "The commit is decided, so the cancellation applies only if it stalls before any table changes");
      }
      case JOB_END -> endJob(next, record);
      case IS_VIEW_DROPPED -> {
        next.setIsDeleted(true);
        if (JobRecords.isLive(job)) {
          addEvent(next, record, "INFO", "The materialized view was dropped or replaced");
          endJob(
              next,
              record.toBuilder()
                  .setJobEnd(JobEnd.newBuilder().setOutcome(JobOutcome.CANCELLED))
                  .build());
        }
      }
      case RESOLUTION -> {
        next.clearPendingCommits()
            .setIsResolved(true)
            .setOutcome(JobOutcome.ABANDONED)
            .setFailure(record.getResolution());
        addEvent(next, record, "ERROR", record.getResolution().getMessage());
      }
      case TABLE_OUTCOME -> setTableOutcome(next, record);
      case LEADER ->
          addEvent(
              next,
              record,
              "WARN",
              "The leader changed to %s in epoch %d"
                  .formatted(record.getLeader().getNodeId(), record.getLeader().getEpoch()));
      case JOB_EVENT -> {
        JobEvent event = record.getJobEvent();
        // After a failover, the tasks report their warnings again.
        if (!job.getWarningsList().contains(event.getMessage())) {
          addEvent(next, record, event.getLevel(), event.getMessage());
          if (event.getIsStatusWarning()) {
            next.addWarnings(event.getMessage());
          }
        }
      }
      default ->
          throw new IllegalArgumentException(
              "record kind " + record.getKindCase() + " does not change a job");
    }
    if (job.getMayHaveLostCommit() && JobRecords.isProbingLostCommit(next.build())) {
      // Only the tables know what the newer log has published.
      next.clearPublicationProgress();
    }
    if (!JobRecords.isFinished(job) && JobRecords.isFinished(next.build())) {
      finishJob(next, record);
    }
    return next.build();
  }

  /** Keeps the plan, which has the job's pinned inputs, its submission time and its random seed. */
  static JobRecord restartBatchJob(JobRecord job, LogRecord record) {
    JobRecord.Builder next = job.toBuilder().clearPlanSteps().clearSchedulerDecisions();
    addEvent(next, record, "INFO", "The cluster was upgraded, so the job runs all its tasks again");
    return next.build();
  }

  private static boolean isApplicable(JobRecord job, LogRecord record) {
    return switch (record.getKindCase()) {
      case COMMIT_DECISION ->
          JobRecords.isLive(job)
              && record.getCommitDecision().getCommit().getCheckpointId()
                  == job.getLastCommit().getCheckpointId() + 1;
      case IS_STOP_REQUESTED -> JobRecords.isLive(job) && !job.getIsStopRequested();
      case PUBLICATION_PROGRESS ->
          job.getPendingCommitsCount() > 0
              && job.getPendingCommits(0).getCheckpointId()
                  == record.getPublicationProgress().getCheckpointId();
      case IS_CANCEL_REQUESTED ->
          !JobRecords.isLive(job)
              && job.getPendingCommitsCount() > 0
              && !job.hasEndRequestTimeMillis();
      case PUBLICATION_CRASH_COUNT -> job.getPendingCommitsCount() > 0;
      case IS_VIEW_DROPPED -> !job.getIsDeleted();
      case PUBLISHED_CHECKPOINT_ID, JOB_EVENT, LEADER -> !JobRecords.isFinished(job);
      case JOB_END ->
          record.getJobEnd().getAbandonsPublication()
              ? !JobRecords.isFinished(job)
                  || (record.getJobEnd().getIsResolution() && job.getUnpublishedCommitsCount() > 0)
              : JobRecords.isLive(job);
      case RESOLUTION -> !JobRecords.isLive(job) && !JobRecords.isFinished(job);
      case TABLE_OUTCOME ->
          TableOutcomes.listSinkIndexes(job, TableOutcome.State.UNKNOWN)
              .contains(record.getTableOutcome().getSinkIndex());
      default -> JobRecords.isLive(job);
    };
  }

  private static void decideCommit(JobRecord.Builder job, LogRecord record, long sequenceNumber) {
    CommitDecision decision = record.getCommitDecision();
    Commit commit =
        decision.getCommit().toBuilder()
            .setOrder(sequenceNumber)
            .setTimeMillis(record.getTimeMillis())
            .build();
    // The steps of a stream job are those of the backfill that has computed this checkpoint.
    job.setLastCommit(commit).clearPlanSteps().clearSchedulerDecisions();
    decision
        .getPinMillisMap()
        .forEach(
            (name, pinMillis) -> {
              if (pinMillis == Long.MAX_VALUE) {
                job.getSubmissionBuilder().removePinMillis(name);
              } else {
                job.getSubmissionBuilder().putPinMillis(name, pinMillis);
              }
            });
    boolean isStream = job.getSubmission().getIsStream();
    if (isStream || job.getSubmission().getSinksCount() > 0) {
      job.addPendingCommits(commit);
    }
    if (!isStream) {
      setOutcome(job, JobOutcome.SUCCEEDED, decision.getSummaryJson());
      job.setHasNoFiles(decision.getHasNoFiles()).setIsSwept(decision.getHasNoFiles());
      addEvent(job, record, "INFO", "All tasks have finished and the commit is decided");
    }
  }

  private static void endJob(JobRecord.Builder job, LogRecord record) {
    JobEnd end = record.getJobEnd();
    if (end.getIsResolution()) {
      job.setIsPublicationResolved(true);
      if (JobRecords.isFinished(job.build())) {
        return;
      }
    }
    if (job.getOutcome() == JobOutcome.UNDECIDED) {
      setOutcome(job, end.getOutcome(), end.getSummaryJson());
    }
    if (end.getAbandonsPublication()) {
      abandonPublication(job, end.getOutcome());
    }
    recordEndRequest(job, record);
    if (end.hasFailure()) {
      Failure failure = end.getFailure();
      if (!job.hasFailure()) {
        job.setFailure(failure.toBuilder().clearStackTrace());
      }
      // Viewers read the log, and the causes of a connector's error are a library's unfiltered
      // text.
      ErrorCode code = FailureCodec.getErrorCode(failure);
      String stackTrace =
          code == ErrorCode.INTERNAL_ERROR || code == ErrorCode.FUNCTION_FAILED
              ? failure.getStackTrace()
              : "";
      addEvent(
          job,
          record,
          "ERROR",
          "%s: %s\n%s".formatted(failure.getCode(), failure.getMessage(), stackTrace).strip());
    }
  }

  private static void setTableOutcome(JobRecord.Builder job, LogRecord record) {
    TableOutcome outcome = record.getTableOutcome();
    if (outcome.getState() != TableOutcome.State.UNPUBLISHED
        && JobRecords.isProbingLostCommit(job.build())) {
      job.setOutcome(JobOutcome.ABANDONED).setIsResolved(true);
      addEvent(
          job,
          record,
          "WARN",
          "The master log is a copy, and the job's tables may hold a commit that it lacks");
    }
    job.putTableOutcomes(outcome.getSinkIndex(), outcome);
    if (outcome.getState() != TableOutcome.State.UNKNOWN) {
      String name = job.getSubmission().getSinks(outcome.getSinkIndex()).getTable().getName();
      addEvent(job, record, "INFO", "Table %s is %s".formatted(name, outcome.getState()));
      // An earlier sweep has kept the staged files.
      job.clearIsSwept();
    }
  }

  private static void recordEndRequest(JobRecord.Builder job, LogRecord record) {
    if (!job.hasEndRequestTimeMillis()) {
      job.setEndRequestTimeMillis(record.getTimeMillis());
    }
  }

  private static void abandonPublication(JobRecord.Builder job, JobOutcome outcome) {
    if (job.getSubmission().getIsStream()) {
      job.addAllUnpublishedCommits(job.getPendingCommitsList());
      if (outcome == JobOutcome.ABANDONED) {
        job.setOutcome(outcome);
      }
    } else {
      job.setOutcome(outcome).clearLastCommit();
    }
    job.clearPendingCommits().setHasAbandonedPublication(true);
  }

  private static void setOutcome(
      JobRecord.Builder job, JobOutcome outcome, ByteString summaryJson) {
    job.setOutcome(outcome).setSummaryJson(summaryJson).clearPlanSteps().clearSchedulerDecisions();
    // A job that resumes a stream job compares its plan with this one.
    if (!job.getSubmission().getIsStream()) {
      job.getSubmissionBuilder().clearPlan();
    }
  }

  private static void addEvent(
      JobRecord.Builder job, LogRecord record, String level, String message) {
    if (job.getEventsCount() == MAX_EVENT_COUNT) {
      job.removeEvents(1); // Keeps the submission.
    }
    job.addEvents(
        JobEvent.newBuilder()
            .setTimeMillis(record.getTimeMillis())
            .setLevel(level)
            .setMessage(message));
  }
}
