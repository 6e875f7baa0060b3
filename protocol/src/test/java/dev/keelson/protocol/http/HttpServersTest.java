package dev.keelson.protocol.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.keelson.protocol.transport.NodeAddress;
import java.io.FilterOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HttpServersTest {
  private final CompletableFuture<Optional<IOException>> handlerFailure = new CompletableFuture<>();
  private HttpServer server;

  @AfterEach
  void stopServer() {
    server.stop(0);
  }

  @Test
  void reportsResetConnectionSoThatTheServerReleasesIt() throws Exception {
    CompletableFuture<Void> requestArrival = new CompletableFuture<>();
    CompletableFuture<Void> connectionReset = new CompletableFuture<>();
    try (Socket client =
        sendRequest(
            exchange -> {
              requestArrival.complete(null);
              connectionReset.join();
              HttpServers.sendResponse(exchange, 200, ByteString.copyFromUtf8("ok"));
            })) {
      requestArrival.get();
      client.setSoLinger(true, 0);
    }
    connectionReset.complete(null);

    assertThat(handlerFailure.get()).isPresent();
  }

  @Test
  void writesInSmallChunksAndDisconnectsClientThatStopsReading() throws Exception {
    AtomicInteger maxWriteBytes = new AtomicInteger();
    try (var _ =
        sendRequest(
            exchange -> {
              exchange.setStreams(
                  null,
                  new FilterOutputStream(exchange.getResponseBody()) {
                    @Override
                    public void write(byte[] bytes, int offset, int length) throws IOException {
                      maxWriteBytes.accumulateAndGet(length, Math::max);
                      out.write(bytes, offset, length);
                    }
                  });
              HttpServers.sendResponse(
                  exchange, 200, ByteString.copyFrom(new byte[32 << 20]), Duration.ofMillis(300));
            })) {
      assertThat(handlerFailure.get()).isPresent();
      assertThat(maxWriteBytes.get()).isBetween(1, 8192);
    }
  }

  private Socket sendRequest(HttpHandler handler) throws IOException {
    server = HttpServers.createServer(NodeAddress.createLoopback(0), Optional.empty());
    server.setExecutor(task -> Thread.ofPlatform().daemon().start(task));
    server.createContext(
        "/",
        exchange -> {
          try (exchange) {
            handler.handle(exchange);
            handlerFailure.complete(Optional.empty());
          } catch (IOException e) {
            handlerFailure.complete(Optional.of(e));
          }
        });
    server.start();
    Socket client = new Socket(InetAddress.getLoopbackAddress(), server.getAddress().getPort());
    client.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(UTF_8));
    return client;
  }
}
