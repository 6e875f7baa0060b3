package dev.keelson.protocol.transport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/**
 * The protocol versions that a release supports. A version covers the messages between nodes and
 * the formats that they store. Two nodes connect if they share one.
 */
public record ProtocolVersions(int min, int max) {
  /** The version of a cluster whose log has activated none. */
  public static final int INITIAL_VERSION = 6;

  public static final ProtocolVersions CURRENT = readResource();

  private static ProtocolVersions readResource() {
    try (InputStream input =
        Objects.requireNonNull(
            ProtocolVersions.class.getResourceAsStream("protocol-versions.txt"))) {
      String range = new String(input.readAllBytes(), UTF_8).strip();
      int separatorIndex = range.indexOf('-');
      return new ProtocolVersions(
          Integer.parseInt(range.substring(0, separatorIndex)),
          Integer.parseInt(range.substring(separatorIndex + 1)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static ProtocolVersions ofRequest(HandshakeRequest request) {
    return new ProtocolVersions(
        request.hasMinProtocolVersion()
            ? request.getMinProtocolVersion()
            : request.getProtocolVersion(),
        request.getProtocolVersion());
  }

  /** Returns the versions that remain usable once a cluster has activated {@code activeVersion}. */
  public ProtocolVersions excludeBefore(int activeVersion) {
    return new ProtocolVersions(Math.max(min, activeVersion), max);
  }

  boolean sharesVersion(ProtocolVersions other) {
    return Math.max(min, other.min) <= Math.min(max, other.max);
  }

  @Override
  public String toString() {
    return min == max ? Integer.toString(min) : min + " to " + max;
  }
}
