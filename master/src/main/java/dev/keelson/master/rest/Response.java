package dev.keelson.master.rest;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.keelson.api.client.ApiJson;

/** An HTTP response. */
record Response(int status, String contentType, ByteString body) {
  static final int OK_STATUS = 200;

  static Response createJson(int status, Object value) {
    return new Response(
        status, "application/json", UnsafeByteOperations.unsafeWrap(ApiJson.encode(value)));
  }

  static Response createText(int status, String text) {
    return new Response(status, "text/plain; charset=utf-8", ByteString.copyFrom(text, UTF_8));
  }
}
