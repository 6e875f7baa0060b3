package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import dev.keelson.protocol.control.Assignment;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Moves the attempts of a worker that is leaving or slow to the other workers. */
final class AttemptEvacuator {
  // The rest of the time until a drain's deadline is for copying the task's output.
  private static final double MAX_RUN_SHARE_OF_DRAIN = 0.75;

  private final WorkerPool workers;
  private final AttemptTracker attempts;

  AttemptEvacuator(WorkerPool workers, AttemptTracker attempts) {
    this.workers = workers;
    this.attempts = attempts;
  }

  void evacuateAttempts(long nowMillis) {
    for (ScheduledWorker worker : workers.getWorkers()) {
      if (worker.isAlive()
          && (worker.status.isLeaving() || worker.status.isSlow())
          && !worker.attempts.isEmpty()) {
        cancelWaitingAttempts(worker);
        for (Attempt attempt : worker.slotAttempts) {
          if (!attempt.isSlow && (worker.status.isSlow() || !canFinishInTime(attempt, nowMillis))) {
            AttemptMonitor.requestUrgentBackup(attempt);
          }
        }
      }
    }
  }

  /**
   * Keeps the uploads, and the tasks that have probably started. Workers do not report starts, but
   * begin each job's tasks by priority and then in the order of their assignment.
   */
  private void cancelWaitingAttempts(ScheduledWorker worker) {
    Multiset<ScheduledJob> startedCounts = HashMultiset.create();
    List<Attempt> queue = new ArrayList<>(worker.attempts.values());
    queue.sort(
        Comparator.comparing((Attempt attempt) -> attempt.startMillis == Attempt.NEVER)
            .thenComparingInt(attempt -> attempt.priority));
    for (Attempt attempt : queue) {
      ScheduledJob job = attempt.task.stage.job;
      boolean hasStarted =
          worker.slotAttempts.contains(attempt)
              && startedCounts.add(job, 1) < worker.getSlotCount();
      if (!hasStarted && !attempt.isUploading() && attempt.kind != Assignment.Kind.UPLOAD) {
        attempts.cancelAttempt(attempt);
        job.isLineageStale = true;
      }
    }
  }

  private static boolean canFinishInTime(Attempt attempt, long nowMillis) {
    double runSeconds =
        attempt.startMillis == Attempt.NEVER ? 0 : (nowMillis - attempt.startMillis) / 1e3;
    // A task that is overdue is assumed to need that much longer.
    double remainingSeconds = Math.abs(attempt.task.estimateRunSeconds() - runSeconds);
    return remainingSeconds
        <= MAX_RUN_SHARE_OF_DRAIN
            * ((double) attempt.worker.status.drainDeadlineMillis() - nowMillis)
            / 1e3;
  }
}
