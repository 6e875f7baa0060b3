package dev.keelson.master.trino;

import com.google.common.io.ByteStreams;
import com.google.common.io.Closeables;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.api.client.SubmitJobRequest;
import dev.keelson.protocol.http.ServerRequest;
import dev.keelson.protocol.http.ServerResponse;
import dev.keelson.protocol.transport.TlsFiles;
import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;

/**
 * Forwards a request to the leader, for Trino's clients and the web UI, which cannot follow it.
 * Thread-safe; blocks.
 */
public final class LeaderProxy implements AutoCloseable {
  /** Marks a forwarded request, and has the base URL that the client used. */
  static final String BASE_URL_HEADER = "Keelson-Forwarded-Url";

  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(5);
  private static final long LEADER_CHECK_INTERVAL_MILLIS = 100;

  private final LeaderLocator locator;
  private final HttpClient client;
  private final ScheduledThreadPoolExecutor watchdog =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("proxy-watchdog").daemon().factory());
  private final int maxBufferedBytes = Math.clamp(Runtime.getRuntime().maxMemory() / 8, 1, 1 << 30);
  private final Semaphore freeBytes = new Semaphore(maxBufferedBytes, true);

  public LeaderProxy(LeaderLocator locator, Optional<TlsFiles> tlsFiles) throws IOException {
    this.locator = locator;
    watchdog.setRemoveOnCancelPolicy(true);
    try {

      client =
          HttpClient.newBuilder()
              .version(HttpClient.Version.HTTP_1_1)
              .proxy(HttpClient.Builder.NO_PROXY)
              .connectTimeout(CONNECT_TIMEOUT)
              .sslContext(
                  tlsFiles.isPresent()
                      ? tlsFiles.get().createPeerHttpContext()
                      : createUnusedContext())
              .build();
    } catch (GeneralSecurityException e) {
      throw new IOException("cannot load the certificate authority: " + e.getMessage(), e);
    }
  }

  /** The default context would load the JDK's trust store. */
  private static SSLContext createUnusedContext() throws GeneralSecurityException {
    SSLContext context = SSLContext.getInstance("TLS");
    context.init(new KeyManager[0], new TrustManager[0], null);
    return context;
  }

  /**
   * Returns the leader's response. It gives up when {@code isOverdue}, or as soon as another master
   * leads, because a paused leader keeps its connections open.
   *
   * @throws IOException if the request must be repeated
   */
  public ServerResponse forwardRequest(
      String leaderUrl,
      ServerRequest request,
      byte[] body,
      Map<String, String> headers,
      BooleanSupplier isOverdue)
      throws IOException, InterruptedException {
    CompletableFuture<HttpResponse<InputStream>> exchange =
        client.sendAsync(
            createRequest(leaderUrl, request, body, headers),
            HttpResponse.BodyHandlers.ofInputStream());
    Future<?> check =
        watchdog.scheduleWithFixedDelay(
            () -> {
              if (isOverdue.getAsBoolean()
                  || !locator.findLeaderUrl().equals(Optional.of(leaderUrl))) {
                abortExchange(exchange);
              }
            },
            LEADER_CHECK_INTERVAL_MILLIS,
            LEADER_CHECK_INTERVAL_MILLIS,
            TimeUnit.MILLISECONDS);
    try {
      return readResponse(exchange.get(), request);
    } catch (ExecutionException | CancellationException e) {
      throw new IOException("The leader at %s did not answer: %s".formatted(leaderUrl, e), e);
    } finally {
      check.cancel(false);
      abortExchange(exchange);
    }
  }

  private static void abortExchange(CompletableFuture<HttpResponse<InputStream>> exchange) {
    if (!exchange.isDone()) {
      exchange.cancel(true);
    }
    var _ = exchange.thenAccept(response -> Closeables.closeQuietly(response.body()));
  }

  private static HttpRequest createRequest(
      String leaderUrl, ServerRequest request, byte[] body, Map<String, String> headers) {
    HttpRequest.Builder forwarded =
        HttpRequest.newBuilder(URI.create(leaderUrl + request.encodeTarget()))
            .method(request.getMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(forwarded::header);
    request
        .findHeader("Authorization")
        .ifPresent(value -> forwarded.header("Authorization", value));
    return forwarded.build();
  }

  /**
   * Reads the whole body first, because not every client repeats a request whose response breaks
   * off.
   */
  private ServerResponse readResponse(HttpResponse<InputStream> response, ServerRequest request)
      throws IOException, InterruptedException {
    if (response.statusCode() == HttpURLConnection.HTTP_UNAVAILABLE) {
      throw new IOException(
          "The master at %s cannot serve the request".formatted(response.uri().getAuthority()));
    }
    int byteCount =
        Math.toIntExact(response.headers().firstValueAsLong("Content-Length").orElse(0));
    int reservedBytes = Math.min(byteCount, maxBufferedBytes);
    freeBytes.acquire(reservedBytes);
    try {
      byte[] body = new byte[byteCount];
      ByteStreams.readFully(response.body(), body);
      // Only a stream that has reached its end leaves the connection reusable.
      ByteStreams.exhaust(response.body());
      response
          .headers()
          .map()
          .forEach(
              (name, values) -> {
                if (name.equalsIgnoreCase(SubmitJobRequest.GENERATION_HEADER)
                    || name.regionMatches(
                        true,
                        0,
                        ClientSession.HEADER_PREFIX,
                        0,
                        ClientSession.HEADER_PREFIX.length())) {
                  request.setResponseHeader(name, values.getFirst());
                }
              });
      return new ServerResponse(
          response.statusCode(),
          QueryResponse.CONTENT_TYPE,
          UnsafeByteOperations.unsafeWrap(body),
          () -> freeBytes.release(reservedBytes));
    } catch (IOException | RuntimeException | Error e) {
      freeBytes.release(reservedBytes);
      throw e;
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    watchdog.shutdownNow();
  }
}
