package dev.keelson.master.catalog;

import dev.keelson.api.client.JobState;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.raft.LeadershipLostException;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogEntries;
import dev.keelson.planner.catalog.TableName;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.LogRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.ViewJob;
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
 * </ul>
 */
public final class ViewMaintainer {
  private static final Logger logger = LoggerFactory.getLogger(ViewMaintainer.class);
  private static final long RETRY_DELAY_MILLIS = 5000;

  /** Submits a job and returns its id. A repeated request id gives the same job. Blocks. */
  public interface Submitter {
    String submitJob(SubmitJobRequest request, UserIdentity user) throws InterruptedException;
  }

  private final LeaderContext context;
  private final Submitter submitter;
  private final Executor executor;
  private final Set<String> busyJobIds = ConcurrentHashMap.newKeySet();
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
      } else if (JobRecords.getState(job) == JobState.SUCCEEDED) {
        if (CatalogEntries.readPublicDefinition(view).getView().hasFreshnessMillis()) {
          startRefresh(job, view, ViewRequests.formatContinuationId(job), nowMillis);
        }
      } else if (JobRecords.isLive(job)
          && submission.getViewJob().hasFreshnessMillis()
          && !new CatalogAdmission(context).hasUnchangedDependencies(submission)) {
        startRefresh(job, view, ViewRequests.ID_PREFIX + "change-" + job.getJobId(), nowMillis);
      }
    }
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
    if (attemptMillisByRequestId.containsKey(requestId) || !busyJobIds.add(job.getJobId())) {
      return;
    }
    attemptMillisByRequestId.put(requestId, nowMillis);
    executor.execute(
        () -> {
          try {
            refreshView(
                job,
                ViewRequests.createRefresh(TableName.ofEntry(view), false).withRequestId(requestId),
                CatalogEntries.readPublicDefinition(view).getView().getOwner());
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

  /** The refresh runs as the view's {@code owner}, so it reads nothing that this user could not. */
  private void refreshView(JobRecord job, SubmitJobRequest request, UserIdentity owner)
      throws InterruptedException {
    try {
      context
          .state()
          .getJobs()
          .findJob(submitter.submitJob(request, owner))
          .filter(
              refresh ->
                  JobRecords.isFinished(refresh) && refresh.getOutcome() != JobOutcome.SUCCEEDED)
          .ifPresent(
              refresh ->
                  failJob(
                      job,
                      "job %s, which was to fill it again, is %s"
                          .formatted(refresh.getJobId(), refresh.getOutcome())));
    } catch (KeelsonException e) {
      boolean isPermanent =
          e.getErrorCode().getCategory() == ErrorCode.Category.REQUEST
              || (e.getErrorCode() == ErrorCode.ACCESS_DENIED && Users.isRestricted(owner));
      if (!JobRecords.isLive(job) || !isPermanent || isBeingReplaced(job)) {
        throw e;
      }
      failJob(job, String.valueOf(e.getMessage()));
    }
  }

  private boolean isBeingReplaced(JobRecord job) {
    ViewJob view = job.getSubmission().getViewJob();
    return context.state().getJobs().listViewJobs().stream()
        .map(other -> other.getSubmission().getViewJob())
        .anyMatch(
            other ->
                other.getTableId() != view.getTableId()
                    && other.getSchemaName().equals(view.getSchemaName())
                    && other.getTableName().equals(view.getTableName()));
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
