package dev.keelson.master.scheduler;

import dev.keelson.columnar.ErrorCode;
import dev.keelson.protocol.FailureCodec;
import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.plan.ExchangeSlice;
import dev.keelson.protocol.plan.Failure;
import dev.keelson.protocol.plan.ScanSplit;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Decides whether a failed task runs again. Task errors, worker crashes that follow a task, outages
 * of external services and infrastructure losses each have their own limit.
 */
final class FailurePolicy {
  private static final int MAX_ERROR_COUNT = 4;
  private static final int MAX_DATA_ERROR_COUNT = 2;
  private static final int MAX_CRASH_COUNT = 3;
  private static final long MAX_OUTAGE_MILLIS = 10 * 60_000;
  private static final long MIN_RETRY_DELAY_MILLIS = 250;
  private static final long MAX_RETRY_DELAY_MILLIS = 5_000;
  private static final long COPY_RETRY_DELAY_MILLIS = 1_000;
  // A job may lose this many attempts, plus LOSSES_PER_TASK for each task that it has.
  private static final int BASE_LOSS_COUNT = 1_000;
  private static final int LOSSES_PER_TASK = 20;
  // A worker is excluded once this many tasks have failed on it and succeeded elsewhere.
  private static final int EXCLUSION_FAILURE_COUNT = 3;

  private final WorkerPool workers;
  private final SplittableRandom random;

  FailurePolicy(WorkerPool workers, long seed) {
    this.workers = workers;
    this.random = new SplittableRandom(seed);
  }

  /** Handles the failure of an attempt that the caller has removed. */
  void recordFailure(Attempt attempt, Failure failure, long nowMillis) {
    ScheduledTask task = attempt.task;
    ScheduledJob job = task.stage.job;
    ErrorCode code = FailureCodec.getErrorCode(failure);
    boolean isWorkerExcluded =
        code == ErrorCode.LOCAL_DISK_FAILURE
            && workers.tryExcludeWorker(attempt.worker, failure.getMessage(), nowMillis);
    if (!attempt.isProducer()) {
      // A copy is only an optimization, which OutputCopier tries again later.
      task.stage.copyRetryMillis = nowMillis + COPY_RETRY_DELAY_MILLIS;
      return;
    }
    job.failedAttemptCount++;
    job.isLineageStale = true;
    if (isWorkerExcluded || code == ErrorCode.CANCELLED) {
      recordLoss(attempt);
    } else if (code.getCategory() == ErrorCode.Category.EXTERNAL) {
      delayRetry(task, failure, nowMillis);
    } else if (attempt.kind == Assignment.Kind.DOWNLOAD) {
      task.isUploadCorrupt = true;
    } else {
      FailureHistory history = task.getOrCreateFailures();
      history.failedWorkers.add(attempt.worker);
      boolean isDeterministic =
          code.getCategory() == ErrorCode.Category.DATA
              || code.getCategory() == ErrorCode.Category.REQUEST;
      int attemptCount = ++history.errorCount + history.crashCount;
      if (history.errorCount >= (isDeterministic ? MAX_DATA_ERROR_COUNT : MAX_ERROR_COUNT)) {
        failJob(task, failure, "failed %d times".formatted(attemptCount));
      }
    }
  }

  /** Handles an attempt whose worker process ended. */
  void recordCrash(Attempt attempt) {
    recordLoss(attempt);
    // A blocked attempt has not started, so it cannot be the cause.
    if (attempt.kind != Assignment.Kind.COMPUTE || attempt.blockedStatus != null) {
      return;
    }
    ScheduledTask task = attempt.task;
    task.getOrCreateFailures().crashCount++;
    int crashCount = task.countCrashes();
    if (crashCount >= MAX_CRASH_COUNT && task.equals(attempt.worker.isolatedTask)) {
      String message =
          "The process of worker %s ended while it ran only this task%s"
              .formatted(attempt.worker.member.getWorkerId(), describeInput(task));
      failJob(
          task,
          FailureCodec.createFailure(ErrorCode.WORKER_CRASHED, message),
          "was on %d workers that crashed".formatted(crashCount));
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
  void recordSuccess(ScheduledTask task, ScheduledWorker successfulWorker, long nowMillis) {
    task.formerWorker = null;
    FailureHistory history = task.failures;
    if (history == null) {
      return;
    }
    task.failures = null;
    for (ScheduledWorker worker : history.failedWorkers) {
      if (!worker.equals(successfulWorker)
          && ++worker.blamedFailureCount >= EXCLUSION_FAILURE_COUNT) {
        workers.tryExcludeWorker(worker, "it fails tasks that succeed elsewhere", nowMillis);
      }
    }
  }

  /** Makes the tasks whose retry delay has ended ready. */
  static void releaseDelayedTasks(ScheduledJob job, long nowMillis) {
    if (job.delayedTasks.removeIf(task -> task.getOrCreateFailures().retryMillis <= nowMillis)) {
      job.isLineageStale = true;
    }
  }

  private void delayRetry(ScheduledTask task, Failure failure, long nowMillis) {
    FailureHistory history = task.getOrCreateFailures();
    if (history.outageStartMillis == Attempt.NEVER) {
      history.outageStartMillis = nowMillis;
    }
    long outageMillis = nowMillis - history.outageStartMillis;
    if (outageMillis > MAX_OUTAGE_MILLIS) {
      failJob(task, failure, "kept failing for %d s".formatted(outageMillis / 1000));
    }
    long delayMillis = Math.clamp(outageMillis, MIN_RETRY_DELAY_MILLIS, MAX_RETRY_DELAY_MILLIS);
    history.retryMillis = nowMillis + random.nextLong(delayMillis / 2, delayMillis);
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
