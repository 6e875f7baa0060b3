package dev.keelson.master.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.sun.net.httpserver.HttpExchange;
import dev.keelson.api.client.ApiJson;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import java.io.IOException;
import java.net.URLDecoder;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * An authorized HTTP request.
 *
 * @param id the job or node id in the path
 * @param memory holds the body until the request has been handled
 */
record Request(HttpExchange exchange, String id, RequestMemory.Reservation memory) {
  Optional<String> findParameter(String name) {
    return Stream.of(
            Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "").split("&"))
        .filter(parameter -> parameter.startsWith(name + "="))
        .map(parameter -> URLDecoder.decode(parameter.substring(name.length() + 1), UTF_8))
        .findFirst();
  }

  <T> T readBody(Class<T> type) throws IOException {
    String length = exchange.getRequestHeaders().getFirst("Content-Length");
    byte[] body =
        memory.readBody(
            exchange.getRequestBody(), length == null ? Long.MAX_VALUE : Long.parseLong(length));
    try {
      return ApiJson.decode(body, type);
    } catch (IOException e) {
      // The parser's message quotes the body, which may contain secrets.
      JsonLocation location =
          e instanceof JsonProcessingException error ? error.getLocation() : null;
      throw new RequestRefusedException(
          Reason.INVALID_REQUEST,
          "The request body is not the JSON of a %s%s"
              .formatted(
                  type.getSimpleName(),
                  location == null ? "" : " at " + location.offsetDescription()));
    }
  }
}
