package dev.keelson.protocol.transport;

import java.util.Optional;

/**
 * The version of the messages between nodes and of the formats that they store. Each release has
 * its own, so the nodes of two releases never connect.
 */
public final class ProtocolVersion {
  /** The version of a cluster whose log has activated none. */
  public static final int INITIAL = 6;

  public static final int CURRENT = 8;

  private ProtocolVersion() {}

  /** Returns why this node refuses {@code peerId}, unless that has the same version. */
  static Optional<String> findMismatch(String peerId, int peerVersion) {
    return peerVersion == CURRENT
        ? Optional.empty()
        : Optional.of(
            "node %s has protocol version %d; expected %d. Nodes of different releases cannot share a cluster: stop all nodes, install one release on all of them, and start them again. See docs/upgrading.md"
                .formatted(peerId, peerVersion, CURRENT));
  }
}
