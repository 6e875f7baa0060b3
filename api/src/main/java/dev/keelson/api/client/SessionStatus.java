package dev.keelson.api.client;

import java.util.List;

/**
 * The response to {@code GET /api/v1/session}.
 *
 * @param role that of the request's token: VIEWER, SUBMITTER or OPERATOR
 * @param masterUrls the REST URLs of the masters, as far as the answering master has learned them
 */
public record SessionStatus(String role, List<String> masterUrls) {}
