package dev.keelson.api.client;

/** The response to a submission, sent after the job is committed to the replicated log. */
public record SubmitJobResponse(String jobId) {}
