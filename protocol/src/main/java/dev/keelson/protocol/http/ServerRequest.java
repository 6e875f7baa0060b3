package dev.keelson.protocol.http;

import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.io.InputStream;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/** An HTTP request whose body may still be arriving. Thread-safe. */
public final class ServerRequest {
  private final HttpRequest head;
  private final String path;
  private final Map<String, List<String>> parameters;
  private final InputStream body;
  private final HttpHeaders responseHeaders;
  private final BooleanSupplier isDisconnected;

  /** Throws {@link IllegalArgumentException} if the URI has a malformed escape sequence. */
  ServerRequest(
      HttpRequest head,
      InputStream body,
      HttpHeaders responseHeaders,
      BooleanSupplier isDisconnected) {
    // A proxy may send an absolute URI.
    QueryStringDecoder uri = new QueryStringDecoder(head.uri().replaceFirst("^https?://[^/]*", ""));
    this.head = head;
    this.path = uri.path();
    this.parameters = uri.parameters();
    this.body = body;
    this.responseHeaders = responseHeaders;
    this.isDisconnected = isDisconnected;
  }

  /** Returns {@code GET} for a {@code HEAD} request, whose response is sent without its body. */
  public String getMethod() {
    String method = head.method().name();
    return method.equals("HEAD") ? "GET" : method;
  }

  /** Returns the decoded path. */
  public String getPath() {
    return path;
  }

  /** Returns the path and the parameters, encoded. */
  public String encodeTarget() {
    QueryStringEncoder encoder =
        new QueryStringEncoder(
            URLEncoder.encode(path, StandardCharsets.UTF_8)
                .replace("%2F", "/")
                .replace("+", "%20"));
    parameters.forEach((name, values) -> values.forEach(value -> encoder.addParam(name, value)));
    return encoder.toString();
  }

  public Optional<String> findParameter(String name) {
    return parameters.getOrDefault(name, List.of()).stream().findFirst();
  }

  public Optional<String> findHeader(String name) {
    return Optional.ofNullable(head.headers().get(name));
  }

  /** Returns the values of a header that may be repeated. */
  public List<String> listHeaders(String name) {
    return head.headers().getAll(name);
  }

  /** Returns the body. A read blocks, and so must not run on the I/O thread. */
  public InputStream getBody() {
    return body;
  }

  /** Adds a header to this request's response, which must not be complete yet. */
  public synchronized void setResponseHeader(String name, String value) {
    responseHeaders.set(name, value);
  }

  /** Returns whether the client has closed its side of the connection. */
  public boolean isDisconnected() {
    return isDisconnected.getAsBoolean();
  }
}
