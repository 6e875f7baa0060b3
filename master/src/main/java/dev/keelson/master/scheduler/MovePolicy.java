package dev.keelson.master.scheduler;

import java.util.List;

/** Decides which queued attempts finish sooner if they move to a worker with an idle slot. */
record MovePolicy(NetworkCosts costs, int clusterSlotCount, long nowMillis) {
  private static final double MIN_GAIN_SECONDS = 0.02;
  // A worker reports tasks shorter than that in groups, so more of its queue may have finished.
  private static final double MIN_SHORT_TASK_GAIN_SECONDS = 0.08;
  // Before any task has finished, a fetch that is this much slower than estimated is slow
  // everywhere.
  private static final double MAX_FETCH_ESTIMATE_ERROR = 4;
  // Moving a task that may have started discards at most this much work.
  private static final long MAX_DISCARDED_MILLIS = 1_000;

  /** Returns the attempts to move, from the end of the queue of {@code source}, in their order. */
  List<Attempt> selectAttempts(ScheduledWorker source, ScheduledWorker target) {
    ScheduledTask lastTask = source.slotAttempts.getLast().task;
    // A task moves only once, so the target must not get a queue that needs moves itself.
    int meanShare =
        Math.ceilDiv(lastTask.stage.tasks.length, clusterSlotCount) * target.getSlotCount();
    int count = Math.min(meanShare, countWorthMoving(lastTask, source, target));
    if (count > 0) {
      count =
          Math.min(
              count, new FinishEstimator(nowMillis).countSendableTasks(lastTask, source, target));
    }
    return count == 0
        ? List.of()
        : source.slotAttempts.reversed().stream()
            .limit(count)
            .takeWhile(
                attempt ->
                    attempt.task.stage.equals(lastTask.stage)
                        && isMovable(attempt)
                        && target.isSuitableFor(attempt.task))
            .toList()
            .reversed();
  }

  private int countWorthMoving(ScheduledTask task, ScheduledWorker source, ScheduledWorker target) {
    double taskSeconds = Math.max(1e-4, task.stage.getMeanTaskSeconds());
    double sourceSeconds = taskSeconds * source.getSlowdown(task.stage);
    double targetSeconds = taskSeconds * target.getSlowdown(task.stage);
    int queuedCount = source.slotAttempts.size() - source.getSlotCount();
    double headSeconds = estimateRunSeconds(source.slotAttempts.getFirst());
    // A task that is overdue is assumed to need that much longer.
    double waitSeconds =
        Math.max(
            headSeconds - sourceSeconds,
            (sourceSeconds * queuedCount - Math.min(headSeconds, sourceSeconds))
                / source.getSlotCount());
    double gainSeconds =
        waitSeconds
            + sourceSeconds
            - targetSeconds
            - estimateRefetchSeconds(task)
            - (taskSeconds < MIN_GAIN_SECONDS ? MIN_SHORT_TASK_GAIN_SECONDS : MIN_GAIN_SECONDS);
    double secondsPerMove =
        sourceSeconds / source.getSlotCount() + targetSeconds / target.getSlotCount();
    return gainSeconds < 0
        ? 0
        : (int) Math.clamp(gainSeconds / secondsPerMove, 1, Math.ceilDiv(queuedCount, 2));
  }

  /**
   * The first attempt of a queue is not late while it fetches, because the others fetch with it.
   */
  private double estimateRunSeconds(Attempt head) {
    ScheduledStage stage = head.task.stage;
    double fetchSeconds =
        stage.statistics.getFinishedTaskCount() > 0
            ? stage.statistics.getMeanFetchSeconds()
            : MAX_FETCH_ESTIMATE_ERROR * stage.placement.getFetchSeconds();
    return head.startMillis == Attempt.NEVER
        ? 0
        : Math.max(
            0,
            Math.min(
                (nowMillis - head.startMillis) / 1e3,
                (nowMillis - head.assignmentMillis) / 1e3 - fetchSeconds));
  }

  private double estimateRefetchSeconds(ScheduledTask task) {
    ScheduledStage stage = task.stage;
    // The sources are mostly idle by now, so only the reader's half of each request takes time.
    double requestSeconds = stage.placement.countTaskRequests() * costs.getRequestSeconds() / 2;
    double byteSeconds =
        costs.isByteCostMeasured() ? stage.inputs.estimateBytes(task) * costs.getByteSeconds() : 0;
    // The shortest fetch so far may have had a local or prefetched input.
    return Math.max(
        stage.statistics.getFinishedTaskCount() > 0
            ? stage.statistics.getMinFetchSeconds()
            : stage.placement.getFetchSeconds(),
        requestSeconds + byteSeconds);
  }

  private boolean isMovable(Attempt attempt) {
    ScheduledTask task = attempt.task;
    // An attempt that overtook the queue has probably started.
    return attempt.priority >= Dispatcher.NORMAL_PRIORITY
        && !mayHaveRunLong(attempt)
        && !isReadingAhead(attempt)
        // Each move can add a worker on which the task starts and that it crashes.
        && task.formerWorker == null
        && task.countPossibleCrashes() == 0
        && task.isOutstanding()
        && (task.canDownload() || task.findUnavailableInput() == null);
  }

  /** Moving such an attempt would read its input twice from the storage that limits the stage. */
  private static boolean isReadingAhead(Attempt attempt) {
    return attempt.task.stage.readsAhead
        && attempt.worker.slotAttempts.stream()
            .limit(2L * attempt.worker.getSlotCount())
            .takeWhile(other -> other.task.stage.equals(attempt.task.stage) && !other.isSlow)
            .anyMatch(attempt::equals);
  }

  /**
   * A worker starts the first tasks of each job without a free slot, by suspending other jobs'
   * tasks.
   */
  private boolean mayHaveRunLong(Attempt attempt) {
    ScheduledWorker worker = attempt.worker;
    return nowMillis - attempt.assignmentMillis > MAX_DISCARDED_MILLIS
        && worker.slotAttempts.stream()
                .filter(other -> other.task.stage.job.equals(attempt.task.stage.job))
                .count()
            <= worker.getSlotCount();
  }
}
