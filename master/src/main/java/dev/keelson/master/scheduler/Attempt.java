package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptId;
import dev.keelson.protocol.control.AttemptStatus;
import org.jspecify.annotations.Nullable;

/** An unfinished assignment of a task to a worker. */
final class Attempt {
  static final long NEVER = -1;
  // Three times the workers' heartbeat interval.
  private static final long MAX_HEARTBEAT_GAP_MILLIS = 1_500;

  final AttemptId id;
  final Assignment.Kind kind;
  final ScheduledTask task;
  final ScheduledWorker worker;
  final AttemptReason reason;
  final int priority;
  // When the attempt was assigned, or reported to a new leader.
  long assignmentMillis;
  // When the attempt reached the head of its worker's queue. The worker does not report starts.
  long startMillis = NEVER;
  // The worker's report while the attempt is blocked, otherwise null.
  @Nullable AttemptStatus blockedStatus;
  // Since when the attempt has been blocked although all its inputs are available.
  long stuckSinceMillis = NEVER;
  // Stays set, so that a reader that retries does not make the scheduler abandon its inputs.
  boolean hasBeenBlocked;
  // Whether it has been blocked on a broadcast, which its worker therefore has not cached.
  boolean hasMissedBroadcast;
  // Whether a loss that the scheduler knew of may explain `blockedStatus`.
  boolean isBlockExplained;
  // Whether the worker must be told to ask again once all inputs are available.
  boolean needsAnnouncement;
  // The bytes of its input that one other worker sends; see FinishEstimator.
  long sentBytes;
  boolean isSlow;
  // Since when the attempt has run, and waits only for the uploads of its sinks' files.
  long uploadStartMillis = NEVER;
  // Whether it has reported its exchanges ahead of its sinks.
  boolean hasReportedExchanges;
  // Whether the worker runs no other task meanwhile.
  boolean isIsolated;

  Attempt(
      AttemptId id,
      Assignment.Kind kind,
      ScheduledTask task,
      ScheduledWorker worker,
      AttemptReason reason,
      int priority) {
    this.id = id;
    this.kind = kind;
    this.task = task;
    this.worker = worker;
    this.reason = reason;
    this.priority = priority;
  }

  /** Returns whether the attempt produces the task's output, as opposed to copying it. */
  boolean isProducer() {
    return kind == Assignment.Kind.COMPUTE || kind == Assignment.Kind.DOWNLOAD;
  }

  /**
   * Returns whether the attempt can be the cause of its worker's failure. It cannot if it is
   * blocked or uploading, or if the worker was stopped, or already silent at its assignment.
   */
  boolean mayHaveStoppedWorker() {
    return kind == Assignment.Kind.COMPUTE
        && blockedStatus == null
        && !isUploading()
        && !worker.status.lifecycle().isExitAnnounced()
        && (worker.isAlive()
            || assignmentMillis - worker.status.lastContactMillis() <= MAX_HEARTBEAT_GAP_MILLIS);
  }

  boolean isUploading() {
    return uploadStartMillis != NEVER;
  }

  boolean isComputing() {
    return kind == Assignment.Kind.COMPUTE && startMillis != NEVER;
  }

  /** Returns whether the scheduler counts on this attempt, so that the task needs no other. */
  boolean isReliable() {
    return isProducer() && worker.canServeOutputs() && !isSlow;
  }

  /**
   * Returns the share of the outputs that this blocked attempt lacks and that are still
   * unavailable. It is 1 or 0, except for a reader that has started early; see {@link
   * EarlyReadPolicy}.
   */
  double getUnrecoveredShare() {
    if (task.findUnavailableInput() != null) {
      return 1;
    }
    AttemptStatus status = blockedStatus;
    ScheduledStage producer =
        status == null ? null : task.stage.job.findStage(status.getMissingStage());
    if (status == null || producer == null || !producer.allowsEarlyReads) {
      return 0;
    }
    return status.getMissingMapIndexesList().stream()
        .mapToInt(index -> producer.tasks[index].isOutputAvailable() ? 0 : 1)
        .average()
        .orElse(0);
  }
}
