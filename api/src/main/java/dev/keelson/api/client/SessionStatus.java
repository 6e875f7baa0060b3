package dev.keelson.api.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The response to {@code GET /api/v1/session}.
 *
 * @param role that of the request's token: VIEWER, SUBMITTER or OPERATOR
 * @param user null for a shared token
 * @param masterUrls the REST URLs of the masters, as far as the answering master has learned them
 */
public record SessionStatus(String role, @Nullable String user, List<String> masterUrls) {}
