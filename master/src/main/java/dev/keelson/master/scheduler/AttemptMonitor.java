package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;

/** Wakes blocked readers whose inputs are available again, and finds stragglers. */
final class AttemptMonitor {
  private static final double MIN_STRAGGLER_SECONDS = 3;
  private static final double STRAGGLER_FACTOR = 4;

  private final WorkerPool workers;
  private final AttemptTracker attempts;

  private final Outbox outbox;

  AttemptMonitor(WorkerPool workers, AttemptTracker attempts, Outbox outbox) {
    this.workers = workers;
    this.attempts = attempts;

    this.outbox = outbox;
  }

  /**
   * Makes blocked readers ask again once all their inputs are available. Waiting for that keeps the
   * messages and requests of a recovery independent of the number of recomputed maps.
   */
  void announceOutputs() {
    Set<ScheduledStage> announcedStages = new HashSet<>();
    for (Attempt attempt : attempts.listBlockedAttempts()) {
      if (attempt.kind != Assignment.Kind.COMPUTE || attempt.task.findUnavailableInput() != null) {
        attempt.needsAnnouncement = true;
        continue;
      }
      if (attempt.needsAnnouncement) {
        attempt.needsAnnouncement = false;
        for (ScheduledStage producer : attempt.task.stage.getProducers()) {
          if (announcedStages.add(producer)) {
            producer.sourceRecipients.clear();
          }
        }
      }
      outbox.sendInputSources(attempt.task.stage, attempt.worker);
    }
  }

  /** Lets tasks that run much longer than their stage's others get one backup attempt. */
  void markStragglers(long nowMillis) {
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      Iterator<Attempt> queue = worker.slotAttempts.iterator();
      for (int slot = 0; slot < worker.getSlotCount() && queue.hasNext(); slot++) {
        Attempt attempt = queue.next();
        if (attempt.startMillis == Attempt.NEVER) {
          attempt.startMillis = nowMillis;
        } else if (isStraggler(attempt, (nowMillis - attempt.startMillis) / 1e3)) {
          attempt.isSlow = true;
          attempt.task.hasHadStraggler = true;
          attempt.task.stage.job.isLineageStale = true;
        }
      }
    }
  }

  private static boolean isStraggler(Attempt attempt, double elapsedSeconds) {
    ScheduledTask task = attempt.task;
    ScheduledStage stage = task.stage;
    return elapsedSeconds > MIN_STRAGGLER_SECONDS
        && !task.hasHadStraggler
        && task.failures == null
        && 2 * stage.statistics.getFinishedTaskCount() >= stage.tasks.length
        && elapsedSeconds
            > STRAGGLER_FACTOR
                * stage.getMeanTaskSeconds()
                * Math.max(1, stage.getRelativeSize(task));
  }
}
