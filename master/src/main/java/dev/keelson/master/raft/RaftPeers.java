package dev.keelson.master.raft;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.keelson.protocol.raft.PositionReport;
import dev.keelson.protocol.raft.RaftCall;
import dev.keelson.protocol.transport.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;

/** The clients of the other masters. Thread-safe. */
final class RaftPeers implements AutoCloseable {
  private final Transport transport;
  private final String ownAddress;
  private final List<RaftMember> configuredMembers;
  private final Map<RaftMember, RaftPeerClient> clients = new ConcurrentHashMap<>();

  /** The addresses in {@code configuredMembers} take precedence over those in the log. */
  RaftPeers(Transport transport, String nodeId, List<RaftMember> configuredMembers) {
    this.ownAddress =
        configuredMembers.stream()
            .filter(member -> member.nodeId().equals(nodeId))
            .map(member -> member.address().toString())
            .findFirst()
            .orElse("");
    this.transport = transport;
    this.configuredMembers = configuredMembers;
  }

  RaftPeerClient getClient(RaftMember member) {
    return clients.computeIfAbsent(
        member, _ -> new RaftPeerClient(transport, resolveMember(member), ownAddress));
  }

  List<RaftMember> getConfiguredMembers() {
    return configuredMembers;
  }

  RaftMember resolveMember(RaftMember member) {
    return configuredMembers.stream()
        .filter(configured -> configured.nodeId().equals(member.nodeId()))
        .findFirst()
        .orElse(member);
  }

  CompletableFuture<PositionReport> requestPosition(RaftMember member) {
    return getClient(member)
        .call(RaftCall.Method.GET_POSITION, new byte[0])
        .thenApply(RaftPeers::parseReport);
  }

  private static PositionReport parseReport(byte[] content) {
    try {
      return PositionReport.parseFrom(content);
    } catch (InvalidProtocolBufferException e) {
      throw new CompletionException(e);
    }
  }

  @Override
  public void close() {
    clients.values().forEach(RaftPeerClient::close);
  }
}
