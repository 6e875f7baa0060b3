package dev.keelson.testservices;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/**
 * Stands before an HTTP server on loopback, so that a test can check, change, delay and repeat its
 * requests.
 */
public final class HttpProxy implements AutoCloseable {
  /** {@code headers} have names in lower case. */
  public record Request(String method, URI uri, Map<String, String> headers, String body) {}

  public record Response(int status, String body) {
    /** Closes the connection without a response. */
    public static final Response LOST = new Response(0, "");
  }

  private final URI target;
  private final HttpServer server;
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private volatile Function<Request, Response> handler = this::forwardRequest;

  public HttpProxy(URI target) throws IOException {
    this.target = target;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::handleExchange);
    server.setExecutor(executor);
    server.start();
  }

  public URI getUri() {
    return URI.create("http://127.0.0.1:" + server.getAddress().getPort());
  }

  /** Replaces {@link #forwardRequest}, which is the first handler. */
  public void setHandler(Function<Request, Response> newHandler) {
    handler = newHandler;
  }

  /** Sends {@code request} to the server, without its headers. */
  public Response forwardRequest(Request request) {
    HttpResponse<String> response =
        client
            .sendAsync(
                HttpRequest.newBuilder(target.resolve(request.uri()))
                    .header("Content-Type", "application/json")
                    .method(request.method(), HttpRequest.BodyPublishers.ofString(request.body()))
                    .build(),
                HttpResponse.BodyHandlers.ofString())
            .join();
    return new Response(response.statusCode(), response.body());
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Map<String, String> headers = new TreeMap<>();
      exchange
          .getRequestHeaders()
          .forEach((name, values) -> headers.put(name.toLowerCase(Locale.ROOT), values.getFirst()));
      Response response =
          handler.apply(
              new Request(
                  exchange.getRequestMethod(),
                  exchange.getRequestURI(),
                  headers,
                  new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
      if (response.equals(Response.LOST)) {
        throw new IOException("The test drops the response");
      }
      byte[] body = response.body().getBytes(UTF_8);
      exchange.sendResponseHeaders(response.status(), body.length == 0 ? -1 : body.length);
      exchange.getResponseBody().write(body);
    }
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
    client.shutdownNow();
  }
}
