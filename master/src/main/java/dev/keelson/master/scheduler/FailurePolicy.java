package dev.keelson.master.scheduler;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.master.membership.Liveness;
import dev.keelson.master.membership.MembershipSettings;
import dev.keelson.master.membership.WorkerSpecificErrors;
import dev.keelson.master.membership.WorkerStatus;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.ScanSplit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Decides whether a failed task runs again. Task errors, disk failures, worker crashes that follow
 * a task, outages of external services and infrastructure losses each have their own limit.
 */
final class FailurePolicy {
  private static final int MAX_ERROR_COUNT = 4;
  private static final int MAX_DATA_ERROR_COUNT = 2;
  private static final int MAX_CRASH_COUNT = 3;
  // If other workers crash too, a job whose task is at its limit first starts no task for this
  // long.
  // Crashes that continue meanwhile have another cause, and raise the limit.
  private static final long CRASH_EVIDENCE_MILLIS = 15_000;
  // The limit on restarts after crashes grows with the cluster, and exceeds a tenth of its workers.
  private static final int MIN_CRASH_RESTART_LIMIT = 10;
  private static final int WORKERS_PER_CRASH_RESTART = 8;
  private static final long UNREPORTED_ATTEMPT_TIMEOUT_MILLIS =
      MembershipSettings.DEFAULT.lostTimeoutMillis();
  private static final long DISK_SPACE_TIMEOUT_MILLIS = 10 * 60_000;
  // A longer attempt may have worked for most of its time, between two separate outages.
  private static final long MAX_OUTAGE_MILLIS_PER_ATTEMPT = 60_000;

  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = 5_000;
  // A retry can repeat a task's computation, so a long outage gets fewer of them.
  private static final long LONG_OUTAGE_RETRY_DELAY_MILLIS = 30_000;
  private static final int OUTAGE_MILLIS_PER_DELAY_MILLI = 20;
  private static final long COPY_RETRY_DELAY_MILLIS = 1_000;

  // Long enough for an eviction to reach the workers, and for their next disk usage reports.
  private static final long DISK_RETRY_DELAY_MILLIS = 500;
  // A job may lose this many attempts, plus LOSSES_PER_TASK for each task that it has.
  private static final int BASE_LOSS_COUNT = 1_000;
  private static final int LOSSES_PER_TASK = 20;
  // A worker is excluded once this many tasks have failed on it and succeeded elsewhere.
  private static final int EXCLUSION_FAILURE_COUNT = 3;

  private final Collection<ScheduledJob> jobs;
  private final WorkerPool workers;
  private final OutputEvictor evictor;
  private final SplittableRandom random;

  /** Creates a policy for the live view {@code jobs}. */
  FailurePolicy(
      Collection<ScheduledJob> jobs, WorkerPool workers, OutputEvictor evictor, long seed) {
    this.jobs = jobs;
    this.workers = workers;
    this.evictor = evictor;
    this.random = new SplittableRandom(seed);
  }

  /** Handles the failure of an attempt that the caller has removed. */
  void recordFailure(Attempt attempt, Failure failure, long nowMillis) {
    ScheduledTask task = attempt.task;
    ScheduledJob job = task.stage.job;
    ErrorCode code = FailureCodec.getErrorCode(failure);
    if (code == ErrorCode.LOCAL_DISK_FAILURE) {
      attempt.worker.disk.recordFailure();
    }
    boolean isWorkerExcluded =
        code == ErrorCode.LOCAL_DISK_FAILURE
            && workers.tryExcludeWorker(attempt.worker, failure.getMessage());
    if (!attempt.isProducer()) {
      // A copy is only an optimization, which OutputCopier tries again later.
      task.stage.copyRetryMillis = nowMillis + COPY_RETRY_DELAY_MILLIS;
      return;
    }
    job.failedAttemptCount++;
    job.isLineageStale = true;
    if (isWorkerExcluded || code == ErrorCode.CANCELLED) {
      recordLoss(attempt);
    } else if (code == ErrorCode.LOCAL_DISK_FAILURE) {
      recordDiskFailure(attempt, failure, nowMillis);
    } else if (code.getCategory() == ErrorCode.Category.EXTERNAL) {
      task.getOrCreateFailures().addFailedWorker(attempt.worker, true);
      attempt.worker.outage.recordFailure(task.stage.key);
      delayRetry(task, failure, job.options.outageTimeoutMillis(), nowMillis);
    } else if (attempt.kind == Assignment.Kind.DOWNLOAD) {
      task.isUploadCorrupt = true;
    } else {
      FailureHistory history = task.getOrCreateFailures();
      history.addFailedWorker(attempt.worker, false);
      int attemptCount = ++history.errorCount + history.crashCount;
      job.failureLog.recordChange(task);
      if (history.errorCount >= getMaxErrorCount(code)) {
        failJob(task, failure, "failed %d times".formatted(attemptCount));
      }
    }
  }

  private int getMaxErrorCount(ErrorCode code) {

    return switch (code.getCategory()) {
      case DATA, REQUEST ->
          MAX_DATA_ERROR_COUNT
              + WorkerSpecificErrors.countExtraAttempts(code, workers.getWorkers().size());
      case RESOURCE, EXTERNAL, INTERNAL -> MAX_ERROR_COUNT;
    };
  }

  /** Fails the job only if no output is left to evict and nothing else is about to free space. */
  private void recordDiskFailure(Attempt attempt, Failure failure, long nowMillis) {
    ScheduledTask task = attempt.task;
    FailureHistory history = task.getOrCreateFailures();
    evictor.requestFullEviction();
    if (history.diskFailureCount == 0 || evictor.hasEvictedSince(history.firstDiskFailureMillis)) {
      history.diskFailureCount = 0;
      history.firstDiskFailureMillis = nowMillis;
      history.outageMillis = 0;
      history.lastOutageFailureMillis = Attempt.NEVER;
      recordLoss(attempt);
    }
    history.addFailedWorker(attempt.worker, false);
    if (++history.diskFailureCount < MAX_ERROR_COUNT
        || evictor.tryEvictDescendants(task.stage, nowMillis)) {
      scheduleRetry(task, failure, nowMillis + DISK_RETRY_DELAY_MILLIS);
    } else if (expectsFreeSpace(task.stage.job, history.firstDiskFailureMillis)) {
      delayRetry(
          task, addDiskRequirement(task.stage.job, failure), DISK_SPACE_TIMEOUT_MILLIS, nowMillis);
    } else {
      failJob(
          task,
          addDiskRequirement(task.stage.job, failure),
          "failed %d times".formatted(history.diskFailureCount));
    }
  }

  /**
   * Returns whether another job stores more than {@code job}, so that it fails or finishes first,
   * or whether a task of {@code job} that started before {@code failureMillis} still holds its
   * inputs and spill files.
   */
  private boolean expectsFreeSpace(ScheduledJob job, long failureMillis) {
    long storedBytes = job.estimateStoredBytes();
    return jobs.stream().anyMatch(other -> other.estimateStoredBytes() > storedBytes)
        || workers.getWorkers().stream()
            .flatMap(worker -> worker.slotAttempts.stream())
            .anyMatch(
                other ->
                    other.task.stage.job.equals(job) && other.assignmentMillis < failureMillis);
  }

  private Failure addDiskRequirement(ScheduledJob job, Failure failure) {
    long storedBytes = job.estimateStoredBytes();
    long unwrittenBytes = job.estimateUnwrittenBytes();
    long freeBytes =
        workers.getWorkers().stream()
            .filter(ScheduledWorker::isAlive)
            .mapToLong(worker -> worker.disk.getFreeBytes())
            .sum();
    String message =
        """
        %s. The job needs about %d MiB on the workers' disks, plus space for spills: %d MiB of \
        outputs that it still has to read, and an estimated %d MiB that its unfinished tasks write. \
        The workers have %d MiB free. Add workers or disk space"""
            .formatted(
                failure.getMessage(),
                (storedBytes + unwrittenBytes) >> 20,
                storedBytes >> 20,
                unwrittenBytes >> 20,
                freeBytes >> 20);
    return failure.toBuilder().setMessage(message).build();
  }

  /** Handles the attempts of a worker that has ended or become LOST. */
  void recordCrash(ScheduledWorker worker, Collection<Attempt> attempts) {
    for (ScheduledJob job : jobs) {
      FailureHistory.Crash crash =
          new FailureHistory.Crash(worker.status.lastContactMillis(), new HashSet<>());
      if (!worker.status.isLeaving()) {
        job.failureLog.recordWorkerCrash(crash);
      }
      attempts.stream()
          .filter(attempt -> attempt.task.stage.job.equals(job))
          .forEach(attempt -> recordCrash(attempt, crash));
      if (crash.suspects().isEmpty() && !worker.status.isLeaving()) {
        job.failureLog.recordUnrelatedCrash(crash);
      }
    }
  }

  private void recordCrash(Attempt attempt, FailureHistory.Crash crash) {
    recordLoss(attempt);
    if (!attempt.mayHaveStoppedWorker()) {
      return;
    }
    ScheduledTask task = attempt.task;
    crash.suspects().add(task.getOrCreateFailures());
    task.getOrCreateFailures().crashes.add(crash);
    if (attempt.isIsolated
        && task.hasCrashedOn(attempt.worker)
        && workers.hasUncrashedWorker(task)
        && !hasCrashedEnoughWorkers(task)) {
      // Only an attempt on another worker can show that the task, and not this worker, is faulty.
      task.getOrCreateFailures().inconclusiveCrashCount++;
      return;
    }
    task.stage.job.failureLog.recordCrash(task);
    task.getOrCreateFailures().crashedWorkerIds.add(attempt.worker.status.getWorkerId());

    if (hasReachedCrashLimit(task) && attempt.isIsolated) {
      WorkerStatus status = attempt.worker.status;
      boolean isSilent = status.liveness() == Liveness.LOST_AFTER_SILENCE;
      String message =
          "The process of worker %s %s while it ran only this task%s"
              .formatted(
                  status.getWorkerId(),
                  isSilent ? "stopped responding" : "ended",
                  describeInput(task));
      Failure failure = FailureCodec.createFailure(ErrorCode.WORKER_CRASHED, message);
      if (task.stage.job.failureLog.hasOtherCrashesSince(
          task, crash.timeMillis() - CRASH_EVIDENCE_MILLIS)) {
        task.getOrCreateFailures().postponedFailure = failure;
        scheduleRetry(task, failure, crash.timeMillis() + CRASH_EVIDENCE_MILLIS);
      } else {
        failAfterCrashes(task, failure);
      }
    }
  }

  /** Returns whether {@code job} must start no task; see {@link #CRASH_EVIDENCE_MILLIS}. */
  static boolean hasPostponedFailure(ScheduledJob job) {
    return job.delayedTasks.stream()
        .anyMatch(task -> task.getOrCreateFailures().postponedFailure != null);
  }

  private static boolean hasReachedCrashLimit(ScheduledTask task) {
    return task.countCrashes()
        >= MAX_CRASH_COUNT + task.stage.job.failureLog.countExtraCrashes(task);
  }

  /** Returns whether so many different workers have crashed with {@code task} that it is faulty. */
  static boolean hasCrashedEnoughWorkers(ScheduledTask task) {
    return task.getOrCreateFailures().crashedWorkerIds.size()
        >= MAX_CRASH_COUNT + task.stage.job.failureLog.countExtraCrashes(task);
  }

  private static void failAfterCrashes(ScheduledTask task, Failure failure) {
    failJob(task, failure, "was on %d workers that crashed".formatted(task.countCrashes()));
  }

  /**
   * Counts a crash for each isolated attempt of an earlier leader whose worker stays silent. The
   * limit is one higher here, because that worker may have stopped in an orderly way.
   */
  static void expireUnreportedAttempts(ScheduledJob job, long nowMillis) {
    if (nowMillis - job.startMillis < UNREPORTED_ATTEMPT_TIMEOUT_MILLIS) {
      return;
    }
    job.failureLog.expireSuspectWorkers();
    for (ScheduledTask task : job.failureLog.removeUnreportedTasks()) {
      job.isLineageStale = true;
      int crashCount = job.failureLog.recordCrash(task);
      if (crashCount > MAX_CRASH_COUNT + job.failureLog.countExtraCrashes()
          && task.isOutstanding()) {
        failJob(
            task,
            FailureCodec.createFailure(
                ErrorCode.WORKER_CRASHED,
                "A worker failed during a failover while it ran only this task"
                    + describeInput(task)),
            "was on %d workers that crashed".formatted(crashCount));
      }
    }
  }

  /**
   * Handles the restart of {@code root}, whose rerun gave other rows. A row that crashes workers
   * can then reach another task each time, so the limit per task does not suffice.
   */
  void recordRestart(ScheduledStage root) {
    int restartCount = root.job.failureLog.recordRestart();
    if (restartCount
        >= Math.max(
            MIN_CRASH_RESTART_LIMIT, workers.getWorkers().size() / WORKERS_PER_CRASH_RESTART)) {
      root.job.failJob(
          FailureCodec.createFailure(
              ErrorCode.WORKER_CRASHED,
              "Workers crashed %d times while they ran the job, and each time lost outputs that a rerun does not reproduce, most recently of stage %d; remove the cause that their logs show, and submit the job again"
                  .formatted(restartCount, root.id)));
    }
  }

  /** Handles an attempt that ended through no fault of its task. */
  void recordLoss(Attempt attempt) {
    ScheduledJob job = attempt.task.stage.job;
    job.isLineageStale = true;
    if (++job.lostAttemptCount <= BASE_LOSS_COUNT) {
      return;
    }
    long taskCount = job.stages.stream().mapToLong(stage -> stage.tasks.length).sum();
    if (job.lostAttemptCount > BASE_LOSS_COUNT + LOSSES_PER_TASK * taskCount) {
      job.failJob(
          FailureCodec.createFailure(
              ErrorCode.RECOVERY_EXHAUSTED,
              "The job lost %d attempts to worker and network failures, and has only %d tasks"
                  .formatted(job.lostAttemptCount, taskCount)));
    }
  }

  /** Blames the workers on which {@code task} failed, now that it has succeeded on another. */
  void recordSuccess(ScheduledTask task, ScheduledWorker successfulWorker) {
    task.formerWorker = null;
    successfulWorker.outage.recordLocalSuccess(task.stage.key);
    FailureHistory history = task.failures;
    if (history == null) {
      return;
    }
    task.failures = null;
    task.stage.job.failureLog.recordSuccess(task);
    for (FailureHistory.Crash crash : history.crashes) {
      if (crash.suspects().remove(history) && crash.suspects().isEmpty()) {
        task.stage.job.failureLog.recordUnrelatedCrash(crash);
      }
    }
    for (ScheduledWorker worker : history.failedWorkers) {
      if (worker.equals(successfulWorker)) {
        continue;
      }
      if (history.outageWorkers.contains(worker)) {
        if (worker.outage.recordSuccessElsewhere() >= EXCLUSION_FAILURE_COUNT) {
          workers.tryExcludeWorker(
              worker, "it cannot reach a service that other workers reach: " + history.lastMessage);
        }
      } else if (++worker.blamedFailureCount >= EXCLUSION_FAILURE_COUNT) {
        workers.tryExcludeWorker(worker, "it fails tasks that succeed elsewhere");
      }
    }
  }

  /** Makes the tasks whose retry delay has ended ready. */
  static void releaseDelayedTasks(ScheduledJob job, long nowMillis) {
    for (ScheduledTask task : job.delayedTasks) {
      FailureHistory history = task.getOrCreateFailures();
      if (history.postponedFailure instanceof Failure failure) {
        if (!hasReachedCrashLimit(task)) {
          history.postponedFailure = null;
          history.retryMillis = nowMillis;
        } else if (history.retryMillis <= nowMillis) {
          failAfterCrashes(task, failure);
          return;
        }
      }
    }
    if (job.delayedTasks.removeIf(task -> task.getOrCreateFailures().retryMillis <= nowMillis)) {
      job.isLineageStale = true;
    }
  }

  private void delayRetry(ScheduledTask task, Failure failure, long timeoutMillis, long nowMillis) {
    FailureHistory history = task.getOrCreateFailures();
    if (history.lastOutageFailureMillis != Attempt.NEVER) {
      history.outageMillis +=
          Math.min(nowMillis - history.lastOutageFailureMillis, MAX_OUTAGE_MILLIS_PER_ATTEMPT);
    }
    history.lastOutageFailureMillis = nowMillis;
    long outageMillis = history.outageMillis;
    if (outageMillis > timeoutMillis) {
      failJob(task, failure, "kept failing for %d s".formatted(outageMillis / 1000));
    }
    long delayMillis =
        Math.max(
            Math.clamp(outageMillis, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS),
            Math.min(outageMillis / OUTAGE_MILLIS_PER_DELAY_MILLI, LONG_OUTAGE_RETRY_DELAY_MILLIS));
    scheduleRetry(task, failure, nowMillis + random.nextLong(delayMillis / 2, delayMillis));
  }

  private static void scheduleRetry(ScheduledTask task, Failure failure, long retryMillis) {
    FailureHistory history = task.getOrCreateFailures();
    history.retryMillis = retryMillis;
    history.lastMessage = failure.getMessage();
    task.stage.job.delayedTasks.add(task);
  }

  private static String describeInput(ScheduledTask task) {
    List<String> inputs = new ArrayList<>();
    task.getDefinition().getSplitsList().stream()
        .map(ScanSplit::getDescription)
        .distinct()
        .limit(8)
        .forEach(inputs::add);
    for (ExchangeSlice slice : task.getDefinition().getSlicesList()) {
      inputs.add(
          "partitions [%d, %d) of stage %d"
              .formatted(
                  slice.getPartitionStart(),
                  slice.getPartitionEnd(),
                  task.stage.getProducer(slice).id));
    }
    return inputs.isEmpty() ? "" : ", which reads " + String.join(", ", inputs);
  }

  private static void failJob(ScheduledTask task, Failure failure, String summary) {
    String message = "%s [%s %s]".formatted(failure.getMessage(), task.describeTask(), summary);
    task.stage.job.failJob(failure.toBuilder().setMessage(message).build());
  }
}
