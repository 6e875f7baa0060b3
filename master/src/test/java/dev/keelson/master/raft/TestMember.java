package dev.keelson.master.raft;

import com.google.protobuf.ByteString;
import dev.keelson.protocol.transport.ClusterCredentials;
import dev.keelson.protocol.transport.ConnectionKind;
import dev.keelson.protocol.transport.Transport;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;

/** A running member whose replicated state is the list of its records, as text. */
final class TestMember implements LogApplication, LeadershipListener, AutoCloseable {

  final RaftMember identity;
  final ReplicatedLog log;
  final List<String> records = new CopyOnWriteArrayList<>();
  volatile Optional<LeaderLog> leaderLog = Optional.empty();
  volatile Optional<Throwable> failure = Optional.empty();
  volatile CompletableFuture<Void> applyPermission = CompletableFuture.completedFuture(null);
  private final Transport transport;

  TestMember(
      RaftMember identity,
      List<RaftMember> members,
      Path directory,
      boolean skipsVoteGate,
      int snapshotIntervalEntries)
      throws IOException {
    this.identity = identity;
    transport =
        new Transport(
            new ClusterCredentials("cluster", "token"), identity.nodeId(), identity.nodeId(), 1);
    log =
        new ReplicatedLog(
            new RaftConfiguration(
                "cluster",
                identity.nodeId(),
                directory,
                members,
                skipsVoteGate,
                snapshotIntervalEntries),
            transport,
            this);
    var _ =
        transport.listen(
            identity.address(), Map.of(ConnectionKind.RAFT, _ -> log.getCallHandler()));
    log.start(this);
  }

  @Override
  public void applyRecord(ByteString record) {
    applyPermission.join();
    records.add(record.toStringUtf8());
  }

  @Override
  public ByteString createSnapshot() {
    return ByteString.copyFromUtf8(String.join("\n", records));
  }

  @Override
  public void restoreSnapshot(ByteString snapshot) {
    records.clear();
    records.addAll(snapshot.toStringUtf8().lines().toList());
  }

  @Override
  public void handleLeadershipGained(LeaderLog newLog) {
    leaderLog = Optional.of(newLog);
  }

  @Override
  public void handleLeadershipLost() {
    leaderLog = Optional.empty();
  }

  @Override
  public void handleLogFailure(Throwable cause) {
    failure = Optional.of(cause);
  }

  /** Closes the sockets first, as the end of a process would. */
  @Override
  public void close() throws IOException {
    transport.close();
    log.close();
  }
}
