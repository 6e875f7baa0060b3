package dev.keelson.master.stream;

import dev.keelson.api.client.PartitionStatus;
import java.util.List;
import java.util.OptionalDouble;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * The figures of a running stream job. Counts of restarts start again with each leader.
 *
 * @param checkpointId the last decided checkpoint
 * @param recordCount the input records that the last decided checkpoint covers
 * @param checkpointDurationMillis from the barrier to the publication of the last checkpoint
 * @param lagMillis an upper bound of the age of the oldest event that the sinks do not show
 * @param recordsPerSecond empty if not yet measured
 * @param backlogRecordCount empty if unknown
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
    OptionalDouble recordsPerSecond,
    OptionalLong backlogRecordCount,
    int unreachableReaderCount,
    long stateBytes,
    List<PartitionStatus> partitions,
    long checkpointDurationMillis,
    long lagMillis,
    int restartCount,
    boolean isThrottled,
    @Nullable String waitCause,
    @Nullable String lastRestartCause) {}
