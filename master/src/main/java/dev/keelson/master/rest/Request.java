package dev.keelson.master.rest;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import dev.keelson.api.client.ApiJson;
import dev.keelson.master.access.Caller;
import dev.keelson.master.request.RequestRefusedException;
import dev.keelson.master.request.RequestRefusedException.Reason;
import dev.keelson.protocol.http.ServerRequest;
import java.io.IOException;

/**
 * An authorized HTTP request.
 *
 * @param id the job or node id in the path
 * @param memory holds the body until the request has been handled
 */
record Request(ServerRequest http, Caller caller, String id, RequestMemory.Reservation memory) {

  byte[] readBytes() throws IOException {
    long maxLength = http.findHeader("Content-Length").map(Long::parseLong).orElse(Long.MAX_VALUE);
    return memory.readBody(http.getBody(), maxLength);
  }

  <T> T readBody(Class<T> type) throws IOException {
    byte[] body = readBytes();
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
