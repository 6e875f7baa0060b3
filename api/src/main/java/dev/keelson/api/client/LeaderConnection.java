package dev.keelson.api.client;

import dev.keelson.api.client.ClientException.Kind;
import java.io.IOException;
import java.net.ConnectException;
import java.net.ProtocolException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpConnectTimeoutException;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLHandshakeException;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/**
 * Sends HTTP requests to whichever master is the leader, retrying through failovers. Every request
 * of the API is idempotent, so one whose response is lost can be sent again. Thread-safe.
 */
final class LeaderConnection implements AutoCloseable {
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(2);
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);

  /**
   * How often a master that has not yet answered is probed, and how long it has to answer the
   * probe.
   */
  private static final Duration PROBE_INTERVAL = Duration.ofMillis(1500);

  /** If no master has ever accepted a connection, the addresses are probably wrong. */
  private static final Duration FIRST_CONNECTION_TIMEOUT = Duration.ofSeconds(4);

  private final List<URI> servers;
  private final String token;
  private final Duration retryTimeout;
  private final HttpClient httpClient;
  private volatile URI lastLeader;
  private volatile boolean hasConnected;

  LeaderConnection(
      List<URI> servers, String token, Duration retryTimeout, @Nullable SSLContext sslContext) {
    if (servers.isEmpty()) {
      throw new IllegalArgumentException("servers is empty; expected at least one master URL");
    }
    this.servers = List.copyOf(servers);
    this.token = token;
    this.retryTimeout = retryTimeout;
    this.lastLeader = servers.getFirst();
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .connectTimeout(CONNECT_TIMEOUT);
    if (sslContext != null) {
      builder.sslContext(sslContext);
    } else if (servers.stream().allMatch(server -> "http".equals(server.getScheme()))) {
      // The default context would load the system's trust store, which delays each command.
      builder.sslContext(createUnusedSslContext()).sslParameters(new SSLParameters());
    }
    this.httpClient = builder.build();
  }

  /**
   * Sends a GET if {@code body} is null, and otherwise a POST.
   *
   * @param responseTimeout how long a live master may take before the next one is tried
   */
  <T> T send(String path, @Nullable Object body, Duration responseTimeout, Class<T> responseType) {
    long startTimeNanos = System.nanoTime();
    Map<URI, String> failures = new LinkedHashMap<>();
    boolean anyMasterAnswered = false;
    boolean mayHaveTakenEffect = false;
    URI server = lastLeader;
    for (int attemptCount = 1; ; attemptCount++) {
      URI nextServer = servers.get((servers.indexOf(server) + 1) % servers.size());
      try {
        HttpResponse<byte[]> response =
            sendWhileAlive(server, buildRequest(server, path, body, responseTimeout));
        hasConnected = true;
        int status = response.statusCode();
        if (status / 100 == 2) {
          lastLeader = server;
          return ApiJson.decode(response.body(), responseType);
        }
        ApiError error = decodeError(server, response);
        switch (status) {
          case ApiError.NOT_LEADER_STATUS -> {
            // Every other attempt ignores the hint, which can name a leader that is unreachable.
            if (error.leaderUrl() != null
                && (attemptCount % 2 == 1
                    || !failures.containsKey(URI.create(error.leaderUrl())))) {
              nextServer = URI.create(error.leaderUrl());
            }
          }
          case ApiError.NO_QUORUM_STATUS -> {}
          case ApiError.OUTCOME_UNKNOWN_STATUS -> mayHaveTakenEffect = true;
          default ->
              throw new ClientException(
                  isInvalidRequest(status) ? Kind.INVALID_REQUEST : Kind.FAILED,
                  error.code(),
                  error.message());
        }
        anyMasterAnswered = true;
        failures.put(server, error.message());
      } catch (ConnectException | HttpConnectTimeoutException e) {
        failures.put(server, "cannot connect");
      } catch (SSLHandshakeException e) {
        throw new ClientException(
            Kind.FAILED,
            "TLS_HANDSHAKE_FAILED",
            "The TLS handshake with %s failed; check the host name and the trusted certificate (--ca-file): %s"
                .formatted(server, e.getMessage()));
      } catch (ProtocolException e) {
        throw new ClientException(
            Kind.FAILED,
            "INVALID_RESPONSE",
            "%s does not answer with HTTP; check the port, and use https:// if the cluster has TLS"
                .formatted(server));
      } catch (IOException e) {
        mayHaveTakenEffect = true;
        failures.put(server, "no valid response: " + e.getMessage());
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw new ClientException(
            Kind.OUTCOME_UNKNOWN, "INTERRUPTED", "Interrupted during a request to " + server);
      }
      if (attemptCount >= servers.size()) {
        long elapsedNanos = System.nanoTime() - startTimeNanos;
        if (elapsedNanos >= retryTimeout.toNanos()
            || (!hasConnected
                && !mayHaveTakenEffect
                && elapsedNanos >= FIRST_CONNECTION_TIMEOUT.toNanos())) {
          throw createTimeoutException(
              body != null && mayHaveTakenEffect, anyMasterAnswered, failures);
        }
        LockSupport.parkNanos(RETRY_DELAY.toNanos());
      }
      server = nextServer;
    }
  }

  /**
   * Waits for the response as long as {@code server} answers health probes, so a paused master
   * costs seconds and slow planning is no failure.
   */
  private HttpResponse<byte[]> sendWhileAlive(URI server, HttpRequest request)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<byte[]>> response =
        httpClient.sendAsync(request, HttpResponse.BodyHandlers.ofByteArray());
    try {
      while (true) {
        try {
          return response.get(PROBE_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
        } catch (TimeoutException e) {
          if (!isAlive(server) && !response.isDone()) {
            throw new HttpTimeoutException("the master is silent");
          }
        }
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
    } finally {
      response.cancel(true);
    }
  }

  private boolean isAlive(URI server) throws InterruptedException {
    try {
      httpClient.send(
          HttpRequest.newBuilder(server.resolve("/health")).timeout(PROBE_INTERVAL).build(),
          HttpResponse.BodyHandlers.discarding());
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private static SSLContext createUnusedSslContext() {
    try {
      return SSLContext.getInstance("TLS");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("The JDK does not provide TLS", e);
    }
  }

  private HttpRequest buildRequest(
      URI server, String path, @Nullable Object body, Duration responseTimeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(server.resolve("/api/v1" + path))
            .timeout(responseTimeout)
            .header("Authorization", "Bearer " + token);
    if (body != null) {
      request
          .header("Content-Type", "application/json")
          .POST(HttpRequest.BodyPublishers.ofByteArray(ApiJson.encode(body)));
    }
    return request.build();
  }

  private static boolean isInvalidRequest(int status) {
    return status == ApiError.INVALID_REQUEST_STATUS
        || status == 401
        || status == 403
        || status == 404
        || status == 413;
  }

  private static ApiError decodeError(URI server, HttpResponse<byte[]> response) {
    try {
      return ApiJson.decode(response.body(), ApiError.class);
    } catch (IOException e) {
      return new ApiError(
          "INVALID_RESPONSE",
          "%s answered with HTTP status %d and no Keelson error"
              .formatted(server, response.statusCode()));
    }
  }

  private static ClientException createTimeoutException(
      boolean mayHaveTakenEffect, boolean anyMasterAnswered, Map<URI, String> failures) {
    String detail =
        failures.entrySet().stream()
            .map(failure -> failure.getKey() + ": " + failure.getValue())
            .collect(Collectors.joining("; ", " (", ")"));
    if (mayHaveTakenEffect) {
      return new ClientException(
          Kind.OUTCOME_UNKNOWN,
          "OUTCOME_UNKNOWN",
          "The outcome of the request is unknown" + detail);
    }
    return anyMasterAnswered
        ? new ClientException(
            Kind.NO_QUORUM,
            "NO_QUORUM",
            "The masters have no quorum; the request is safe to retry" + detail)
        : new ClientException(Kind.FAILED, "SERVER_UNREACHABLE", "No master is reachable" + detail);
  }

  @Override
  public void close() {
    httpClient.shutdownNow();
    // Waits for the selector thread, which would otherwise delay the exit of the JVM.
    httpClient.close();
  }
}
