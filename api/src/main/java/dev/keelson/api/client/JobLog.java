package dev.keelson.api.client;

import java.util.List;

/** The response to {@code GET /api/v1/jobs/{id}/logs}, oldest entry first. */
public record JobLog(List<Entry> entries) {
  /** One event of a job; {@code level} is INFO, WARN or ERROR. */
  public record Entry(long timeMillis, String level, String message) {}
}
