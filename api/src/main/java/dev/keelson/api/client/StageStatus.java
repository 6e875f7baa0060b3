package dev.keelson.api.client;

import java.util.List;

/**
 * The progress of one stage of a job.
 *
 * @param taskCount 0 until the task count is chosen
 * @param maxTaskSeconds the run time of the slowest task, which shows skew
 * @param checkpointed whether a lineage checkpoint holds the output of the stage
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
    boolean checkpointed) {}
