package dev.keelson.master.scheduler;

import dev.keelson.master.admission.ResourceGroup;
import dev.keelson.protocol.control.ChosenOutputs;
import dev.keelson.protocol.control.StageKey;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.JobSettings;
import dev.keelson.protocol.plan.PlanStep;
import dev.keelson.protocol.plan.Stage;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The scheduler's state of one batch job. */
final class ScheduledJob {
  final String id;
  final JobSettings settings;
  final SchedulingOptions options;
  final ResourceGroup group;
  final long startMillis;
  // Indexed by stage id, which is a topological order.
  final List<ScheduledStage> stages = new ArrayList<>();
  final ReadyTasks readyTasks = new ReadyTasks();
  // The time for which a byte occupies a worker that sends a task's input to another one. A high
  // cost prevents the transfers that would measure it again, so each job measures its own.
  final CostEstimate sendCost = new CostEstimate(10e-9, 50e-9);
  final FailureLog failureLog = new FailureLog();
  // Tasks that wait for the end of a retry delay.
  final Set<ScheduledTask> delayedTasks = new LinkedHashSet<>();
  // The busy workers that have finished a task since the last dispatch. Replacing those tasks in
  // place keeps the job's attempts evenly spread.
  final Deque<ScheduledWorker> vacatedWorkers = new ArrayDeque<>();
  // Digests that the next decision logs.
  final List<ChosenOutputs.Entry> proposedOutputs = new ArrayList<>();
  // Stages whose checkpoints the next decision makes garbage.
  final Set<StageKey> obsoleteCheckpoints = new LinkedHashSet<>();

  Set<Integer> retainedStageIds = Set.of();
  // See PlanStep.remaining_depths.
  Map<Integer, Integer> remainingDepths = Map.of();
  boolean isFullyPlanned;
  double remainingCost;
  // Whether the planner has something new to look at, and whether it is doing so.
  boolean needsPlanning = true;
  boolean isPlanning;
  boolean isChangingGenerations;
  int lastGeneration;
  // Whether the job waits for a plan step that replaces all its stages.
  boolean isRestarting;
  // The stages with lower ids precede the latest such step.
  int firstValidStageId;
  // The first stage of the run that this step discarded.
  private int firstDiscardedStageId;
  boolean isRemoved;

  // Whether an event may have changed which tasks are outstanding, other than by finishing one.
  boolean isLineageStale = true;
  // Whether the job waits until the workers have reported the tasks of earlier epochs.
  boolean isRecovered;
  // Whether an earlier leader may have run its tasks.
  boolean isInherited;
  int slotAttemptCount;
  // How many of them are not first runs.
  int recoveryAttemptCount;
  int blockedAttemptCount;
  long lastAssignmentMillis = Long.MIN_VALUE;
  int lostAttemptCount;
  int failedAttemptCount;
  long lostTaskMillis;
  double reportedTaskSeconds;
  int backupAttemptCount;
  double reportedFraction;
  @Nullable Failure failure;

  ScheduledJob(String id, JobSettings settings, ResourceGroup group, long startMillis) {
    this.group = group;
    this.startMillis = startMillis;
    this.id = id;
    this.settings = settings;
    this.options = SchedulingOptions.parseOptions(settings.getOptionsMap());
  }

  void addPlanStep(PlanStep step) {
    if (step.getRestartsJob()) {
      isRestarting = false;
      firstDiscardedStageId = firstValidStageId;
      firstValidStageId = stages.size();
      stages.forEach(stage -> stage.missingSinkResultCount = 0);
    }
    for (Stage stage : step.getStagesList()) {
      int discardedStageId = firstDiscardedStageId + stages.size() - firstValidStageId;
      stages.add(new ScheduledStage(this, stage, 0));
      if (discardedStageId < firstValidStageId) {
        failureLog.transferFailures(stages.get(discardedStageId), stages.getLast());
      }
    }
    retainedStageIds = new TreeSet<>(step.getRetainedStageIdsList());
    remainingDepths = step.getRemainingDepthsMap();
    isFullyPlanned = step.getIsLast();
    remainingCost = step.getRemainingCost();
    isLineageStale = true;
  }

  /** Returns the stage of {@code key}, unless a later generation or plan has replaced it. */
  @Nullable ScheduledStage findStage(StageKey key) {
    ScheduledStage stage = findStage(key.getStageId(), key.getGeneration());
    return stage != null && stage.key.getPlanningEpoch() == key.getPlanningEpoch() ? stage : null;
  }

  @Nullable ScheduledStage findStage(int stageId, int generation) {
    ScheduledStage stage = stageId < stages.size() ? stages.get(stageId) : null;
    return stage != null && stage.key.getGeneration() == generation ? stage : null;
  }

  boolean isRetained(ScheduledStage stage) {
    return !isFullyPlanned && retainedStageIds.contains(stage.id);
  }

  boolean areRetainedStagesFinished() {
    return retainedStageIds.stream().allMatch(stageId -> stages.get(stageId).isFinished());
  }

  /** Returns the planner's estimate of the whole job's task time. */
  double getEstimatedSeconds() {
    return remainingCost
        + stages.stream().mapToDouble(stage -> stage.definition.getEstimatedCost()).sum();
  }

  /** Returns the finished share of {@link #getEstimatedSeconds}. */
  double estimateFinishedFraction() {
    double finishedCost = 0;
    for (ScheduledStage stage : stages) {
      double cost = stage.definition.getEstimatedCost();
      // After a failover, the tasks of a released stage are not known to have finished.
      boolean isReleased = !stage.mayBeNeeded && stage.missingSinkResultCount == 0;
      finishedCost +=
          isReleased
              ? cost
              : cost * stage.statistics.getFinishedTaskCount() / Math.max(1, stage.tasks.length);
    }
    return isComplete() ? 1 : finishedCost == 0 ? 0 : finishedCost / getEstimatedSeconds();
  }

  /** Estimates the size of the job's outputs on the workers' disks. */
  long estimateStoredBytes() {
    return stages.stream()
        .mapToLong(
            stage ->
                stage.estimateOutputBytes(
                    stage.tasks.length - stage.outputs.countUnavailableOutputs()))
        .sum();
  }

  /** Estimates the size of the outputs that the planned stages have yet to write. */
  long estimateUnwrittenBytes() {
    return stages.stream()
        .mapToLong(stage -> stage.estimateOutputBytes(stage.outstandingTaskCount))
        .sum();
  }

  boolean canPlan() {
    return !isPlanning && (!isFullyPlanned || isRestarting);
  }

  boolean isComplete() {
    return isFullyPlanned
        && !isChangingGenerations
        && !isRestarting
        && stages.stream().allMatch(stage -> stage.missingSinkResultCount == 0);
  }

  /** Marks the job as failed. The first cause is the one reported. */
  void failJob(Failure cause) {
    if (failure == null) {
      failure = cause;
    }
  }
}
