package dev.keelson.master.scheduler;

/** Estimates from measured rates when a worker finishes a task. See journal/schedule-estimates.md. */
record FinishEstimator(NetworkCosts costs, long nowMillis) {
  /**
   * Returns whether the tasks whose input is on {@code holder} finish sooner if {@code target} runs
   * {@code task}. The holder then spends its time on sending that input instead.
   *
   * @param unassignedCount the number of such tasks of that stage that have no attempt
   */
  boolean isFasterRemotely(
      ScheduledTask task, ScheduledWorker holder, int unassignedCount, ScheduledWorker target) {
    ScheduledStage stage = task.stage;
    double sendSeconds = estimateSendSeconds(task);
    if (sendSeconds == 0 || !holder.acceptsTasksOf(stage)) {
      return true;
    }
    double runSeconds = estimateRunSeconds(task, holder);
    double localSeconds = unassignedCount * runSeconds;
    int sentCount = unassignedCount;
    for (Attempt attempt : holder.slotAttempts) {
      localSeconds += estimateRemainingSeconds(attempt);
      sentCount += attempt.task.stage.equals(stage) && !attempt.isComputing() ? 1 : 0;
    }
    localSeconds = Math.max(runSeconds, localSeconds / holder.getSlotCount());
    // If sending takes longer than running, only the holder's other work can justify it.
    double remoteSeconds =
        sendSeconds <= runSeconds
            ? sendSeconds
            : Math.max(sendSeconds, sentCount * sendSeconds / holder.getSlotCount());
    return remoteSeconds + estimateRunSeconds(task, target) < localSeconds;
  }

  /** Returns the time for which sending the input of {@code task} occupies the worker that has it. */
  double estimateSendSeconds(ScheduledTask task) {
    return costs.getSendSeconds() == 0 ? 0 : task.stage.inputs.estimateBytes(task) * costs.getSendSeconds();
  }

  /** Charges the input of {@code task}, which runs elsewhere, to the worker that has it. */
  void recordSend(ScheduledTask task, ScheduledWorker holder) {
    holder.sendEndMillis = Math.max(holder.sendEndMillis, nowMillis) + (long) (1e3 * estimateSendSeconds(task));
  }

  double getSendBacklogSeconds(ScheduledWorker holder) {
    return (Math.max(holder.sendEndMillis, nowMillis) - nowMillis) / 1e3;
  }

  /** Returns when {@code worker} would finish its attempts and {@code unassignedCount} further tasks of {@code stage}. */
  double estimateBacklogSeconds(ScheduledStage stage, ScheduledWorker worker, int unassignedCount) {
    double runSeconds = (unassignedCount + worker.slotAttempts.size()) * stage.getMeanTaskSeconds() * worker.getSlowdown(stage);
    return (runSeconds + getSendBacklogSeconds(worker)) / worker.getSlotCount();
  }

  static double estimateRunSeconds(ScheduledTask task, ScheduledWorker worker) {
    return task.estimateRunSeconds() * worker.getSlowdown(task.stage);
  }

  /** An attempt that is overdue is assumed to need that much longer. */
  double estimateRemainingSeconds(Attempt attempt) {
    double elapsedSeconds = attempt.isComputing() ? (nowMillis - attempt.startMillis) / 1e3 : 0;
    return Math.abs(estimateRunSeconds(attempt.task, attempt.worker) - elapsedSeconds);
  }
}
