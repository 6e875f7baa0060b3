package dev.keelson.master.migration.stream;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.columnar.KeelsonException;
import dev.keelson.master.stream.resume.IncompatibleResumeException;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumeCompatibility;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.master.stream.resume.StateTransfer;
import dev.keelson.master.stream.resume.StatefulOperator;
import dev.keelson.master.stream.resume.SuccessorPlanner;
import dev.keelson.planner.SqlException;
import dev.keelson.planner.logical.PlanningRules;
import dev.keelson.planner.migration.FirstReleaseFunctions;
import dev.keelson.planner.migration.MeaningChanges;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.JobRecord;
import dev.keelson.protocol.log.Submission;
import dev.keelson.protocol.plan.JobPlan;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.ResumeOptions;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * The plan with which a script continues a job of any release. It follows the current rules unless
 * the stored state only fits those of an earlier SQL version.
 *
 * @param stored the predecessor as its release has stored it
 * @param predecessor {@code stored} with a converted or reconstructed plan
 * @param findings what the planning has shown besides the table of changes
 */
public record PlannedResume(
    JobPlan plan,
    int sqlVersion,
    Predecessor stored,
    Predecessor predecessor,
    Set<Finding> findings) {
  /** A circumstance that the user must accept, or that decides which kernels the job keeps. */
  public enum Finding {
    /** The operator ids do not prove that the reconstructed plan equals the lost one. */
    UNVERIFIED_PLAN,
    /** The user takes the new plan of an unchanged script, although its conditions differ. */
    REPLANNED_CONDITIONS,
    /** The job keeps an earlier plan only because the conditions of the new one differ. */
    KEPT_CONDITIONS,
    /** Only an earlier release accepts the script. */
    REFUSED_SCRIPT
  }

  public static PlannedResume planResume(Predecessor stored, SuccessorPlanner planner)
      throws InterruptedException, IncompatibleResumeException {
    int storedVersion = StoredStreams.getSqlVersion(stored.job().getSubmission());
    PlanningRules rules = PlanningRules.createForVersion(storedVersion);
    Set<Finding> findings = EnumSet.noneOf(Finding.class);
    Predecessor predecessor = convertPlan(stored);
    if (stored.checkpoint().getCheckpointId() != 0 && stored.findDescription().isEmpty()) {
      JobPlan former = planner.planScript(rules);
      predecessor = OperatorIdMatcher.reconstructPlan(former, stored);
      List<String> storedIds = StatefulOperator.listIds(stored.checkpoint());
      if (!storedIds.isEmpty()
          && !(stored.isScriptUnchanged()
              && storedIds.containsAll(StatefulOperator.listIds(former.getStream())))) {
        findings.add(Finding.UNVERIFIED_PLAN);
      }
    }
    try {
      JobPlan plan = planner.planScript(PlanningRules.CURRENT);
      if (ResumedStream.canRunOwnPlan(plan, predecessor)) {
        return new PlannedResume(plan, SqlVersions.CURRENT, stored, predecessor, findings);
      }
      if (differsOnlyInConditions(plan, predecessor)) {
        if (ResumeOptions.ACCEPT_CHANGES
            .getValue(plan.getSettings())
            .contains(ResumeChanges.REPLANNED_CONDITIONS)) {
          findings.add(Finding.REPLANNED_CONDITIONS);
          return new PlannedResume(
              plan, SqlVersions.CURRENT, stored, predecessor.markEdited(), findings);
        }
        findings.add(Finding.KEPT_CONDITIONS);
      }
    } catch (KeelsonException e) {
      rules = findRulesAfterRefusal(e, rules, predecessor);
      findings.add(Finding.REFUSED_SCRIPT);
    }
    return new PlannedResume(
        planner.planSuccessor(rules, predecessor), storedVersion, stored, predecessor, findings);
  }

  /**
   * Returns the rules for a script that this release refuses with {@code error}. Throws that error
   * if an edit can correct the script without losing state.
   */
  private static PlanningRules findRulesAfterRefusal(
      KeelsonException error, PlanningRules storedRules, Predecessor predecessor) {
    if (!(error instanceof SqlException)
        && error.getErrorCode().getCategory() != ErrorCode.Category.REQUEST) {
      throw error;
    }
    Optional<Release> stateRelease =
        predecessor
            .plan()
            .flatMap(
                plan ->
                    MeaningChanges.findReleaseOfStoredResults(
                        new StoredJob(
                            predecessor.job().getSubmission(),
                            plan,
                            predecessor.checkpoint(),
                            true)));
    if (!storedRules.equals(PlanningRules.CURRENT)
        && (predecessor.isScriptUnchanged() || stateRelease.isPresent())) {
      return storedRules;
    }
    return new PlanningRules(storedRules.sqlVersion(), stateRelease.orElseThrow(() -> error));
  }

  /**
   * Returns this resume for a later {@code checkpoint} of the predecessor, whose record is now
   * {@code job}.
   */
  public PlannedResume withCheckpoint(JobRecord job, StreamCheckpoint checkpoint) {
    return new PlannedResume(
        plan,
        sqlVersion,
        stored.withCheckpoint(job, checkpoint),
        predecessor.withCheckpoint(job, checkpoint),
        findings);
  }

  private static boolean differsOnlyInConditions(JobPlan plan, Predecessor predecessor) {
    return predecessor.isScriptUnchanged()
        && ResumeCompatibility.isCompatible(plan.getStream(), predecessor, true)
        && !ResumeCompatibility.isCompatible(plan.getStream(), predecessor, false);
  }

  private static Predecessor convertPlan(Predecessor stored) {
    return stored.withPlan(
        stored
            .plan()
            .map(
                plan ->
                    plan.toBuilder()
                        .setStream(FirstReleaseFunctions.convertPlan(plan.getStream()))
                        .build()));
  }

  /**
   * Returns what the new job runs, and records in {@code submission} which former results it keeps.
   *
   * @param tableOwner the last job of the chain whose retained tables match the checkpoint
   * @throws KeelsonException if the user has not accepted a change
   */
  public ResumedStream resumeJob(
      Predecessor tableOwner, Submission.Builder submission, Optional<StateTransfer> transfer)
      throws IncompatibleResumeException {
    JobPlan.Builder job = plan.toBuilder();
    if (findings.contains(Finding.REPLANNED_CONDITIONS)) {
      job.getSettingsBuilder().putOptions(ResumeOptions.ALLOW_STALE_ROWS.key(), "true");
    }
    ResumedStream resumed =
        ResumedStream.resumeJob(
            job.build(),
            predecessor,
            tableOwner.job().equals(stored.job()) ? predecessor : convertPlan(tableOwner),
            transfer);
    ResumeChanges changes = new ResumeChanges(this, resumed.plan());
    List<String> warnings = changes.requireAcceptance();
    submission.setSqlVersion(sqlVersion).addAllSuppressedChangeIds(changes.getSuppressedIds());
    return new ResumedStream(
        resumed.plan(), StoredStreams.upgradeResumedCheckpoint(resumed, stored), warnings);
  }
}
