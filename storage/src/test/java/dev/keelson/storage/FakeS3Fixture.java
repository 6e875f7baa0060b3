package dev.keelson.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;

/** A store whose S3 server is an HTTP handler of the test, on the loopback interface. */
abstract class FakeS3Fixture {
  HttpServer server;
  Map<String, String> environment;
  ObjectStores store;

  @AfterEach
  void stopServer() {
    store.close();
    server.stop(0);
  }

  static void sendError(HttpExchange exchange, int status, String errorName) throws IOException {
    sendResponse(exchange, status, "<Error><Code>%s</Code></Error>".formatted(errorName));
  }

  static void sendResponse(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      exchange.getResponseHeaders().add("Connection", "close");
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(UTF_8));
    }
  }

  void startServer(HttpHandler handler) throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", handler);
    // A cancelled upload leaves its request unfinished, which must not block the next one.
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    environment =
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "AWS_ACCESS_KEY_ID",
            "key",
            "AWS_SECRET_ACCESS_KEY",
            "secret");
    store = new ObjectStores(environment);
  }
}
