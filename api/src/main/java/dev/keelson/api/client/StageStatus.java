package dev.keelson.api.client;

import java.util.List;

/**
 * The progress of one stage of a job.
 *
 * @param taskCount 0 until the task count is chosen
 * @param maxTaskSeconds the run time of the slowest task, which shows skew
 * @param startSeconds from the job's start under the current leader to the stage's first assignment
 * @param endSeconds from the same moment to the stage's latest result that is not a recomputation
 * @param checkpointed whether a lineage checkpoint holds or held the output of the stage
 * @param partial whether the sizes and times omit finished tasks that only an earlier leader saw
 */
public record StageStatus(
    int id,
    String name,
    List<Integer> inputStageIds,
    int taskCount,
    int runningTaskCount,
    int finishedTaskCount,
    long outputRowCount,
    long outputBytes,
    long spilledBytes,
    double taskSeconds,
    double maxTaskSeconds,
    double startSeconds,
    double endSeconds,
    boolean checkpointed,
    boolean partial) {}
