package dev.keelson.master.state;

import dev.keelson.api.client.JobState;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.log.Commit;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.ViewJob;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Properties that derive from a {@link JobRecord}. */
public final class JobRecords {
  private JobRecords() {}

  /** Returns whether the job has no outcome yet, so that its tasks may run. */
  public static boolean isLive(JobRecord job) {
    return job.getOutcome() == JobOutcome.UNDECIDED;
  }

  /** Returns whether the job has an outcome and nothing left to publish or to probe. */
  public static boolean isFinished(JobRecord job) {
    return !isLive(job) && job.getPendingCommitsCount() == 0 && !isProbingLostCommit(job);
  }

  /**
   * Returns whether the job has failed or is cancelled, but one of its tables may hold a commit
   * that only a newer log had.
   */
  public static boolean isProbingLostCommit(JobRecord job) {
    return job.getMayHaveLostCommit()
        && (job.getOutcome() == JobOutcome.FAILED || job.getOutcome() == JobOutcome.CANCELLED)
        && job.getTableOutcomesCount() < job.getSubmission().getSinksCount();
  }

  /** Returns the commits whose content a finished job keeps, of which the last is its latest. */
  public static List<Commit> listRetainedCommits(JobRecord job) {
    return job.getUnpublishedCommitsCount() > 0
        ? job.getUnpublishedCommitsList()
        : List.of(job.getLastCommit());
  }

  public static String getName(JobRecord job) {
    if (!job.getSubmission().getName().isEmpty()) {
      return job.getSubmission().getName();
    }
    return job.getSubmission().getSinksCount() == 0
        ? (job.getSubmission().getHasDdl() ? "catalog" : "query")
        : job.getSubmission().getSinksList().stream()
            .map(sink -> sink.getTable().getName())
            .collect(Collectors.joining(", "));
  }

  /** Returns the empty string for the job of a shared token. */
  public static String getUserName(JobRecord job) {
    return job.getSubmission().getUser().getName();
  }

  /** Returns one line with the job's user, if it has one, and the changes that it requests. */
  public static Optional<String> describeSubmitter(JobRecord job) {
    Submission submission = job.getSubmission();
    if (!submission.hasUser()) {
      return Optional.empty();
    }
    String changes =
        Stream.concat(
                submission.getChangeDescriptionsList().stream(),
                submission.getSinksList().stream()
                    .map(sink -> "write " + sink.getTable().getName()))
            .collect(Collectors.joining("; "));
    return Optional.of(
        "Submitted by user '%s'%s"
            .formatted(
                getUserName(job),
                changes.isEmpty() ? "" : ": " + changes.replaceAll("\\p{Cc}", "?")));
  }

  /** Returns all names of a job's sinks. Two jobs write the same table if they share one. */
  public static List<String> listTableIdentities(Submission submission) {
    return Stream.concat(
            submission.getTableIdentitiesList().stream(),
            submission.getCanonicalTableIdentitiesList().stream())
        .distinct()
        .toList();
  }

  /** Returns whether the job changes neither a table nor the catalog. */
  public static boolean isQuery(JobRecord job) {
    return !isStream(job)
        && job.getSubmission().getSinksCount() == 0
        && !job.getSubmission().getHasDdl();
  }

  /**
   * The status and the result of such a job never change, so even a deposed leader may serve them.
   */
  public static boolean isFinishedQuery(JobRecord job) {
    return isQuery(job) && isFinished(job);
  }

  /** Returns whether the job has a load key, and has committed or may still do so. */
  public static boolean holdsLoadKey(JobRecord job) {
    boolean hasNoEffect =
        isFinished(job)
            && (job.getOutcome() == JobOutcome.FAILED || job.getOutcome() == JobOutcome.CANCELLED);
    return !job.getSubmission().getLoadKey().isEmpty() && !hasNoEffect;
  }

  public static boolean isStream(JobRecord job) {
    return job.getSubmission().getIsStream();
  }

  /**
   * Returns whether the job holds the last checkpoint of a stream that another job can continue.
   */
  public static boolean isResumable(JobRecord job) {
    return isStream(job)
        && (job.hasLastCommit() || job.getSubmission().hasPlan())
        && !job.getIsResolved()
        && !job.getIsDeleted()
        && job.getSuccessorJobId().isEmpty();
  }

  /** Returns whether the job has a checkpoint whose deletion loses no decided commit unnoticed. */
  public static boolean isDeletable(JobRecord job) {
    return isFinished(job)
        && isResumable(job)
        && !holdsViewState(job)
        && (job.getUnpublishedCommitsCount() == 0 || job.getIsPublicationResolved());
  }

  /**
   * Returns whether the job is the last one of a materialized view, so that the next refresh
   * continues it.
   */
  public static boolean holdsViewState(JobRecord job) {
    return job.getSubmission().hasViewJob() && isResumable(job);
  }

  /** Returns the name that the view of {@code submission} had at that time. */
  public static TableName getViewName(Submission submission) {
    return new TableName(
        submission.getViewJob().getSchemaName(), submission.getViewJob().getTableName());
  }

  /** Returns whether the job writes a view's table {@code tableId}, or is its full refresh. */
  public static boolean refreshesTable(Submission submission, long tableId) {
    ViewJob view = submission.getViewJob();
    return submission.hasViewJob()
        && (view.getTableId() == tableId
            || (view.hasRefreshedTableId() && view.getRefreshedTableId() == tableId));
  }

  /** Returns whether a job that resumes {@code job} may read the bounded inputs that it pinned. */
  public static boolean hasRetainedTables(JobRecord job) {
    Submission submission = job.getSubmission();
    return isStream(job)
        && submission.hasPlan()
        && (submission.getHasRetainedTables() || submission.getScriptDigest() == 0);
  }

  /**
   * Returns the state that clients see, except that only the leader knows which jobs are queued.
   */
  public static JobState getState(JobRecord job) {
    if (isLive(job)) {
      return JobState.RUNNING;
    }
    return isFinished(job) ? JobState.valueOf(job.getOutcome().name()) : JobState.COMMITTING;
  }

  /** Returns whether {@code job} is a live batch job, or a stream job with a logged backfill. */
  public static boolean hasBatchTasks(JobRecord job) {
    return isLive(job) && (!isStream(job) || job.getPlanStepsCount() > 0);
  }
}
