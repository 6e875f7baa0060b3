package dev.keelson.protocol.http;

import com.google.protobuf.ByteString;

/**
 * An HTTP response.
 *
 * @param memoryReleaser runs when the body has been sent, or sending it has failed
 */
public record ServerResponse(
    int status, String contentType, ByteString body, Runnable memoryReleaser) {
  public ServerResponse(int status, String contentType, ByteString body) {
    this(status, contentType, body, () -> {});
  }

  public static ServerResponse createText(int status, String text) {
    return new ServerResponse(status, "text/plain; charset=utf-8", ByteString.copyFromUtf8(text));
  }
}
