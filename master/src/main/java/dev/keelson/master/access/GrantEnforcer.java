package dev.keelson.master.access;

import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.client.UserIdentity;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Fails the stream jobs whose users have lost a privilege or a role that they need, because such a
 * job would otherwise use it indefinitely. One thread calls it.
 */
public final class GrantEnforcer {
  private static final String CONTINUE_ACTION = "continue this job";

  private final LeaderContext context;
  private CatalogSnapshot checkedCatalog = CatalogSnapshot.EMPTY;
  private Map<String, UserIdentity> checkedUsersByJobId = Map.of();

  public GrantEnforcer(LeaderContext context) {
    this.context = context;
  }

  public void failUnauthorizedJobs() {
    List<JobRecord> jobs =
        context.state().getJobs().listUnfinishedJobs().stream()
            .filter(
                job ->
                    JobRecords.isLive(job)
                        && JobRecords.isStream(job)
                        && job.getSubmission().hasUser())
            .toList();
    // It is read after the jobs, so it is not older than their submissions.
    CatalogSnapshot catalog = context.state().getCatalog().getSnapshot();
    Map<String, UserIdentity> usersByJobId = new HashMap<>();
    for (JobRecord job : jobs) {
      UserIdentity user = getCurrentUser(job);
      usersByJobId.put(job.getJobId(), user);
      try {
        if (!catalog.equals(checkedCatalog)
            || !Objects.equals(user, checkedUsersByJobId.get(job.getJobId()))) {
          checkJob(job.getSubmission(), user, catalog);
        }
      } catch (KeelsonException e) {
        context
            .log()
            .appendJobEnd(
                job.getJobId(),
                JobEnd.newBuilder()
                    .setOutcome(JobOutcome.FAILED)
                    .setFailure(FailureCodec.createFailure(e.getErrorCode(), e.getMessage())));
      }
    }
    checkedCatalog = catalog;
    checkedUsersByJobId = usersByJobId;
  }

  private UserIdentity getCurrentUser(JobRecord job) {
    return context
        .state()
        .getUsers()
        .findLatestToken(JobRecords.getUserName(job))
        .filter(token -> replacesRoles(token, job))
        .orElse(job.getSubmission().getUser());
  }

  private static boolean replacesRoles(UserIdentity token, JobRecord job) {
    Submission submission = job.getSubmission();
    // The leader submits the job that maintains a view, so it has no token of its own.
    if (submission.getViewJob().hasFreshnessMillis()) {
      return TokenRecorder.replacesOwnerRoles(token, submission.getUser());
    }
    // A REFRESH has replaced the maintenance, so a token that precedes it must not fail it.
    return TokenRecorder.isLaterTokenOfUser(token, job)
        && (!submission.hasViewJob() || token.getIssueTimeMillis() > job.getSubmitTimeMillis());
  }

  private static void checkJob(Submission submission, UserIdentity user, CatalogSnapshot catalog) {
    UserIdentity submitter = submission.getUser();
    try {
      // A submission does not record what these two roles have allowed.
      if (!Users.isRestricted(submitter)) {
        Users.checkUnrestricted(user, CONTINUE_ACTION);
      }
      if (Users.canDeclareResources(submitter) && !Users.canDeclareResources(user)) {
        throw Users.createRoleError(user, Users.DEVELOPER_ROLE, CONTINUE_ACTION);
      }
      if (Caller.createForUser(user).role().compareTo(Role.SUBMITTER) < 0) {
        throw Users.createRoleError(user, Users.SUBMITTER_ROLE, CONTINUE_ACTION);
      }
      JobPrivileges.checkPrivileges(submission.toBuilder().setUser(user).build(), catalog);
    } catch (KeelsonException e) {
      List<String> lostRoleNames =
          submitter.getRoleNamesList().stream()
              .filter(name -> !user.getRoleNamesList().contains(name))
              .toList();
      throw lostRoleNames.isEmpty()
          ? e
          : new KeelsonException(
              e.getErrorCode(),
              "%s. The user's latest token lacks the roles %s; if tokens may omit roles that a user has, set the master option jwt.partial-roles"
                  .formatted(e.getMessage(), lostRoleNames),
              e);
    }
  }
}
