package dev.keelson.master.scheduler;

import com.google.common.collect.EvictingQueue;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.math.IntMath;
import dev.keelson.protocol.control.SchedulerDecision;
import dev.keelson.protocol.control.TaskFailures;
import java.math.RoundingMode;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;

/** Keeps the failure counts of one job's tasks in the log, so that a failover resets no limit. */
final class FailureLog {
  private static final int MAX_EXTRA_CRASH_COUNT = 12;
  private static final int MIN_OTHER_BURST_COUNT = 3;
  private static final int MIN_OTHER_CRASH_COUNT = 3;
  private static final int RECENT_CRASH_COUNT = 32;
  private static final int PROVISIONAL_EXTRA_CRASH_COUNT = 2;

  private final Set<ScheduledTask> changedTasks = new LinkedHashSet<>();
  // The workers of an earlier leader's isolated attempts, until they report them.
  private final Map<ScheduledTask, String> unreportedWorkerIds = new LinkedHashMap<>();
  // The workers that were unresponsive with earlier attempts of those tasks, until they register.
  private final SetMultimap<ScheduledTask, String> suspectWorkerIds = LinkedHashMultimap.create();
  private final Set<Long> unrelatedBurstIndexes = new HashSet<>();
  // The bursts of all crashes that the job has seen, as far as their number matters.
  private final Set<Long> burstIndexes = new HashSet<>();
  private final Queue<FailureHistory.Crash> recentCrashes =
      EvictingQueue.create(RECENT_CRASH_COUNT);
  private boolean isDecisionDue;
  private int crashRestartCount;
  // The latest stage whose task was on a crashed worker, counted from the first one of its plan.
  private int maxCrashedStageIndex;
  private boolean hasCrashSinceRestart;
  private int unrelatedCrashCount;

  /** Records a new failure of {@code task}, or the start or end of an isolated attempt. */
  void recordChange(ScheduledTask task) {
    changedTasks.add(task);
    isDecisionDue = true;
  }

  /** A success needs no decision of its own, because a worker reports it to each new leader. */
  void recordSuccess(ScheduledTask task) {
    changedTasks.add(task);
    unreportedWorkerIds.remove(task);
    suspectWorkerIds.removeAll(task);
  }

  /** Counts a crash of the worker of {@code task}, and returns the task's new count. */
  int recordCrash(ScheduledTask task) {
    recordChange(task);
    hasCrashSinceRestart = true;
    int stageIndex = task.stage.id - task.stage.job.firstValidStageId;
    if (stageIndex > maxCrashedStageIndex) {
      // The job has got further than at any earlier crash.
      maxCrashedStageIndex = stageIndex;
      crashRestartCount = 0;
    }
    return ++task.getOrCreateFailures().crashCount;
  }

  void recordWorkerCrash(FailureHistory.Crash crash) {
    recentCrashes.add(crash);
    if (burstIndexes.size() < MAX_EXTRA_CRASH_COUNT) {
      burstIndexes.add(crash.timeMillis() / WorkerLossRate.BURST_MILLIS);
    }
  }

  /** Counts a crash that no task has caused. The crashes of one burst count once. */
  void recordUnrelatedCrash(FailureHistory.Crash crash) {
    if (countExtraCrashes() < MAX_EXTRA_CRASH_COUNT
        && unrelatedBurstIndexes.add(crash.timeMillis() / WorkerLossRate.BURST_MILLIS)) {
      unrelatedCrashCount++;
    }
  }

  /** Returns whether several workers that did not have {@code task} have crashed since then. */
  boolean hasOtherCrashesSince(ScheduledTask task, long timeMillis) {
    return recentCrashes.stream()
            .filter(
                crash ->
                    crash.timeMillis() >= timeMillis && !crash.suspects().contains(task.failures))
            .count()
        >= MIN_OTHER_CRASH_COUNT;
  }

  /**
   * Returns how many more crashes a task may have because workers also end without a task's fault:
   * two after 3 such crashes, and two more each time their number doubles. Otherwise chance alone
   * would fail one of many tasks on machines that are often reclaimed.
   */
  int countExtraCrashes() {
    int doublingCount = IntMath.log2(unrelatedCrashCount + 1, RoundingMode.FLOOR) - 1;
    return Math.clamp(2L * doublingCount, 0, MAX_EXTRA_CRASH_COUNT);
  }

  /**
   * Returns how many more crashes {@code task} may have before it fails its job. A crash proves
   * unrelated only when its tasks have finished, so until then those of other tasks' workers count
   * a little too.
   */
  int countExtraCrashes(ScheduledTask task) {
    boolean hasOtherCrashes =
        burstIndexes.size() - task.getOrCreateFailures().crashes.size() >= MIN_OTHER_BURST_COUNT;
    return Math.max(countExtraCrashes(), hasOtherCrashes ? PROVISIONAL_EXTRA_CRASH_COUNT : 0);
  }

  /** Records that stages are discarded, and returns how often that has followed a crash. */
  int recordRestart() {
    if (hasCrashSinceRestart) {
      hasCrashSinceRestart = false;
      crashRestartCount++;
      isDecisionDue = true;
    }
    return crashRestartCount;
  }

  /** Gives the failures of the tasks of {@code discarded} to those that repeat their work. */
  void transferFailures(ScheduledStage discarded, ScheduledStage replacement) {
    for (ScheduledTask task : discarded.tasks) {
      unreportedWorkerIds.remove(task);
      suspectWorkerIds.removeAll(task);
      if (task.failures != null && replacement.tasks.length == discarded.tasks.length) {
        replacement.tasks[task.index].failures = task.failures;
        recordChange(replacement.tasks[task.index]);
      }
    }
  }

  Optional<SchedulerDecision> pollDecision() {
    if (!isDecisionDue) {
      return Optional.empty();
    }
    SchedulerDecision.Builder decision = SchedulerDecision.newBuilder();
    decision
        .getTaskFailuresBuilder()
        .setCrashRestartCount(crashRestartCount)
        .setMaxCrashedStageIndex(maxCrashedStageIndex)
        .setUnrelatedCrashCount(unrelatedCrashCount)
        .setHasCrashSinceRestart(hasCrashSinceRestart);
    for (ScheduledTask task : changedTasks) {
      TaskFailures.Entry.Builder entry =
          decision
              .getTaskFailuresBuilder()
              .addEntriesBuilder()
              .setStageId(task.stage.id)
              .setGeneration(task.stage.key.getGeneration())
              .setTaskIndex(task.index)
              .addAllSuspectWorkerIds(suspectWorkerIds.get(task))
              .addAllSuspectWorkerIds(task.listSuspectWorkerIds())
              .setIsolatedWorkerId(
                  task.attempts.stream()
                      .filter(attempt -> attempt.isIsolated)
                      .map(attempt -> attempt.worker.status.getWorkerId())
                      .findFirst()
                      .orElse(unreportedWorkerIds.getOrDefault(task, "")));
      if (task.failures != null) {
        entry
            .setErrorCount(task.failures.errorCount)
            .setCrashCount(task.failures.crashCount)
            .addAllCrashedWorkerIds(task.failures.crashedWorkerIds)
            .setRequiresIsolation(task.failures.requiresIsolation);
      }
    }
    changedTasks.clear();
    isDecisionDue = false;
    return Optional.of(decision.build());
  }

  /** Applies a decision of an earlier leader. */
  void restoreFailures(ScheduledJob job, TaskFailures failures) {
    crashRestartCount = failures.getCrashRestartCount();
    maxCrashedStageIndex = failures.getMaxCrashedStageIndex();
    unrelatedCrashCount = failures.getUnrelatedCrashCount();
    hasCrashSinceRestart = failures.getHasCrashSinceRestart();
    for (TaskFailures.Entry entry : failures.getEntriesList()) {
      ScheduledStage stage = job.findStage(entry.getStageId(), entry.getGeneration());
      if (stage == null) {
        continue;
      }
      ScheduledTask task = stage.tasks[entry.getTaskIndex()];
      FailureHistory history = new FailureHistory();
      history.errorCount = entry.getErrorCount();
      history.crashCount = entry.getCrashCount();
      history.crashedWorkerIds.addAll(entry.getCrashedWorkerIdsList());
      history.requiresIsolation =
          entry.getRequiresIsolation() || !entry.getIsolatedWorkerId().isEmpty();
      task.failures =
          history.errorCount + history.crashCount > 0 || history.requiresIsolation ? history : null;
      suspectWorkerIds.replaceValues(task, entry.getSuspectWorkerIdsList());
      if (entry.getIsolatedWorkerId().isEmpty()) {
        unreportedWorkerIds.remove(task);
      } else {
        unreportedWorkerIds.put(task, entry.getIsolatedWorkerId());
      }
    }
  }

  boolean hasUnreportedAttempt(ScheduledTask task) {
    return task.failures != null && unreportedWorkerIds.containsKey(task);
  }

  /** Records an attempt that a worker has reported in its registration. */
  void recordReport(Attempt attempt) {
    if (attempt.isProducer()
        && unreportedWorkerIds.remove(attempt.task, attempt.worker.status.getWorkerId())) {
      attempt.isIsolated = true;
      attempt.worker.isolatedTask = attempt.task;
      recordChange(attempt.task);
    }
  }

  /** Ends the unreported attempts of {@code workerId} without counting a crash. */
  void recordOrderlyStop(String workerId) {
    for (ScheduledTask task : List.copyOf(unreportedWorkerIds.keySet())) {
      if (unreportedWorkerIds.remove(task, workerId)) {
        recordChange(task);
        task.stage.job.isLineageStale = true;
      }
    }
  }

  /** Records that {@code workerId} has not crashed silently under an earlier leader. */
  void recordRegistration(String workerId) {
    for (ScheduledTask task : List.copyOf(suspectWorkerIds.keySet())) {
      if (suspectWorkerIds.remove(task, workerId)) {
        recordChange(task);
      }
    }
  }

  /** Counts a crash for each suspect worker of an earlier leader that has not registered. */
  void expireSuspectWorkers() {
    suspectWorkerIds.keys().forEach(this::recordCrash);
    suspectWorkerIds.clear();
  }

  int countUnreportedAttempts() {
    return unreportedWorkerIds.size();
  }

  List<ScheduledTask> removeUnreportedTasks() {
    List<ScheduledTask> tasks = List.copyOf(unreportedWorkerIds.keySet());
    unreportedWorkerIds.clear();
    return tasks;
  }
}
