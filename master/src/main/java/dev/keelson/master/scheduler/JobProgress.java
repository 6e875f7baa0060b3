package dev.keelson.master.scheduler;

import dev.keelson.protocol.plan.Stage;
import java.util.List;

/**
 * The status of a batch job. Counters cover the current leader's epoch, plus the tasks whose
 * results the workers still held when it began.
 *
 * @param fraction the estimated share of the work that is done; it never decreases
 * @param recomputedTaskSeconds the part of {@code taskSeconds} spent on tasks that had finished
 * @param waitCauses why the job is not using the cluster, in words for the operator
 * @param isInherited whether an earlier leader may have seen attempts that the counters omit
 */
public record JobProgress(
    double fraction,
    double taskSeconds,
    double recomputedTaskSeconds,
    int recomputedTaskCount,
    double lostTaskSeconds,
    int failedAttemptCount,
    int backupAttemptCount,
    List<String> waitCauses,
    List<StageProgress> stages,
    boolean isInherited) {
  /**
   * The status of one stage.
   *
   * @param maxTaskSeconds the longest run time of a task, which shows skew
   * @param startSeconds from the job's start under this leader to the first assignment, or 0
   * @param endSeconds from the same moment to the latest first result of a task, or 0
   * @param isPartial whether the sizes and times omit some of the finished tasks
   */
  public record StageProgress(
      int stageId,
      Stage definition,
      List<Integer> inputStageIds,
      int taskCount,
      int finishedTaskCount,
      int activeAttemptCount,
      int recomputedTaskCount,
      double taskSeconds,
      double meanTaskSeconds,
      double maxTaskSeconds,
      long outputRowCount,
      long outputBytes,
      long spilledBytes,
      boolean isCheckpointed,
      double startSeconds,
      double endSeconds,
      boolean isPartial) {}
}
