package dev.keelson.master.scheduler;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.control.FinishedTasks;
import dev.keelson.protocol.control.SchedulerDecision;
import java.util.BitSet;

/**
 * Logs which tasks have finished, so that a new leader counts the reruns of lost outputs toward the
 * recovery budget, and reports their totals. {@link InheritedJobs#markLostTasks} estimates the
 * tasks since the last record.
 */
final class FinishedTaskLog {
  private static final int MAX_RECORDS_PER_STAGE = 8;
  // The reruns of a shorter job delay no other job for long.
  private static final long MIN_JOB_MILLIS = 3_000;

  private FinishedTaskLog() {}

  static void logProgress(ScheduledJob job, Outbox outbox, long nowMillis) {
    if (nowMillis - job.startMillis < MIN_JOB_MILLIS) {
      return;
    }
    for (ScheduledStage stage : job.stages) {
      int finishedCount = stage.statistics.getFinishedTaskCount();
      if (countDueRecords(stage, finishedCount)
          > countDueRecords(stage, stage.loggedFinishedTaskCount)) {
        stage.loggedFinishedTaskCount = finishedCount;
        BitSet taskIndexes = new BitSet();
        for (ScheduledTask task : stage.tasks) {
          taskIndexes.set(task.index, task.exchangeRowCounts != null);
        }
        FinishedTasks.Builder tasks =
            FinishedTasks.newBuilder()
                .setStage(stage.key)
                .setTotals(stage.statistics.getTotals())
                .setTaskIndexes(ByteString.copyFrom(taskIndexes.toByteArray()));
        outbox.addCommand(
            new SchedulerCommand.LogDecision(
                job.id, SchedulerDecision.newBuilder().setFinishedTasks(tasks).build()));
      }
    }
  }

  /** Applies a decision that is in the log. */
  static void applyDecision(ScheduledJob job, FinishedTasks tasks) {
    ScheduledStage stage = job.findStage(tasks.getStage());
    if (stage != null) {
      stage.statistics.setLoggedTotals(tasks.getTotals());
      BitSet taskIndexes = BitSet.valueOf(tasks.getTaskIndexes().toByteArray());
      taskIndexes.stream().forEach(index -> stage.tasks[index].hasFinishedEarlier = true);
      stage.loggedFinishedTaskCount =
          Math.max(stage.loggedFinishedTaskCount, taskIndexes.cardinality());
    }
  }

  private static long countDueRecords(ScheduledStage stage, long finishedTaskCount) {
    return MAX_RECORDS_PER_STAGE * finishedTaskCount / Math.max(1, stage.tasks.length);
  }
}
