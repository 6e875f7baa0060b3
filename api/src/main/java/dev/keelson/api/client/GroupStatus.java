package dev.keelson.api.client;

import java.util.List;

/**
 * A resource group's limits and batch jobs.
 *
 * @param runningTaskCount the attempts that are queued or running on workers
 * @param queuedJobIds oldest first
 */
public record GroupStatus(
    String name,
    int guaranteedPercent,
    int maxPercent,
    int runningJobCount,
    int maxRunningJobCount,
    int runningTaskCount,
    List<String> queuedJobIds) {}
