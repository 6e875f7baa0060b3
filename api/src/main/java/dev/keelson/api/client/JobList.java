package dev.keelson.api.client;

import java.util.List;

/** The response to {@code GET /api/v1/jobs}, oldest job first. */
public record JobList(List<JobStatus> jobs) {}
