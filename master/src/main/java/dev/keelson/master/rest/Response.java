package dev.keelson.master.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.api.client.ApiJson;

/**
 * An HTTP response.
 *
 * @param memoryReleaser runs when the body has been sent, or sending it has failed
 */
record Response(int status, String contentType, ByteString body, Runnable memoryReleaser) {
  static final int OK_STATUS = 200;

  Response(int status, String contentType, ByteString body) {
    this(status, contentType, body, () -> {});
  }

  static Response createJson(int status, Object value) {
    return new Response(
        status, "application/json", UnsafeByteOperations.unsafeWrap(ApiJson.encode(value)));
  }

  static Response createText(int status, String text) {
    return new Response(status, "text/plain; charset=utf-8", ByteString.copyFrom(text, UTF_8));
  }
}
