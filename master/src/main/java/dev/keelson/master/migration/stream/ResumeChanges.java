package dev.keelson.master.migration.stream;

import dev.keelson.master.migration.stream.PlannedResume.Finding;
import dev.keelson.master.stream.resume.Predecessor;
import dev.keelson.master.stream.resume.ResumedStream;
import dev.keelson.planner.logical.Nodes;
import dev.keelson.planner.migration.MeaningChange;
import dev.keelson.planner.migration.MeaningChanges;
import dev.keelson.planner.migration.StateDependence;
import dev.keelson.planner.migration.StoredJob;
import dev.keelson.planner.state.StateDescriber;
import dev.keelson.protocol.plan.StateDescription;
import dev.keelson.protocol.plan.StreamPlan;
import dev.keelson.spi.function.Release;
import dev.keelson.spi.function.SqlVersions;
import dev.keelson.spi.option.ResumeOptions;
import dev.keelson.spi.option.ResumeOptions.ReloadMode;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/**
 * Collects the changes of one resume: the matching entries of {@link MeaningChanges}, and what only
 * a comparison of the stored plan with the new one shows.
 */
final class ResumeChanges {
  static final String REPLANNED_CONDITIONS = "replanned-conditions";

  private final PlannedResume resume;
  private final Predecessor predecessor;
  private final StreamPlan runningPlan;
  private final StoredJob stored;
  private final boolean isUpgrade;
  private final boolean runsEarlierPlan;
  private final ChangeReport report;
  private final Set<String> suppressedIds = new LinkedHashSet<>();
  private final List<String> warnings = new ArrayList<>();

  /**
   * {@code runningPlan} is the new plan of {@code resume}, or the predecessor's if that is kept.
   */
  ResumeChanges(PlannedResume resume, StreamPlan runningPlan) {
    this.resume = resume;
    this.predecessor = resume.predecessor();
    this.runningPlan = runningPlan;
    this.stored =
        new StoredJob(
            predecessor.job().getSubmission(),
            resume.stored().plan().or(predecessor::plan).orElse(resume.plan()),
            predecessor.checkpoint(),
            true);
    this.isUpgrade = stored.getRelease() != Release.CURRENT;
    this.runsEarlierPlan =
        resume.sqlVersion() != SqlVersions.CURRENT
            || ResumedStream.keepsPreviousPlan(resume.plan(), predecessor);
    this.report = new ChangeReport(predecessor.job(), stored.getRelease());
    addMeaningChanges();
    addPlanChanges();
    addUnrecordedTables();
  }

  /** Returns the ids of the changes whose former results the job keeps. */
  Set<String> getSuppressedIds() {
    return suppressedIds;
  }

  /**
   * Throws unless the user has accepted all changes, and returns the warnings for the job's log.
   */
  List<String> requireAcceptance() {
    // A job without a checkpoint has neither state nor output.
    if (predecessor.checkpoint().getCheckpointId() == 0) {
      return warnings;
    }
    report.requireAcceptance(ResumeOptions.ACCEPT_CHANGES.getValue(resume.plan().getSettings()));
    return Nodes.concatenate(report.formatLogEntries(), warnings);
  }

  private void addMeaningChanges() {
    for (MeaningChange change :
        MeaningChanges.getChanges(stored.submission().getSuppressedChangeIdsList())) {
      if (suppressIfNeeded(change)) {
        warnings.add(
            "The job's state depends on the results from before the change %s, so the job keeps them"
                .formatted(change.id()));
      }
    }
    for (MeaningChange change : MeaningChanges.findChanges(stored, runningPlan)) {
      report.addChange(change, suppressIfNeeded(change));
    }
  }

  private boolean suppressIfNeeded(MeaningChange change) {
    // The current kernel may be what refuses the script.
    boolean isNeeded =
        resume.findings().contains(Finding.REFUSED_SCRIPT)
            ? MeaningChanges.hasAffectedCall(runningPlan, change)
            : predecessor.checkpoint().getCheckpointId() != 0
                && StateDependence.needsFormerResults(runningPlan, change);
    if (isNeeded) {
      suppressedIds.add(change.id());
    }
    return isNeeded;
  }

  private void addPlanChanges() {
    if (resume.findings().contains(Finding.UNVERIFIED_PLAN)) {
      report.addChange(
          "unverified-plan",
          "The job's plan was discarded by f316c2a or is stored under another encryption.key, and its checkpoint does not prove that the script computes the same state. Compare the sinks with a batch run afterwards");
    }
    if (runsEarlierPlan) {
      addEarlierPlan();
    } else if (resume.findings().contains(Finding.REPLANNED_CONDITIONS)) {
      report.addChange(
          REPLANNED_CONDITIONS,
          "A condition on updated rows has another plan. If its results differ, a sink row that fails it keeps its last value");
    } else if (isUpgrade && predecessor.isScriptUnchanged() && hasOtherOutputs()) {
      report.addChange(
          "replanned-expressions",
          "This release translates a filter or an output column of the script to other expressions or constants, so later rows can have other values");
    }
  }

  private void addEarlierPlan() {
    String description =
        "The job keeps the expressions and column types of job %s, from which its state was computed. A new job or a batch query with this script can give other results"
            .formatted(predecessor.job().getJobId());
    if (resume.findings().contains(Finding.KEPT_CONDITIONS)) {
      description +=
          ". Only a condition on updated rows prevents the new plan; if its results are the same, accept %s instead"
              .formatted(REPLANNED_CONDITIONS);
    }
    if (precedesFifthRelease() || !predecessor.isScriptUnchanged()) {
      report.addChange("earlier-plan", description);
    } else {
      warnings.add(description);
    }
  }

  /** f8fc715c has already required the acceptance of an earlier plan and of unrecorded tables. */
  private boolean precedesFifthRelease() {
    return stored.getRelease().isBefore(Release.FIFTH);
  }

  private boolean hasOtherOutputs() {
    return predecessor.findDescription().stream()
        .anyMatch(
            previous ->
                !previous
                    .getSinkDigestsMap()
                    .equals(StateDescriber.describePlan(runningPlan).getSinkDigestsMap()));
  }

  private void addUnrecordedTables() {
    ReloadMode reloadMode = ResumedStream.getReloadMode(resume.plan());
    if (reloadMode == ReloadMode.UNCHANGED
        || !(precedesFifthRelease() || predecessor.isPlanReconstructed())) {
      return;
    }
    StateDescription description = StateDescriber.describePlan(runningPlan);
    Set<String> tableNames = new TreeSet<>(description.getRetractionTableNamesList());
    if (reloadMode == ReloadMode.FALSE) {
      tableNames.addAll(description.getFilteringTableNamesList());
    }
    tableNames.removeIf(name -> !predecessor.hasLostCopy(name));
    if (reloadMode == ReloadMode.FALSE) {
      tableNames.addAll(ResumedStream.listUnverifiableTables(runningPlan, predecessor));
    }
    if (!tableNames.isEmpty()) {
      report.addChange(
          "unrecorded-table-rows",
          "The job reads the tables %s again, because the earlier release kept neither their rows nor a checksum. If a row has changed or been deleted since, the sinks can keep outdated rows and totals"
              .formatted(tableNames));
    }
  }
}
