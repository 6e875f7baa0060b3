package dev.keelson.master.stream;

import dev.keelson.protocol.control.StreamCheckpoint;
import dev.keelson.protocol.log.StreamFailures;
import dev.keelson.protocol.plan.JobPlan;

/**
 * What the log holds about a stream job that has not ended.
 *
 * @param jobDirectory the job's directory in durable storage
 * @param checkpoint the job's last decided checkpoint, or else that of the job that it resumes, or
 *     else the default instance
 * @param publishedCheckpointId the last checkpoint that is known to be in all sinks
 * @param isRecovered whether an earlier leader may have started an execution of the job
 * @param failures those that earlier leaders have logged
 */
public record StreamJobDefinition(
    String jobId,
    JobPlan plan,
    String jobDirectory,
    StreamCheckpoint checkpoint,
    long publishedCheckpointId,
    boolean isRecovered,
    StreamFailures failures) {}
