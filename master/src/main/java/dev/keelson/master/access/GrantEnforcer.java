package dev.keelson.master.access;

import com.google.common.collect.Lists;
import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.commit.LeaderContext;
import dev.keelson.master.state.JobRecords;
import dev.keelson.planner.access.Users;
import dev.keelson.planner.catalog.CatalogSnapshot;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.log.JobEnd;
import dev.keelson.protocol.log.JobOutcome;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.CatalogEntry;
import dev.keelson.protocol.plan.Privilege;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Fails the stream jobs whose users have lost a privilege that they need, because such a job would
 * otherwise use it indefinitely. One thread calls it.
 */
public final class GrantEnforcer {
  private final LeaderContext context;
  private CatalogSnapshot checkedCatalog = CatalogSnapshot.EMPTY;
  private Set<String> checkedJobIds = Set.of();

  public GrantEnforcer(LeaderContext context) {
    this.context = context;
  }

  public void failUnauthorizedJobs() {
    List<JobRecord> jobs =
        context.state().getJobs().listUnfinishedJobs().stream()
            .filter(
                job ->
                    JobRecords.isLive(job) && job.getSubmission().getRequiredPrivilegesCount() > 0)
            .toList();
    // It is read after the jobs, so it is not older than their submissions.
    CatalogSnapshot catalog = context.state().getCatalog().getSnapshot();
    for (JobRecord job : jobs) {
      try {
        if (!catalog.equals(checkedCatalog) || !checkedJobIds.contains(job.getJobId())) {
          checkPrivileges(job.getSubmission(), catalog);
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
    checkedJobIds = Set.copyOf(Lists.transform(jobs, JobRecord::getJobId));
  }

  private static void checkPrivileges(Submission submission, CatalogSnapshot catalog) {
    BiConsumer<String, Privilege> check =
        (schemaName, privilege) ->
            Users.checkPrivilege(
                submission.getUser(), schemaName, catalog.listGrants(schemaName), privilege);
    submission.getRequiredPrivilegesMap().forEach(check);
    Map<Long, Privilege> unchecked = new HashMap<>(submission.getPrivilegesByTableIdMap());
    // A RENAME may have moved a table to another schema.
    for (CatalogEntry entry : catalog.listEntries()) {
      if (unchecked.remove(entry.getTableId()) instanceof Privilege privilege) {
        check.accept(entry.getSchemaName(), privilege);
      }
    }
    // A view's table has no entry until it is filled, and ViewMaintainer handles its dropped
    // inputs.
    if (!unchecked.isEmpty() && !submission.hasViewJob()) {
      throw new KeelsonException(
          ErrorCode.ACCESS_DENIED,
          "A table of the job has been dropped, so no grant of user '%s' applies to it"
              .formatted(submission.getUser().getName()));
    }
  }
}
