package dev.keelson.master.scheduler;

/**
 * Estimates what the loss of one worker's outputs of a stage costs. That worker also held a part of
 * every ancestor, so the recovery runs the longest chain of ancestors since a lineage checkpoint.
 */
final class RecoveryCosts {
  /** Recomputation is serial across stages, so each stage costs at least this much wall time. */
  static final double STAGE_LATENCY_SECONDS = 0.1;

  // Both by stage id.
  private final double[] wallSeconds;
  private final double[] lineageSeconds;
  private final WorkerPool workers;

  RecoveryCosts(ScheduledJob job, WorkerPool workers) {
    this.workers = workers;
    wallSeconds = new double[job.stages.size()];
    lineageSeconds = new double[job.stages.size()];
    job.stages.forEach(this::updateStage);
  }

  /** Estimates {@code stage} again, after a change of its producers' checkpoints. */
  void updateStage(ScheduledStage stage) {
    double ancestorWallSeconds = 0;
    double ancestorTaskSeconds = 0;
    for (ScheduledStage producer : stage.getProducers()) {
      if (!producer.endsLineage()) {
        ancestorWallSeconds = Math.max(ancestorWallSeconds, wallSeconds[producer.id]);
        ancestorTaskSeconds = Math.max(ancestorTaskSeconds, lineageSeconds[producer.id]);
      }
    }
    double taskSeconds = stage.getMeanTaskSeconds() * stage.tasks.length;
    double lostSecondsPerSlot =
        taskSeconds
            / Math.max(1, workers.getUsableWorkers().size())
            / Math.max(1, workers.getSlotCount());
    wallSeconds[stage.id] =
        ancestorWallSeconds
            + STAGE_LATENCY_SECONDS
            + Math.max(stage.getMeanTaskSeconds(), lostSecondsPerSlot);
    lineageSeconds[stage.id] = ancestorTaskSeconds + taskSeconds;
  }

  /** Returns the time for which the readers of {@code stage} wait for the recovery. */
  double getWallSeconds(ScheduledStage stage) {
    return wallSeconds[stage.id];
  }

  /** Returns the task time of the whole stage and of that chain. */
  double getLineageSeconds(ScheduledStage stage) {
    return lineageSeconds[stage.id];
  }
}
