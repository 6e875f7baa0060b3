package dev.keelson.api.client;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The progress of a stream job.
 *
 * @param checkpointId the last checkpoint published to the sinks; 0 before the first
 * @param checkpointTimeMillis when that checkpoint was published
 * @param checkpointDurationMillis the time from its barrier to its publication
 * @param eventCount the input events in the last decided checkpoint, which may not be published yet
 * @param lagMillis an upper bound of the age of the oldest event that the sinks do not show
 * @param restartCount how often the tasks were restored from a checkpoint
 * @param workerIds the workers that run the tasks
 * @param parallelism the task count of the widest stage
 * @param backlogEventCount the unread events, or null if some reader cannot tell
 * @param unreachableReaderCount the source tasks that cannot reach their table
 * @param deadLetterCount the malformed and late events, and the rows that a sink has rejected
 * @param stateBytes the size of the checkpoint's state files
 * @param partitions the first 1,000, in the order of their names
 * @param unknownFields the names of the components that hold no measured value, as shortly after a
 *     failover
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
    @Nullable Long backlogEventCount,
    int unreachableReaderCount,
    long deadLetterCount,
    long stateBytes,
    List<PartitionStatus> partitions,
    List<String> unknownFields) {
  public StreamStatus {
    // The stored job summaries of earlier releases lack these components.
    partitions = Objects.requireNonNullElse(partitions, List.of());
    unknownFields = Objects.requireNonNullElse(unknownFields, List.of());
  }

  /** Returns this status with {@code count} added to {@code deadLetterCount}. */
  public StreamStatus withAddedDeadLetters(long count) {
    return new StreamStatus(
        checkpointId,
        checkpointTimeMillis,
        checkpointDurationMillis,
        eventCount,
        eventsPerSecond,
        lagMillis,
        restartCount,
        workerIds,
        parallelism,
        backlogEventCount,
        unreachableReaderCount,
        deadLetterCount + count,
        stateBytes,
        partitions,
        unknownFields);
  }
}
