package dev.keelson.api.client;

/**
 * The body of {@code POST /api/v1/jobs/{id}/savepoint}.
 *
 * @param requestId identifies the savepoint; a request with the same id waits for the same one
 */
public record SavepointRequest(String requestId) {}
