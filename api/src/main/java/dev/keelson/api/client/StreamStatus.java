package dev.keelson.api.client;

import java.util.List;

/**
 * The progress of a stream job.
 *
 * @param checkpointId the last checkpoint published to the sinks; 0 before the first
 * @param checkpointTimeMillis when that checkpoint was published
 * @param checkpointDurationMillis the time from its barrier to its publication
 * @param eventCount the input events in the last decided checkpoint, which may not be published yet
 * @param lagMillis the time since its barrier: the age of the committed view
 * @param restartCount how often the tasks were restored from a checkpoint
 * @param workerIds the workers that run the tasks
 * @param parallelism the task count of the widest stage
 * @param backlogEventCount the events that the sources know to be unread
 * @param deadLetterCount the events in the dead-letter table
 * @param stateBytes the size of the checkpoint's state files
 */
public record StreamStatus(
    long checkpointId,
    long checkpointTimeMillis,
    long checkpointDurationMillis,
    long eventCount,
    double eventsPerSecond,
    long lagMillis,
    int restartCount,
    List<String> workerIds,
    int parallelism,
    long backlogEventCount,
    long deadLetterCount,
    long stateBytes) {}
