package dev.keelson.cli.client;

/** A job that the masters have acknowledged, and the id of the request that created it. */
public record SubmittedJob(String jobId, String requestId) {}
