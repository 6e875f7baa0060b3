package dev.keelson.protocol.http;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import dev.keelson.protocol.transport.NodeAddress;
import dev.keelson.protocol.transport.TlsFiles;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** Creates the JDK's HTTP server with the settings that all nodes use. */
public final class HttpServers {
  private static final int ACCEPT_BACKLOG = 1024;

  /** The JDK keeps a buffer of twice the largest write for the life of the connection. */
  private static final int WRITE_CHUNK_BYTES = 8 << 10;

  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(30);
  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("http-write-timer").daemon().factory());

  static {
    // The JDK reads these once per process. Without TCP_NODELAY each response takes 40 ms.
    Map.of(
            "sun.net.httpserver.nodelay", "true",
            "sun.net.httpserver.maxReqTime", "60",
            "jdk.httpserver.maxConnections", "2000")
        .forEach(System.getProperties()::putIfAbsent);
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private HttpServers() {}

  /**
   * Returns a bound server that is not yet started. It uses HTTPS if {@code tlsFiles} is present.
   */
  public static HttpServer createServer(NodeAddress bindAddress, Optional<TlsFiles> tlsFiles)
      throws IOException {
    try {
      if (tlsFiles.isEmpty()) {
        return HttpServer.create(bindAddress.toSocketAddress(), ACCEPT_BACKLOG);
      }
      JdkSslContext tls = (JdkSslContext) tlsFiles.get().createServerContext(ClientAuth.NONE);
      HttpsServer server = HttpsServer.create(bindAddress.toSocketAddress(), ACCEPT_BACKLOG);
      server.setHttpsConfigurator(new HttpsConfigurator(tls.context()));
      return server;
    } catch (IOException e) {
      throw new IOException("cannot listen on %s: %s".formatted(bindAddress, e.getMessage()), e);
    }
  }

  /**
   * Sends a response, and fails if the client stops reading it. The handler must propagate the
   * exception: only then does the JDK stop counting the connection against its limit.
   */
  public static void sendResponse(HttpExchange exchange, int status, ByteString body)
      throws IOException {
    sendResponse(exchange, status, body, WRITE_TIMEOUT);
  }

  static void sendResponse(
      HttpExchange exchange, int status, ByteString body, Duration writeTimeout)
      throws IOException {
    Thread writer = Thread.currentThread();
    AtomicBoolean hasProgress = new AtomicBoolean();
    ScheduledFuture<?> timeoutCheck =
        TIMER.scheduleWithFixedDelay(
            () -> {
              if (!hasProgress.getAndSet(false)) {
                // An interrupt closes the channel on which the thread is blocked.
                writer.interrupt();
              }
            },
            writeTimeout.toMillis(),
            writeTimeout.toMillis(),
            TimeUnit.MILLISECONDS);
    try {
      if (exchange.getRequestMethod().equals("HEAD") || body.isEmpty()) {
        exchange.sendResponseHeaders(status, -1);
        return;
      }
      exchange.sendResponseHeaders(status, body.size());
      OutputStream output = exchange.getResponseBody();
      for (int offset = 0; offset < body.size(); offset += WRITE_CHUNK_BYTES) {
        body.substring(offset, Math.min(body.size(), offset + WRITE_CHUNK_BYTES)).writeTo(output);
        hasProgress.set(true);
      }
      // HttpExchange.close would discard the error of this flush.
      output.flush();
    } finally {
      timeoutCheck.cancel(false);
    }
  }
}
