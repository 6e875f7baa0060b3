package dev.keelson.master.scheduler;

/**
 * Decides when the readers of a stage start although some of its outputs are being recovered. A
 * task normally waits until all its inputs are available. If workers are lost faster than their
 * outputs are recovered, that moment never comes. A reader keeps what it has fetched, so one that
 * starts early needs each input only at some time. The owners of a shuffle do the same, so this
 * matters for broadcasts and ranges of maps. See journal/preemptible-workers.md.
 */
final class EarlyReadPolicy {
  private static final double MIN_LOSSES_PER_RECOVERY = 0.25;
  // With more missing, the readers would only occupy memory that the reruns need.
  private static final double MAX_MISSING_SHARE = 0.5;

  private EarlyReadPolicy() {}

  static void updateStages(ScheduledJob job, WorkerPool workers, long nowMillis) {
    double lossesPerSecond = workers.getLossRate().getLossesPerSecond(nowMillis);
    if (lossesPerSecond == 0) {
      return;
    }
    RecoveryCosts costs = new RecoveryCosts(job, workers);
    for (ScheduledStage stage : job.stages) {
      boolean allowsEarlyReads =
          stage.isFinished()
              && lossesPerSecond * costs.getWallSeconds(stage) >= MIN_LOSSES_PER_RECOVERY
              && stage.outputs.countUnavailableOutputs() <= MAX_MISSING_SHARE * stage.tasks.length;
      job.isLineageStale |= allowsEarlyReads != stage.allowsEarlyReads;
      stage.allowsEarlyReads = allowsEarlyReads;
    }
  }
}
