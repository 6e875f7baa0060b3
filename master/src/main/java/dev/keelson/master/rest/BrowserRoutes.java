package dev.keelson.master.rest;

import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.master.trino.LeaderProxy;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import java.io.IOException;
import java.util.Map;
import java.util.Optional;

/**
 * Lets a page of the web UI use any master. Requests from other origins are safe to allow, because
 * a browser never adds a bearer token by itself.
 */
record BrowserRoutes(MasterGroup masters, LeaderProxy proxy) {
  private static final String FORWARD_HEADER = "Keelson-Forward";

  /** Returns whether {@code request} is a preflight request, which needs only an empty response. */
  static boolean allowOtherOrigins(ServerRequest request) {
    if (!request.getPath().startsWith("/api/v1/") || request.findHeader("Origin").isEmpty()) {
      return false;
    }
    request.setResponseHeader("Access-Control-Allow-Origin", "*");
    request.setResponseHeader(
        "Access-Control-Allow-Headers",
        String.join(", ", "Authorization", FORWARD_HEADER, SubmitJobRequest.GENERATION_HEADER));
    request.setResponseHeader(
        "Access-Control-Expose-Headers", "Date, " + SubmitJobRequest.GENERATION_HEADER);
    request.setResponseHeader("Access-Control-Max-Age", "3600");
    return request.getMethod().equals("OPTIONS");
  }

  /** Returns a route with which a follower forwards the UI's requests to the leader. */
  Route addForwarding(Route route) {
    return new Route(
        route.method(),
        route.pathTemplate(),
        route.requiredRole(),
        request -> {
          Optional<String> leaderUrl =
              request.http().findHeader(FORWARD_HEADER).flatMap(_ -> masters.findLeaderUrl());
          return leaderUrl.isPresent()
              ? forwardRequest(leaderUrl.get(), request)
              : route.handler().handleRequest(request);
        });
  }

  private ServerResponse forwardRequest(String leaderUrl, Request request)
      throws IOException, InterruptedException {
    boolean isRead = request.http().getMethod().equals("GET");
    byte[] body = isRead ? new byte[0] : request.readBytes();
    Map<String, String> headers =
        request
            .http()
            .findHeader(SubmitJobRequest.GENERATION_HEADER)
            .map(value -> Map.of(SubmitJobRequest.GENERATION_HEADER, value))
            .orElse(Map.of());
    try {
      return proxy.forwardRequest(
          leaderUrl, request.http(), body, headers, request.http()::isDisconnected);
    } catch (IOException e) {
      throw new RequestRefusedException(
          isRead ? Reason.NO_QUORUM : Reason.OUTCOME_UNKNOWN, String.valueOf(e.getMessage()));
    }
  }
}
