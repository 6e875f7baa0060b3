package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.WorkerState;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;

/** Summarizes a job's state for its status. */
final class ProgressReporter {
  private static final int MAX_LISTED_WORKER_COUNT = 5;

  private final WorkerPool workers;
  private final Dispatcher dispatcher;

  ProgressReporter(WorkerPool workers, Dispatcher dispatcher) {
    this.workers = workers;
    this.dispatcher = dispatcher;
  }

  JobProgress createProgress(ScheduledJob job, long nowMillis) {
    BitSet finishedStageIds = findFinishedStages(job);
    List<JobProgress.StageProgress> stages = new ArrayList<>();
    double runningCost = 0;
    for (ScheduledStage stage : job.stages) {
      RunningTasks running = RunningTasks.measureStage(stage, nowMillis);
      stages.add(
          stage.statistics.createProgress(
              stage, finishedStageIds.get(stage.id), running.seconds()));
      runningCost +=
          stage.definition.getEstimatedCost()
              * running.finishedShare()
              / Math.max(1, stage.tasks.length);
    }
    double taskSeconds = stages.stream().mapToDouble(JobProgress.StageProgress::taskSeconds).sum();
    // A metric counter must not fall when a measured time replaces its estimate.
    job.reportedTaskSeconds = Math.max(job.isRemoved ? 0 : job.reportedTaskSeconds, taskSeconds);
    return new JobProgress(
        updateFraction(job, runningCost),
        job.reportedTaskSeconds,
        job.stages.stream().mapToDouble(stage -> stage.statistics.getRecomputationSeconds()).sum(),
        stages.stream().mapToInt(JobProgress.StageProgress::recomputedTaskCount).sum(),
        job.lostTaskMillis / 1e3,
        job.failedAttemptCount,
        job.backupAttemptCount,
        job.isRemoved ? List.of() : listWaitCauses(job),
        stages,
        job.isInherited);
  }

  /**
   * No worker reports the results of a released stage to a new leader. Such a stage has finished if
   * the log has its sink results, or if a stage that reads it has finished.
   */
  private static BitSet findFinishedStages(ScheduledJob job) {
    BitSet stageIds = new BitSet();
    for (ScheduledStage stage : job.stages.reversed()) {
      boolean hasAllSinkResults =
          stage.hasSinks && !stage.isDiscarded() && stage.missingSinkResultCount == 0;
      if (stage.tasks.length > 0
          && (stageIds.get(stage.id) || stage.isFinished() || hasAllSinkResults)) {
        stageIds.set(stage.id);
        stage.producerIds.forEach(stageIds::set);
      }
    }
    return stageIds;
  }

  private static double updateFraction(ScheduledJob job, double runningCost) {
    double runningFraction = runningCost > 0 ? runningCost / job.getEstimatedSeconds() : 0;
    job.reportedFraction =
        Math.max(
            job.reportedFraction, Math.min(1, job.estimateFinishedFraction() + runningFraction));
    return job.reportedFraction;
  }

  private List<String> listWaitCauses(ScheduledJob job) {
    List<String> causes = new ArrayList<>();
    if (job.isRecovered) {
      causes.add("Waiting for the workers to report their tasks to the new leader");
    }
    if (job.failureLog.countUnreportedAttempts() > 0) {
      causes.add(
          "%d tasks that ran alone after worker failures wait until their workers register with the new leader or time out"
              .formatted(job.failureLog.countUnreportedAttempts()));
    }
    if (workers.getSlotCount() == 0) {
      causes.add("No worker is available");
    }
    Set<String> suspectIds = new TreeSet<>();
    for (ScheduledWorker worker : workers.getWorkers()) {
      if (worker.status.getState() == WorkerState.SUSPECT && hasDataOn(job, worker)) {
        suspectIds.add(worker.status.getWorkerId());
      } else if (worker.isAlive()
          && worker.status.isExcluded()
          && causes.size() < MAX_LISTED_WORKER_COUNT) {
        causes.add(
            "Worker %s is excluded: %s"
                .formatted(
                    worker.status.getWorkerId(), worker.status.exclusion().orElseThrow().reason()));
      }
    }
    workers.getWorkers().stream()
        .flatMap(worker -> describeIsolation(job, worker).stream())
        .limit(MAX_LISTED_WORKER_COUNT)
        .forEach(causes::add);
    if (!suspectIds.isEmpty()) {
      causes.add(
          "%d suspect workers hold tasks or outputs of the job: %s"
              .formatted(
                  suspectIds.size(),
                  suspectIds.stream()
                      .limit(MAX_LISTED_WORKER_COUNT)
                      .collect(Collectors.joining(", "))));
    }
    for (ScheduledStage stage : job.stages) {
      if (stage.hasDivergentRerun
          && stage.outputs.countSuspectSources() > 0
          && stage.outstandingTaskCount > 0) {
        causes.add(
            "Stage %d gives other rows in each run, so the job waits until the suspect workers with its outputs are back or LOST"
                .formatted(stage.id));
      } else if (stage.hasReruns()) {
        causes.add(
            "Recovering %d outputs of stage %d%s"
                .formatted(
                    stage.outstandingTaskCount,
                    stage.id,
                    dispatcher.isRecoveryThrottled(job) ? "; the recovery budget is in use" : ""));
      }
    }
    int otherAttemptCount =
        workers.getWorkers().stream().mapToInt(worker -> worker.slotAttempts.size()).sum()
            - job.slotAttemptCount;
    if (job.readyTasks.hasFirstRuns() && dispatcher.isAtGroupLimit(job)) {
      causes.add(
          "The job's group uses the %d%% of the slots that the master option %s allows"
              .formatted(job.group.maxPercent(), job.group.getOptionKey("max-percent")));
    } else if (job.readyTasks.hasFirstRuns() && otherAttemptCount > 0) {
      causes.add(
          "Other jobs have %d tasks on the cluster's %d slots; this job's share follows job.weight, which is %d"
              .formatted(otherAttemptCount, workers.getSlotCount(), job.options.weight()));
    }
    job.delayedTasks.stream()
        .findFirst()
        .ifPresent(task -> causes.add("Retrying: " + task.getOrCreateFailures().lastMessage));
    return causes;
  }

  private static Optional<String> describeIsolation(ScheduledJob job, ScheduledWorker worker) {
    return Optional.ofNullable(worker.isolatedTask)
        .filter(task -> task.stage.job.equals(job))
        .map(
            task ->
                "Worker %s is reserved for %s, which runs alone because its earlier workers failed"
                    .formatted(worker.status.getWorkerId(), task.describeTask()));
  }

  private static boolean hasDataOn(ScheduledJob job, ScheduledWorker worker) {
    return job.stages.stream().anyMatch(stage -> stage.involvedWorkers.get(worker.index));
  }
}
