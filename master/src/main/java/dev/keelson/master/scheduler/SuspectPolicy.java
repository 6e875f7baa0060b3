package dev.keelson.master.scheduler;

import java.util.Arrays;

/**
 * Decides whether a job waits for its suspect workers instead of recomputing their outputs. While
 * it has other tasks for all slots, waiting costs no time even if the workers never return. See
 * journal/schedule-estimates.md.
 */
final class SuspectPolicy {
  private SuspectPolicy() {}

  /** Starts the wait at the first suspect worker. It must precede each pass of {@link Lineage}. */
  static void updateSuspects(ScheduledJob job, WorkerPool workers) {
    boolean hasSuspects = countSuspectWorkers(workers) > 0;
    job.awaitsSuspectWorkers =  hasSuspects && (job.awaitsSuspectWorkers || !job.hasSuspectWorkers);
    job.hasSuspectWorkers = hasSuspects;
  }

  /** Ends the wait once it would delay the job. It does not start again while any worker is suspect. */
  static void updateWait(ScheduledJob job, WorkerPool workers) {
    if (job.awaitsSuspectWorkers && !job.isLineageStale && !isWorthWaiting(job, workers)) {
      job.awaitsSuspectWorkers = false;
      job.isLineageStale = true;
    }
  }

  private static boolean isWorthWaiting(ScheduledJob job, WorkerPool workers) {
    RecoveryCosts costs = new RecoveryCosts(job, workers);
    double serialSeconds = 0;
    double lineageSeconds = 0;
    for (ScheduledStage stage : job.stages) {
      if (stage.outstandingTaskCount == 0 || stage.outputs.countSuspectSources() == 0) {
        continue;
      }
      // The reruns of lost outputs need those of the suspect workers.
      if (stage.isFinished() && Arrays.stream(stage.tasks).anyMatch(ScheduledTask::needsAttempt)) {
        return false;
      }
      serialSeconds = Math.max(serialSeconds, costs.getWallSeconds(stage));
      lineageSeconds = Math.max(lineageSeconds, costs.getLineageSeconds(stage));
    }
    double suspectCount = countSuspectWorkers(workers);
    double rerunSeconds = lineageSeconds * suspectCount / (suspectCount + workers.getUsableWorkers().size());
    // The slots that a recovery leaves idle between its stages need this much other work.
    double serialTaskSeconds = serialSeconds * workers.getSlotCount();
    return serialSeconds == 0
        || (rerunSeconds > serialTaskSeconds && ( job.readyTasks.hasFirstRuns()));
  }

  private static long countSuspectWorkers(WorkerPool workers) {
    return workers.getWorkers().stream()
        .filter(worker -> !worker.isAlive() && !worker.status.isLost())
        .count();
  }
}
