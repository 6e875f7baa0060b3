package dev.keelson.master.raft;

import dev.keelson.protocol.transport.NodeAddress;
import org.apache.ratis.protocol.RaftPeer;

/** A master and the address at which other masters and workers reach it. */
public record RaftMember(String nodeId, NodeAddress address) {
  /** Parses {@code NODE_ID=HOST:PORT}. */
  public static RaftMember parse(String text) {
    int separatorIndex = text.indexOf('=');
    if (separatorIndex < 1) {
      throw new IllegalArgumentException(
          "master is '%s'; expected NODE_ID=HOST:PORT".formatted(text));
    }
    return new RaftMember(
        text.substring(0, separatorIndex), NodeAddress.parse(text.substring(separatorIndex + 1)));
  }

  static RaftMember fromPeer(RaftPeer peer) {
    return new RaftMember(peer.getId().toString(), NodeAddress.parse(peer.getAddress()));
  }

  RaftPeer toPeer() {
    return RaftPeer.newBuilder().setId(nodeId).setAddress(address.toString()).build();
  }

  @Override
  public String toString() {
    return nodeId + "=" + address;
  }
}
