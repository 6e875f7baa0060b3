package dev.keelson.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Uses a fake server on the loopback interface for faults that MinIO does not have. */
class S3ServerFaultsTest {
  private HttpServer server;
  private ObjectStores store;

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  @Test
  void refusesServerThatIgnoresConditions() throws IOException {
    startServer(
        exchange -> {
          exchange.getRequestBody().readAllBytes();
          exchange.getResponseHeaders().add("Connection", "close");
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });

    assertThatThrownBy(() -> store.putIfAbsent("s3://bucket/log/0", new byte[1]))
        .hasMessageContaining("ignores If-None-Match");
  }

  @Test
  void retriesTruncatedResponse() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    startServer(
        exchange -> {
          exchange.sendResponseHeaders(206, 4);
          exchange
              .getResponseBody()
              .write(
                  requestCount.incrementAndGet() == 1
                      ? new byte[] {9, 9}
                      : new byte[] {1, 2, 3, 4});
          exchange.getResponseBody().flush();
          exchange.getResponseBody().close();
        });
    ByteBuffer range = ByteBuffer.allocate(4);

    store.readRange(new ObjectMetadata("s3://bucket/key", 4, "tag"), 0, range);

    assertThat(range.array()).containsExactly(1, 2, 3, 4);
  }

  private void startServer(HttpHandler handler) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    server.start();
    store =
        new ObjectStores(
            Map.of(
                "AWS_ENDPOINT_URL",
                "http://127.0.0.1:" + server.getAddress().getPort(),
                "AWS_ACCESS_KEY_ID",
                "key",
                "AWS_SECRET_ACCESS_KEY",
                "secret"));
  }
}
