package dev.keelson.worker;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.http.HttpServer;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.http.Role;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;

/**
 * Serves {@code /health}, {@code /ready} and {@code /metrics}. {@code /metrics} needs any of the
 * cluster's tokens.
 */
final class MonitoringServer implements AutoCloseable {
  private static final long EVENT_LOOP_TIMEOUT_SECONDS = 5;

  private final HttpServer server;
  private final BearerTokens tokens;
  private final Executor eventLoop;
  private final BooleanSupplier isRegistered;
  private final Consumer<MetricsPage> metricsSource;

  /** Starts a server that calls {@code isRegistered} and {@code metricsSource} on the loop. */
  MonitoringServer(
      NodeAddress bindAddress,
      ClusterCredentials credentials,
      Executor eventLoop,
      BooleanSupplier isRegistered,
      Consumer<MetricsPage> metricsSource)
      throws IOException {
    this.eventLoop = eventLoop;
    this.isRegistered = isRegistered;
    this.metricsSource = metricsSource;
    tokens = new BearerTokens(credentials);
    server = new HttpServer(bindAddress, credentials.tlsFiles(), this::handleRequest);
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  private CompletableFuture<ServerResponse> handleRequest(ServerRequest request) {
    return CompletableFuture.supplyAsync(() -> createResponse(request), eventLoop)
        .completeOnTimeout(
            ServerResponse.createText(HTTP_UNAVAILABLE, "the event loop does not respond\n"),
            EVENT_LOOP_TIMEOUT_SECONDS,
            TimeUnit.SECONDS);
  }

  private ServerResponse createResponse(ServerRequest request) {
    if (!request.getMethod().equals("GET")) {
      return ServerResponse.createText(HTTP_BAD_METHOD, "expected the method GET\n");
    }
    return switch (request.getPath()) {
      case "/health" -> ServerResponse.createText(HTTP_OK, "ok\n");
      case "/ready" ->
          isRegistered.getAsBoolean()
              ? ServerResponse.createText(HTTP_OK, "ready\n")
              : ServerResponse.createText(HTTP_UNAVAILABLE, "not registered with a leader\n");
      case "/metrics" -> {
        if (tokens.getRole(request) == Role.ANONYMOUS) {
          yield ServerResponse.createText(
              HTTP_UNAUTHORIZED, "expected the viewer token as a bearer token\n");
        }
        MetricsPage page = new MetricsPage().addProcessMetrics();
        metricsSource.accept(page);
        yield ServerResponse.createText(HTTP_OK, page.format());
      }
      default ->
          ServerResponse.createText(HTTP_NOT_FOUND, "expected /health, /ready or /metrics\n");
    };
  }

  @Override
  public void close() {
    server.close();
  }
}
