package dev.keelson.master.scheduler;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Limits the reruns and backups of all jobs while another job waits for slots. An instance serves
 * one pass of the dispatcher. The limit is a fixed rule, because it must hold when estimates are
 * wrong.
 */
final class RecoveryBudget {
  private static final double RECOVERY_SLOT_SHARE = 0.25;

  private final Collection<ScheduledJob> jobs;
  private final WorkerPool workers;
  private final AttemptTracker attempts;
  // The jobs with first runs in the workers' queues; null until it is needed.
  private @Nullable Set<ScheduledJob> queuedJobs;
  private final Map<ScheduledJob, Boolean> hasSmallerRecoveryByJob = new HashMap<>();

  RecoveryBudget(Collection<ScheduledJob> jobs, WorkerPool workers, AttemptTracker attempts) {
    this.jobs = List.copyOf(jobs);
    this.workers = workers;
    this.attempts = attempts;
  }

  /** Returns whether the reruns of {@code job} must wait. */
  boolean isThrottled(ScheduledJob job) {
    if (jobs.size() < 2 || attempts.getRecoveryAttemptCount() < getMaxAttemptCount()) {
      return false;
    }
    if (queuedJobs == null) {
      queuedJobs = findQueuedJobs();
    }
    for (ScheduledJob other : jobs) {
      if (!other.equals(job) && (hasReadyFirstRuns(other) || queuedJobs.contains(other))) {
        return true;
      }
    }
    return job.recoveryAttemptCount >= getMaxAttemptCount()
        && hasSmallerRecoveryByJob.computeIfAbsent(job, this::hasSmallerRecovery);
  }

  private double getMaxAttemptCount() {
    return Math.max(1, RECOVERY_SLOT_SHARE * workers.getSlotCount());
  }

  private static boolean hasReadyFirstRuns(ScheduledJob job) {
    return job.readyTasks.hasFirstRuns() && !FailurePolicy.hasPostponedFailure(job);
  }

  /**
   * Returns whether the first runs of another job wait only for a few reruns. The loss that starts
   * a recovery also stalls such a job, and it needs its slots again before the reruns of {@code
   * job} would return them. The comparison is strict, so two jobs never throttle each other.
   */
  private boolean hasSmallerRecovery(ScheduledJob job) {
    double rerunLimit = Math.min(countReruns(job) - 1, getMaxAttemptCount());
    for (ScheduledJob other : jobs) {
      int rerunCount = countReruns(other);
      // Readers stay blocked for one round trip after the last rerun.
      boolean isStalled = rerunCount > 0 || other.blockedAttemptCount > 0;
      if (isStalled && rerunCount <= rerunLimit && hasUnfinishedStage(other)) {
        return true;
      }
    }
    return false;
  }

  private static int countReruns(ScheduledJob job) {
    return job.stages.stream()
        .filter(ScheduledStage::isFinished)
        .mapToInt(stage -> stage.outstandingTaskCount - stage.uploads.getCount())
        .sum();
  }

  private boolean hasUnfinishedStage(ScheduledJob job) {
    return job.stages.stream()
        .anyMatch(
            stage ->
                stage.outstandingTaskCount > 0
                    && !stage.isFinished()
                    && !stage.isTiny(workers.getSlotCount()));
  }

  private Set<ScheduledJob> findQueuedJobs() {
    return workers.getUsableWorkers().stream()
        .flatMap(worker -> worker.slotAttempts.stream().skip(worker.getSlotCount()))
        .filter(attempt -> attempt.reason == AttemptReason.FIRST_RUN)
        .map(attempt -> attempt.task.stage)
        .filter(stage -> !stage.isTiny(workers.getSlotCount()))
        .map(stage -> stage.job)
        .collect(Collectors.toSet());
  }
}
