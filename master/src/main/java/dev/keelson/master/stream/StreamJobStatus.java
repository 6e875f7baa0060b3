package dev.keelson.master.stream;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a running stream job. Counts of restarts start again with each leader.
 *
 * @param checkpointId the last decided checkpoint
 * @param recordCount the input records that the last decided checkpoint covers
 * @param checkpointDurationMillis from the barrier to the publication of the last checkpoint
 * @param lagMillis the age of the barrier of the last published checkpoint
 * @param waitCause why the job makes no progress or is throttled, if it is
 * @param lastRestartCause why the previous execution ended
 */
public record StreamJobStatus(
    int parallelism,
    List<String> workerIds,
    long checkpointId,
    long publishedCheckpointId,
    long recordCount,
    long deadLetterCount,
    double recordsPerSecond,
    long backlogRecordCount,
    long stateBytes,
    long checkpointDurationMillis,
    long lagMillis,
    int restartCount,
    boolean isThrottled,
    @Nullable String waitCause,
    @Nullable String lastRestartCause) {}
