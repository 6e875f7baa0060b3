package dev.keelson.master.scheduler;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import dev.keelson.protocol.control.Assignment;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.Set;

/** Wakes blocked readers whose inputs are available again, and finds stragglers. */
final class AttemptMonitor {
  private static final double MIN_STRAGGLER_SECONDS = 3;
  private static final double STRAGGLER_FACTOR = 4;
  // The limits while slots are idle, so that a backup delays no other task.
  private static final double MIN_EARLY_STRAGGLER_SECONDS = 1;
  private static final double EARLY_STRAGGLER_FACTOR = 1.5;
  // If more workers than this still wait for storage, the storage is slow, and not they.
  private static final double MAX_LATE_READER_SHARE = 0.02;
  private static final int MIN_LATE_READER_LIMIT = 2;
  // A small job does not wait until a silent worker is suspect, because a backup costs next to
  // nothing.
  private static final long SMALL_JOB_STRAGGLER_MILLIS = 200;
  private static final long SMALL_JOB_CHECK_INTERVAL_MILLIS = 25;
  private static final double MAX_SMALL_JOB_SECONDS = 0.2;
  private static final int MAX_SMALL_STAGE_TASK_COUNT = 8;

  private final WorkerPool workers;
  private final AttemptTracker attempts;

  private final Outbox outbox;
  private long nextSmallJobCheckMillis = Long.MIN_VALUE;

  AttemptMonitor(WorkerPool workers, AttemptTracker attempts, Outbox outbox) {
    this.workers = workers;
    this.attempts = attempts;

    this.outbox = outbox;
  }

  /**
   * Makes blocked readers ask again once all their inputs are available. Waiting for that keeps the
   * messages and requests of a recovery independent of the number of recomputed maps. An early
   * reader asks again each time that half of its missing maps are available.
   */
  void announceOutputs() {
    Set<ScheduledStage> announcedStages = new HashSet<>();
    for (Attempt attempt : attempts.listBlockedAttempts()) {
      if (attempt.kind != Assignment.Kind.COMPUTE || attempt.getUnrecoveredShare() > 0.5) {
        attempt.needsAnnouncement = true;
        continue;
      }
      if (attempt.needsAnnouncement) {
        attempt.needsAnnouncement = false;
        for (ScheduledStage producer : attempt.task.stage.getProducers()) {
          if (producer.allowsEarlyReads) {
            producer.sourceRecipients.clear(attempt.worker.index);
          } else if (announcedStages.add(producer)) {
            producer.sourceRecipients.clear();
          }
        }
      }
      outbox.sendInputSources(attempt.task.stage, attempt.worker);
    }
  }

  /** Lets tasks that run much longer than their stage's others get one backup attempt. */
  void markStragglers(long nowMillis) {
    // Half of the idle slots stay free for the next stage and for other jobs.
    int earlyBackupCount =
        workers.listShortQueueWorkers().stream()
                .mapToInt(worker -> Math.max(0, worker.getSlotCount() - worker.slotAttempts.size()))
                .sum()
            / 2;
    Set<ScheduledStage> congestedStages = findStorageBoundStages();
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      Iterator<Attempt> queue = worker.slotAttempts.iterator();
      for (int slot = 0; slot < worker.getSlotCount() && queue.hasNext(); slot++) {
        Attempt attempt = queue.next();
        if (attempt.startMillis == Attempt.NEVER) {
          attempt.startMillis = nowMillis;
        }
        double runSeconds = (nowMillis - attempt.startMillis) / 1e3;
        boolean isBackupFree =
            earlyBackupCount > 0 && !congestedStages.contains(attempt.task.stage);
        if (isStraggler(attempt.task, runSeconds, isBackupFree)) {
          earlyBackupCount--;
          markSlow(attempt);
          workers.recordRunTime(worker, attempt.task, runSeconds);
        }
      }
    }
  }

  /** Gives a backup attempt to tasks whose files take much longer to upload than the others'. */
  static void markSlowUploads(ScheduledJob job, long nowMillis) {
    for (ScheduledStage stage : job.stages) {
      if (stage.uploads.getCount() > 0 && 2 * stage.missingSinkResultCount <= stage.tasks.length) {
        double maxSeconds =
            Math.max(MIN_STRAGGLER_SECONDS, STRAGGLER_FACTOR * stage.uploads.getMeanSeconds());
        stage.uploads.listOlderAttempts(maxSeconds, nowMillis).stream()
            .filter(attempt -> allowsBackup(attempt.task))
            .forEach(AttemptMonitor::markSlow);
      }
    }
  }

  /** Returns the stages whose backups would take bandwidth from the attempts that they back up. */
  private Set<ScheduledStage> findStorageBoundStages() {
    Multiset<ScheduledStage> readerCounts = HashMultiset.create();
    for (ScheduledWorker worker : workers.getUsableWorkers()) {
      if (!worker.slotAttempts.isEmpty() && worker.slotAttempts.getFirst().task.stage.readsAhead) {
        readerCounts.add(worker.slotAttempts.getFirst().task.stage);
      }
    }
    double maxCount =
        Math.max(MIN_LATE_READER_LIMIT, MAX_LATE_READER_SHARE * workers.getUsableWorkers().size());
    return Sets.filter(readerCounts.elementSet(), stage -> readerCounts.count(stage) > maxCount);
  }

  /** Gives each late task of a small job one backup attempt, which needs no idle slot. */
  void markSmallJobStragglers(Collection<ScheduledJob> jobs, long nowMillis) {
    if (nowMillis < nextSmallJobCheckMillis) {
      return;
    }
    nextSmallJobCheckMillis = nowMillis + SMALL_JOB_CHECK_INTERVAL_MILLIS;
    for (ScheduledJob job : jobs) {
      if (job.getEstimatedSeconds() <= MAX_SMALL_JOB_SECONDS) {
        markLateTasks(job, nowMillis);
      }
    }
  }

  private static void markLateTasks(ScheduledJob job, long nowMillis) {
    for (ScheduledStage stage : job.stages) {
      if (stage.tasks.length > MAX_SMALL_STAGE_TASK_COUNT) {
        continue;
      }
      for (ScheduledTask task : stage.tasks) {
        for (Attempt attempt : task.attempts) {
          if (attempt.isReliable()
              && nowMillis - attempt.assignmentMillis > SMALL_JOB_STRAGGLER_MILLIS
              && allowsBackup(task)) {
            requestUrgentBackup(attempt);
          }
        }
      }
    }
  }

  /** Gives the task a backup attempt that does not wait for an idle slot. */
  static void requestUrgentBackup(Attempt attempt) {
    markSlow(attempt);
    attempt.task.isBackupUrgent = true;
  }

  private static void markSlow(Attempt attempt) {
    attempt.isSlow = true;
    attempt.task.hasHadStraggler = true;
    attempt.task.stage.job.isLineageStale = true;
  }

  /** A task that may fail or crash workers gets no further attempt beside its current one. */
  private static boolean allowsBackup(ScheduledTask task) {
    return !task.hasHadStraggler
        && (task.failures == null || task.failures.hasOnlyOutages())
        && task.countPossibleCrashes() == 0;
  }

  private static boolean isStraggler(ScheduledTask task, double runSeconds, boolean isBackupFree) {
    StageStatistics statistics = task.stage.statistics;
    if (runSeconds <= MIN_EARLY_STRAGGLER_SECONDS
        || !allowsBackup(task)
        || 2 * statistics.getFinishedTaskCount() < task.stage.tasks.length) {
      return false;
    }
    double expectedSeconds = task.estimateRunSeconds();
    return runSeconds > Math.max(MIN_STRAGGLER_SECONDS, STRAGGLER_FACTOR * expectedSeconds)
        || (isBackupFree
            && runSeconds
                > EARLY_STRAGGLER_FACTOR * (expectedSeconds + statistics.getMeanFetchSeconds())
            // Otherwise the backup would recompute input that the running attempt has fetched.
            && task.findUnavailableInput() == null);
  }
}
