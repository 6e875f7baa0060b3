package dev.keelson.protocol.transport;

import java.io.IOException;

/** The peers disagree on the token, protocol version, cluster id or connection kind. */
public final class HandshakeException extends IOException {
  private static final long serialVersionUID = 1L;

  HandshakeException(String message) {
    super(message);
  }
}
