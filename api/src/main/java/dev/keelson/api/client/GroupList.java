package dev.keelson.api.client;

import java.util.List;

/** The response to {@code GET /api/v1/groups}. */
public record GroupList(List<GroupStatus> groups) {}
