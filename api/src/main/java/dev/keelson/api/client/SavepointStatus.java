package dev.keelson.api.client;

/**
 * A requested savepoint of a stream job.
 *
 * @param uri its directory, which {@link SubmitJobRequest#withResumeJobId} takes
 * @param complete false while its files are being copied
 * @param checkpointId the checkpoint of which it is a copy, once it is complete
 */
public record SavepointStatus(String uri, boolean complete, long checkpointId) {}
