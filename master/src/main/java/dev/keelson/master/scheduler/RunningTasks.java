package dev.keelson.master.scheduler;

import java.util.DoubleSummaryStatistics;

/**
 * The started tasks of a stage that have no result yet. Workers report no progress, so the times
 * are the leader's estimates.
 *
 * @param finishedShare the number of tasks that their work so far amounts to
 */
record RunningTasks(DoubleSummaryStatistics seconds, double finishedShare) {
  static final RunningTasks NONE = new RunningTasks(new DoubleSummaryStatistics(), 0);

  private static final double MAX_TASK_SHARE = 0.9;

  static RunningTasks measureStage(ScheduledStage stage, long nowMillis) {
    if (stage.attemptCount == 0 || stage.job.isRemoved) {
      return NONE;
    }
    int finishedCount = stage.statistics.getFinishedTaskCount();
    DoubleSummaryStatistics seconds = new DoubleSummaryStatistics();
    double share = 0;
    for (ScheduledTask task : stage.tasks) {
      long startMillis = nowMillis;
      for (Attempt attempt : task.attempts) {
        if (attempt.isComputing() && attempt.worker.isAlive()) {
          startMillis = Math.min(startMillis, attempt.startMillis);
        }
      }
      if (startMillis < nowMillis) {
        double runSeconds = (nowMillis - startMillis) / 1e3;
        // The planner's estimate can be far too low, so a first task counts as half done at most.
        double expectedSeconds =
            finishedCount > 0
                ? stage.statistics.getFirstRunSeconds() / finishedCount
                : Math.max(
                    2 * runSeconds, stage.definition.getEstimatedCost() / stage.tasks.length);
        seconds.accept(runSeconds);
        share += Math.min(MAX_TASK_SHARE, runSeconds / expectedSeconds);
      }
    }
    return new RunningTasks(
        seconds, Math.min(share, MAX_TASK_SHARE * (stage.tasks.length - finishedCount)));
  }
}
