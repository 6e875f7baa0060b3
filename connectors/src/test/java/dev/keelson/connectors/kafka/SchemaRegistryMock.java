package dev.keelson.connectors.kafka;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.Base64;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Answers the requests for schemas as Confluent's Schema Registry documents them. */
final class SchemaRegistryMock implements AutoCloseable {
  static final String USER_INFO = "user:secret";
  private final Map<String, Object> responsesByPath = new ConcurrentHashMap<>();
  private final HttpServer server =
      HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
  private volatile boolean isAvailable = true;

  SchemaRegistryMock() throws IOException {
    server.createContext("/", this::handleRequest);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void addResponse(String path, Map<String, Object> response) {
    responsesByPath.put(path, response);
  }

  void setAvailable(boolean newValue) {
    isAvailable = newValue;
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    Object response = responsesByPath.get(exchange.getRequestURI().getPath());
    if (!isAvailable) {
      sendResponse(exchange, 404, "a proxy has no route");
    } else if (!("Basic " + Base64.getEncoder().encodeToString(USER_INFO.getBytes(UTF_8)))
        .equals(exchange.getRequestHeaders().getFirst("Authorization"))) {
      sendResponse(exchange, 401, Map.of("error_code", 401));
    } else if (response == null) {
      sendResponse(exchange, 404, Map.of("error_code", 40403));
    } else {
      sendResponse(exchange, 200, response);
    }
  }

  private static void sendResponse(HttpExchange exchange, int status, Object body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(status, 0);
      new ObjectMapper().writeValue(exchange.getResponseBody(), body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
  }
}
