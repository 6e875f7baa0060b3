package dev.keelson.worker;

import static java.net.HttpURLConnection.HTTP_BAD_METHOD;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_OK;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.keelson.protocol.http.BearerTokens;
import dev.keelson.protocol.http.HttpServers;
import dev.keelson.protocol.http.MetricsPage;
import dev.keelson.protocol.http.Role;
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

  private record Response(int status, String text) {}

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
    server = HttpServers.createServer(bindAddress, credentials.tlsFiles());
    server.setExecutor(Thread::startVirtualThread);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  int getPort() {
    return server.getAddress().getPort();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response =
          CompletableFuture.supplyAsync(() -> createResponse(exchange), eventLoop)
              .completeOnTimeout(
                  new Response(HTTP_UNAVAILABLE, "the event loop does not respond\n"),
                  EVENT_LOOP_TIMEOUT_SECONDS,
                  TimeUnit.SECONDS)
              .join();
      exchange.getResponseHeaders().set("Content-Type", "text/plain; charset=utf-8");
      HttpServers.sendResponse(
          exchange, response.status(), ByteString.copyFromUtf8(response.text()));
    }
  }

  private Response createResponse(HttpExchange exchange) {
    if (!exchange.getRequestMethod().equals("GET")) {
      return new Response(HTTP_BAD_METHOD, "expected the method GET\n");
    }
    return switch (exchange.getRequestURI().getPath()) {
      case "/health" -> new Response(HTTP_OK, "ok\n");
      case "/ready" ->
          isRegistered.getAsBoolean()
              ? new Response(HTTP_OK, "ready\n")
              : new Response(HTTP_UNAVAILABLE, "not registered with a leader\n");
      case "/metrics" -> {
        if (tokens.getRole(exchange) == Role.ANONYMOUS) {
          yield new Response(HTTP_UNAUTHORIZED, "expected the viewer token as a bearer token\n");
        }
        MetricsPage page = new MetricsPage().addProcessMetrics();
        metricsSource.accept(page);
        yield new Response(HTTP_OK, page.format());
      }
      default -> new Response(HTTP_NOT_FOUND, "expected /health, /ready or /metrics\n");
    };
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
