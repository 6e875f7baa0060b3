package dev.keelson.master.scheduler;

import dev.keelson.protocol.control.Assignment;
import dev.keelson.protocol.control.AttemptResult;

/**
 * Estimates from measured rates when a worker finishes a task. A <em>holder</em> is the worker that
 * has a task's input. See journal/schedule-estimates.md.
 */
record FinishEstimator(long nowMillis) {
  // The time of a smaller transfer is mostly latency, which does not occupy its source.
  private static final long MIN_CHARGED_BYTES = 4 << 20;

  /**
   * Returns whether the tasks of {@code holder} finish sooner if {@code target} runs {@code task}.
   * The holder then spends its time on sending that input instead.
   *
   * @param unassignedCount the number of its tasks of that stage that have no attempt
   */
  boolean isFasterRemotely(
      ScheduledTask task, ScheduledWorker holder, int unassignedCount, ScheduledWorker target) {
    ScheduledStage stage = task.stage;
    double sendSeconds = estimateSendSeconds(task, holder);
    if (sendSeconds == 0 || (unassignedCount > 0 && !holder.isSuitableFor(task))) {
      return true;
    }
    if (isSending(task, holder)) {
      return false;
    }
    if (!stage.job.sendCost.isMeasured()) {
      return true;
    }
    double runSeconds = estimateRunSeconds(task, holder);
    double localSeconds = unassignedCount * runSeconds;
    int waitingCount = unassignedCount;
    for (Attempt attempt : holder.slotAttempts) {
      localSeconds += estimateRemainingSeconds(attempt);
      waitingCount += attempt.task.stage.equals(stage) && !attempt.isComputing() ? 1 : 0;
    }
    localSeconds = Math.max(runSeconds, localSeconds / holder.getSlotCount());
    // If sending takes longer than running, only the holder's other work can justify it.
    double sentCount =
        sendSeconds <= runSeconds ? 1 : Math.max(1, (double) waitingCount / holder.getSlotCount());
    return sentCount * sendSeconds + estimateRunSeconds(task, target) < localSeconds;
  }

  /** Returns how many tasks like {@code task} may move from the queue of {@code source} at once. */
  int countSendableTasks(ScheduledTask task, ScheduledWorker source, ScheduledWorker target) {
    ScheduledWorker holder = ReadyTasks.findInputHolder(task);
    if (holder == null || holder.equals(target) || estimateSendSeconds(task, holder) == 0) {
      return Integer.MAX_VALUE;
    }
    return (holder.equals(source)
            ? isFasterRemotely(task, holder, 0, target)
            : !isSending(task, holder))
        ? 1
        : 0;
  }

  /** Concurrent transfers share the holder's rate, so a further one would only delay them all. */
  private boolean isSending(ScheduledTask task, ScheduledWorker holder) {
    // The next transfer starts before the last one ends, so that the holder does not pause.
    double maxSeconds = estimateSendSeconds(task, holder) * (holder.getSlotCount() - 0.5);
    return holder.sendEndMillis > nowMillis + 1e3 * maxSeconds;
  }

  /** Charges the input of a new {@code attempt} to its holder, unless it runs there. */
  void recordAssignment(Attempt attempt) {
    ScheduledWorker holder = ReadyTasks.findInputHolder(attempt.task);
    if (holder != null
        && !holder.equals(attempt.worker)
        && attempt.kind == Assignment.Kind.COMPUTE) {
      attempt.sentBytes = estimateChargedBytes(attempt.task, holder);
      holder.sendEndMillis =
          Math.max(holder.sendEndMillis, nowMillis)
              + (long) (1e3 * estimateSendSeconds(attempt.task, holder));
    }
  }

  static void recordResult(Attempt attempt, AttemptResult result) {
    if (attempt.sentBytes > 0) {
      attempt.task.stage.job.sendCost.addSample(
          result.getFetchTimeMicros() / 1e6 / attempt.sentBytes);
    }
  }

  /** An attempt that is overdue is assumed to need that much longer. */
  double estimateRemainingSeconds(Attempt attempt) {
    double elapsedSeconds = attempt.isComputing() ? (nowMillis - attempt.startMillis) / 1e3 : 0;
    return Math.abs(estimateRunSeconds(attempt.task, attempt.worker) - elapsedSeconds);
  }

  private static double estimateRunSeconds(ScheduledTask task, ScheduledWorker worker) {
    WorkerSpeed.Sample sample = task.stage.speedSamples.get(worker);
    return task.estimateRunSeconds()
        * (sample == null
            ? worker.getSlowdown(task.stage)
            : worker.speed.estimateSlowdown(sample, task.stage.getMeanTaskSeconds()));
  }

  private static double estimateSendSeconds(ScheduledTask task, ScheduledWorker holder) {
    return estimateChargedBytes(task, holder) * task.stage.job.sendCost.getSeconds();
  }

  private static long estimateChargedBytes(ScheduledTask task, ScheduledWorker holder) {
    long byteCount = task.stage.inputs.estimateHeldBytes(task, holder);
    return byteCount < MIN_CHARGED_BYTES ? 0 : byteCount;
  }
}
