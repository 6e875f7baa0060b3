package dev.keelson.master.catalog;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.access.TokenRecorder;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes the jobs of the materialized views agree with the catalog. It derives each action from the
 * replicated state, and each action is idempotent, so a new leader needs nothing from its
 * predecessor. One thread calls it.
 *
 * <ul>
 *   <li>The job of a dropped or replaced view is cancelled, and releases its state and its inputs'
 *       files.
 *   <li>A view with a freshness gets a job that never ends after each fill or refresh.
 *   <li>That view is refreshed when a catalog entry that it reads has changed. If that is
 *       impossible, its job fails.
 *   <li>If no job can follow a finished one, a failed job shows why, and the attempts go on.
 * </ul>
 */
public final class ViewMaintainer {
  private static final Logger logger = LoggerFactory.getLogger(ViewMaintainer.class);
  private static final long RETRY_DELAY_MILLIS = 5000;
  private static final int MAX_REFUSAL_COUNT = 3;

  /** Submits a job and returns its id. A repeated request id gives the same job. Blocks. */
  public interface Submitter {
    String submitJob(SubmitJobRequest request, UserIdentity user) throws InterruptedException;
  }

  private final LeaderContext context;
  private final Submitter submitter;
  private final Executor executor;
  private final Set<String> busyJobIds = ConcurrentHashMap.newKeySet();
  private final Map<String, Integer> refusalCountsByJobId = new ConcurrentHashMap<>();
  private final Map<String, Long> attemptMillisByRequestId = new HashMap<>();
  private Map<Long, CatalogEntry> viewsByTableId = Map.of();
  private long catalogVersion = -1;

  /** {@code executor} runs the submissions, so that one slow view does not delay the others. */
  public ViewMaintainer(LeaderContext context, Submitter submitter, Executor executor) {
    this.context = context;
    this.submitter = submitter;
    this.executor = executor;
  }

  public void maintainViews(long nowMillis) {
    attemptMillisByRequestId
        .values()
        .removeIf(attemptMillis -> nowMillis - attemptMillis >= RETRY_DELAY_MILLIS);
    refusalCountsByJobId
        .keySet()
        .removeIf(
            id ->
                context.state().getJobs().findJob(id).filter(JobRecords::holdsViewState).isEmpty());
    // The catalog applies a job's changes before the job appears as finished, so the jobs are read
    // first.
    for (JobRecord job : context.state().getJobs().listViewJobs()) {
      Submission submission = job.getSubmission();
      CatalogEntry view = indexViews().get(submission.getViewJob().getTableId());
      if (view == null) {
        if (JobRecords.isFinished(job) || !submission.getResumedJobId().isEmpty()) {
          context
              .log()
              .appendRecord(LogRecord.newBuilder().setJobId(job.getJobId()).setIsViewDropped(true));
        }
      } else if (needsContinuation(job)) {
        if (CatalogEntries.readPublicDefinition(view).getView().hasFreshnessMillis()) {
          startRefresh(job, view, ViewRequests.formatContinuationId(job), nowMillis);
        }
      } else if (JobRecords.isLive(job)
          && ViewJobs.isContinuation(job)
          && !new CatalogAdmission(context).hasUnchangedDependencies(submission)) {
        startRefresh(job, view, ViewRequests.formatChangeId(job), nowMillis);
      }
    }
  }

  /**
   * The end of a REFRESH statement is not that of the maintenance which it has replaced. After a
   * catalog change, the job that was to fill the view again shows why it has not.
   */
  private boolean needsContinuation(JobRecord job) {
    return switch (JobRecords.getState(job)) {
      case SUCCEEDED ->
          context.state().getJobs().findJobByRequestId(ViewRequests.formatChangeId(job)).isEmpty();
      case CANCELLED, STOPPED -> !ViewJobs.isContinuation(job);
      // GrantEnforcer fails a user's job, and CatalogInputs that of a statement, without waiting
      // for
      // a refresh from the changed inputs.
      case FAILED ->
          job.getFailure()
                  .getCode()
                  .equals(
                      (ViewJobs.isContinuation(job)
                              ? ErrorCode.ACCESS_DENIED
                              : ErrorCode.INPUT_CHANGED)
                          .name())
              && !new CatalogAdmission(context).hasUnchangedDependencies(job.getSubmission());
      default -> false;
    };
  }

  private Map<Long, CatalogEntry> indexViews() {
    long version = context.state().getCatalog().getVersion();
    if (version != catalogVersion) {
      catalogVersion = version;
      viewsByTableId =
          context.state().getCatalog().getSnapshot().listEntries().stream()
              .filter(entry -> entry.getKind() == CatalogEntry.Kind.MATERIALIZED_VIEW)
              .collect(
                  Collectors.toMap(CatalogEntry::getTableId, entry -> entry, (first, _) -> first));
    }
    return viewsByTableId;
  }

  private void startRefresh(JobRecord job, CatalogEntry view, String requestId, long nowMillis) {
    if (attemptMillisByRequestId.containsKey(requestId)
        || isBeingFilled(view)
        || !busyJobIds.add(job.getJobId())) {
      return;
    }
    attemptMillisByRequestId.put(requestId, nowMillis);
    executor.execute(
        () -> {
          try {
            refreshView(job, view, requestId);
          } catch (InterruptedException | LeadershipLostException _) {
            // The next leader repeats the request.
          } catch (RuntimeException e) {
            logger.warn(
                "Cannot maintain materialized view {}; retrying: {}",
                TableName.ofEntry(view),
                e.getMessage());
          } finally {
            busyJobIds.remove(job.getJobId());
          }
        });
  }

  private boolean isBeingFilled(CatalogEntry view) {
    return new ViewJobs(context).findFill(TableName.ofEntry(view)).isPresent();
  }

  /**
   * The refresh runs with the latest roles of the view's owner, so it reads nothing that this user
   * could not.
   */
  private void refreshView(JobRecord job, CatalogEntry view, String requestId)
      throws InterruptedException {
    TableName name = TableName.ofEntry(view);
    UserIdentity creator = CatalogEntries.readPublicDefinition(view).getView().getOwner();
    UserIdentity owner =
        context
            .state()
            .getUsers()
            .findLatestToken(creator.getName())
            .filter(token -> TokenRecorder.replacesOwnerRoles(token, creator))
            .map(Users::removeIssueTime)
            .orElse(creator);
    try {
      context
          .state()
          .getJobs()
          .findJob(
              submitWithLeastRoles(
                  ViewRequests.createRefresh(name, false).withRequestId(requestId), owner, creator))
          // An earlier release let the job run during the fill.
          .filter(
              refresh ->
                  JobRecords.isLive(job)
                      && JobRecords.isFinished(refresh)
                      && refresh.getOutcome() != JobOutcome.SUCCEEDED)
          .ifPresent(
              refresh ->
                  failJob(
                      job,
                      "job %s, which was to fill it again, is %s"
                          .formatted(refresh.getJobId(), refresh.getOutcome())));
    } catch (KeelsonException | RequestRefusedException e) {
      if (!isCurrent(view) || !isPermanent(e, job, owner)) {
        throw e;
      }
      if (JobRecords.isLive(job)) {
        failJob(job, String.valueOf(e.getMessage()));
      } else {
        logFailedJob(job, name, owner, e);
        throw e;
      }
    }
  }

  /**
   * GrantEnforcer takes the operator or developer role of a submission as needed, so the job gets
   * one that {@code owner} has gained since the view's creation only if it is refused without.
   */
  private String submitWithLeastRoles(
      SubmitJobRequest request, UserIdentity owner, UserIdentity creator)
      throws InterruptedException {
    UserIdentity limitedOwner = Users.limitBuiltInRoles(owner, creator);
    try {
      return submitter.submitJob(request, limitedOwner);
    } catch (KeelsonException e) {
      if (e.getErrorCode() != ErrorCode.ACCESS_DENIED || limitedOwner.equals(owner)) {
        throw e;
      }
      return submitter.submitJob(request, owner);
    }
  }

  private boolean isCurrent(CatalogEntry view) {
    return !isBeingFilled(view)
        && context
            .state()
            .getCatalog()
            .getSnapshot()
            .findEntry(TableName.ofEntry(view))
            .filter(entry -> entry.getTableId() == view.getTableId())
            .isPresent();
  }

  /** A refusal that other jobs can cause is permanent once it has been repeated. */
  private boolean isPermanent(RuntimeException refusal, JobRecord job, UserIdentity owner) {
    boolean isRepeatable;
    if (refusal instanceof KeelsonException error) {
      ErrorCode code = error.getErrorCode();
      if (code.getCategory() == ErrorCode.Category.REQUEST
          || (code == ErrorCode.ACCESS_DENIED && Users.isRestricted(owner))) {
        return true;
      }
      isRepeatable =
          code.getCategory() == ErrorCode.Category.DATA
              || code == ErrorCode.CORRUPT_DATA
              || code == ErrorCode.INTERNAL_ERROR;
    } else {
      Reason reason = ((RequestRefusedException) refusal).getReason();
      isRepeatable = reason == Reason.INVALID_REQUEST || reason == Reason.INVALID_STATE;
    }
    return isRepeatable
        && refusalCountsByJobId.merge(job.getJobId(), 1, Integer::sum) >= MAX_REFUSAL_COUNT;
  }

  /** Adds a job that has only the view's name and {@code refusal}, unless the history has it. */
  private void logFailedJob(
      JobRecord predecessor, TableName name, UserIdentity owner, RuntimeException refusal) {
    String requestId = ViewRequests.formatFailureId(predecessor);
    if (context.state().getJobs().findJobByRequestId(requestId).isPresent()) {
      return;
    }
    Submission.Builder submission =
        StoredJob.createSubmission()
            .setRequestId(requestId)
            .setName(name.toString())
            .setHasNoFiles(true)
            .setImmediateFailure(
                FailureCodec.createFailure(
                    refusal instanceof KeelsonException error
                        ? error.getErrorCode()
                        : ErrorCode.INCOMPATIBLE_STATE,
                    "The materialized view is not maintained, because no job can follow job %s: %s"
                        .formatted(predecessor.getJobId(), refusal.getMessage())));
    if (!owner.equals(Users.UNNAMED)) {
      submission.setUser(owner.toBuilder().clearRoleNames());
    }
    String jobId = context.jobIds().reserveId(Instant.now());
    try {
      context.log().appendRecord(LogRecord.newBuilder().setJobId(jobId).setSubmission(submission));
    } finally {
      context.jobIds().releaseId(jobId);
    }
  }

  private void failJob(JobRecord job, String cause) {
    context
        .log()
        .appendJobEnd(
            job.getJobId(),
            JobEnd.newBuilder()
                .setOutcome(JobOutcome.FAILED)
                .setFailure(
                    FailureCodec.createFailure(
                        ErrorCode.INPUT_CHANGED,
                        "An input of the materialized view has changed in the catalog, and the view is not maintained until a REFRESH succeeds: "
                            + cause)));
  }
}
