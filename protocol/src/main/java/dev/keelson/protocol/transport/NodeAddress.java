package dev.keelson.protocol.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;

/** A host name or IP address with a TCP port. Port 0 in a bind address selects a free port. */
public record NodeAddress(String host, int port) {
  public static final String LOOPBACK_HOST = "127.0.0.1";
  private static final int MAX_PORT = 65_535;

  public NodeAddress {
    if (host.isBlank() || port < 0 || port > MAX_PORT) {
      throw new IllegalArgumentException(
          "address is '%s:%d'; expected a host and a port from 0 to %d"
              .formatted(host, port, MAX_PORT));
    }
  }

  public static NodeAddress createLoopback(int port) {
    return new NodeAddress(LOOPBACK_HOST, port);
  }

  /** Parses {@code HOST:PORT} or {@code [IPV6]:PORT}. */
  public static NodeAddress parse(String text) {
    int separatorIndex = text.lastIndexOf(':');
    if (separatorIndex < 1 || !text.substring(separatorIndex + 1).matches("\\d{1,5}")) {
      throw new IllegalArgumentException("address is '%s'; expected HOST:PORT".formatted(text));
    }
    String host = text.substring(0, separatorIndex);
    if (host.startsWith("[") && host.endsWith("]")) {
      host = host.substring(1, host.length() - 1);
    }
    return new NodeAddress(host, Integer.parseInt(text.substring(separatorIndex + 1)));
  }

  /** Returns whether {@code host} resolves to a loopback address. */
  public boolean isLoopback() {
    try {
      return InetAddress.getByName(host).isLoopbackAddress();
    } catch (UnknownHostException e) {
      return false;
    }
  }

  /** Resolves {@code host}, which may block. */
  public InetSocketAddress toSocketAddress() {
    return new InetSocketAddress(host, port);
  }

  @Override
  public String toString() {
    return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
  }
}
